package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Failovers and rebuilds that write into a full disk's reserve. */
final class DiskReserveTest {
    private static final NodeSettings DEFAULTS = NodeSettings.FIXED_LEADERS;
    private static final long RESERVE_BYTES = DEFAULTS.storage().diskReserveBytes();

    /** As in production, the windows are much smaller than the reserve. */
    private static final ReplicationSettings REPLICATION =
            new ReplicationSettings(4_000_000, 1_000, 8_192, 4_096, 2_048, 8, 1_000, 64);

    private ClusterScenario scenario = createScenario(Map.of());

    private static ClusterScenario createScenario(Map<String, String> topicSettings) {
        return new ClusterScenario(
                3,
                List.of(List.of(A, B, C)),
                new NodeSettings(
                        DEFAULTS.storage(), REPLICATION, DEFAULTS.kafkaApi(), DEFAULTS.controller(), DEFAULTS.raft()),
                topicSettings);
    }

    @Test
    void deletionFreesTheDiskOfAFollowerThatWasFarBehindInAFailover() throws IOException {
        failOverWithFullFollower(600);
        scenario.startBrokers(A);
        scenario.waitUntil(() -> scenario.isEpochCommitted(B, Scenario.PARTITION_ID));

        deleteAllRecords(B);

        scenario.simulation.tryRunUntil(() -> scenario.listIsr().contains(C), Scenario.TIMEOUT_MS);
        assertThat(scenario.listIsr()).containsExactly(A, B, C);
        assertThat(scenario.getNode(C).getMetrics().getCount("storage_failed_writes_total"))
                .isZero();
    }

    @Test
    void idlePartitionWithOneFullFollowerIsWritable() throws IOException {
        commitBatches(1);
        fillDisk(C);
        scenario.runForMs(3_000);

        assertThat(scenario.listIsr()).containsExactly(A, B, C);
        assertThat(Objects.requireNonNull(scenario.findLeader(A, Scenario.PARTITION_ID))
                        .canCommit())
                .isTrue();
        commitBatches(1);
    }

    /** The epoch cannot commit before that, because it needs a second replica with the whole log. */
    @Test
    void retentionFreesTheDiskOfAFollowerWhileTheFailedLeaderIsDown() {
        Scenario.runSetUp(() -> {
            scenario = createScenario(Map.of("retention.ms", "30000"));
            assertThatNoException().isThrownBy(() -> failOverWithFullFollower(600));
            return assertThat(scenario.getLog(B).getLogStartOffset()).isZero();
        });

        scenario.runForMs(45_000);

        assertThat(scenario.getBroker(C).node().getStore(0).isDiskFull()).isFalse();
    }

    @Test
    void deletionFreesTheDiskOfAFollowerWhileTheFailedLeaderIsDown() throws IOException {
        failOverWithFullFollower(600);

        deleteAllRecords(B);

        var leader = Objects.requireNonNull(scenario.findLeader(B, Scenario.PARTITION_ID));
        scenario.simulation.tryRunUntil(leader::canCommit, Scenario.TIMEOUT_MS);
        assertThat(leader.canCommit()).isTrue();
        scenario.commitRecords(B, 1);
    }

    /** The epoch cannot commit without a second replica that has the whole log. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void successorServesLatestOffsetWithAFullFollowerThatIsFarBehind() {
        String result = Scenario.runSetUp(() -> {
            assertThatNoException().isThrownBy(() -> failOverWithFullFollower(600));
            return scenario.connectClient(B).listLatestOffset();
        });

        assertThat(result).isEqualTo("offset=" + 900 * 50);
    }

    /** The successor has a batch that its leader never synced, and that therefore is not committed. */
    @Test
    void successorWithAFullFollowerExposesNoUncommittedOffset() throws IOException {
        commitBatches(300);
        scenario.runForMs(1_000);
        fillDisk(C);
        commitBatches(600);
        scenario.getNode(A).stallLoops("wal", 10_000);
        scenario.sendRecords(A, 50);
        scenario.runForMs(100);
        scenario.getNode(A).losePower();
        scenario.awaitLeader(2, B);
        scenario.runForMs(5_000);
        assertThat(scenario.getLog(B).getLogEndOffset()).isEqualTo(901 * 50);
        String firstResult = scenario.connectClient(B).listLatestOffset();

        scenario.getNode(B).kill();
        scenario.getNode(B).getDisk().wipe();
        scenario.startBrokers(A, B);
        scenario.waitUntil(() -> scenario.isEpochCommitted(A, Scenario.PARTITION_ID));

        assertThat(List.of(firstResult, scenario.connectClient(A).listLatestOffset()))
                .containsExactly("OFFSET_NOT_AVAILABLE", "offset=" + 900 * 50);
    }

    @Test
    void groupsCommitAfterAFailoverWithAFullFollowerThatIsFarBehind() throws IOException {
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);

        failOverWithFullFollower(600);

        KafkaTestClient client =
                scenario.connectClient(scenario.connectClient(B).findCoordinatorId());
        assertThat(client.commitGroupOffset(1)).isEqualTo("committed");
    }

    @Test
    void epochCommitsWithAFullFollowerWhoseBacklogFitsItsReserve() throws IOException {
        failOverWithFullFollower(20);

        assertThat(scenario.isEpochCommitted(B, Scenario.PARTITION_ID)).isTrue();
    }

    @ParameterizedTest(name = "reserveDivisor={0}")
    @ValueSource(ints = {5, 10})
    void epochCommitsWithASmallBacklogOnAFollowerWithoutCatchUpSpace(int reserveDivisor) {
        commitBatches(1);
        SimulatedDisk disk = scenario.getNode(C).getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() + RESERVE_BYTES / reserveDivisor);
        scenario.waitUntil(scenario.getBroker(C).node().getStore(0)::isDiskFull);
        scenario.runForMs(1_000);
        commitBatches(1);
        assertThat(scenario.listIsr()).containsExactly(A, B);

        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        scenario.runForMs(5_000);

        assertThat(scenario.isEpochCommitted(B, Scenario.PARTITION_ID)).isTrue();
    }

    @Test
    void leaderWithAFullDiskExportsALargeProducerSnapshotForARebuild() throws IOException {
        scenario.getNode(C).kill();
        commitBatches(300);
        deleteAllRecords(A);
        scenario.runForMs(2_000);
        fillDisk(A);

        scenario.startBrokers(C);

        scenario.simulation.tryRunUntil(() -> scenario.listIsr().contains(C), Scenario.TIMEOUT_MS);
        assertThat(scenario.listIsr()).containsExactly(A, B, C);
        assertThat(scenario.getBroker(A).node().getStore(0).isDiskFull()).isTrue();
    }

    private void failOverWithFullFollower(int backlogBatchCount) throws IOException {
        commitBatches(300);
        scenario.runForMs(1_000);
        fillDisk(C);
        commitBatches(backlogBatchCount);
        Scenario.runSetUp(() -> assertThat(scenario.listIsr()).containsExactly(A, B));
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        scenario.runForMs(5_000);
    }

    private void fillDisk(int brokerId) throws IOException {
        SimulatedDisk disk = scenario.getNode(brokerId).getDisk();
        disk.replaceFile("quarantine/padding", ByteBuffer.allocate(Math.toIntExact(8 * RESERVE_BYTES)));
        disk.setCapacityBytes(disk.getUsedBytes() + RESERVE_BYTES * 7 / 8);
        scenario.waitUntil(scenario.getBroker(brokerId).node().getStore(0)::isDiskFull);
    }

    private void deleteAllRecords(int leaderId) {
        long offset = scenario.getHighWatermark(leaderId);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, offset);
        assertThat(scenario.connectClient(leaderId).deleteRecords(offset)).isEqualTo("logStartOffset=" + offset);
    }

    private void commitBatches(int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            scenario.commitRecords(A, 50);
        }
    }
}
