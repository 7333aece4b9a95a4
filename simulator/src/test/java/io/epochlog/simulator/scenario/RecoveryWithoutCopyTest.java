package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** R16: recoveries during which some brokers have no copy of the metadata. */
final class RecoveryWithoutCopyTest {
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

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void intactDisksElectLeaderAfterRecoveryOnUnmountedDirectories() {
        scenario = new ClusterScenario(5, List.of(List.of(A, B, C)));
        scenario.runForMs(500);
        killNodes(scenario.cluster.listNodeIds());
        Map<Integer, SimulatedDisk.Snapshot> volumes = Map.of(
                A,
                scenario.getNode(A).getDisk().captureSnapshot(),
                B,
                scenario.getNode(B).getDisk().captureSnapshot());
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).getDisk().wipe());
        scenario.cluster.getBrokerIds().forEach(scenario.cluster::startNode);
        scenario.runForMs(500);
        scenario.cluster.restoreControllers(Map.of());
        recoverCluster();
        scenario.runForMs(2_000);

        killNodes(List.of(A, B));
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).getDisk().restoreSnapshot(volumes.get(brokerId)));
        scenario.startBrokers(A, B);
        scenario.runForMs(10_000);

        assertThat(scenario.getLeaderId() >= 0).as("the partition has a leader").isTrue();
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
