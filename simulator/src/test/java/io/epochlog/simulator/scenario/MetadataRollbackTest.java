package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.cluster.SimulatedCluster.CONTROLLER_IDS;
import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.client.RegistrationException;
import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.ControllerLayout;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R16: what happens to a partition when the controllers can, or cannot, prove their log. */
final class MetadataRollbackTest {
    private ClusterScenario scenario = new ClusterScenario();

    @BeforeEach
    void commitFirstRecords() {
        scenario.commitRecords(A, 3);
        scenario.runForMs(500);
    }

    @Test
    void rollingRebootOfControllersKeepsALeaderWhoseOnlyOtherMemberIsDead() {
        scenario = new ClusterScenario(5, List.of(List.of(A, B, C)));
        commitFirstRecords();
        shrinkIsr();
        scenario.getNode(B).kill();
        scenario.runForMs(500);
        PartitionState expectedState = scenario.getState();

        for (int nodeId : CONTROLLER_IDS) {
            scenario.getNode(nodeId).losePower();
            startNodes(List.of(nodeId));
        }

        assertThat(scenario.cluster.findActiveControllerId()).isPositive();
        assertThat(scenario.getState()).isEqualTo(expectedState);
    }

    @Test
    void runningIsrKeepsItsEpochThroughARebootOfAllControllers() {
        shrinkIsr();
        PartitionState expectedState = scenario.getState();

        stopNodes(CONTROLLER_IDS, SimulatedNode::losePower);
        startNodes(CONTROLLER_IDS);

        assertThat(scenario.getState()).isEqualTo(expectedState);
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
    }

    @Test
    void crashOfAllProcessesNeedsNoDeclaration() {
        stopNodes(scenario.cluster.listNodeIds().reversed(), SimulatedNode::kill);
        startNodes(List.of(B, C, 100, 101, 102));

        scenario.commitRecords(scenario.getLeaderId(), 1);
        assertThat(scenario.getHighWatermark(scenario.getLeaderId())).isEqualTo(4);
    }

    @Test
    void powerLossOfTheSiteWaitsForADeclarationAndSkipsTheEpochsOfTheLostBroker() {
        stopNodes(scenario.cluster.listNodeIds(), SimulatedNode::losePower);
        startNodes(List.of(B, C, 100, 101, 102));
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        scenario.declareLost(B, A);
        scenario.awaitLeader(2, B);
        assertThat(scenario.getState().epoch()).isGreaterThan(1 << 14);
        scenario.recoverBrokers(A);
        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(3);
    }

    @Test
    void declarationDoesNotSurviveAPossibleRollback() {
        shrinkIsr();
        scenario.declareLost(A, C);

        stopNodes(scenario.cluster.listNodeIds(), SimulatedNode::losePower);
        startNodes(List.of(A, B, 100, 101, 102));

        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    /** Broker C keeps running as a recorded member, and never learns that the lost metadata removed it. */
    @Test
    void twoOldDisksOfFiveControllersDoNotReviveAMember() {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        scenario = new ClusterScenario(
                3,
                List.of(List.of(A, B, C)),
                new NodeSettings(
                        base.storage(),
                        base.replication(),
                        base.kafkaApi(),
                        base.controller(),
                        base.raft(),
                        ControllerLayout.FIVE),
                Map.of());
        commitFirstRecords();
        stopNodes(List.of(103, 104), SimulatedNode::kill);
        Map<Integer, SimulatedDisk.Snapshot> snapshots = scenario.cluster.backUpControllers();
        SimulatedDisk.Snapshot brokerSnapshot = scenario.getNode(B).getDisk().captureSnapshot();
        scenario.partitionNode(C, scenario.cluster.listNodeIds());
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
        scenario.commitRecords(A, 7);
        scenario.runForMs(500);

        stopNodes(List.of(A, B, 100, 101, 102), SimulatedNode::losePower);
        List.of(101, 102)
                .forEach(nodeId -> scenario.getNode(nodeId).getDisk().restoreBlockSnapshot(snapshots.get(nodeId)));
        scenario.getNode(B).getDisk().restoreBlockSnapshot(brokerSnapshot);
        reconnectBroker(C);
        startNodes(List.of(B, 101, 102, 103, 104));

        assertThat(scenario.cluster.findActiveControllerId()).isPositive();
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
        startNodes(List.of(A));
        assertThat(scenario.cluster.findInactiveReason()).contains("does not descend from that of brokerId=0");
    }

    /** R8: the first host's file still matches the snapshot, but another process has registered since. */
    @Test
    void proofOfAHostThatTheDiskHasLeftIsRefused() {
        List.of(A, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.getNode(B).moveToOtherHost();
        SimulatedDisk.Snapshot snapshot = scenario.getNode(B).getDisk().captureSnapshot();
        long incarnation = scenario.getImage().findBroker(B).identity().incarnation();
        scenario.cluster.startNode(B);
        scenario.waitUntil(() -> scenario.getImage().findBroker(B).identity().incarnation() > incarnation);

        scenario.getNode(B).moveToOtherHost();
        scenario.getNode(B).getDisk().restoreBlockSnapshot(snapshot);
        startNodes(List.of(B));

        assertThat(scenario.getBroker(B).node().getStore(0).getDiskReport().provenProcessIds())
                .hasSize(2);
        assertThat(scenario.cluster.getCount("controller_disk_losses_total")).isZero();
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    /** The controllers see the same if the earlier processes still run, and the addresses lead to copies of their disks. */
    @Test
    void isrThatRestartsOnOtherHostsAtTheSameAddressesWaitsForADeclaration() {
        stopNodes(List.of(A, B, C), SimulatedNode::losePower);
        stopNodes(List.of(A, B, C), SimulatedNode::moveToOtherHost);
        startNodes(List.of(A, B, C));
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        stopNodes(scenario.cluster.listNodeIds(), SimulatedNode::losePower);
        startNodes(scenario.cluster.listNodeIds());
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        assertThat(scenario.callController(A, new ControllerRequest.DescribeControllers()))
                .hasFieldOrPropertyWithValue("movedBrokerIds", List.of(A, B, C));

        scenario.declareStopped(A);
        scenario.recoverBrokers();
        assertThat(scenario.getHighWatermark(scenario.getLeaderId())).isEqualTo(3);
    }

    @Test
    void oneMemberOnItsOwnHostFencesTheIsr() {
        stopNodes(List.of(A, B, C), SimulatedNode::losePower);
        stopNodes(List.of(A, B), SimulatedNode::moveToOtherHost);

        startNodes(List.of(A, B, C));

        assertThat(scenario.getHighWatermark(scenario.getLeaderId())).isEqualTo(3);
    }

    @Test
    void producerIdsOfALostBlockAreNotAllocatedAgain() {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = captureSnapshots(scenario.cluster.listNodeIds());
        long lostProducerId = allocateProducerId();

        restartOnSnapshots(snapshots);

        assertThat(allocateProducerId()).isGreaterThan(lostProducerId);
    }

    /** The marker's margin is five blocks for each of the three brokers. */
    @Test
    void producerIdsOfTwentyLostBlocksAreNotAllocatedAgain() {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = captureSnapshots(scenario.cluster.listNodeIds());
        List<Long> lostProducerIds =
                Stream.generate(this::allocateProducerId).limit(20).toList();

        restartOnSnapshots(snapshots);

        assertBlockIsUnused(allocateProducerId(), lostProducerIds);
    }

    /** Each lost history begins with the same marker, so no margin helps. */
    @Test
    void producerIdsDifferBetweenRestoresOfOneSnapshot() {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = captureSnapshots(scenario.cluster.listNodeIds());
        stopNodes(CONTROLLER_IDS, SimulatedNode::reboot);
        restartOnSnapshots(snapshots);
        long lostProducerId = allocateProducerId();

        restartOnSnapshots(snapshots);

        assertBlockIsUnused(allocateProducerId(), List.of(lostProducerId));
    }

    @Test
    void oldControllerDisksOnRebootedHostsDoNotReviveAMember() {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = removeMemberWhileControllersRunOnOtherHosts();
        stopNodes(CONTROLLER_IDS, SimulatedNode::reboot);

        restartOnSnapshots(snapshots);

        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    @Test
    void oldControllerDisksOnHostsThatWereLeftInTurnDoNotReviveAMember() {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = captureSnapshots(List.of(B));
        for (int nodeId : CONTROLLER_IDS) {
            scenario.getNode(nodeId).moveToOtherHost();
            snapshots.putAll(captureSnapshots(List.of(nodeId)));
            if (nodeId != CONTROLLER_IDS.getLast()) {
                startNodes(List.of(nodeId));
            }
        }
        removeMemberAndReturnControllers();

        restartOnSnapshots(snapshots);

        assertThat(scenario.cluster.findActiveControllerId()).isPositive();
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    /** The controllers left their hosts together, so they find what a crash of their processes leaves. No broker can prevent this. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void oldControllerDisksWithMatchingProofsDoNotReviveAMember() {
        restartOnSnapshots(Scenario.runSetUp(this::removeMemberWhileControllersRunOnOtherHosts));

        assertThat(scenario.getLeaderId()).isNotEqualTo(C);
    }

    /** Brokers A and B keep every acknowledged record, but the log of broker C has a higher epoch. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void diskOfAnAbandonedHistoryWinsNoElection(boolean keepsImage, boolean restartsControllers) {
        SimulatedDisk.Snapshot abandonedSnapshot = abandonHistory();

        stopNodes(restartsControllers ? scenario.cluster.listNodeIds() : List.of(A, B, C), SimulatedNode::losePower);
        scenario.getNode(C).getDisk().restoreBlockSnapshot(abandonedSnapshot);
        if (!keepsImage) {
            scenario.getNode(C).getDisk().deleteTree("metadata");
        }
        expectRefusal(C);
        startNodes(scenario.cluster.listNodeIds());

        assertThat(scenario.getLeaderId()).isEqualTo(-1);
        assertRefusalAndRebuild(C, 10);
    }

    /** The abandoned image has the highest barrier. */
    @Test
    void abandonedDiskTakesNoPartInARecovery() {
        SimulatedDisk.Snapshot abandonedSnapshot = abandonBarriers();
        scenario.cluster.restoreControllers(Map.of());
        startOnSnapshot(C, abandonedSnapshot);

        assertThat(recoverControllers().sourceNodeId()).isNotEqualTo(C);

        assertRefusalAndRebuild(C, 10);
    }

    @Test
    void abandonedDiskIsRefusedAfterTwoRecoveries() {
        SimulatedDisk.Snapshot abandonedSnapshot = abandonBarriers();
        for (int recoveryIndex = 0; recoveryIndex < 2; recoveryIndex++) {
            scenario.cluster.restoreControllers(Map.of());
            assertThat(recoverControllers().absentBrokerIds()).isEmpty();
        }

        startOnSnapshot(C, abandonedSnapshot);

        assertRefusalAndRebuild(C, 10);
    }

    /** The abandoned history has as many activations as the remaining one or more, and a later clock. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "5, false", "5, true"})
    void diskOfAHistoryWithItsOwnActivationsIsRefused(int activationCount, boolean keepsImage) {
        SimulatedDisk.Snapshot abandonedSnapshot = abandonActivations(activationCount);

        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().restoreBlockSnapshot(abandonedSnapshot);
        if (!keepsImage) {
            scenario.getNode(C).getDisk().deleteTree("metadata");
        }
        expectRefusal(C);
        startNodes(List.of(C));

        assertRefusalAndRebuild(C, 3);
    }

    @Test
    void abandonedDiskIsRefusedOnAConnectionThatPrecedesTheActivation() {
        SimulatedDisk.Snapshot abandonedSnapshot = abandonActivations(3);
        stopNodes(List.of(A, B), SimulatedNode::kill);
        stopNodes(CONTROLLER_IDS, SimulatedNode::kill);
        startOnSnapshot(C, abandonedSnapshot);
        startNodes(CONTROLLER_IDS);

        startNodes(List.of(A, B));

        assertRefusalAndRebuild(C, 3);
    }

    /** The refusal does not depend on the number of lost epochs. */
    @Test
    void brokerThatWasDeclaredLostAfterARollbackDoesNotReturnWithLostEpochs() {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = captureSnapshots(List.of(A, B, 100, 101, 102));
        runElections(3);
        scenario.getNode(C).losePower();
        restartOnSnapshots(snapshots);
        scenario.declareLost(A, C);
        scenario.runForMs(2_000);
        scenario.commitRecords(scenario.getLeaderId(), 7);

        expectRefusal(C);
        startNodes(List.of(C));

        assertRefusalAndRebuild(C, 10);
    }

    /** Elections still wait for broker C, so its disk has the newer history. */
    @Test
    void awaitedBrokerWithoutItsImageRevealsTheRollbackAtAnyIndex() {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = captureSnapshots(List.of(A, B, 100, 101, 102));
        runElections(3);
        scenario.commitRecords(scenario.getLeaderId(), 7);
        long lostIndex = scenario.getImage().getIndex();
        scenario.getNode(C).losePower();
        scenario.getNode(C).getDisk().deleteTree("metadata");
        restartOnSnapshots(snapshots);
        while (scenario.getImage().getIndex() <= lostIndex) {
            assertThat(allocateProducerId()).isPositive();
        }

        startNodes(List.of(C));

        assertThat(scenario.cluster.findInactiveReason()).contains("does not descend from that of brokerId=2");
    }

    /** Rolls all disks back, acknowledges offsets 3 to 9, and returns the disk of broker C from before. */
    private SimulatedDisk.Snapshot abandonHistory() {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = captureSnapshots(scenario.cluster.listNodeIds());
        runElections(10);
        SimulatedDisk.Snapshot abandonedSnapshot = scenario.getNode(C).getDisk().captureSnapshot();
        long abandonedIndex = scenario.getImage().getIndex();
        restartOnSnapshots(snapshots);
        scenario.commitRecords(scenario.getLeaderId(), 7);
        // From here on, the index alone does not reveal the disk.
        while (scenario.getImage().getIndex() <= abandonedIndex) {
            assertThat(allocateProducerId()).isPositive();
        }
        return abandonedSnapshot;
    }

    /** Like {@link #abandonHistory}, but without elections: the promise checker cannot compare a new generation with epochs that went back. */
    private SimulatedDisk.Snapshot abandonBarriers() {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = captureSnapshots(scenario.cluster.listNodeIds());
        Stream.generate(this::allocateProducerId)
                .limit(50)
                .forEach(producerId -> assertThat(producerId).isPositive());
        SimulatedDisk.Snapshot abandonedSnapshot = scenario.getNode(C).getDisk().captureSnapshot();
        restartOnSnapshots(snapshots);
        scenario.commitRecords(scenario.getLeaderId(), 7);
        return abandonedSnapshot;
    }

    /** Returns a disk of broker C from a lost history in which the controllers restarted, with clocks that were an hour ahead. */
    private SimulatedDisk.Snapshot abandonActivations(int activationCount) {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = captureSnapshots(scenario.cluster.listNodeIds());
        CONTROLLER_IDS.forEach(nodeId -> scenario.getNode(nodeId).shiftWallClock(3_600_000));
        for (int activationIndex = 0; activationIndex < activationCount; activationIndex++) {
            stopNodes(CONTROLLER_IDS, SimulatedNode::kill);
            startNodes(CONTROLLER_IDS);
        }
        // The new epoch makes the WAL record the last activation.
        runElections(1);
        SimulatedDisk.Snapshot snapshot = scenario.getNode(C).getDisk().captureSnapshot();
        CONTROLLER_IDS.forEach(nodeId -> scenario.getNode(nodeId).shiftWallClock(-3_600_000));
        restartOnSnapshots(snapshots);
        return snapshot;
    }

    private void startOnSnapshot(int brokerId, SimulatedDisk.Snapshot snapshot) {
        expectRefusal(brokerId);
        restartOnSnapshots(Map.of(brokerId, snapshot));
    }

    private ClusterRecovery.Result recoverControllers() {
        CompletableFuture<ClusterRecovery.Result> result = scenario.cluster.startRecovery(100, Set.of(), 1_000);
        scenario.waitUntil(result::isDone);
        scenario.cluster.endRecovery();
        scenario.runForMs(10_000);
        return result.join();
    }

    private void runElections(int electionCount) {
        for (int electionIndex = 0; electionIndex < electionCount; electionIndex++) {
            int leaderId = scenario.getLeaderId();
            scenario.getNode(leaderId).kill();
            scenario.recoverBrokers(leaderId);
        }
    }

    private void expectRefusal(int brokerId) {
        scenario.getNode(brokerId)
                .expectExit(failure -> failure instanceof RegistrationException
                        && String.valueOf(failure.getMessage()).contains("a rollback of the controllers has lost"));
    }

    private void assertRefusalAndRebuild(int brokerId, long expectedHighWatermark) {
        assertThat(scenario.getNode(brokerId).isRunning()).isFalse();
        assertThat(scenario.cluster.findInactiveReason()).isNull();
        scenario.getNode(brokerId).getDisk().wipe();
        scenario.recoverBrokers(brokerId);
        assertThat(scenario.getHighWatermark(scenario.getLeaderId())).isEqualTo(expectedHighWatermark);
    }

    /** Returns snapshots of broker B and the controllers from before the removal of broker C, which keeps running. */
    private Map<Integer, SimulatedDisk.Snapshot> removeMemberWhileControllersRunOnOtherHosts() {
        stopNodes(CONTROLLER_IDS, SimulatedNode::moveToOtherHost);
        Map<Integer, SimulatedDisk.Snapshot> snapshots = captureSnapshots(List.of(B, 100, 101, 102));
        removeMemberAndReturnControllers();
        return snapshots;
    }

    private void removeMemberAndReturnControllers() {
        scenario.partitionNode(C, scenario.cluster.listNodeIds());
        startNodes(CONTROLLER_IDS);
        scenario.declareLost(A, C);
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
        scenario.runForMs(500);
        scenario.commitRecords(scenario.getLeaderId(), 7);

        stopNodes(List.of(A, B), SimulatedNode::losePower);
        stopNodes(CONTROLLER_IDS, SimulatedNode::moveToOtherHost);
        reconnectBroker(C);
    }

    /** Discards the messages that were sent during the network partition. */
    private void reconnectBroker(int brokerId) {
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.simulation.getNetwork().resetConnections(brokerId, nodeId));
        scenario.simulation.getNetwork().unblockAllLinks();
    }

    private Map<Integer, SimulatedDisk.Snapshot> captureSnapshots(List<Integer> nodeIds) {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = new TreeMap<>();
        nodeIds.forEach(nodeId ->
                snapshots.put(nodeId, scenario.getNode(nodeId).getDisk().captureSnapshot()));
        return snapshots;
    }

    /** The brokers' hosts reboot, since their proof files would reveal the rollback. */
    private void restartOnSnapshots(Map<Integer, SimulatedDisk.Snapshot> snapshots) {
        List<Integer> nodeIds = List.copyOf(snapshots.keySet());
        stopNodes(nodeIds, SimulatedNode::kill);
        stopNodes(
                nodeIds.stream()
                        .filter(scenario.cluster.getBrokerIds()::contains)
                        .toList(),
                SimulatedNode::reboot);
        snapshots.forEach(
                (nodeId, snapshot) -> scenario.getNode(nodeId).getDisk().restoreBlockSnapshot(snapshot));
        startNodes(nodeIds);
    }

    private static void assertBlockIsUnused(long firstProducerId, List<Long> lostFirstProducerIds) {
        assertThat(lostFirstProducerIds).noneMatch(lostId -> Math.abs(lostId - firstProducerId) < 4_000_000);
    }

    private long allocateProducerId() {
        return ((ControllerReply.ProducerIdBlock)
                        scenario.callController(A, new ControllerRequest.AllocateProducerIds()))
                .firstProducerId();
    }

    private void shrinkIsr() {
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
        scenario.runForMs(500);
    }

    private void stopNodes(List<Integer> nodeIds, Consumer<SimulatedNode> stopMethod) {
        nodeIds.forEach(nodeId -> stopMethod.accept(scenario.getNode(nodeId)));
    }

    /** Also runs until every timeout of the controllers has passed. */
    private void startNodes(List<Integer> nodeIds) {
        nodeIds.forEach(scenario.cluster::startNode);
        scenario.runForMs(10_000);
    }
}
