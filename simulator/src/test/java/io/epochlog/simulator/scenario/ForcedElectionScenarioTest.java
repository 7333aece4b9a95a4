package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In each case A and B have committed offsets 0 to 7, and C, which holds 0 to 2, is forced to lead. */
final class ForcedElectionScenarioTest {
    private static final int A = Scenario.A;
    private static final int B = Scenario.B;
    private static final int C = Scenario.C;
    private static final List<Integer> REPLACEMENT = List.of(C, 3, 4);
    private static final long GAP_END = OffsetGap.OFFSET_INCREMENT;
    private static final String NEW_RECORDS = "offsets=" + List.of(GAP_END, GAP_END + 1);

    private final ClusterScenario scenario = new ClusterScenario(5, List.of(List.of(A, B, C)));
    private final int firstEpoch = scenario.getState().epoch();

    @BeforeEach
    void commitRecordsWithoutC() {
        scenario.commitRecords(A, 3);
        scenario.awaitLog("1:[0,3)", A, B, C);
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 5);
    }

    @Test
    void consumerWithoutEpochsReceivesEveryNewRecord() {
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        KafkaTestClient client = scenario.connectClient(C);
        assertThat(client.fetchRecords(8, -1)).isEqualTo("offsets=[]");
        assertThat(client.listLatestOffset()).isEqualTo("offset=3");

        scenario.commitRecords(C, 2);

        assertThat(client.fetchRecords(0, -1)).isEqualTo("offsets=[0, 1, 2]");
        assertThat(List.of(3L, 8L, GAP_END - 1, GAP_END))
                .extracting(offset -> client.fetchRecords(offset, -1))
                .containsOnly(NEW_RECORDS);
        assertThat(client.fetchRecords(GAP_END + 3, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
        scenario.awaitLog("1:[0,3) 2:[3," + (GAP_END + 2) + ")", A, B, C);
    }

    /** Neither a Fetch without an epoch nor a client ID shows that the application has local state. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void checkpointOfUnknownApplicationAfterRemovedRecordsIsOutOfRange() {
        String result = Scenario.runSetUp(() -> {
            scenario.forceElection(2, C, A, B);
            scenario.recoverBrokers(A, B);
            scenario.commitRecords(C, 2);
            return scenario.connectClient(C).fetchRecords(4, -1);
        });

        assertThat(result).isEqualTo("OFFSET_OUT_OF_RANGE");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "billing-1-StateUpdater-1-restore-consumer",
                "billing-0b7f3c52-6a1e-4d0c-9f55-2f6f1d8a9c41-global-consumer"
            })
    void streamsCheckpointAfterRemovedRecordsIsOutOfRange(String clientId) {
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        KafkaTestClient client = scenario.connectClient(C);
        client.clientId = clientId;
        assertThat(client.fetchRecords(8, -1, scenario.getState().epoch())).isEqualTo("OFFSET_OUT_OF_RANGE");

        scenario.commitRecords(C, 2);

        assertThat(client.fetchRecords(4, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
        assertThat(client.fetchRecords(0, -1)).isEqualTo("offsets=[0, 1, 2]");
        assertThat(List.of(3L, GAP_END))
                .extracting(offset -> client.fetchRecords(offset, -1))
                .containsOnly(NEW_RECORDS);
    }

    @Test
    void applicationWhoseNameResemblesStreamsContinuesAfterGap() {
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        scenario.commitRecords(C, 2);
        KafkaTestClient client = scenario.connectClient(C);
        client.clientId = "billing-global-consumer";

        assertThat(client.fetchRecords(4, -1)).isEqualTo(NEW_RECORDS);
    }

    @Test
    void divergedPositionIsWithheldUntilTheNextEpoch() {
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        scenario.commitRecords(C, 2);
        KafkaTestClient client = scenario.connectClient(C);
        int forcedEpoch = scenario.getState().epoch();
        assertThat(client.fetchRecords(3, -1, forcedEpoch))
                .as("the gap's start has not diverged")
                .isEqualTo(NEW_RECORDS);

        fetchUntilNextEpoch(client);
        assertThat(client.findEpochEnd(firstEpoch)).isEqualTo(new LogPosition(firstEpoch, 3).toString());

        long startMs = scenario.simulation.getNowMs();
        fetchUntilNextEpoch(client);
        assertThat(scenario.simulation.getNowMs() - startMs)
                .as("ms between requested epochs")
                .isGreaterThan(900);
        assertThat(client.findEpochEnd(forcedEpoch))
                .as("an answer that confirms the position")
                .isEqualTo(new LogPosition(forcedEpoch, GAP_END + 2).toString());
        assertThat(client.fetchRecords(8, -1, scenario.getState().epoch())).isEqualTo(NEW_RECORDS);
    }

    @Test
    void nextLeaderFillsTheGap() {
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        scenario.getNode(C).kill();
        scenario.awaitLeader(3, A);

        scenario.commitRecords(A, 2);

        assertThat(scenario.connectClient(A).fetchRecords(8, -1)).isEqualTo(NEW_RECORDS);
    }

    @Test
    void secondForcedElectionSkipsTheOffsetsOfTheFirst() {
        scenario.forceElection(2, C, A, B);
        scenario.startBrokers(B);
        scenario.waitUntil(() -> scenario.isEpochCommitted(C, Scenario.PARTITION_ID));
        scenario.commitRecords(C, 2);

        scenario.forceElection(3, A, B, C);
        scenario.recoverBrokers(B, C);
        scenario.commitRecords(A, 1);

        KafkaTestClient client = scenario.connectClient(A);
        assertThat(List.of(3L, 8L, GAP_END + 2))
                .extracting(offset -> client.fetchRecords(offset, -1))
                .containsOnly("offsets=[" + 2 * GAP_END + "]");
        assertThat(scenario.getState().getGaps().countRecords(0, scenario.getHighWatermark(A)))
                .isEqualTo(4);
    }

    @Test
    void leaderThatTruncatesBelowItsLogStartRecognizesRetries() {
        ClusterScenario deleted = new ClusterScenario();
        MemoryRecords batch = KafkaTestClient.createBatch(77, 0, 3);
        String originalResult = deleted.connectClient(A).produceBatch(0, batch);
        deleted.awaitLog("1:[0,3)", A, B, C);
        deleted.getNode(C).kill();
        deleted.commitRecords(A, 5);
        deleted.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 6);
        deleted.callController(
                A,
                new ControllerRequest.DeleteRecords(
                        Scenario.PARTITION_ID, deleted.getState().epoch(), 6));
        deleted.commitRecords(A, 1);
        assertThat(deleted.getLog(A).getLogStartOffset()).isEqualTo(6);

        deleted.forceElection(2, C, A, B);
        deleted.forceElection(3, A, C);
        deleted.recoverBrokers(B, C);

        assertThat(deleted.connectClient(A).produceBatch(0, batch)).isEqualTo(originalResult);
    }

    @Test
    @ExpectedToFail(
            value = "the forced leader may have acknowledged records with the other emptied broker",
            withExceptions = AssertionError.class)
    void lossOfForcedLeaderAfterItsFollowerWasEmptiedNeedsNoOperator() {
        int leaderId = Scenario.runSetUp(() -> {
            loseForcedLeaderAfterItsFollowerWasEmptied();
            return scenario.getLeaderId();
        });
        assertThat(leaderId).isNotNegative();
    }

    @Test
    void forcedEpochCommitsWithOnlyAFollowerThatMustEmptyItsLog() {
        forceElectionBelowLogStart();

        scenario.startBrokers(A);

        scenario.waitUntil(() -> scenario.isEpochCommitted(C, Scenario.PARTITION_ID));
        assertThat(scenario.listIsr()).containsExactlyInAnyOrder(A, C);
    }

    private void forceElectionBelowLogStart() {
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 6);
        scenario.callController(A, new ControllerRequest.DeleteRecords(Scenario.PARTITION_ID, firstEpoch, 6));
        scenario.commitRecords(A, 1);
        scenario.waitUntil(() -> scenario.getLog(B).getLogStartOffset() == 6);
        scenario.forceElection(2, C, A, B);
    }

    private void loseForcedLeaderAfterItsFollowerWasEmptied() {
        forceElectionBelowLogStart();
        scenario.getNode(B).getDisk().wipe();
        scenario.startBrokers(A);
        scenario.waitUntil(() -> scenario.getBroker(A).node().getController().isLogLost(Scenario.PARTITION_ID));
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();

        scenario.startBrokers(B, C);
        scenario.runForMs(5_000);
    }

    @Test
    void lossOfForcedLeaderAfterItsFollowerWasEmptiedNeedsAnotherForcedElection() {
        loseForcedLeaderAfterItsFollowerWasEmptied();
        assertThat(scenario.getLeaderId())
                .as("leader of state=%s", scenario.getState())
                .isEqualTo(-1);

        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, -1)))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.commitRecords(scenario.getLeaderId(), 1);
        assertThat(scenario.getHighWatermark(scenario.getLeaderId())).isGreaterThan(GAP_END);
    }

    /** Every replica reports a lost log after a forced epoch, as above, but that epoch has acknowledged records. */
    @Test
    void lossOfAllLogsAfterWritesInAForcedEpochElectsNoLeader() {
        scenario.forceElection(2, C, A, B);
        scenario.startBrokers(A);
        scenario.waitUntil(() -> scenario.isEpochCommitted(C, Scenario.PARTITION_ID));
        scenario.commitRecords(C, 2);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
        List.of(A, B, C)
                .forEach(brokerId -> scenario.getNode(brokerId).getDisk().wipe());

        scenario.startBrokers(A, B, C);
        scenario.runForMs(5_000);

        assertThat(scenario.getLeaderId()).isEqualTo(-1);
    }

    @Test
    void deletedRecordsStayDeletedAfterTwoForcedElections() {
        scenario.partitionNode(B, List.of(A));
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 6);
        assertThat(scenario.callController(
                        A, new ControllerRequest.DeleteRecords(Scenario.PARTITION_ID, firstEpoch, 6)))
                .isInstanceOf(ControllerReply.Success.class);
        assertThat(scenario.getLog(B).getLogStartOffset()).isZero();
        scenario.forceElection(2, C, A, B);
        scenario.simulation.getNetwork().unblockAllLinks();

        scenario.forceElection(3, B, C);
        assertThat(scenario.connectClient(B).fetchRecords(4, -1)).isEqualTo("OFFSET_NOT_AVAILABLE");
        scenario.recoverBrokers(A, C);

        assertThat(scenario.connectClient(B).fetchRecords(0, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
        assertThat(scenario.connectClient(B).fetchRecords(4, -1)).isEqualTo("offsets=[]");
        assertThat(scenario.getState().minLogStartOffset()).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatLeftTheAssignmentQuarantinesRemovedRecords(boolean isDecommissioned) throws IOException {
        scenario.forceElection(2, C, A, B);
        List<ControllerRequest> requests = isDecommissioned
                ? List.of(new ControllerRequest.Decommission(A), new ControllerRequest.Decommission(B))
                : List.of(new ControllerRequest.Reassign(Scenario.PARTITION_ID, REPLACEMENT));
        requests.forEach(
                request -> assertThat(scenario.callController(C, request)).isInstanceOf(ControllerReply.Success.class));
        scenario.waitUntil(() -> REPLACEMENT.containsAll(scenario.getState().replicas())
                && (!isDecommissioned || scenario.getImage().getBrokers().size() == 3));

        scenario.startBrokers(A, B);

        for (int brokerId : List.of(A, B)) {
            scenario.waitUntil(() -> scenario.findLog(brokerId, Scenario.PARTITION_ID) == null);
            assertThat(scenario.listQuarantinedRanges(brokerId)).containsExactly("[3,8)");
        }
    }

    @Test
    void replicaInTheLineageIsDeletedWithoutQuarantine() throws IOException {
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        scenario.commitRecords(C, 2);

        scenario.callController(C, new ControllerRequest.Reassign(Scenario.PARTITION_ID, List.of(A, B, 3)));

        scenario.waitUntil(() -> scenario.findLog(C, Scenario.PARTITION_ID) == null);
        assertThat(scenario.listQuarantinedRanges(C)).isEmpty();
    }

    @Test
    void divergenceIsExactWhenTheForcedLogStartsPastIt() {
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 6);
        scenario.callController(A, new ControllerRequest.DeleteRecords(Scenario.PARTITION_ID, firstEpoch, 6));
        scenario.runForMs(500);
        assertThat(scenario.getLog(B).getLogStartOffset()).isEqualTo(6);
        scenario.forceElection(2, C, A, B);

        scenario.forceElection(3, B, C);

        assertThat(scenario.connectClient(B).findEpochEnd(firstEpoch))
                .isEqualTo(new LogPosition(firstEpoch, 3).toString());
    }

    @Test
    void forcedLeaderWithFullDiskQuarantinesIntoItsReserve() throws IOException {
        scenario.forceElection(2, C, A, B);
        SimulatedDisk disk = scenario.getNode(B).getDisk();
        long reserveBytes = StorageSettings.TINY.diskReserveBytes();
        disk.replaceFile("lost+found", ByteBuffer.allocate(Math.toIntExact(8 * reserveBytes)));
        disk.setCapacityBytes(disk.getUsedBytes() + reserveBytes / 2);

        scenario.forceElection(3, B, C);
        assertThat(scenario.getNode(B).getMetrics().readGauge("storage_disk_full"))
                .isOne();
        assertThat(scenario.listQuarantinedRanges(B)).containsExactly("[3,8)");
    }

    @Test
    void groupResumesAndCommitsAcrossGapInOffsetsLog() {
        scenario.recoverBrokers(C);
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        PartitionId partitionId = new PartitionId(
                scenario.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME).id(), 0);
        List<Integer> replicas = scenario.getImage().findPartition(partitionId).replicas();
        int survivorId = replicas.getLast();
        assertThat(connectToCoordinator(survivorId).commitGroupOffset(1)).isEqualTo("committed");
        scenario.getNode(survivorId).kill();
        scenario.runForMs(2_000);
        assertThat(connectToCoordinator(replicas.getFirst()).commitGroupOffset(2))
                .isEqualTo("committed");
        replicas.forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.startBrokers(survivorId);
        scenario.runForMs(2_000);
        assertThat(scenario.callController(survivorId, new ControllerRequest.ForceElection(partitionId, survivorId)))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.cluster.startAllNodes();
        scenario.runForMs(3_000);
        assertThat(connectToCoordinator(survivorId).fetchGroupOffset()).isEqualTo("offset=1");

        // The first coordinator failover loads the gap, and the second a log that is compacted past it.
        for (int lastOffset : List.of(3, 200)) {
            KafkaTestClient client = connectToCoordinator(A);
            for (int offset = 3; offset <= lastOffset; offset++) {
                assertThat(client.commitGroupOffset(offset)).isEqualTo("committed");
            }
            scenario.getNode(scenario.connectClient(A).findCoordinatorId()).kill();
            scenario.cluster.startAllNodes();
            scenario.runForMs(3_000);
            assertThat(connectToCoordinator(A).fetchGroupOffset()).isEqualTo("offset=" + lastOffset);
        }
        assertThat(scenario.findLog(survivorId, partitionId).getLogStartOffset())
                .isGreaterThan(GAP_END);
        assertThat(scenario.cluster.getCount("group_unexpected_errors_total")).isZero();
    }

    private KafkaTestClient connectToCoordinator(int bootstrapBrokerId) {
        return scenario.connectClient(scenario.connectClient(bootstrapBrokerId).findCoordinatorId());
    }

    private void fetchUntilNextEpoch(KafkaTestClient client) {
        int epoch = scenario.getState().epoch();
        for (int attempt = 0; attempt < 100 && scenario.getState().epoch() == epoch; attempt++) {
            assertThat(client.fetchRecords(8, -1, epoch)).isIn("offsets=[]", "FENCED_LEADER_EPOCH");
        }
        assertThat(scenario.getState().epoch()).isEqualTo(epoch + 1);
        scenario.waitUntil(scenario.cluster::isHealthy);
    }
}
