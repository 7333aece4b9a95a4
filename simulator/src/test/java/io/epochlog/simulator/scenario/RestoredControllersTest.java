package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.cluster.SimulatedCluster.CONTROLLER_IDS;
import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R16: restored or recovered controllers start with a majority of brokers whose copies lack a change. */
final class RestoredControllersTest {
    private ClusterScenario scenario = new ClusterScenario();

    @Test
    void controllersRestoredWithOneBrokerWaitForTheSilentBroker() {
        restoreControllersAndOneBroker(SimulatedDisk::restoreSnapshot);
        assertInactive("brokers [0] may have newer metadata");
        killNodes(CONTROLLER_IDS);
        startNodes(CONTROLLER_IDS);
        assertInactive("brokers [0] may have newer metadata");

        startNodes(List.of(A));
        assertInactive("does not descend");
        recoverMetadata();
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    @Test
    void brokersThatWereDeclaredLostDoNotActivateRestoredControllers() {
        restoreControllersAndStartLostBrokers(SimulatedDisk::restoreSnapshot);
        assertInactive("brokers [0] may have newer metadata");

        startNodes(List.of(A, 3, 4));
        assertInactive("does not descend");
        recoverMetadata();
        scenario.waitUntil(() -> scenario.getLeaderId() >= 0);
        scenario.awaitLog("1:[0,10)", A, 3, 4);
    }

    @Test
    void brokerWithEmptyDiskDoesNotConfirmRestoredControllers() {
        restoreControllersAndStartLostBrokers(SimulatedDisk::restoreSnapshot);
        scenario.getNode(A).getDisk().wipe();
        startNodes(List.of(A));

        assertInactive("brokers [0] may have newer metadata");
    }

    @Test
    void brokerWithDamagedImageDoesNotConfirmRestoredControllers() throws IOException {
        commitRecordsAndCutPower();
        CONTROLLER_IDS.forEach(this::replaceFilesWithCopies);
        scenario.getNode(A).getDisk().replaceFile("metadata/image", ByteBuffer.allocate(100));
        startNodes(List.of(A, B, C, 100, 101, 102));

        assertInactive("brokers [0] may have newer metadata");
    }

    @Test
    void controllerWithLaterSnapshotDoesNotCrashRestoredLeader() {
        restoreLaterSnapshots(List.of(100));

        assertInactive("does not descend");
        recoverMetadata();
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    @Test
    void brokersNameTheRemedyIfAllFollowersAreAheadOfRestoredLeader() {
        restoreLaterSnapshots(List.of(100, 101));

        assertThat(waitForActivation()).isEqualTo(-1);
        assertThat(scenario.callController(A, new ControllerRequest.DescribeControllers()))
                .asString()
                .contains("the leader's log ends at", "epochlog cluster recover");
        recoverMetadata();
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    /** Restores all controllers from a backup, and then each of {@code controllerIds} from a later one. */
    private void restoreLaterSnapshots(List<Integer> controllerIds) {
        NodeSettings defaults = NodeSettings.FIXED_LEADERS;
        NodeSettings settings = new NodeSettings(
                defaults.storage(),
                defaults.replication(),
                defaults.kafkaApi(),
                defaults.controller(),
                defaults.raft().withSnapshotIntervalEntries(10));
        scenario = new ClusterScenario(3, List.of(List.of(A, B, C)), settings, Map.of());
        scenario.commitRecords(A, 10);
        Map<Integer, SimulatedDisk.Snapshot> backup = scenario.cluster.backUpControllers();
        for (int restartIndex = 0; restartIndex < 20; restartIndex++) {
            killNodes(List.of(C));
            startNodes(List.of(C));
            scenario.runForMs(500);
        }
        killNodes(CONTROLLER_IDS);
        Map<Integer, SimulatedDisk.Snapshot> laterBackup = scenario.cluster.backUpControllers();
        backup.forEach((nodeId, snapshot) -> scenario.getNode(nodeId).getDisk().restoreSnapshot(snapshot));
        startNodes(CONTROLLER_IDS);
        for (int controllerId : controllerIds) {
            assertInactive("does not descend");
            killNodes(List.of(controllerId));
            scenario.getNode(controllerId).getDisk().restoreSnapshot(laterBackup.get(controllerId));
            startNodes(List.of(controllerId));
        }
    }

    @Test
    void controllersOnBlockSnapshotsWaitForTheSilentBroker() {
        restoreControllersAndOneBroker(SimulatedDisk::restoreBlockSnapshot);
        assertNoLeaderIsElected();

        startNodes(List.of(A));
        assertHalted();
        recoverMetadata();
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    @Test
    void brokersThatWereDeclaredLostAreNotElectedByControllersOnBlockSnapshots() {
        restoreControllersAndStartLostBrokers(SimulatedDisk::restoreBlockSnapshot);
        assertNoLeaderIsElected();

        startNodes(List.of(A, 3, 4));
        assertHalted();
        recoverMetadata();
        scenario.waitUntil(() -> scenario.getLeaderId() >= 0);
        scenario.awaitLog("1:[0,10)", A, 3, 4);
    }

    @ParameterizedTest(name = "originalControllerId={0}")
    @ValueSource(ints = {100, 101, 102})
    void oneControllerOnItsOriginalFilesElectsLeadersWithoutADeadBroker(int originalControllerId) {
        commitRecordsAndCutPower();
        CONTROLLER_IDS.stream().filter(nodeId -> nodeId != originalControllerId).forEach(this::replaceFilesWithCopies);

        assertElectionWithoutFirstBroker();
    }

    /** A copy has been waiting as the leader when the original returns. */
    @Test
    void controllerOnItsOriginalFilesBecomesActiveSoonAfterAFailedTransfer() {
        int activeControllerId = Scenario.runSetUp(() -> {
            commitRecordsAndCutPower();
            List.of(100, 101).forEach(this::replaceFilesWithCopies);
            // A copy must win the first election.
            SimulatedNetwork network = scenario.simulation.getNetwork();
            List.of(100, 101).forEach(copyId -> network.setLinkDelayNanos(102, copyId, 150_000_000));
            startNodes(List.of(B, C, 100, 101, 102));
            scenario.waitUntil(
                    () -> String.valueOf(scenario.cluster.findInactiveReason()).contains("are copies"));
            killNodes(List.of(102));
            List.of(100, 101).forEach(copyId -> network.setLinkDelayNanos(102, copyId, 0));
            scenario.runForMs(3_000);
            startNodes(List.of(102));
            int controllerId = waitForActivation();
            scenario.simulation.runUntil(() -> scenario.cluster.findActiveControllerId() == 102, 30_000);
            return controllerId;
        });
        assertThat(activeControllerId).isEqualTo(102);
    }

    /** The first activation is committed, but no follower has cleared the restore marker of its new directory yet. */
    @Test
    void powerLossAtTheFirstActivationNeedsNoSecondRecovery() {
        boolean isActive = Scenario.runSetUp(() -> {
            cutPowerAtFirstActivationAfterRecovery();
            startNodes(CONTROLLER_IDS);
            return waitForActivation() >= 0;
        });
        assertThat(isActive).isTrue();
    }

    /** Only the followers have synced the first entry, and none knows that it is committed. */
    @Test
    void powerLossBeforeTheLeaderSyncsItsFirstEntryNeedsNoSecondRecovery() {
        recoverWithEmptiedBroker();
        int leaderId = scenario.cluster.findActiveControllerId();
        scenario.getNode(leaderId).stallLoops("raft", 1_000);
        CONTROLLER_IDS.stream()
                .filter(nodeId -> nodeId != leaderId)
                .forEach(nodeId -> scenario.simulation.getNetwork().blockLink(nodeId, leaderId));
        scenario.runForMs(100);
        assertThat(scenario.getImage().getHistory().getActivationId()).isZero();
        CONTROLLER_IDS.forEach(nodeId -> scenario.getNode(nodeId).losePower());
        scenario.simulation.getNetwork().unblockAllLinks();

        startNodes(CONTROLLER_IDS);
        assertThat(waitForActivation()).isPositive();
    }

    @Test
    void secondRecoveryEndsTheWaitForAnEmptiedBroker() {
        cutPowerAtFirstActivationAfterRecovery();
        CONTROLLER_IDS.forEach(this::replaceFilesWithCopies);
        startNodes(CONTROLLER_IDS);
        assertInactive("brokers [0] may have newer metadata");

        recoverMetadata();
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    @Test
    void copiesThatAllBrokersConfirmedNeedOnlyAMajorityAfterTheNextPowerLoss() {
        killNodes(CONTROLLER_IDS);
        CONTROLLER_IDS.forEach(this::replaceFilesWithCopies);
        startNodes(CONTROLLER_IDS);
        assertThat(waitForActivation()).isPositive();
        commitRecordsAndCutPower();

        assertElectionWithoutFirstBroker();
    }

    @Test
    void recoveryEndsTheWaitForADeadBroker() {
        commitRecordsAndCutPower();
        CONTROLLER_IDS.forEach(this::replaceFilesWithCopies);
        startNodes(List.of(B, C, 100, 101, 102));
        assertInactive("brokers [0] may have newer metadata");

        recoverMetadata();
        declareLost(B, A);
        scenario.waitUntil(() -> scenario.getLeaderId() >= 0);
        scenario.awaitLog("1:[0,10)", B, C);
    }

    /** Both barriers become stable at once, and broker A loses power before it has persisted that. */
    @Test
    void secondOfTwoConcurrentChangesSurvivesRecoveryWithoutItsOnlyHolder() {
        scenario.runForMs(500);
        SimulatedDisk.Snapshot oldDisk = scenario.getNode(B).getDisk().captureSnapshot();
        scenario.runForMs(500);
        List.of(B, C).forEach(brokerId -> scenario.getNode(brokerId).stallLoops("metadata", 3_000));
        scenario.cluster.sendRequest(A, new ControllerRequest.AllocateProducerIds(), _ -> {});
        scenario.runForMs(100);
        scenario.partitionNode(C, CONTROLLER_IDS);
        List<ControllerReply> replies = new ArrayList<>();
        UUID topicId = new UUID(2, 2);
        scenario.cluster.sendRequest(
                B, new ControllerRequest.CreateTopic(topicId, "newer", 1, 3, List.of(), Map.of(), false), replies::add);
        scenario.waitUntil(() -> !replies.isEmpty());
        assertThat(replies).hasOnlyElementsOfType(ControllerReply.TopicCreated.class);
        scenario.getNode(A).losePower();
        scenario.getNode(B).losePower();
        scenario.cluster.restoreControllers(Map.of());
        scenario.getNode(B).getDisk().restoreSnapshot(oldDisk);
        startNodes(List.of(B));
        scenario.simulation.getNetwork().unblockAllLinks();
        recoverMetadata();

        startNodes(List.of(A));
        scenario.runForMs(2_000);
        assertInactive("does not descend from that of brokerId=0");
        recoverMetadata();
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getImage().findTopic(topicId)).isNotNull();
    }

    @ParameterizedTest(name = "brokerRestarts={0}")
    @ValueSource(booleans = {false, true})
    void drainOutlastsRecoveryUnlessTheBrokerRestarts(boolean brokerRestarts) {
        executeRequest(A, new ControllerRequest.SetDraining(C, true));
        scenario.runForMs(500);
        if (brokerRestarts) {
            scenario.getNode(C).kill();
        }
        scenario.cluster.restoreControllers(Map.of());
        recoverMetadata();
        scenario.startBrokers(C);
        scenario.runForMs(2_000);

        assertThat(scenario.getImage().findBroker(C).draining()).isEqualTo(!brokerRestarts);
    }

    /** The brokers' copies lack the declaration, and cannot show that the broker has not returned since. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void recoveryDoesNotWaitForBrokerThatWasDeclaredLost() {
        int leaderId = Scenario.runSetUp(() -> {
            scenario.runForMs(500);
            scenario.getNode(C).kill();
            scenario.runForMs(500);
            declareLost(A, C);
            scenario.cluster.restoreControllers(Map.of());
            recoverMetadata();
            scenario.runForMs(10_000);
            return scenario.getLeaderId();
        });
        assertThat(leaderId).isNotNegative();
    }

    /** The restored brokers have the same copies as in the previous test, but only broker C has the records. */
    @Test
    void recoveryWaitsForBrokerThatReturnedAfterABackupInWhichItIsDeclaredLost() {
        scenario.runForMs(500);
        scenario.getNode(C).kill();
        scenario.declareLost(A, C);
        scenario.runForMs(500);
        Map<Integer, SimulatedDisk.Snapshot> backup = Map.of(
                A, scenario.getNode(A).getDisk().captureSnapshot(),
                B, scenario.getNode(B).getDisk().captureSnapshot());
        scenario.recoverBrokers(C);
        commitRecordsAndCutPower();
        backup.forEach((nodeId, snapshot) -> scenario.getNode(nodeId).getDisk().restoreBlockSnapshot(snapshot));
        scenario.cluster.restoreControllers(Map.of());
        startNodes(List.of(A, B));
        scenario.runForMs(100);
        recoverMetadata();
        assertNoLeaderIsElected();
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        startNodes(List.of(C));
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    /** A and B never restart, and hold the same copies as when C stays down. */
    @Test
    void recoveryWaitsForBrokerThatReturnedAndContinuedWithoutTheRunningOnes() {
        scenario.runForMs(500);
        scenario.getNode(C).kill();
        scenario.declareLost(A, C);
        scenario.runForMs(500);
        List.of(A, B).forEach(brokerId -> scenario.partitionNode(brokerId, List.of(C, 3, 4, 100, 101, 102)));
        scenario.startBrokers(C, 3, 4);
        scenario.declareLost(C, A);
        scenario.declareLost(C, B);
        scenario.forceElection(2, C);
        executeRequest(C, new ControllerRequest.Reassign(PARTITION_ID, List.of(C, 3, 4)));
        scenario.waitUntil(() -> scenario.getState().targetReplicas().isEmpty());
        scenario.runForMs(1_000);
        scenario.commitRecords(scenario.getLeaderId(), 10);

        killNodes(List.of(C, 3, 4));
        scenario.cluster.restoreControllers(Map.of());
        List.of(A, B)
                .forEach(brokerId -> CONTROLLER_IDS.forEach(
                        controllerId -> scenario.simulation.getNetwork().resetConnections(brokerId, controllerId)));
        scenario.simulation.getNetwork().unblockAllLinks();
        recoverMetadata();
        scenario.runForMs(10_000);

        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    private void restoreControllersAndOneBroker(BiConsumer<SimulatedDisk, SimulatedDisk.Snapshot> restoreMethod) {
        scenario.runForMs(500);
        Map<Integer, SimulatedDisk.Snapshot> backup = new TreeMap<>(scenario.cluster.backUpControllers());
        backup.put(B, scenario.getNode(B).getDisk().captureSnapshot());
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 10);
        restoreBackup(backup, restoreMethod);
    }

    private void restoreControllersAndStartLostBrokers(
            BiConsumer<SimulatedDisk, SimulatedDisk.Snapshot> restoreMethod) {
        scenario.commitRecords(A, 10);
        scenario.runForMs(500);
        Map<Integer, SimulatedDisk.Snapshot> backup = scenario.cluster.backUpControllers();
        killNodes(List.of(B, C));
        scenario.runForMs(500);
        declareLost(A, B);
        declareLost(A, C);
        scenario.startBrokers(3, 4);
        executeRequest(A, new ControllerRequest.Reassign(PARTITION_ID, List.of(A, 3, 4)));
        scenario.waitUntil(() -> scenario.getState().targetReplicas().isEmpty());
        restoreBackup(backup, restoreMethod);
    }

    private void restoreBackup(
            Map<Integer, SimulatedDisk.Snapshot> backup,
            BiConsumer<SimulatedDisk, SimulatedDisk.Snapshot> restoreMethod) {
        scenario.runForMs(500);
        killNodes(scenario.getImage().getBrokers().stream()
                .map(broker -> broker.identity().brokerId())
                .toList());
        killNodes(CONTROLLER_IDS);
        backup.forEach((nodeId, snapshot) ->
                restoreMethod.accept(scenario.getNode(nodeId).getDisk(), snapshot));
        startNodes(List.of(B, C, 100, 101, 102));
    }

    private void commitRecordsAndCutPower() {
        scenario.commitRecords(A, 10);
        scenario.runForMs(500);
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.getNode(nodeId).losePower());
    }

    private void recoverWithEmptiedBroker() {
        commitRecordsAndCutPower();
        scenario.cluster.restoreControllers(Map.of());
        scenario.getNode(A).getDisk().wipe();
        startNodes(List.of(A, B, C));
        scenario.runForMs(100);
        recoverMetadata();
    }

    private void cutPowerAtFirstActivationAfterRecovery() {
        recoverWithEmptiedBroker();
        scenario.waitUntil(() -> scenario.getImage().getHistory().getActivationId() != 0);
        CONTROLLER_IDS.forEach(nodeId -> scenario.getNode(nodeId).losePower());
    }

    private void replaceFilesWithCopies(int nodeId) {
        SimulatedDisk disk = scenario.getNode(nodeId).getDisk();
        disk.restoreSnapshot(disk.captureSnapshot());
    }

    private void assertElectionWithoutFirstBroker() {
        startNodes(List.of(B, C, 100, 101, 102));
        assertThat(waitForActivation()).isPositive();
        scenario.declareLost(B, A);
        scenario.waitUntil(() -> scenario.getLeaderId() > A);
        scenario.awaitLog("1:[0,10)", B, C);
    }

    /** Returns the ID of the first controller that becomes active within 5 s, or -1. */
    private int waitForActivation() {
        long deadlineMs = scenario.simulation.getNowMs() + 5_000;
        scenario.waitUntil(
                () -> scenario.cluster.findActiveControllerId() >= 0 || scenario.simulation.getNowMs() >= deadlineMs);
        return scenario.cluster.findActiveControllerId();
    }

    private void assertNoLeaderIsElected() {
        assertThat(waitForActivation()).isPositive();
        assertThat(scenario.simulation.tryRunUntil(() -> scenario.getLeaderId() > A, 10_000))
                .isFalse();
    }

    private void assertHalted() {
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() < 0);
        assertInactive("does not descend");
    }

    private void assertInactive(String expectedReason) {
        assertThat(waitForActivation()).isEqualTo(-1);
        assertThat(scenario.cluster.findInactiveReason()).contains(expectedReason, "epochlog cluster recover");
    }

    private void recoverMetadata() {
        killNodes(CONTROLLER_IDS);
        CompletableFuture<ClusterRecovery.Result> result = scenario.cluster.startRecovery(101, Set.of(), 300);
        scenario.waitUntil(result::isDone);
        assertThat(result).isCompleted();
        scenario.cluster.endRecovery();
        assertThat(waitForActivation()).isPositive();
    }

    private void declareLost(int senderId, int brokerId) {
        executeRequest(
                senderId,
                new ControllerRequest.DeclareLost(
                        scenario.getImage().findBroker(brokerId).identity()));
    }

    private void executeRequest(int brokerId, ControllerRequest request) {
        assertThat(scenario.callController(brokerId, request)).isNotInstanceOf(ControllerReply.Failure.class);
    }

    private void killNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> scenario.getNode(nodeId).kill());
    }

    private void startNodes(List<Integer> nodeIds) {
        nodeIds.forEach(scenario.cluster::startNode);
    }
}
