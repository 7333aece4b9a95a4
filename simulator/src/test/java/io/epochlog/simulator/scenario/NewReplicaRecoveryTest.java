package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R16: one disk and all controllers are lost while a replica is on a new broker or store, which has copied nothing. */
final class NewReplicaRecoveryTest {
    private final ClusterScenario scenario = new ClusterScenario();

    NewReplicaRecoveryTest() {
        scenario.commitRecords(A, 10);
        scenario.runForMs(500);
    }

    @Test
    void newBrokerThatClearedItsFlagBeforeTheReassignmentDelaysNoElection() {
        startNewBroker();
        scenario.runForMs(2_000);

        assertThat(recoverDuringReassignment()).isNotNegative();
        scenario.waitUntil(() -> scenario.getHighWatermark(scenario.getLeaderId()) == 10);
    }

    @Test
    void newBrokerThatIsAssignedBeforeItsFirstStableImageDelaysNoElection() {
        delayStableImage();
        startNewBroker();

        assertThat(recoverDuringReassignment()).isNotNegative();
        scenario.waitUntil(() -> scenario.getHighWatermark(scenario.getLeaderId()) == 10);
    }

    @Test
    void brokerThatIsNewToRecoveredControllersDelaysNoElectionAfterAnotherRecovery() {
        scenario.cluster.restoreControllers(Map.of());
        recoverCluster();
        scenario.waitUntil(scenario.cluster::isHealthy);
        delayStableImage();
        startNewBroker();

        assertThat(recoverDuringReassignment()).isNotNegative();
    }

    /** Its first registration is in the generation's first incarnation too, and the controllers know no disk of it. */
    @Test
    void emptiedBrokerIsNotNewToRecoveredControllers() {
        scenario.cluster.restoreControllers(Map.of());
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();
        scenario.partitionNode(C, List.of(A, B));
        scenario.cluster.startNode(C);
        recoverCluster();
        scenario.startBrokers(A, B, C);
        scenario.runForMs(2_000);

        assertThat(scenario.getImage().getHistory().isStable()).isTrue();
        assertThat(scenario.getBroker(C).node().getController().isLogLost(PARTITION_ID))
                .isTrue();
    }

    private void delayStableImage() {
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).stallLoops("metadata", 2_000));
        scenario.cluster.sendRequest(A, new ControllerRequest.AllocateProducerIds(), _ -> {});
    }

    /** A store that has completed no registration flags every log that it is assigned. */
    @Test
    @ExpectedToFail(
            value = "the added store reports a lost log, as one does whose disk was emptied",
            withExceptions = AssertionError.class)
    void addedStoreThatIsAssignedBeforeItsRegistrationCompletesDelaysNoElection() {
        PartitionId partitionId = new PartitionId(new UUID(7, 7), 0);
        Scenario.runSetUp(() -> {
            scenario.getNode(B).kill();
            scenario.runForMs(1_000);
            scenario.cluster.addShards(B, 2);
            scenario.cluster.startNode(B);
            scenario.waitUntil(() -> scenario.getImage().findBroker(B).profile().shardCount() == 2);
            scenario.getNode(B).pause();
            ControllerReply creation = scenario.callController(
                    A,
                    new ControllerRequest.CreateTopic(
                            partitionId.topicId(), "new", -1, -1, List.of(List.of(A, B, C)), Map.of(), false));
            assertThat(creation).isNotInstanceOf(ControllerReply.Failure.class);
            scenario.getNode(B).kill();
            scenario.runForMs(1_000);
            assertThat(scenario.getImage().findPartition(partitionId).getShardIndex(B))
                    .isEqualTo(1);
            recoverWithEmptiedDisk(A, B, C);
            assertThat(scenario.getLeaderId()).isNotNegative();
            return null;
        });
        assertThat(scenario.getImage().findPartition(partitionId).leader()).isNotNull();
    }

    private void startNewBroker() {
        scenario.partitionNode(D, List.of(A, B, C));
        scenario.startBrokers(D);
    }

    /** Returns the ID of the leader 10 s after the recovery, or -1. */
    private int recoverDuringReassignment() {
        scenario.cluster.sendRequest(A, new ControllerRequest.Reassign(PARTITION_ID, List.of(A, B, D)), _ -> {});
        scenario.runForMs(4_000);
        assertThat(scenario.getState().replicas()).contains(D);
        recoverWithEmptiedDisk(A, B, C, D);
        return scenario.getLeaderId();
    }

    private void recoverWithEmptiedDisk(int... brokerIds) {
        scenario.cluster.restoreControllers(Map.of());
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();
        Arrays.stream(brokerIds).forEach(scenario.cluster::startNode);
        scenario.runForMs(500);

        recoverCluster();
        scenario.startBrokers(brokerIds);
        scenario.runForMs(10_000);
    }

    private void recoverCluster() {
        CompletableFuture<ClusterRecovery.Result> recovery = scenario.cluster.startRecovery(100, Set.of(), 300);
        scenario.waitUntil(recovery::isDone);
        assertThat(recovery).isCompleted();
        scenario.cluster.endRecovery();
    }
}
