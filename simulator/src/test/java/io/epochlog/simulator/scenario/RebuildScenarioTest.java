package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.testkit.SimulatedNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty broker copies its replicas. */
final class RebuildScenarioTest {
    private static final int PARTITION_COUNT = 12;
    private static final int BATCH_COUNT = 30;
    private static final int PRODUCER_COUNT = 40;

    private int recordsPerBatch;

    /** The window holds four reads. A batch of 100 records is sent in parts, and meanwhile its log holds no read. */
    @ParameterizedTest(name = "recordCount={0}")
    @CsvSource({"20, 4", "100, 5"})
    void copiesFewPartitionsAtATimeAndContinuesAfterPowerLoss(int recordCount, int maxPartialLogCount) {
        recordsPerBatch = recordCount;
        ClusterScenario scenario = new ClusterScenario(
                3, Collections.nCopies(PARTITION_COUNT, List.of(A, B, C)), createSettings(2_000), Map.of());
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();
        scenario.runForMs(5_000);
        KafkaTestClient client = scenario.connectClient(A);
        for (int index = 0; index < PARTITION_COUNT * BATCH_COUNT; index++) {
            assertThat(client.produceBatch(
                            index % PARTITION_COUNT, KafkaTestClient.createBatch(index, 0, recordsPerBatch)))
                    .startsWith("offset=");
        }
        scenario.cluster.startNode(C);
        awaitCompleteLogs(scenario, PARTITION_COUNT / 2, maxPartialLogCount);
        long completeCount = countCompleteLogs(scenario);
        scenario.getNode(C).losePower();
        scenario.cluster.startNode(C);
        scenario.waitUntil(() -> scenario.findLog(C, Scenario.PARTITION_ID) != null);
        assertThat(countCompleteLogs(scenario)).isBetween(completeCount, PARTITION_COUNT - 1L);
        awaitCompleteLogs(scenario, PARTITION_COUNT, maxPartialLogCount);
        scenario.waitUntil(scenario.cluster::isHealthy);
    }

    @ParameterizedTest(name = "interruptedBrokerId={0}")
    @ValueSource(ints = {-1, A, C})
    void rebuiltLeaderRecognizesProducersOfDeletedRecords(int interruptedBrokerId) {
        ClusterScenario scenario = new ClusterScenario();
        assertOriginalOffsets(scenario.connectClient(A));
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, PRODUCER_COUNT);
        scenario.callController(
                A,
                new ControllerRequest.DeleteRecords(
                        Scenario.PARTITION_ID, scenario.getState().epoch(), PRODUCER_COUNT));
        scenario.waitUntil(() -> scenario.getLog(B).getLogStartOffset() == PRODUCER_COUNT);
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();
        scenario.runForMs(5_000);
        String metric = "storage_written_producer_entries_total";
        long writtenCount = scenario.getNode(A).getMetrics().getCount(metric);
        scenario.cluster.startNode(C);
        scenario.waitUntil(() -> scenario.getNode(A).getMetrics().getCount(metric) > writtenCount);
        if (interruptedBrokerId >= 0) {
            scenario.getNode(interruptedBrokerId).losePower();
            scenario.startBrokers(interruptedBrokerId);
        }
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getNode(C).getMetrics().getCount("storage_downloaded_producer_bytes_total"))
                .isPositive();
        for (int brokerId : List.of(A, B)) {
            scenario.callController(C, new ControllerRequest.SetDraining(brokerId, true));
        }
        scenario.awaitLeader(2, C);
        scenario.runForMs(1_000);
        assertOriginalOffsets(scenario.connectClient(C));
        assertThat(scenario.getLog(C).getLogEndOffset()).isEqualTo(PRODUCER_COUNT);
    }

    /** Retention would move each log start during the export of the next partition. */
    @Test
    void rebuildsUnderRetentionAlthoughExportsAreSlow() {
        int partitionCount = 4;
        ClusterScenario scenario = new ClusterScenario(
                3,
                Collections.nCopies(partitionCount, List.of(A, B, C)),
                createSettings(500),
                Map.of("retention.bytes", "2000"));
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();
        scenario.runForMs(5_000);
        KafkaTestClient client = scenario.connectClient(A);
        SimulatedNode leader = scenario.getNode(A);
        long exportMs = 2 * NodeSettings.FIXED_LEADERS.replication().retentionIntervalMs();
        long[] stalledCount = {-1};
        BooleanSupplier stallNextExport = () -> {
            long installCount = scenario.getNode(C).getMetrics().getCount("log_snapshot_installs_total");
            if (installCount != stalledCount[0]) {
                stalledCount[0] = installCount;
                leader.stallLoops("storage-producers", exportMs);
            }
            return false;
        };

        for (int round = 0; round < 300 && (round <= 50 || !scenario.cluster.isHealthy()); round++) {
            if (round == 50) {
                scenario.cluster.startNode(C);
            }
            for (int index = 0; index < partitionCount; index++) {
                assertThat(client.produceBatch(index, KafkaTestClient.createBatch(1, 20 * round, 20)))
                        .startsWith("offset=");
            }
            scenario.simulation.tryRunUntil(
                    () -> scenario.getNode(C).isRunning() && stallNextExport.getAsBoolean(), 100);
        }

        assertThat(scenario.cluster.isHealthy()).isTrue();
        assertThat(scenario.getNode(C).getMetrics().getCount("log_snapshot_installs_total"))
                .isEqualTo(partitionCount);
    }

    @Test
    void stalledExportDelaysNoOtherPartition() {
        ClusterScenario scenario =
                new ClusterScenario(3, Collections.nCopies(2, List.of(A, B, C)), createSettings(500), Map.of());
        scenario.commitRecords(A, 1);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 1);
        scenario.callController(
                A,
                new ControllerRequest.DeleteRecords(
                        Scenario.PARTITION_ID, scenario.getState().epoch(), 1));
        scenario.waitUntil(() -> scenario.getLog(B).getLogStartOffset() == 1);
        KafkaTestClient client = scenario.connectClient(A);
        for (int index = 0; index < BATCH_COUNT; index++) {
            assertThat(client.produceBatch(1, KafkaTestClient.createBatch(index, 0, 20)))
                    .startsWith("offset=");
        }
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();
        scenario.runForMs(5_000);
        scenario.getNode(A).stallLoops("storage-producers", Scenario.TIMEOUT_MS / 2);

        scenario.startBrokers(C);
        PartitionLog copiedLog = Objects.requireNonNull(scenario.findLog(C, new PartitionId(Scenario.TOPIC_ID, 1)));
        scenario.waitUntil(() -> copiedLog.getLogEndOffset() == BATCH_COUNT * 20L);

        assertThat(scenario.getNode(C).getMetrics().getCount("log_snapshot_installs_total"))
                .isZero();
        scenario.waitUntil(scenario.cluster::isHealthy);
    }

    private static void assertOriginalOffsets(KafkaTestClient client) {
        for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
            assertThat(client.produceBatch(0, KafkaTestClient.createBatch(producerId, 0, 1)))
                    .isEqualTo("offset=" + producerId);
        }
    }

    private void awaitCompleteLogs(ClusterScenario scenario, int logCount, int maxPartialLogCount) {
        scenario.waitUntil(() -> {
            assertThat(streamDurableOffsets(scenario)
                                    .filter(offset -> offset > 0)
                                    .count()
                            - countCompleteLogs(scenario))
                    .as("partly copied logs")
                    .isLessThanOrEqualTo(maxPartialLogCount);
            return countCompleteLogs(scenario) >= logCount;
        });
    }

    private long countCompleteLogs(ClusterScenario scenario) {
        return streamDurableOffsets(scenario)
                .filter(offset -> offset == BATCH_COUNT * recordsPerBatch)
                .count();
    }

    private static LongStream streamDurableOffsets(ClusterScenario scenario) {
        return IntStream.range(0, PARTITION_COUNT).mapToLong(index -> {
            PartitionLog log = scenario.findLog(C, new PartitionId(Scenario.TOPIC_ID, index));
            return log == null ? 0 : log.getDurablePosition().offset();
        });
    }

    /** A read returns one batch of up to 500 bytes. By default the catch-up window holds four reads. */
    private static NodeSettings createSettings(int catchUpWindowBytes) {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        ReplicationSettings defaults = base.replication();
        return new NodeSettings(
                base.storage(),
                new ReplicationSettings(
                        defaults.sendIntervalNanos(),
                        defaults.stallTimeoutMs(),
                        defaults.liveWindowBytes(),
                        catchUpWindowBytes,
                        500,
                        defaults.lookupEpochCount(),
                        defaults.retentionIntervalMs(),
                        ReplicationSettings.DEFAULTS.expiredEpochCount()),
                base.kafkaApi(),
                base.controller(),
                base.raft());
    }
}
