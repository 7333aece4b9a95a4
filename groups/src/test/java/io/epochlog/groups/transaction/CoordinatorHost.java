package io.epochlog.groups.transaction;

import io.epochlog.groups.common.TransactionMetrics;
import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Timer;
import io.epochlog.testkit.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/** A {@link TransactionCoordinator} whose commits, markers and failovers a test controls. */
final class CoordinatorHost implements TransactionHost {
    final Simulation simulation = new Simulation(1);
    final List<Transaction> sentMarkers = new ArrayList<>();
    TransactionCoordinator coordinator;
    RecordTable<String, ProducerRegistration> table;
    RecordTable<PostponedMarker.Key, PostponedMarker> postponedTable;
    long maxHeapBytes = 1 << 20;
    int lastForcedEpoch = -1;
    List<PartitionId> forcedIds = List.of();
    List<PartitionId> purgedIds = List.of();

    /** The partitions of hidden topics that refuse their markers. */
    List<PartitionId> refusingIds = List.of();

    private final EventLoop loop = simulation.getNode(1).start().loop();
    private final List<Consumer<RecordTable<?, ?>>> committedRecords = new ArrayList<>();
    private final List<Runnable> commitTasks = new ArrayList<>();
    private final List<Runnable> markerCompletions = new ArrayList<>();

    CoordinatorHost() {
        loadCommittedRecords();
    }

    /** Simulates a failover, which loses the changes since the last {@link #commitChanges}. */
    void loadCommittedRecords() {
        if (coordinator != null) {
            coordinator.cancelTimeouts();
        }
        commitTasks.clear();
        markerCompletions.clear();
        table = new RecordTable<>(
                -3, String.class, ProducerRegistration.CODEC, ProducerRegistration::estimateHeapBytes);
        postponedTable = new RecordTable<>(
                -510, PostponedMarker.Key.class, PostponedMarker.CODEC, PostponedMarker::estimateHeapBytes);
        List.of(table, postponedTable).forEach(target -> committedRecords.forEach(record -> record.accept(target)));
        coordinator = new TransactionCoordinator(
                loop, table, postponedTable, this, new TransactionMetrics(_ -> {}, _ -> {}, _ -> {}));
        coordinator.resumeTransactions();
    }

    void commitChanges() {
        for (RecordTable<?, ?> source : List.of(table, postponedTable)) {
            source.writeChanges(
                    FeatureVersion.LATEST,
                    (key, value) -> committedRecords.add(target ->
                            target.loadRecord(ByteBuffer.wrap(key), value == null ? null : ByteBuffer.wrap(value))));
        }
        runAndClear(commitTasks);
    }

    void completeMarkers() {
        commitChanges();
        runAndClear(markerCompletions);
    }

    @Override
    public void runAfterCommit(Runnable task) {
        commitTasks.add(task);
    }

    @Override
    public Timer scheduleTask(long delayMs, Runnable task) {
        return loop.scheduleMs(delayMs, task);
    }

    @Override
    public void sendMarkers(Transaction transaction, boolean skipsHidden, Consumer<List<PartitionId>> onComplete) {
        sentMarkers.add(transaction);
        markerCompletions.add(() -> {
            List<PartitionId> refusedIds = transaction.partitionIds().stream()
                    .filter(refusingIds::contains)
                    .toList();
            if (skipsHidden || refusedIds.isEmpty()) {
                onComplete.accept(refusedIds);
            } else {
                sendMarkers(transaction, false, onComplete);
            }
        });
    }

    @Override
    public long sumForcedEpochs(List<PartitionId> partitionIds) {
        return partitionIds.stream()
                .filter(id -> !purgedIds.contains(id) && forcedIds.contains(id))
                .count();
    }

    @Override
    public boolean isTopicPurged(PartitionId partitionId) {
        return purgedIds.contains(partitionId);
    }

    @Override
    public boolean hasTopicLostName(PartitionId partitionId) {
        return false;
    }

    @Override
    public int getLastForcedEpoch() {
        return lastForcedEpoch;
    }

    @Override
    public long getMaxHeapBytes() {
        return maxHeapBytes;
    }

    @Override
    public ApiException recordRefusal(Errors error, String message) {
        return error.exception(message);
    }

    private static void runAndClear(List<Runnable> tasks) {
        List<Runnable> copy = List.copyOf(tasks);
        tasks.clear();
        copy.forEach(Runnable::run);
    }
}
