package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.testkit.ExpectedFailures;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * What all scenarios share: one topic on production brokers, and logs described as diagrams. The diagram {@code
 * "1:[0,10) 2:[10,10)"} means that epoch 1 holds offsets 0 to 9, followed by the empty epoch 2. Methods without a
 * partition index concern partition 0.
 */
abstract class Scenario {
    static final int A = 0;
    static final int B = 1;
    static final int C = 2;
    static final int D = 3;
    static final String TOPIC_NAME = "events";
    static final UUID TOPIC_ID = new UUID(1, 1);
    static final PartitionId PARTITION_ID = new PartitionId(TOPIC_ID, 0);
    static final long TIMEOUT_MS = 20_000;

    private static final long DISCONNECT_TIMEOUT_MS = 20;

    final Simulation simulation;
    private long nextProducerId = 1_000;

    Scenario(long seed) {
        simulation = new Simulation(seed);
    }

    /** Runs the set-up of a test that is expected to fail, so that a failure in it does not pass for the expected one. */
    static <T> T runSetUp(Supplier<T> setUp) {
        return ExpectedFailures.runSetUp(setUp);
    }

    abstract MetadataImage getImage();

    abstract @Nullable PartitionLog findLog(int brokerId, PartitionId partitionId);

    abstract @Nullable PartitionLeader findLeader(int brokerId, PartitionId partitionId);

    abstract KafkaTestClient connectClient(int brokerId);

    /** Returns the epoch's number in diagrams, or null if diagrams omit it while it is empty. */
    abstract @Nullable Integer findEpochLabel(int epoch);

    PartitionState getState() {
        return Objects.requireNonNull(getImage().findPartition(PARTITION_ID));
    }

    List<Integer> listIsr() {
        return getState().isr().stream()
                .map(BrokerIncarnation::brokerId)
                .sorted()
                .toList();
    }

    PartitionLog getLog(int brokerId) {
        return Objects.requireNonNull(findLog(brokerId, PARTITION_ID));
    }

    long getHighWatermark(int brokerId) {
        return getLog(brokerId).getHighWatermark();
    }

    SimulatedNode getNode(int nodeId) {
        return simulation.getNode(nodeId);
    }

    void runForMs(long durationMs) {
        simulation.runForMs(durationMs);
    }

    void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, TIMEOUT_MS);
    }

    boolean isEpochCommitted(int brokerId, PartitionId partitionId) {
        PartitionLeader leader = findLeader(brokerId, partitionId);
        return leader != null && leader.isEpochCommitted();
    }

    /** Sends one batch of a new producer, and returns the client that will get the response. */
    KafkaTestClient sendRecords(int brokerId, int recordCount) {
        KafkaTestClient client = connectClient(brokerId);
        client.sendProduce(0, KafkaTestClient.createBatch(nextProducerId++, 0, recordCount));
        return client;
    }

    /**
     * Produces one batch of a new producer, and requires its acknowledgement. Only a follower whose process has just
     * ended may cause a refusal, which must be immediate and is retried once.
     */
    void commitRecords(int brokerId, int recordCount) {
        KafkaTestClient client = connectClient(brokerId);
        MemoryRecords batch = KafkaTestClient.createBatch(nextProducerId++, 0, recordCount);
        boolean hasStoppedBroker =
                IntStream.of(A, B, C).anyMatch(nodeId -> !getNode(nodeId).isRunning());
        long startMs = simulation.getNowMs();
        String result = client.produceBatch(0, batch);
        if (hasStoppedBroker && result.equals("NOT_ENOUGH_REPLICAS_AFTER_APPEND")) {
            assertThat(simulation.getNowMs() - startMs)
                    .as("ms until the refusal")
                    .isLessThan(DISCONNECT_TIMEOUT_MS);
            result = client.produceBatch(0, batch);
        }
        assertThat(result).startsWith("offset=");
    }

    String describeLog(int brokerId) {
        PartitionLog log = findLog(brokerId, PARTITION_ID);
        if (log == null) {
            return "no log";
        }
        List<String> ranges = new ArrayList<>();
        for (EpochEntry entry : log.getEpochHistory().getEntries()) {
            long endOffset = log.getEpochHistory()
                    .findEpochEnd(entry.epoch(), log.getLogEndOffset())
                    .offset();
            Integer label = findEpochLabel(entry.epoch());
            if (label != null || endOffset > entry.startOffset()) {
                ranges.add(label + ":[" + entry.startOffset() + "," + endOffset + ")");
            }
        }
        return String.join(" ", ranges);
    }

    /** Waits until each broker durably holds {@code diagram}, and requires the same bytes on all of them. */
    void awaitLog(String diagram, int... brokerIds) {
        for (int brokerId : brokerIds) {
            simulation.tryRunUntil(
                    () -> describeLog(brokerId).equals(diagram)
                            && getLog(brokerId)
                                    .getDurablePosition()
                                    .equals(getLog(brokerId).getEndPosition()),
                    TIMEOUT_MS);
            assertThat(describeLog(brokerId)).as("log of brokerId=%d", brokerId).isEqualTo(diagram);
            assertThat(readBatches(brokerId)).isEqualTo(readBatches(brokerIds[0]));
        }
    }

    /** Reads the whole log, and requires contiguous, intact batches that agree with the epoch history. */
    List<RecordBatch> readBatches(int brokerId) {
        PartitionLog log = getLog(brokerId);
        List<RecordBatch> batches = new ArrayList<>();
        for (long offset = log.getLogStartOffset(); offset < log.getLogEndOffset(); ) {
            List<ByteBuffer> results = new ArrayList<>();
            log.read(
                    offset,
                    log.getLogEndOffset(),
                    1 << 20,
                    ReadPriority.CONSUMER,
                    result -> results.add(result.getBatchesOrEmpty()));
            waitUntil(() -> !results.isEmpty());
            assertThat(results.getFirst().remaining())
                    .as("bytes at offset=%d", offset)
                    .isPositive();
            for (RecordBatch batch : MemoryRecords.readableRecords(RetryEvidence.toPlainBatches(results.getFirst()))
                    .batches()) {
                batch.ensureValid();
                assertThat(offset)
                        .isBetween(batch.baseOffset(), batches.isEmpty() ? batch.lastOffset() : batch.baseOffset());
                assertThat(List.of(batch.baseOffset(), batch.lastOffset()))
                        .extracting(log.getEpochHistory()::findEpochAt)
                        .containsOnly(batch.partitionLeaderEpoch());
                batches.add(batch);
                offset = batch.nextOffset();
            }
        }
        return batches;
    }
}
