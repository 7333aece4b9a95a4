package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R8 and R12 on brokers with three shards. The partition begins with ten records, on shard 1 of each. */
final class StoreEvidenceTest {
    private static final List<Integer> BROKER_IDS = List.of(A, B, C);
    private static final long POSITION_INTERVAL_MS = 1_500;

    private final ClusterScenario scenario =
            new ClusterScenario(1, 3, 3, List.of(BROKER_IDS), NodeSettings.FIXED_LEADERS, Map.of());

    @BeforeEach
    void moveToShardOne() {
        scenario.commitRecords(A, 10);
        startMove(1, 1, 1);
        awaitCopies(10, 1, 1, 1);
    }

    @Test
    void moveKeepsTwoCompleteCopiesAndAcceptsWrites() {
        scenario.simulation.addStepHook(() -> assertThat(BROKER_IDS.stream()
                        .map(brokerId -> scenario.findLog(brokerId, PARTITION_ID))
                        .filter(log -> log != null && log.getLogEndOffset() >= 10))
                .hasSizeGreaterThan(1));
        startMove(2, 0, 2);
        scenario.waitUntil(
                () -> scenario.listIsr().size() == 2 && scenario.getState().isEpochStarted());
        scenario.commitRecords(scenario.getLeaderId(), 5);
        awaitCopies(15, 2, 0, 2);
    }

    @Test
    void moveWaitsWhileAnotherReplicaIsDown() {
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
        startMove(1, 2, 1);
        scenario.runForMs(3_000);
        assertThat(scenario.getState().shardIndexes()).containsExactly(1, 1, 1);
        scenario.startBrokers(C);
        awaitCopies(10, 1, 2, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5, 10, 20, 50, 100})
    void recoveryDuringMoveLosesNothing(int delayMs) {
        startMove(2, 2, 2);
        scenario.waitUntil(() -> scenario.getState().shardIndexes().contains(2));
        scenario.runForMs(delayMs);
        scenario.cluster.restoreControllers(Map.of());
        BROKER_IDS.forEach(brokerId -> scenario.getNode(brokerId).losePower());
        BROKER_IDS.forEach(scenario.cluster::startNode);
        scenario.waitUntil(() -> scenario.cluster.getRunningBrokers().size() == 3);
        CompletableFuture<?> recovery = scenario.cluster.startRecovery(101, Set.of(), 300);
        scenario.waitUntil(recovery::isDone);
        assertThat(recovery).isCompleted();
        scenario.cluster.endRecovery();
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0);

        awaitCopies(10, 2, 2, 2);
    }

    /** A sum or the highest of a broker's positions would pass, because the other stores have gone further than this one lost. */
    @Test
    void restoredStoreIsNotCredibleAlthoughTheOthersAreAhead() {
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
        List<SimulatedDisk.Snapshot> snapshots =
                List.of(getDisk(A, 1).captureSnapshot(), getDisk(B, 1).captureSnapshot());
        scenario.commitRecords(scenario.getLeaderId(), 1);
        for (int index = 0; index < 10; index++) {
            createTopic(index, 4);
        }
        scenario.runForMs(POSITION_INTERVAL_MS);
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).killWithWatchdog());
        getDisk(A, 1).restoreBlockSnapshot(snapshots.get(0));
        getDisk(B, 1).restoreBlockSnapshot(snapshots.get(1));
        scenario.startBrokers(A, B, C);
        scenario.runForMs(3_000);

        assertThat(scenario.getLeaderId()).isEqualTo(-1);
        assertThat(describeElection().positions()).containsOnlyKeys(A, B, C);
        assertThat(describeElection().credibleBrokerIds()).isEmpty();
        assertThat(scenario.getImage().getTopics().stream().flatMap(topic -> topic.partitions().stream()))
                .filteredOn(state -> state.getShardIndex(A) != 1 && state.getShardIndex(B) != 1)
                .isNotEmpty()
                .allMatch(state -> state.leader() != null);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void emptiedStoreLeavesTheOthersProven(int shardIndex) {
        BROKER_IDS.forEach(brokerId -> scenario.getNode(brokerId).kill());
        getDisk(B, shardIndex).wipe();
        scenario.startBrokers(B);
        scenario.waitUntil(() -> scenario.getLeaderId() == B);
        assertThat(scenario.cluster.getCount("controller_proven_elections_total"))
                .isEqualTo(1);
        scenario.startBrokers(A, C);
        awaitCopies(10, 1, 1, 1);
    }

    @Test
    void electionWaitsForOfflineStoreWithTheOnlyCopy() {
        BROKER_IDS.forEach(brokerId -> scenario.getNode(brokerId).kill());
        getDisk(A, 1).wipe();
        getDisk(B, 1).wipe();
        scenario.cluster.setOfflineShards(C, List.of(1));
        scenario.startBrokers(A, B, C);
        scenario.runForMs(3_000);
        assertThat(describeElection().missingBrokerIds()).containsExactly(C);
        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(PARTITION_ID, C)))
                .asString()
                .contains("is not among the live replicas");

        restartBroker(C, List.of());
        awaitCopies(10, 1, 1, 1);
    }

    @Test
    void offlineShardGetsNoReplicaAndItsOwnMoveToTheOthers() {
        restartBroker(C, List.of(1));
        UUID topicId = createTopic(0, 12);
        assertThat(scenario.getImage().findTopic(topicId).partitions())
                .extracting(state -> state.getShardIndex(C))
                .containsOnly(0, 2);
        assertThat(requestMove(2, 2, 7)).asString().contains("has the online shards [0, 2]");

        scenario.callController(A, new ControllerRequest.Reassign(PARTITION_ID, BROKER_IDS));
        scenario.waitUntil(
                () -> scenario.cluster.isHealthy() && scenario.getState().getShardIndex(C) != 1);
        scenario.commitRecords(scenario.getLeaderId(), 5);
        restartBroker(C, List.of());
        awaitCopies(15, 1, 1, scenario.getState().getShardIndex(C));
    }

    @Test
    void moveTakesAnotherShardIfItsTargetGoesOffline() {
        scenario.getNode(C).kill();
        startMove(1, 1, 2);
        restartBroker(C, List.of(2));
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getState().getShardIndex(C)).isNotEqualTo(2);
    }

    @Test
    void fullShardGivesUpOnlyItsOwnLeaderships() throws IOException {
        UUID topicId = createTopic(0, 9);
        scenario.waitUntil(scenario.cluster::isHealthy);
        int leaderId = scenario.getLeaderId();
        List<PartitionState> unaffected = scenario.getImage().findTopic(topicId).partitions().stream()
                .filter(state -> state.getShardIndex(leaderId) != 1)
                .toList();
        SimulatedDisk disk = getDisk(leaderId, 1);
        long reserveBytes = StorageSettings.TINY.diskReserveBytes();
        disk.replaceFile("quarantine/padding", ByteBuffer.allocate(Math.toIntExact(8 * reserveBytes)));
        disk.setCapacityBytes(disk.getUsedBytes() + reserveBytes - 1);
        for (int attempt = 0; attempt < 50 && scenario.getLeaderId() == leaderId; attempt++) {
            scenario.sendRecordToLeader();
        }
        scenario.runForMs(1_000);

        assertThat(scenario.getLeaderId()).isNotEqualTo(leaderId);
        assertThat(unaffected).anyMatch(state -> state.leader().brokerId() == leaderId);
        assertThat(scenario.getImage().findTopic(topicId).partitions()).containsAll(unaffected);
        ControllerReply.ControllerStatus status = (ControllerReply.ControllerStatus)
                scenario.callController(A, new ControllerRequest.DescribeControllers());
        assertThat(status.fullShardIndexesByBroker()).isEqualTo(Map.of(leaderId, List.of(1)));
    }

    private ControllerReply requestMove(Integer... shardIndexes) {
        return scenario.callController(
                A,
                new ControllerRequest.ReassignShards(
                        Map.of(PARTITION_ID, new Assignment(BROKER_IDS, List.of(shardIndexes)))));
    }

    private void startMove(Integer... shardIndexes) {
        assertThat(requestMove(shardIndexes)).isInstanceOf(ControllerReply.Success.class);
    }

    /** Waits until each broker has the whole log on that shard, and on no other. */
    private void awaitCopies(long endOffset, Integer... shardIndexes) {
        scenario.waitUntil(() -> scenario.cluster.isHealthy()
                && BROKER_IDS.stream()
                        .allMatch(brokerId -> IntStream.range(0, 3)
                                        .filter(shardIndex -> scenario.getBroker(brokerId)
                                                        .node()
                                                        .getStore(shardIndex)
                                                        .findLog(PARTITION_ID)
                                                != null)
                                        .boxed()
                                        .toList()
                                        .equals(List.of(shardIndexes[brokerId]))
                                && scenario.getHighWatermark(brokerId) == endOffset));
        assertThat(scenario.getState().shardIndexes()).containsExactly(shardIndexes);
        assertThat(scenario.checker.verifyWholeLogs()).isTrue();
    }

    private UUID createTopic(int index, int partitionCount) {
        UUID topicId = new UUID(2, index);
        assertThat(scenario.callController(
                        A,
                        new ControllerRequest.CreateTopic(
                                topicId, "other" + index, partitionCount, 3, List.of(), Map.of(), false)))
                .isInstanceOf(ControllerReply.TopicCreated.class);
        return topicId;
    }

    private void restartBroker(int brokerId, List<Integer> offlineShardIndexes) {
        scenario.getNode(brokerId).kill();
        scenario.cluster.setOfflineShards(brokerId, offlineShardIndexes);
        scenario.startBrokers(brokerId);
    }

    private ControllerReply.RecoveryStatus describeElection() {
        ControllerRequest request =
                new ControllerRequest.GetLineage(PARTITION_ID, ControllerRequest.GetLineage.CREDIBLE_MEMBERS);
        return ((ControllerReply.ControllerStatus) scenario.callController(A, request))
                .recoveries()
                .getFirst();
    }

    private SimulatedDisk getDisk(int brokerId, int shardIndex) {
        return scenario.getNode(brokerId).getDisk(shardIndex);
    }
}
