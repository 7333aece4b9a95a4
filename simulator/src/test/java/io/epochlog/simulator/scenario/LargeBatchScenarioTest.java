package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.simulator.client.RetriedAppend;
import io.epochlog.simulator.cluster.NodeSettings;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Three partitions share one replication session, and every batch is large enough to be sent in parts. */
final class LargeBatchScenarioTest {
    private static final NodeSettings BASE = NodeSettings.FIXED_LEADERS;
    private static final int MAX_READ_BYTES = 256;
    private static final int VALUE_BYTES = 2_000;

    private final ClusterScenario scenario = new ClusterScenario(
            3,
            Collections.nCopies(3, List.of(A, B, C)),
            new NodeSettings(
                    BASE.storage(), createReplicationSettings(), BASE.kafkaApi(), BASE.controller(), BASE.raft()),
            Map.of());

    @Test
    void cachedBatchesOfOtherPartitionsDoNotStarveAReplicaThatWritesWaitFor() {
        scenario.getNode(C).kill();
        // More than the cache holds, so that C's first batches are read from the disk.
        appendBatches(0, 1, 0, 60);
        scenario.waitUntil(() -> scenario.getLog(A).getHighWatermark() == 60);
        scenario.getNode(B).kill();
        scenario.runForMs(2_000);
        for (int producerId = 2; producerId < 10; producerId++) {
            appendBatches(1 + producerId % 2, producerId, 0, Integer.MAX_VALUE);
        }

        scenario.startBrokers(C);
        scenario.runForMs(5_000);

        assertThat(scenario.listIsr()).contains(C);
        assertThat(List.of(1, 2))
                .allMatch(index -> scenario.findLog(A, new PartitionId(Scenario.TOPIC_ID, index))
                                .getHighWatermark()
                        > 60);
    }

    private void appendBatches(int partitionIndex, long producerId, int sequence, int endSequence) {
        if (sequence < endSequence) {
            byte[] value = ByteBuffer.allocate(VALUE_BYTES)
                    .putLong((producerId << 32) + sequence)
                    .array();
            new RetriedAppend(
                            scenario.cluster,
                            new PartitionId(Scenario.TOPIC_ID, partitionIndex),
                            () -> MemoryRecords.withIdempotentRecords(
                                            Compression.NONE,
                                            producerId,
                                            (short) 0,
                                            sequence,
                                            new SimpleRecord(0, value))
                                    .buffer(),
                            () -> appendBatches(partitionIndex, producerId, sequence + 1, endSequence))
                    .sendBatch();
        }
    }

    private static ReplicationSettings createReplicationSettings() {
        ReplicationSettings defaults = BASE.replication();
        return new ReplicationSettings(
                defaults.sendIntervalNanos(),
                defaults.stallTimeoutMs(),
                defaults.liveWindowBytes(),
                defaults.catchUpWindowBytes(),
                MAX_READ_BYTES,
                defaults.lookupEpochCount(),
                defaults.retentionIntervalMs(),
                defaults.expiredEpochCount());
    }
}
