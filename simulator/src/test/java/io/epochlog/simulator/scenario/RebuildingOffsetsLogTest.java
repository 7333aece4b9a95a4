package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica of the offsets log has the log start of a compaction, but not the copy that follows it. */
final class RebuildingOffsetsLogTest {
    private final ClusterScenario scenario = new ClusterScenario();
    private PartitionId partitionId;
    private KafkaTestClient client;
    private int leaderId;
    private int rebuildingId;
    private int staleId;

    @BeforeEach
    void commitOffsetOnAllReplicas() {
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        partitionId = new PartitionId(
                scenario.getImage().getTopics().stream()
                        .filter(Topic::isInternal)
                        .findFirst()
                        .orElseThrow()
                        .id(),
                0);
        leaderId = getState().leader().brokerId();
        rebuildingId = getState().replicas().get(1);
        staleId = getState().replicas().getLast();
        client = scenario.connectClient(leaderId);
        assertThat(client.commitGroupOffset(7)).isEqualTo("committed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedElectionKeepsCommitOfIntactReplica(boolean isRestarted) {
        compactWithoutStaleReplica();
        failLeaderDuringRebuild();
        if (isRestarted) {
            scenario.getNode(rebuildingId).kill();
        }
        scenario.startBrokers(rebuildingId, staleId);

        forceElection(-1);

        assertThat(fetchGroupOffset()).isEqualTo("offset=7");
    }

    @Test
    void forcedElectionPrefersRebuiltReplicaAfterItsRestart() {
        compactWithoutStaleReplica();
        emptyRebuildingReplica();
        scenario.startBrokers(rebuildingId);
        scenario.waitUntil(() -> getLog(rebuildingId) != null
                && getLog(rebuildingId)
                        .getDurablePosition()
                        .equals(getLog(leaderId).getEndPosition()));
        scenario.getNode(leaderId).kill();
        scenario.getNode(rebuildingId).kill();
        scenario.startBrokers(rebuildingId);

        forceElection(-1);
        scenario.startBrokers(staleId);

        assertThat(fetchGroupOffset()).isEqualTo("offset=8");
    }

    @Test
    void onlyLiveReplicaIsNotElectedUnlessNamed() {
        compactWithoutStaleReplica();
        failLeaderDuringRebuild();

        assertThat(requestElection(-1))
                .isInstanceOfSatisfying(
                        ControllerReply.Failure.class,
                        failure -> assertThat(failure.message()).contains("has not finished copying"));
    }

    @Test
    void intactReplicaQuarantinesItsLogUnderNamedRebuildingReplica() throws IOException {
        compactWithoutStaleReplica();
        failLeaderDuringRebuild();
        scenario.startBrokers(staleId);

        forceElection(rebuildingId);

        assertThat(scenario.listQuarantinedRanges(staleId)).contains("[0,1)");
    }

    @Test
    void rebuildingFollowerKeepsCommitWhenItLeadsLater() {
        stopStaleReplicaBeforeCopy();
        failLeaderDuringRebuild();
        scenario.startBrokers(staleId);
        assertThat(getLog(staleId).getEndPosition())
                .isEqualTo(getLog(rebuildingId).getEndPosition());
        forceElection(staleId);
        scenario.recoverBrokers(leaderId);

        for (int brokerId : List.of(leaderId, staleId)) {
            scenario.callController(rebuildingId, new ControllerRequest.SetDraining(brokerId, true));
        }
        scenario.waitUntil(() -> getState().leader().brokerId() == rebuildingId);

        assertThat(fetchGroupOffset()).isEqualTo("offset=7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondForcedLeaderKeepsCopyThatFirstOneLacked(boolean divergesAtLogStart) {
        if (divergesAtLogStart) {
            stopStaleReplicaBeforeCopy();
        } else {
            compactWithoutStaleReplica();
        }
        assertThat(client.commitGroupOffset(9)).isEqualTo("committed");
        scenario.getNode(leaderId).kill();
        emptyRebuildingReplica();
        scenario.startBrokers(rebuildingId, staleId);
        forceElection(staleId);
        scenario.getNode(staleId).kill();
        emptyRebuildingReplica();
        scenario.startBrokers(rebuildingId, leaderId);

        forceElection(leaderId);
        scenario.recoverBrokers(staleId);

        assertThat(fetchGroupOffset()).isEqualTo("offset=9");
    }

    @Test
    void followerThatDeletedItsDamagedPrefixIsNotElectedUnlessNamed() {
        for (int commitCount = 0; commitCount < 4; commitCount++) {
            assertThat(client.commitGroupOffset(7)).isEqualTo("committed");
        }
        restartStaleReplica();
        restartStaleReplica();
        // A rolled-back disk is verified, and therefore repaired, before its follower fetches.
        SimulatedDisk disk = scenario.getNode(staleId).getDisk();
        SimulatedDisk.Snapshot snapshot = disk.captureSnapshot();
        restartStaleReplica();
        compactWithoutStaleReplica();
        scenario.runForMs(30_000);
        disk.restoreSnapshot(snapshot);
        DamageTest.flipBit(scenario, staleId, partitionId, 1);

        scenario.cluster.startNode(staleId);
        scenario.waitUntil(() -> scenario.findLog(staleId, partitionId) != null
                && getLog(staleId).getLogStartOffset() > 0);
        scenario.getNode(leaderId).kill();
        emptyRebuildingReplica();
        scenario.runForMs(1_000);
        scenario.startBrokers(rebuildingId);
        restartStaleReplica();

        assertThat(getLog(staleId).getLogStartOffset()).isEqualTo(2);
        assertThat(requestElection(-1))
                .isInstanceOfSatisfying(
                        ControllerReply.Failure.class,
                        failure -> assertThat(failure.message()).contains("has not finished copying"));

        scenario.recoverBrokers(leaderId);
        assertThat(fetchGroupOffset()).isEqualTo("offset=8");
        assertThat(getLog(staleId).getHighWatermark())
                .isGreaterThan(getLog(staleId).getLogStartOffset());
    }

    /** Without the controllers, the follower does not learn that it has left the ISR. */
    @Test
    void followerWithStaleMetadataMarksItsLogAfterDeletingADamagedPrefix() {
        for (int commitCount = 0; commitCount < 4; commitCount++) {
            assertThat(client.commitGroupOffset(7)).isEqualTo("committed");
        }
        restartStaleReplica();
        restartStaleReplica();
        scenario.partitionNode(staleId, SimulatedCluster.CONTROLLER_IDS);
        scenario.partitionNode(staleId, List.of(leaderId));
        scenario.waitUntil(() -> getState().isr().size() == 2);
        compactPastOffset(getLog(staleId).getLogEndOffset());
        scenario.runForMs(30_000);

        DamageTest.flipBit(scenario, staleId, partitionId, 1);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.partitionNode(staleId, SimulatedCluster.CONTROLLER_IDS);
        getLog(staleId).readStored(1, 2, 1, ReadPriority.CONSUMER, _ -> {});
        scenario.waitUntil(() -> getLog(staleId).getLogStartOffset() > 0);

        assertThat(getLog(staleId).getLogStartOffset()).isEqualTo(2);
        assertThat(getLog(staleId).getHighWatermark()).isEqualTo(2);
    }

    @Test
    void earliestOffsetDoesNotDecreaseInAFailoverAfterACompaction() {
        long compactedOffset = Scenario.runSetUp(() -> {
            compactPastOffset(0);
            return scenario.findLeader(leaderId, partitionId).getEarliestOffset();
        });
        long earliestOffset = Scenario.runSetUp(() -> {
            scenario.partitionNode(leaderId, List.of(rebuildingId, staleId));
            scenario.getNode(leaderId).kill();
            scenario.waitUntil(() -> getState().leader().brokerId() != leaderId
                    && scenario.isEpochCommitted(getState().leader().brokerId(), partitionId));
            return scenario.findLeader(getState().leader().brokerId(), partitionId)
                    .getEarliestOffset();
        });
        assertThat(earliestOffset).isGreaterThanOrEqualTo(compactedOffset);
    }

    private void restartStaleReplica() {
        scenario.getNode(staleId).kill();
        scenario.startBrokers(staleId);
        scenario.runForMs(2_000);
    }

    private void compactWithoutStaleReplica() {
        long endOffset = getLog(staleId).getLogEndOffset();
        scenario.getNode(staleId).kill();
        compactPastOffset(endOffset);
    }

    private void compactPastOffset(long endOffset) {
        while (getLog(leaderId).getLogStartOffset() <= endOffset) {
            assertThat(client.commitGroupOffset(8)).isEqualTo("committed");
        }
    }

    /** Leaves the stale replica with exactly the records below the leader's log start. */
    private void stopStaleReplicaBeforeCopy() {
        SimulatedDisk disk = scenario.getNode(staleId).getDisk();
        SimulatedDisk.Snapshot snapshot;
        do {
            snapshot = disk.captureSnapshot();
            assertThat(client.commitGroupOffset(7)).isEqualTo("committed");
            scenario.runForMs(200);
        } while (getLog(leaderId).getLogStartOffset() == 0);
        scenario.getNode(staleId).kill();
        disk.restoreSnapshot(snapshot);
        scenario.waitUntil(() -> getState().isr().size() == 2);
    }

    private void emptyRebuildingReplica() {
        scenario.getNode(rebuildingId).kill();
        scenario.getNode(rebuildingId).getDisk().wipe();
    }

    private void failLeaderDuringRebuild() {
        emptyRebuildingReplica();
        scenario.startBrokers(rebuildingId);
        scenario.waitUntil(
                () -> getLog(rebuildingId) != null && getLog(rebuildingId).getLogStartOffset() > 0);
        scenario.getNode(leaderId).kill();
        scenario.runForMs(1_000);
    }

    private ControllerReply requestElection(int brokerId) {
        scenario.runForMs(10_000);
        return scenario.callController(rebuildingId, new ControllerRequest.ForceElection(partitionId, brokerId));
    }

    private void forceElection(int brokerId) {
        assertThat(requestElection(brokerId)).isInstanceOf(ControllerReply.Success.class);
        scenario.runForMs(5_000);
    }

    private String fetchGroupOffset() {
        scenario.runForMs(5_000);
        return scenario.connectClient(getState().leader().brokerId()).fetchGroupOffset();
    }

    private PartitionState getState() {
        return scenario.getImage().findPartition(partitionId);
    }

    private PartitionLog getLog(int brokerId) {
        return scenario.getBroker(brokerId).findLog(partitionId);
    }
}
