package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.testkit.SimulatedDisk;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * R16: B's disk is emptied, and B rejoins the ISR without persisting that. Then C's disk is emptied, and all controllers are
 * lost. Both brokers report a lost log to the recovered controllers.
 */
final class LostLogRecoveryTest {
    private final ClusterScenario scenario = new ClusterScenario();

    @Test
    @ExpectedToFail(
            value = "two reports of a lost log also fit an ISR that lost acknowledged records",
            withExceptions = AssertionError.class)
    void leaderIsElectedWithoutAnOperator() {
        int leaderId = Scenario.runSetUp(() -> {
            loseDisksInTurnAndRecover();
            return scenario.getLeaderId();
        });
        assertThat(leaderId).isNotNegative();
    }

    /** The logs and flags are the same, but B returns on a snapshot, after it has acknowledged further records with C. */
    @Test
    void flaggedLogAtTheHighestPositionIsNoEvidence() {
        rebuildWithoutPersistingMetadata();
        scenario.runForMs(200);
        SimulatedDisk.Snapshot snapshot = scenario.getNode(B).getDisk().captureSnapshot();
        scenario.getNode(A).kill();
        scenario.waitUntil(() ->
                scenario.getLeaderId() > A && scenario.isEpochCommitted(scenario.getLeaderId(), Scenario.PARTITION_ID));
        scenario.commitRecords(scenario.getLeaderId(), 10);
        wipeBroker(C);
        scenario.getNode(B).losePower();
        scenario.getNode(B).getDisk().restoreBlockSnapshot(snapshot);

        recoverCluster();

        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    @Test
    void forcedElectionKeepsEveryRecord() {
        loseDisksInTurnAndRecover();
        scenario.declareStopped(A);
        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, -1)))
                .isInstanceOf(ControllerReply.Success.class);

        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    private void loseDisksInTurnAndRecover() {
        rebuildWithoutPersistingMetadata();
        wipeBroker(C);
        scenario.getNode(B).losePower();
        recoverCluster();
    }

    private void rebuildWithoutPersistingMetadata() {
        scenario.commitRecords(A, 10);
        wipeBroker(B);
        scenario.startBrokers(B);
        scenario.runForMs(300);
        scenario.getNode(B).stallLoops("metadata", 10_000);
        scenario.waitUntil(scenario.cluster::isHealthy);
    }

    private void recoverCluster() {
        scenario.cluster.restoreControllers(Map.of());
        scenario.cluster.getBrokerIds().forEach(scenario.cluster::startNode);
        scenario.runForMs(500);

        CompletableFuture<ClusterRecovery.Result> recovery = scenario.cluster.startRecovery(100, Set.of(), 300);
        scenario.waitUntil(recovery::isDone);
        recovery.join();
        scenario.cluster.endRecovery();
        scenario.startBrokers(A, B, C);
        scenario.runForMs(10_000);
    }

    private void wipeBroker(int brokerId) {
        scenario.getNode(brokerId).kill();
        scenario.getNode(brokerId).getDisk().wipe();
    }
}
