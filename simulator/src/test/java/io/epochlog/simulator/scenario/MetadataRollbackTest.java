package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.SimulatedCluster.CONTROLLER_IDS;
import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.ControllerLayout;
import io.epochlog.simulator.NodeSettings;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.simulation.getNetwork().resetConnections(C, nodeId));
        scenario.simulation.getNetwork().unblockAllLinks();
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

        assertThat(scenario.getBroker(B).node().getStore().getDiskReport().provenProcessIds())
                .hasSize(2);
        assertThat(scenario.cluster.getCount("controller_disk_losses_total")).isZero();
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    @Test
    void producerIdsOfALostBlockAreNotAllocatedAgain() {
        Map<Integer, SimulatedDisk.Snapshot> snapshots = new TreeMap<>();
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId ->
                        snapshots.put(nodeId, scenario.getNode(nodeId).getDisk().captureSnapshot()));
        long lostProducerId = allocateProducerId();

        stopNodes(scenario.cluster.listNodeIds(), SimulatedNode::kill);
        snapshots.forEach(
                (nodeId, snapshot) -> scenario.getNode(nodeId).getDisk().restoreBlockSnapshot(snapshot));
        startNodes(scenario.cluster.listNodeIds());

        assertThat(allocateProducerId()).isGreaterThan(lostProducerId);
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
