package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R16: recoveries during which some brokers have no copy of the metadata. */
final class RecoveryWithoutCopyTest {
    private static final PartitionId SECOND_PARTITION_ID = new PartitionId(Scenario.TOPIC_ID, 1);

    private final Map<Integer, List<SimulatedDisk.Snapshot>> volumes = new TreeMap<>();
    private ClusterScenario scenario = new ClusterScenario();

    /** Only the controller's last entry, which the recovered image omits, shows that the election was acknowledged. */
    @Test
    void recoveryKeepsForcedElectionWhoseOnlyBrokerLostItsMetadata() throws IOException {
        scenario.commitRecords(A, 3);
        scenario.runForMs(500);
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 5);
        scenario.runForMs(500);
        scenario.forceElection(2, C, A, B);
        scenario.runForMs(500);
        int forcedEpoch = scenario.getState().lastForcedEpoch();
        killNodes(scenario.cluster.listNodeIds());
        scenario.getNode(C).getDisk().replaceFile("metadata/image", ByteBuffer.allocate(100));
        scenario.cluster.listNodeIds().forEach(scenario.cluster::startNode);
        scenario.runForMs(5_000);

        recoverCluster();

        assertThat(scenario.getState().lastForcedEpoch()).isGreaterThanOrEqualTo(forcedEpoch);
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getState().offsetGaps())
                .extracting(OffsetGap::epoch, OffsetGap::startOffset, OffsetGap::restore)
                .containsExactly(
                        tuple(forcedEpoch, 3L, false), tuple(scenario.getState().lastRecoveryEpoch(), 3L, true));
        assertThat(scenario.listQuarantinedRanges(A)).containsExactly("[3,8)");
    }

    @ParameterizedTest(name = "shardCount={0}, restartsUnmounted={1}")
    @CsvSource({"1, false", "1, true", "2, false"})
    void intactDisksElectLeaderAfterRecoveryOnUnmountedDirectories(int shardCount, boolean restartsUnmounted) {
        recoverOnUnmountedDirectories(shardCount);
        if (restartsUnmounted) {
            killNodes(List.of(A, B));
            scenario.startBrokers(A, B);
        }

        mountVolumes(shardCount);

        assertThat(scenario.getLeaderId()).isNotNegative();
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getState().lastForcedEpoch()).isEqualTo(-1);
        assertThat(scenario.connectClient(scenario.getLeaderId()).fetchRecords(0, -1))
                .isEqualTo("offsets=[0, 1, 2, 3, 4]");
    }

    /** The empty directory of A joins the ISR of the second partition, which is then left without a leader. */
    @Test
    void volumeIsFlaggedForPartitionThatContinuedOnTheEmptyDirectory() {
        recoverOnUnmountedDirectories(1);
        scenario.waitUntil(() -> getSecondPartition()
                .isr()
                .contains(scenario.getImage().findBroker(A).identity()));
        killNodes(List.of(A, 3, 4));
        scenario.waitUntil(() -> getSecondPartition().leader() == null);

        scenario.getNode(A).getDisk().restoreBlockSnapshot(volumes.get(A).getFirst());
        scenario.startBrokers(A);

        assertThat(isLogLost(A, SECOND_PARTITION_ID)).isTrue();
        assertThat(isLogLost(A, Scenario.PARTITION_ID)).isFalse();
    }

    /** The directory that registered first shows that the second is not the current one. */
    @Test
    void directoryThatReplacesAUsedOneAfterRecoveryIsFlagged() {
        recoverOnUnmountedDirectories(1);
        scenario.getNode(A).kill();
        scenario.getNode(A).getDisk().restoreBlockSnapshot(volumes.get(A).getFirst());
        scenario.getNode(C).kill();
        scenario.startBrokers(A);
        scenario.runForMs(2_000);
        assertThat(isLogLost(A, Scenario.PARTITION_ID)).isFalse();
        scenario.getNode(A).kill();
        scenario.getNode(A).getDisk().wipe();
        scenario.startBrokers(A);

        scenario.getNode(A).kill();
        scenario.getNode(A).getDisk().restoreBlockSnapshot(volumes.get(A).getFirst());
        scenario.startBrokers(A);

        assertThat(isLogLost(A, Scenario.PARTITION_ID)).isTrue();
    }

    /** The flags of the second shard were in the directory that the first volume replaces. */
    @Test
    void volumeOfOneShardDoesNotVouchForTheEmptyDirectoryOfAnother() {
        recoverOnUnmountedDirectories(2);

        mountVolumes(1);

        assertThat(isLogLost(A, Scenario.PARTITION_ID)).isTrue();
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    /** Only A and B hold the last two records. */
    private void recoverOnUnmountedDirectories(int shardCount) {
        scenario = new ClusterScenario(
                1, shardCount, 5, List.of(List.of(A, B, C), List.of(3, 4, A)), NodeSettings.FIXED_LEADERS, Map.of());
        scenario.commitRecords(A, 3);
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 2);
        scenario.runForMs(500);
        killNodes(scenario.cluster.listNodeIds());
        for (int brokerId : List.of(A, B)) {
            List<SimulatedDisk> disks = scenario.getNode(brokerId).listDisks();
            volumes.put(
                    brokerId, disks.stream().map(SimulatedDisk::captureSnapshot).toList());
            disks.forEach(SimulatedDisk::wipe);
        }
        scenario.cluster.getBrokerIds().forEach(scenario.cluster::startNode);
        scenario.runForMs(500);
        scenario.cluster.restoreControllers(Map.of());
        recoverCluster();
        scenario.runForMs(2_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    private void mountVolumes(int shardCount) {
        killNodes(List.of(A, B));
        volumes.forEach((brokerId, snapshots) -> IntStream.range(0, shardCount)
                .forEach(shardIndex -> scenario.getNode(brokerId)
                        .getDisk(shardIndex)
                        .restoreBlockSnapshot(snapshots.get(shardIndex))));
        scenario.startBrokers(A, B);
        scenario.runForMs(10_000);
    }

    private PartitionState getSecondPartition() {
        return scenario.getImage().findPartition(SECOND_PARTITION_ID);
    }

    private boolean isLogLost(int brokerId, PartitionId partitionId) {
        return scenario.getBroker(brokerId).node().getController().isLogLost(partitionId);
    }

    private void killNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> scenario.getNode(nodeId).kill());
    }

    private void recoverCluster() {
        CompletableFuture<ClusterRecovery.Result> recovery = scenario.cluster.startRecovery(101, Set.of(), 300);
        scenario.waitUntil(recovery::isDone);
        int generation = recovery.join().generation();
        scenario.cluster.endRecovery();
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0
                && scenario.getImage().getGeneration() == generation);
    }
}
