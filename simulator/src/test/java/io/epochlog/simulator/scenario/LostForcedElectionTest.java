package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * After a recovery, only broker C's log has the last epoch, and the other two are longer. Either C was forced to lead and lacks
 * acknowledged records, or B was restored from a backup and C has their only copy.
 */
final class LostForcedElectionTest {
    private final ClusterScenario scenario = new ClusterScenario();

    @Test
    void recordDeletionSurvivesTheRecoveryElection() {
        commitRecordsWithoutForcedLeader();
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, 13);
        assertThat(scenario.connectClient(A).deleteRecords(13)).isEqualTo("logStartOffset=13");

        loseForcedElection(false);
        forceElectionOfOfflinePartition();

        assertThat(commitNextRecord()).isGreaterThanOrEqualTo(OffsetGap.OFFSET_INCREMENT);
        assertThat(scenario.getState().minLogStartOffset()).isEqualTo(13);
        assertThat(scenario.getState().offsetGaps())
                .extracting(OffsetGap::restore, OffsetGap::deletedOffset)
                .containsExactly(tuple(true, 13L), tuple(false, 13L));
        assertThat(scenario.readBatches(C))
                .filteredOn(batch -> batch.iterator().hasNext())
                .allMatch(batch -> batch.baseOffset() >= 13)
                .hasSize(1);
    }

    @Test
    void committedOffsetsAreNotReused() throws IOException {
        commitRecordsWithoutForcedLeader();

        loseForcedElection(false);
        forceElectionOfOfflinePartition();

        assertThat(commitNextRecord()).isGreaterThanOrEqualTo(OffsetGap.OFFSET_INCREMENT);
        assertThat(scenario.getState().offsetGaps())
                .extracting(OffsetGap::restore, OffsetGap::startOffset)
                .containsExactly(tuple(true, 4L), tuple(false, 4L));
        assertThat(scenario.listQuarantinedRanges(B)).isEqualTo(List.of("[4,13)", "[13,21)"));
    }

    @Test
    void recordsOfACleanElectionSurviveTheRestoreOfTheirSecondReplica() throws IOException {
        restoreFollowerOfCleanElection();

        recoverWithoutNewestImage(false);
        forceElectionOfOfflinePartition();

        assertThat(commitNextRecord()).isGreaterThanOrEqualTo(OffsetGap.OFFSET_INCREMENT);
        assertThat(scenario.getState().offsetGaps())
                .extracting(OffsetGap::restore, OffsetGap::startOffset)
                .containsExactly(tuple(true, 7L), tuple(false, 7L));
        assertThat(scenario.listQuarantinedRanges(C)).isEmpty();
    }

    /** No running node has evidence of the epoch of broker C. */
    @Test
    void committedOffsetsAreNotReusedIfTheOnlyLogWithTheirEpochIsDown() {
        stopOnlyLogWithTheLastEpoch();
        scenario.declareStopped(A);
        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(PARTITION_ID, A)))
                .asString()
                .contains("brokers [2] have not reported their logs");

        scenario.startBrokers(C);
        forceElectionOfOfflinePartition();
        assertThat(scenario.getState().offsetGaps())
                .extracting(OffsetGap::restore, OffsetGap::startOffset)
                .containsExactly(tuple(true, 7L), tuple(false, 7L));
    }

    /** Broker A has the same disk as if its tail had been committed, so it must keep that tail. */
    @Test
    void forcedLeaderKeepsItsTailOnceTheOtherReplicasAreDeclaredLost() {
        stopOnlyLogWithTheLastEpoch();
        scenario.getNode(B).kill();
        scenario.declareLost(A, B);
        scenario.declareLost(A, C);

        scenario.forceElection(3, A);

        assertThat(scenario.getState().offsetGaps())
                .extracting(OffsetGap::restore, OffsetGap::startOffset)
                .containsExactly(tuple(true, 14L), tuple(false, 14L));
    }

    @Test
    void noLeaderIsElectedIfAnotherReplicaIsLostToo() {
        commitRecordsWithoutForcedLeader();

        loseForcedElection(true);

        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    private void stopOnlyLogWithTheLastEpoch() {
        restoreFollowerOfCleanElection();
        recoverWithoutNewestImage(false);
        scenario.runForMs(2_000);
        scenario.getNode(C).kill();
        scenario.runForMs(2_000);
    }

    @Test
    void uncommittedTailsOfTwoEarlierLeadersNeedNoForcedElection() {
        scenario.commitRecords(A, 4);
        scenario.runForMs(2_000);
        scenario.partitionNode(A, List.of(B, C));
        scenario.sendRecords(A, 10);
        scenario.awaitLog("1:[0,14)", A);
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        scenario.waitUntil(() -> scenario.isEpochCommitted(B, PARTITION_ID));
        scenario.partitionNode(B, List.of(C));
        scenario.sendRecords(B, 5);
        scenario.awaitLog("1:[0,4) 2:[4,9)", B);
        scenario.getNode(B).kill();
        scenario.awaitLeader(3, C);
        scenario.awaitLog("1:[0,4) 2:[4,4) 3:[4,4)", C);
        scenario.runForMs(500);
        scenario.simulation.getNetwork().unblockAllLinks();

        recoverWithoutNewestImage(false);

        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getState().lastForcedEpoch()).isEqualTo(-1);
        OffsetGap gap = scenario.getState().offsetGaps().getFirst();
        assertThat(gap).returns(true, OffsetGap::restore).returns(4L, OffsetGap::startOffset);
        assertThat(commitNextRecord()).isEqualTo(gap.endOffset());
    }

    private void forceElectionOfOfflinePartition() {
        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
        scenario.declareStopped(A);
        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(PARTITION_ID, A)))
                .isInstanceOfSatisfying(
                        ControllerReply.Failure.class,
                        failure -> assertThat(failure.message()).endsWith("elect one of brokerIds=[2]"));
        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(PARTITION_ID, -1)))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.awaitLeader(3, C);
        scenario.waitUntil(scenario.cluster::isHealthy);
    }

    private void restoreFollowerOfCleanElection() {
        scenario.commitRecords(A, 4);
        scenario.runForMs(2_000);
        scenario.partitionNode(A, List.of(C));
        scenario.sendRecords(A, 10);
        scenario.awaitLog("1:[0,14)", A, B);
        // A batch in flight would otherwise reach C once its link is unblocked.
        scenario.simulation.getNetwork().resetConnections(A, C);
        scenario.waitUntil(() -> scenario.getLog(A).getDurablePosition().offset() == 14
                && scenario.getLog(B).getDurablePosition().offset() == 14);
        scenario.getNode(B).kill();
        scenario.getNode(A).kill();
        SimulatedDisk.Snapshot backup = scenario.getNode(B).getDisk().captureSnapshot();
        scenario.awaitLeader(2, C);
        scenario.awaitLog("1:[0,4) 2:[4,4)", C);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.startBrokers(B);
        scenario.waitUntil(() -> scenario.isEpochCommitted(C, PARTITION_ID));
        scenario.commitRecords(C, 3);
        scenario.getNode(B).kill();
        scenario.getNode(B).getDisk().restoreSnapshot(backup);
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
        recoverWithoutNewestImage(wipesFirstLeader);
    }

    private void recoverWithoutNewestImage(boolean wipesFirstLeader) {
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
