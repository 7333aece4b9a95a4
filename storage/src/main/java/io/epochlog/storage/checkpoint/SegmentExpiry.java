package io.epochlog.storage.checkpoint;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.executor.DiskThreads;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.PreparedDrop;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.reader.StoredProducers;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerRunWriter;
import io.epochlog.storage.snapshot.ProducerSnapshot;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the start snapshots that replace expired segments. That reads their indexes and each producer's last batches, so it
 * runs outside checkpoints, in steps of a bounded number of segments and producers. The logs take turns, and each has one step
 * in progress until a checkpoint has adopted or discarded its {@link PreparedDrop}. Confined to the state thread.
 */
public final class SegmentExpiry {
    private static final int BACKLOG_SEGMENT_COUNT = 2;

    private final StoreContext context;
    private final StoreJournal journal;
    private final ProducerFiles producerFiles;
    private final DiskSpaceMonitor diskSpace;
    private final DropPacer pacer;
    private final Deque<DiskThreads.Worker> idleWorkers;
    private final SequencedSet<LogState> waitingLogs = new LinkedHashSet<>();

    /** The logs whose step is running, waits for a checkpoint, or has just failed. */
    private final Set<LogState> busyLogs = new HashSet<>();

    private BooleanSupplier evidenceRepairCondition = () -> false;

    /**
     * @param endOffset the end of the expired segments, which {@code drop} reaches unless the step has met a limit
     * @param evidenceDamage the first damage because of which {@code drop} can lack evidence of a batch
     */
    private record StepResult(
            PreparedDrop drop, long endOffset, @Nullable DamagedDataException evidenceDamage) {}

    public SegmentExpiry(
            StoreContext context, StoreJournal journal, ProducerFiles producerFiles, DiskSpaceMonitor diskSpace) {
        this.context = context;
        this.journal = journal;
        this.producerFiles = producerFiles;
        this.diskSpace = diskSpace;
        pacer = new DropPacer(context, journal, diskSpace);
        idleWorkers = new ArrayDeque<>(context.threads().getExpiryWorkers());
    }

    /** While {@code condition} holds, expired segments stay for a repair if damage would cost evidence of their batches. */
    public void setEvidenceRepairCondition(BooleanSupplier condition) {
        evidenceRepairCondition = condition;
    }

    /** Call at start-up, after a checkpoint of {@code log}, and after its log start has advanced. */
    public void reviewLog(LogState log) {
        if (log.hasExpiredSegment() && !busyLogs.contains(log) && waitingLogs.add(log)) {
            context.loop().execute(this::startSteps);
        }
    }

    /** Returns whether the log's expired segments are larger than a few full ones. */
    public boolean hasBacklog(LogState log) {
        return log.getExpiredBytes()
                > (long) BACKLOG_SEGMENT_COUNT * context.settings().segmentBytes();
    }

    public int countPendingLogs() {
        return waitingLogs.size() + busyLogs.size();
    }

    private void startSteps() {
        while (!idleWorkers.isEmpty() && !waitingLogs.isEmpty()) {
            LogState log = waitingLogs.removeFirst();
            if (log.isDeleted() || !log.hasExpiredSegment()) {
                continue;
            }
            busyLogs.add(log);
            if (log.isRepairingProducers()) {
                retryLater(log);
            } else {
                startStep(idleWorkers.removeFirst(), log);
            }
        }
    }

    private void startStep(DiskThreads.Worker worker, LogState log) {
        PartitionId partitionId = log.getPartitionId();
        StoredLog storedLog = log.getStoredLog();
        long generation = log.getGeneration();
        long endOffset = log.getExpiredEnd().offset();
        Runnable releaseWorker = () -> {
            idleWorkers.add(worker);
            startSteps();
        };
        producerFiles.executeTask(
                worker,
                partitionId,
                (reader, writer) ->
                        prepareDrop(new StoredProducers(reader, partitionId, storedLog), writer, generation, endOffset),
                result -> result.drop().createdRuns(),
                result -> {
                    completeStep(log, result);
                    releaseWorker.run();
                },
                damage -> {
                    failStep(log, storedLog.start().offset(), generation, damage);
                    releaseWorker.run();
                });
    }

    /** Runs on an expiry worker. */
    private StepResult prepareDrop(StoredProducers stored, ProducerRunWriter writer, long generation, long endOffset)
            throws IOException, DamagedDataException {
        List<DamagedDataException> findings = new ArrayList<>();
        ProducerSnapshot snapshot = stored.withEvidenceDamageListener(findings::add)
                .advanceStartSnapshot(endOffset, writer, context.loop().getWallClockMs());
        List<ProducerRun> createdRuns = snapshot.listRuns().stream()
                .filter(run -> writer.getCreatedPaths().contains(run.getPath(stored.partitionId())))
                .toList();
        for (ProducerRun run : createdRuns) {
            // The checkpoint syncs the small runs of all logs together.
            if (writer.getPolicy().isLarge(run)) {
                producerFiles.syncFile(run.getPath(stored.partitionId()));
            }
        }
        return new StepResult(
                new PreparedDrop(
                        generation,
                        stored.log().start().offset(),
                        writer.getPolicy().featureVersion(),
                        snapshot,
                        createdRuns),
                endOffset,
                findings.isEmpty() ? null : findings.getFirst());
    }

    private void completeStep(LogState log, StepResult result) {
        PreparedDrop drop = result.drop();
        PartitionId partitionId = log.getPartitionId();
        // P4: the repair replaces the damaged segments with the best snapshot that any replica offers, this one
        // included.
        if (log.isDeleted() || (result.evidenceDamage() != null && evidenceRepairCondition.getAsBoolean())) {
            drop.createdRuns().forEach(run -> producerFiles.deleteFile(partitionId, run));
            failStep(log, drop.startOffset(), drop.generation(), result.evidenceDamage());
            return;
        }
        log.setPreparedDrop(drop);
        journal.getState().markDirty(log);
        drop.createdRuns().forEach(run -> journal.getState().addOfferedFile(run.getPath(partitionId), partitionId));
        journal.getCheckpointer().awaitCheckpoint(() -> releaseLog(log));
        if (drop.snapshot().offset() < result.endOffset() || diskSpace.isDiskFull()) {
            // The log's next step, or the writes, wait for this checkpoint.
            journal.getCheckpointer().requestCheckpoint(() -> {});
        } else {
            pacer.addLog(log);
        }
    }

    /** The damage counts only if the log still has the files that the step has read. */
    private void failStep(LogState log, long startOffset, long generation, @Nullable DamagedDataException damage) {
        if (damage != null
                && generation == log.getGeneration()
                && startOffset == log.getStoredLog().start().offset()) {
            journal.reportDamage(log, damage);
        }
        retryLater(log);
    }

    private void retryLater(LogState log) {
        StorageSettings settings = context.settings();
        context.loop()
                .scheduleMs(Math.max(settings.checkpointDelayMs(), settings.retryDelayMs()), () -> releaseLog(log));
    }

    private void releaseLog(LogState log) {
        busyLogs.remove(log);
        reviewLog(log);
    }
}
