package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedDisk;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** H11 to H16: ISR changes and elections. */
final class ElectionHazardsTest {
    /** P1: the leader of the forced epoch 2 has lost its disk before any follower joined it. Only a forced leader cuts at its high watermark. */
    @Test
    void electedLeaderOlderThanAPrunedLineageKeepsRecordsAboveItsHighWatermark() {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBroker(A, "1:[0,5)", 3);
        scenario.startBroker(B, "1:[0,5)", 3);
        scenario.controller.setLastForcedEpoch(2);
        scenario.controller.pruneLineage(new LineageEntry(100, 5, 99));

        scenario.electLeader(101, A, B);

        scenario.awaitLog("1:[0,5) 101:[5,5)", A, B);
        assertThat(scenario.getNode(A).getMetrics().getCount("pruned_epoch_lookups_total"))
                .isPositive();
    }

    @Test
    void h11FollowerJoinsOnlyWithTheEpochStart() {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBroker(A, "1:[0,10)", 6);
        scenario.startBroker(B, "1:[0,10)", 6);
        scenario.startBroker(C, "1:[0,8)", 6);
        scenario.getProxy(A).holdRecords(B);
        scenario.getProxy(C).holdRecords(B);

        scenario.electLeader(2, B, A);
        scenario.runForMs(500);
        assertThat(scenario.getProxy(C).getTrace()).endsWith("fetch 1:8");
        assertThat(scenario.getHighWatermark(B)).isEqualTo(6);
        assertThat(scenario.listIsr()).containsExactly(A, B);

        scenario.getProxy(C).releaseResponses();
        scenario.waitUntil(() -> scenario.listIsr().contains(C));
        assertThat(scenario.getLog(C).getDurablePosition()).isEqualTo(new LogPosition(2, 10));
    }

    @Test
    void h12PendingAdditionHoldsTheHighWatermark() {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBrokers(A, B);
        scenario.electLeader(1, A, B);
        scenario.commitRecords(A, 10);
        scenario.controller.holdProposals();
        scenario.startBrokers(C);
        scenario.waitUntil(() -> !scenario.controller.getHeldProposals().isEmpty());
        scenario.getProxy(C).holdResponses(A);

        scenario.sendRecords(A, 10);
        scenario.awaitLog("1:[0,20)", A, B);
        scenario.runForMs(10_000);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(10);

        scenario.controller.rejectHeldProposals();
        scenario.waitUntil(() -> scenario.getHighWatermark(A) == 20);
        assertThat(scenario.listIsr()).containsExactly(A, B);
        assertThat(scenario.describeLog(C)).isEqualTo("1:[0,10)");
    }

    @Test
    void h12PendingRemovalHoldsTheHighWatermark() {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBrokers(A, B, C);
        scenario.electLeader(1, A, B, C);
        scenario.commitRecords(A, 10);
        scenario.controller.holdProposals();
        scenario.stopBroker(C);

        scenario.sendRecords(A, 10);
        scenario.awaitLog("1:[0,20)", A, B);
        scenario.runForMs(10_000);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(10);

        scenario.controller.acceptHeldProposals();
        scenario.waitUntil(() -> scenario.getHighWatermark(A) == 20);
        assertThat(scenario.listIsr()).containsExactly(A, B);
    }

    @Test
    void h13ProposalOfAStaleIncarnationIsRejected() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 10);
        scenario.startBrokers(C);
        scenario.waitUntil(() -> scenario.describeLog(C).equals("1:[0,10)"));
        // A proposes C once their session has been steady for 500 ms.
        scenario.runForMs(400);
        SimulatedCluster.CONTROLLER_IDS.forEach(
                id -> scenario.simulation.getNetwork().blockLink(A, id));
        scenario.runForMs(300);
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();
        scenario.partitionNode(C, List.of(A));
        scenario.startBrokers(C);
        assertThat(scenario.cluster.getCount("controller_rejected_proposals_total"))
                .isZero();

        SimulatedCluster.CONTROLLER_IDS.forEach(
                id -> scenario.simulation.getNetwork().unblockLink(A, id));
        scenario.runForMs(500);

        assertThat(scenario.cluster.getCount("controller_rejected_proposals_total"))
                .isEqualTo(1);
        assertThat(scenario.listIsr()).containsExactly(A, B);
    }

    /** Stricter: a power loss cannot drop acknowledged records, so A's disk is rolled back to offset 80. */
    @ParameterizedTest(name = "secondMemberRestarts={0}")
    @ValueSource(booleans = {false, true})
    void h14LastMemberThatLostDataDoesNotLead(boolean secondMemberRestarts) {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 60);
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 20);
        SimulatedDisk.Snapshot diskAtOffset80 = scenario.getNode(A).getDisk().captureSnapshot();
        scenario.commitRecords(A, 20);
        scenario.getNode(B).pause();
        scenario.runForMs(3_000);
        scenario.getNode(A).losePower();
        scenario.getNode(A).getDisk().restoreSnapshot(diskAtOffset80);

        scenario.startBrokers(A, C);
        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
        scenario.awaitLog("1:[0,80)", A);
        scenario.awaitLog("1:[0,60)", C);

        if (secondMemberRestarts) {
            scenario.getNode(B).losePower();
            scenario.startBrokers(B);
        } else {
            scenario.getNode(B).resume();
        }
        scenario.awaitLeader(2, B);
        scenario.awaitLog("1:[0,100) 2:[100,100)", B, A, C);
    }

    /** The empty epoch 3 is durable on A and B (R3), so their position 3:10 is above C's 2:8. */
    @Test
    void h15HighestRecordEpochWithAnIncompleteLogDoesNotLead() {
        ClusterScenario scenario = new ClusterScenario(3, List.of(List.of(A, C, B)));
        scenario.commitRecords(A, 5);
        scenario.partitionNode(C, List.of(A, B));
        scenario.sendRecords(A, 5);
        scenario.awaitLog("1:[0,10)", A, B);
        scenario.callController(A, new ControllerRequest.SetDraining(A, true));
        scenario.awaitLeader(2, C);
        scenario.sendRecords(C, 3);
        scenario.awaitLog("1:[0,5) 2:[5,8)", C);
        scenario.getNode(C).kill();
        scenario.awaitLeader(3, B);
        scenario.waitUntil(() -> scenario.getHighWatermark(B) == 10);
        scenario.awaitLog("1:[0,10) 3:[10,10)", A, B);

        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.startBrokers(C, A, B);
        scenario.waitUntil(scenario.cluster::isHealthy);

        assertThat(scenario.getLeaderId()).isIn(A, B);
        assertThat(scenario.getState().lastRecoveryEpoch())
                .isEqualTo(scenario.getState().epoch());
        scenario.awaitLog("1:[0,10) 3:[10,10)", A, B, C);
    }

    @ParameterizedTest(name = "silentFailure={0}")
    @ValueSource(booleans = {false, true})
    void h16MassFailoverIsBatched(boolean silentFailure) {
        int partitionCount = 450;
        ClusterScenario scenario = new ClusterScenario(3, Collections.nCopies(partitionCount, List.of(A, B, C)));
        scenario.runForMs(1_000);
        long startMs = scenario.simulation.getNowMs();
        long requestsBefore = scenario.cluster.getCount("epoch_lookup_requests_total");
        long lookupsBefore = scenario.cluster.getCount("epoch_lookups_total");
        long syncsBefore = scenario.getNode(B).getDisk().getSyncCount();

        if (silentFailure) {
            scenario.getNode(A).losePower();
        } else {
            scenario.getNode(A).kill();
        }
        scenario.waitUntil(() -> IntStream.range(0, partitionCount)
                .mapToObj(index -> new PartitionId(Scenario.TOPIC_ID, index))
                .allMatch(partitionId ->
                        scenario.isEpochCommitted(B, partitionId) || scenario.isEpochCommitted(C, partitionId)));

        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(5_000);
        assertThat(scenario.cluster.getCount("epoch_lookups_total") - lookupsBefore)
                .isEqualTo(partitionCount);
        assertThat(scenario.cluster.getCount("epoch_lookup_requests_total") - requestsBefore)
                .as("one request from B to C, and one from C to B")
                .isEqualTo(2);
        assertThat(scenario.getNode(B).getDisk().getSyncCount() - syncsBefore).isLessThan(20);
    }
}
