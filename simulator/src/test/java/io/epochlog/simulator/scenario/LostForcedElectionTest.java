package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Broker C is forced to lead while it runs alone. The controllers and its copy of the metadata are then lost, but not its log. */
final class LostForcedElectionTest {
    private final ClusterScenario scenario = new ClusterScenario();

    @Test
    void recordDeletionSurvivesTheRecoveryElection() {
        commitRecordsWithoutForcedLeader();
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, 13);
        assertThat(scenario.connectClient(A).deleteRecords(13)).isEqualTo("logStartOffset=13");

        loseForcedElection(false);

        scenario.waitUntil(() -> scenario.getState().isEpochStarted());
        assertThat(scenario.getState().minLogStartOffset()).isEqualTo(13);
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getLog(scenario.getLeaderId()).getLogStartOffset()).isEqualTo(13);
        assertThat(commitNextRecord()).isEqualTo(21);
    }

    @Test
    void committedOffsetsAreNotReused() {
        commitRecordsWithoutForcedLeader();

        loseForcedElection(false);

        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(commitNextRecord()).isEqualTo(21);
    }

    @Test
    void noLeaderIsElectedIfAnotherReplicaIsLostToo() {
        commitRecordsWithoutForcedLeader();

        loseForcedElection(true);

        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    private long commitNextRecord() {
        scenario.commitRecords(scenario.getLeaderId(), 1);
        return scenario.getHighWatermark(scenario.getLeaderId()) - 1;
    }

    private void commitRecordsWithoutForcedLeader() {
        scenario.commitRecords(A, 4);
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 9);
        scenario.commitRecords(A, 8);
    }

    private void loseForcedElection(boolean wipesFirstLeader) {
        scenario.runForMs(2_000);
        scenario.forceElection(2, C, A, B);
        scenario.runForMs(500);
        scenario.getNode(C).kill();
        try {
            scenario.getNode(C).getDisk().replaceFile("metadata/image", ByteBuffer.allocate(100));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        scenario.cluster.restoreControllers(Map.of());
        if (wipesFirstLeader) {
            scenario.getNode(A).getDisk().wipe();
        }
        List.of(A, B, C).forEach(scenario.cluster::startNode);
        scenario.runForMs(500);
        CompletableFuture<?> recovery =
                scenario.cluster.startRecovery(101, wipesFirstLeader ? Set.of(A, C) : Set.of(), 300);
        scenario.waitUntil(recovery::isDone);
        recovery.join();
        scenario.cluster.endRecovery();
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0);
        scenario.waitUntil(() -> scenario.getImage().getGeneration() > 0);
    }
}
