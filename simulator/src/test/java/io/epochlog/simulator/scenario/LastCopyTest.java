package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.broker.BrokerNode;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R8, R12: no copy of a record is given up on the assumption that another is intact. Each of four brokers has two shards. */
final class LastCopyTest {
    private static final List<Integer> BROKER_IDS = List.of(A, B, C, D);
    private static final int BATCH_COUNT = 6;
    private static final int DAMAGED_OFFSET = 2;

    private final ClusterScenario scenario =
            new ClusterScenario(1, 2, 4, List.of(BROKER_IDS), NodeSettings.FIXED_LEADERS, Map.of());

    @Test
    void movedLogRepairsTheOtherReplicasBeforeItsDeletion() {
        commitToSegments(0);
        damageBatch(0, A, B, C);

        startMove(0, 0, 0, 1);

        scenario.waitUntil(
                () -> listHolders(D).equals(List.of(1)) && scenario.listIsr().contains(D));
        assertIntactLogs(D, A, B, C);
    }

    @Test
    void logOfAnOfflineShardRepairsTheOtherReplicasAfterItsMove() {
        commitToSegments(1);
        damageBatch(1, A, B, C);
        restartBroker(D, List.of(1));
        startMove(1, 1, 1, 0);
        scenario.waitUntil(() -> scenario.getState().getShardIndex(D) == 0);
        scenario.runForMs(3_000);

        restartBroker(D, List.of());

        scenario.waitUntil(
                () -> listHolders(D).equals(List.of(0)) && scenario.listIsr().contains(D));
        assertIntactLogs(D);
    }

    @Test
    void removedReplicaRepairsARemainingOneBeforeItsDeletion() {
        commitToSegments(1);
        damageBatch(1, A, B, C);

        removeReplicaOfD();

        scenario.waitUntil(() -> listHolders(D).isEmpty());
        scenario.runForMs(6_000);
        assertIntactLogs(A, B, C);
    }

    @Test
    void removedReplicaKeepsItsLogWhileNoMemberRuns() {
        commitToSegments(0);
        scenario.getNode(D).kill();
        removeReplicaOfD();
        scenario.runForMs(1_000);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());

        scenario.startBrokers(D);
        scenario.runForMs(5_000);
        assertThat(listHolders(D)).containsExactly(0);

        scenario.startBrokers(A, B, C);
        scenario.waitUntil(() -> listHolders(D).isEmpty());
    }

    /** Protocol version 4 has no request for a verification. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void removedReplicaDeletesItsLogWhileAllMembersRunAnEarlierRelease() {
        boolean hasLog = Scenario.runSetUp(() -> {
            NodeSettings base = NodeSettings.FIXED_LEADERS;
            ClusterScenario mixed = new ClusterScenario(
                    4,
                    List.of(BROKER_IDS),
                    new NodeSettings(
                            base.storage(),
                            base.replication(),
                            base.kafkaApi(),
                            base.controller().withInitialFeatureVersion(FeatureVersion.V4),
                            base.raft()),
                    Map.of());
            mixed.commitRecords(A, 1);
            List.of(A, B, C).forEach(brokerId -> mixed.getNode(brokerId).setMaxProtocolVersion(FeatureVersion.V4));
            mixed.callController(A, new ControllerRequest.Reassign(PARTITION_ID, List.of(A, B, C)));
            mixed.waitUntil(() -> mixed.getState().replicas().equals(List.of(A, B, C)));
            mixed.runForMs(60_000);
            return mixed.findLog(D, PARTITION_ID) != null;
        });

        assertThat(hasLog).as("broker D has its log").isFalse();
    }

    @Test
    void movedLogIsVerifiedAndDeletedIfItsDiskFillsBeforeTheRebuild() throws IOException {
        commitToSegments(0);
        scenario.getNode(D).kill();
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B, C)));
        scenario.commitRecords(scenario.getLeaderId(), 1);
        for (SimulatedDisk disk : scenario.getNode(D).listDisks()) {
            disk.replaceFile("quarantine/padding", ByteBuffer.allocate(8 << 20));
            disk.setCapacityBytes(disk.getUsedBytes() + StorageSettings.TINY.diskReserveBytes() - 1);
        }
        startMove(0, 0, 0, 1);

        scenario.startBrokers(D);

        scenario.waitUntil(() -> listHolders(D).equals(List.of(1)));
        assertThat(scenario.listIsr()).containsExactly(A, B, C);
    }

    @Test
    void replicaThatMovesOffAFullDiskIsRebuilt() {
        commitToSegments(1);
        scenario.getNode(D).getDisk(1).setCapacityBytes(0);

        startMove(1, 1, 1, 0);

        scenario.waitUntil(() -> scenario.getState().getShardIndex(D) == 0);
        scenario.runForMs(15_000);
        assertThat(scenario.listIsr()).contains(D);
    }

    @Test
    void moveNeverStoresTheRecordsTwice() {
        commitToSegments(0);
        // The verification at this member then takes longer than a rebuild from the leader.
        List.of(A, B, C).stream()
                .filter(brokerId -> brokerId != scenario.getLeaderId())
                .forEach(brokerId -> scenario.simulation.getNetwork().setLinkDelayNanos(D, brokerId, 200_000_000));
        BrokerNode node = scenario.getBroker(D).node();
        scenario.simulation.addStepHook(() -> assertThat(listHolders(D))
                .filteredOn(shardIndex ->
                        node.getStore(shardIndex).findLog(PARTITION_ID).getLogEndOffset() > 0)
                .hasSizeLessThan(2));

        startMove(0, 0, 0, 1);

        scenario.waitUntil(
                () -> listHolders(D).equals(List.of(1)) && scenario.listIsr().contains(D));
    }

    @Test
    void disksBehindTheirProofsAwaitAForcedElection() {
        scenario.commitRecords(A, 10);
        scenario.runForMs(2_000);
        List<SimulatedDisk.Snapshot> snapshots = BROKER_IDS.stream()
                .map(brokerId -> scenario.getNode(brokerId).getDisk().captureSnapshot())
                .toList();
        BROKER_IDS.forEach(brokerId -> scenario.partitionNode(brokerId, scenario.cluster.getControllerIds()));
        scenario.commitRecords(A, 10);
        for (int brokerId : BROKER_IDS) {
            scenario.getNode(brokerId).kill();
            scenario.getNode(brokerId).getDisk().restoreBlockSnapshot(snapshots.get(brokerId));
        }
        scenario.simulation.getNetwork().unblockAllLinks();

        scenario.startBrokers(A, B, C, D);
        scenario.runForMs(5_000);

        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    /** The first restart checkpoints the batches, and the second empties the caches. */
    private void commitToSegments(int shardIndex) {
        startMove(shardIndex, shardIndex, shardIndex, shardIndex);
        scenario.waitUntil(() -> scenario.getState().targetReplicas().isEmpty());
        scenario.runForMs(1_000);
        IntStream.range(0, BATCH_COUNT).forEach(_ -> scenario.commitRecords(scenario.getLeaderId(), 1));
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            BROKER_IDS.forEach(brokerId -> scenario.getNode(brokerId).kill());
            scenario.recoverBrokers(A, B, C, D);
            scenario.runForMs(2_000);
        }
    }

    /** A checksum can locate one flipped bit, but not two. */
    private void damageBatch(int shardIndex, int... brokerIds) {
        for (int brokerId : brokerIds) {
            SimulatedDisk disk = scenario.getNode(brokerId).getDisk(shardIndex);
            DamageTest.flipBits(disk, PARTITION_ID, DAMAGED_OFFSET, 2);
        }
    }

    private void startMove(Integer... shardIndexes) {
        Assignment target = new Assignment(BROKER_IDS, List.of(shardIndexes));
        assertThat(scenario.callController(A, new ControllerRequest.ReassignShards(Map.of(PARTITION_ID, target))))
                .isInstanceOf(ControllerReply.Success.class);
    }

    private void removeReplicaOfD() {
        assertThat(scenario.callController(A, new ControllerRequest.Reassign(PARTITION_ID, List.of(A, B, C))))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.waitUntil(() -> scenario.getState().replicas().equals(List.of(A, B, C)));
    }

    private void restartBroker(int brokerId, List<Integer> offlineShardIndexes) {
        scenario.getNode(brokerId).kill();
        scenario.cluster.setOfflineShards(brokerId, offlineShardIndexes);
        scenario.startBrokers(brokerId);
    }

    private List<Integer> listHolders(int brokerId) {
        BrokerNode node = scenario.getBroker(brokerId).node();
        return node.listShardIndexes().stream()
                .filter(shardIndex -> node.getStore(shardIndex).findLog(PARTITION_ID) != null)
                .toList();
    }

    /** A replica finds its damage only when it is read. */
    private void assertIntactLogs(int... brokerIds) {
        for (int brokerId : brokerIds) {
            scenario.getLog(brokerId).read(DAMAGED_OFFSET, BATCH_COUNT, 1, ReadPriority.CONSUMER, _ -> {});
            scenario.runForMs(2_000);
            assertThat(scenario.readBatches(brokerId)).hasSize(BATCH_COUNT);
        }
    }
}
