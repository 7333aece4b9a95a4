package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_ID;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R17 with whole brokers. */
final class UndeleteScenarioTest {
    private static final long RETENTION_MS = 60_000;
    private static final UUID SUCCESSOR_ID = new UUID(2, 2);

    private final ClusterScenario scenario = new ClusterScenario(
            5,
            List.of(List.of(A, B, C)),
            NodeSettings.FIXED_LEADERS,
            Map.of("undelete.retention.ms", String.valueOf(RETENTION_MS)));

    @Test
    void returnsRecordsAndGroupOffsetsAfterFaultsWhileHidden() {
        scenario.commitRecords(A, 3);
        assertThat(connectToCoordinator().commitGroupOffset(2)).isEqualTo("committed");
        assertThat(scenario.connectClient(A).deleteTopic()).isEqualTo("deleted");
        assertThat(describeTopics()).isEmpty();
        assertThat(scenario.connectClient(A).fetchRecords(0, -1)).startsWith("UNKNOWN_TOPIC");
        assertThat(scenario.sendRecords(A, 1).receiveProduceResult()).isEqualTo("NOT_LEADER_OR_FOLLOWER");
        assertThat(connectToCoordinator().fetchGroupOffset()).isEqualTo("offset=2");

        callController(new ControllerRequest.Reassign(PARTITION_ID, List.of(D, B, C)));
        scenario.waitUntil(() -> scenario.getState().replicas().equals(List.of(D, B, C)));
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.getNode(nodeId).kill());
        scenario.cluster.startAllNodes();
        scenario.waitUntil(scenario.cluster::isHealthy);
        callController(createUndeletion(TOPIC_NAME));
        // The reply can precede the leader's copy of the stable metadata, and clients retry until then.
        scenario.waitUntil(() -> {
            MetadataImage image = scenario.getBroker(scenario.getLeaderId())
                    .node()
                    .getController()
                    .getImage();
            return image.findTopic(TOPIC_NAME) != null && !image.isUndeletionUnstable(image.findTopic(TOPIC_NAME));
        });

        assertThat(scenario.connectClient(scenario.getLeaderId()).fetchRecords(0, -1))
                .isEqualTo("offsets=[0, 1, 2]");
        assertThat(connectToCoordinator().fetchGroupOffset()).isEqualTo("offset=2");
        scenario.runForMs(2 * RETENTION_MS);
        assertThat(describeTopics()).containsExactly(TOPIC_NAME + " " + new Uuid(1, 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void needsUnusedNameAfterSuccessor(boolean purgesSuccessor) {
        scenario.commitRecords(A, 3);
        assertThat(connectToCoordinator().commitGroupOffset(2)).isEqualTo("committed");
        assertThat(describeTopics()).hasSize(1);
        callController(new ControllerRequest.DeleteTopic(TOPIC_ID));
        createTopic(SUCCESSOR_ID, TOPIC_NAME);
        assertThat(scenario.getImage()
                        .findTopic(TOPIC_NAME)
                        .partitions()
                        .getFirst()
                        .getGaps()
                        .getFirstOffset())
                .isEqualTo(4);
        createTopic(new UUID(3, 3), "used");
        callController(new ControllerRequest.DeleteTopic(new UUID(3, 3), true));
        if (purgesSuccessor) {
            callController(new ControllerRequest.DeleteTopic(SUCCESSOR_ID, true));
        }

        for (String name : List.of(TOPIC_NAME, "used", Topic.OFFSETS_TOPIC_NAME)) {
            assertThat(scenario.callController(A, createUndeletion(name)))
                    .isInstanceOfSatisfying(
                            ControllerReply.Failure.class,
                            failure -> assertThat(failure.message()).contains("never used"));
        }
        ControllerRequest.UndeleteTopic undeletion = createUndeletion("restored");
        callController(undeletion);
        callController(undeletion);

        UUID aliasId = undeletion.aliasId();
        assertThat(describeTopics())
                .contains("restored " + new Uuid(aliasId.getMostSignificantBits(), aliasId.getLeastSignificantBits()));
        assertThat(fetchGroupOffset("restored")).isEqualTo(2);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {TOPIC_NAME, "restored"})
    void appliesOffsetOfTransactionThatCommitsAfterDeletion(String name) {
        scenario.commitRecords(A, 3);
        OffsetTransaction transaction = new OffsetTransaction(connectToCoordinator());
        transaction.addOffset(3, -1);
        callController(new ControllerRequest.DeleteTopic(TOPIC_ID));
        if (name.equals(TOPIC_NAME)) {
            transaction.commitTransaction();
            scenario.runForMs(1_000);
            callController(createUndeletion(name));
        } else {
            callController(createUndeletion(name));
            transaction.commitTransaction();
            scenario.runForMs(1_000);
        }

        assertThat(fetchGroupOffset(name)).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsOffsetOfTransactionThatCommitsAfterDeletionOfOffsets(boolean deletesGroup) {
        scenario.commitRecords(A, 3);
        KafkaTestClient coordinator = connectToCoordinator();
        assertThat(coordinator.commitGroupOffset(1)).isEqualTo("committed");
        OffsetTransaction transaction = new OffsetTransaction(coordinator);
        transaction.addOffset(3, -1);
        if (deletesGroup) {
            connectToCoordinator().callApi(new DeleteGroupsRequestData().setGroupsNames(List.of("billing")), 2);
        } else {
            deleteGroupOffset(connectToCoordinator());
        }
        OperatorRequest listing = new OperatorRequest.ListDeletedOffsets("billing");
        assertThat(coordinator.callOperator(listing)).isInstanceOf(OperatorResponse.Failure.class);
        transaction.commitTransaction();
        scenario.runForMs(1_000);

        assertThat(fetchGroupOffset(TOPIC_NAME)).isEqualTo(-1);
        assertThat(((OperatorResponse.DeletedOffsets) coordinator.callOperator(listing)).offsets())
                .extracting(offset -> offset.offset())
                .containsExactly(3L);
    }

    @Test
    void deletionOfSuccessorOffsetKeepsPendingOffsetOfHiddenTopic() {
        scenario.commitRecords(A, 3);
        KafkaTestClient coordinator = connectToCoordinator();
        assertThat(coordinator.commitGroupOffset(1)).isEqualTo("committed");
        OffsetTransaction transaction = new OffsetTransaction(coordinator);
        transaction.addOffset(3, -1);
        callController(new ControllerRequest.DeleteTopic(TOPIC_ID));
        createTopic(SUCCESSOR_ID, TOPIC_NAME);
        assertThat(coordinator.commitGroupOffset(4)).isEqualTo("committed");
        deleteGroupOffset(connectToCoordinator());
        transaction.commitTransaction();
        scenario.runForMs(1_000);
        callController(createUndeletion("restored"));

        assertThat(fetchGroupOffset("restored")).isEqualTo(3);
    }

    @Test
    void purgesHiddenTopicAfterItsRetentionOrOnRequest() {
        createTopic(SUCCESSOR_ID, "other");
        callController(new ControllerRequest.DeleteTopic(SUCCESSOR_ID));
        callController(new ControllerRequest.DeleteTopic(TOPIC_ID));
        scenario.runForMs(RETENTION_MS - 1_000);
        assertThat(scenario.getImage().listHiddenTopics()).hasSize(2);

        scenario.waitUntil(
                () -> IntStream.of(A, B, C).allMatch(brokerId -> scenario.findLog(brokerId, PARTITION_ID) == null));
        assertThat(scenario.callController(A, createUndeletion(TOPIC_NAME)))
                .isInstanceOf(ControllerReply.Failure.class);
        assertThat(scenario.getImage().listHiddenTopics())
                .extracting(Topic::name)
                .containsExactly("other");
        callController(new ControllerRequest.DeleteTopic(SUCCESSOR_ID, true));
        assertThat(scenario.getImage().isTopicDeleted(SUCCESSOR_ID)).isTrue();
    }

    @Test
    void deletionFencesLeaderThatReachesNoController() {
        scenario.commitRecords(A, 1);
        scenario.partitionNode(A, scenario.cluster.getControllerIds());
        scenario.callController(B, new ControllerRequest.DeleteTopic(TOPIC_ID));

        assertThat(scenario.sendRecords(A, 1).receiveProduceResult()).doesNotStartWith("offset=");
    }

    @Test
    void hidesDeletedRecordsFromEveryRequestAndLeaderUntilTheyAreUndeleted() {
        IntStream.range(0, 3).forEach(_ -> scenario.commitRecords(A, 2));
        deleteRecords(4);
        scenario.getNode(A).kill();
        scenario.waitUntil(
                () -> scenario.getLeaderId() > A && scenario.isEpochCommitted(scenario.getLeaderId(), PARTITION_ID));
        KafkaTestClient client = scenario.connectClient(scenario.getLeaderId());
        assertThat(client.fetchRecords(3, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
        assertThat(client.listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo("offset=4");
        assertThat(client.listOffset(0)).isEqualTo("offset=4");
        assertThat(scenario.callController(B, new ControllerRequest.UndeleteRecords(Map.of(PARTITION_ID, 2L))))
                .isInstanceOf(ControllerReply.Failure.class);

        undeleteRecords(4);

        assertThat(client.listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo("offset=0");
        assertThat(client.fetchRecords(0, -1)).isEqualTo("offsets=[0, 1, 2, 3, 4, 5]");
    }

    @Test
    void undeletionOfRecordsFailsAfterTheirPurge() {
        scenario.commitRecords(A, 3);
        deleteRecords(2);
        callController(new ControllerRequest.PurgeRecords(Map.of(PARTITION_ID, 2L)));

        assertThat(scenario.callController(B, new ControllerRequest.UndeleteRecords(Map.of(PARTITION_ID, 2L))))
                .isInstanceOfSatisfying(
                        ControllerReply.Failure.class,
                        failure -> assertThat(failure.message()).contains("have been purged"));
    }

    @Test
    void undeletionOfRecordsFencesLeaderThatReachesNoController() {
        scenario.commitRecords(A, 3);
        deleteRecords(2);
        KafkaTestClient client = scenario.connectClient(A);
        scenario.partitionNode(A, scenario.cluster.getControllerIds());
        undeleteRecords(2);

        assertThat(client.listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo("NOT_LEADER_OR_FOLLOWER");
        assertThat(client.fetchRecords(0, -1)).isEqualTo("NOT_LEADER_OR_FOLLOWER");
    }

    @Test
    void undeletionOfRecordsDoesNotSucceedWhileNoIsrMemberHasIt() {
        scenario.commitRecords(A, 3);
        deleteRecords(2);
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
        List<Integer> peerIds = new ArrayList<>(scenario.cluster.getControllerIds());
        peerIds.add(C);
        scenario.partitionNode(A, List.of(C));
        scenario.partitionNode(B, List.of(C));
        scenario.startBrokers(C);
        scenario.partitionNode(A, peerIds);
        scenario.partitionNode(B, peerIds);
        ControllerRequest undeletion = new ControllerRequest.UndeleteRecords(Map.of(PARTITION_ID, 2L));

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(scenario.callController(D, undeletion))
                    .isInstanceOfSatisfying(
                            ControllerReply.Failure.class,
                            failure -> assertThat(failure.message())
                                    .contains("is incomplete", "brokers " + List.of(A, B)));
        }
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.waitUntil(scenario.cluster::isHealthy);
        callController(undeletion);
        assertThat(scenario.connectClient(scenario.getLeaderId()).fetchRecords(0, -1))
                .isEqualTo("offsets=[0, 1, 2]");
    }

    @Test
    void purgesRepeatedDeletionsAfterTheirRetention() {
        for (int offset = 1; offset <= 40; offset++) {
            scenario.commitRecords(A, 1);
            deleteRecords(offset);
            scenario.runForMs(RETENTION_MS / 10);
            assertThat(scenario.getState().hiddenRanges()).hasSizeBetween(1, 6);
            assertThat(scenario.getLog(B).getLogStartOffset()).isBetween(offset - 13L, Math.max(0, offset - 9L));
        }
        callController(new ControllerRequest.PurgeRecords(Map.of(PARTITION_ID, 40L)));

        scenario.waitUntil(() -> scenario.getLog(B).getLogStartOffset() == 40);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsRecordsThatLoweredLimitExpires(boolean lowersDefault) {
        scenario.commitRecords(A, 3);
        setRetention(lowersDefault, "1");
        scenario.waitUntil(() -> scenario.getState().getVisibleStartOffset() == 3);
        scenario.runForMs(RETENTION_MS / 2);
        assertThat(scenario.connectClient(A).fetchRecords(0, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
        setRetention(lowersDefault, "-1");
        undeleteRecords(3);
        assertThat(scenario.connectClient(A).fetchRecords(0, -1)).isEqualTo("offsets=[0, 1, 2]");

        setRetention(lowersDefault, "1");
        scenario.runForMs(RETENTION_MS);
        scenario.commitRecords(A, 1);
        scenario.waitUntil(() -> scenario.getLog(B).getLogStartOffset() == 4);
    }

    @Test
    void keepsRecordsThatBecameDueWhileTopicWasHidden() {
        setRetention(false, "10000");
        scenario.runForMs(RETENTION_MS + 1_000);
        scenario.commitRecords(A, 3);
        callController(new ControllerRequest.DeleteTopic(TOPIC_ID));
        scenario.runForMs(20_000);
        callController(createUndeletion(TOPIC_NAME));
        scenario.waitUntil(() -> scenario.getState().getVisibleStartOffset() == 3);

        setRetention(false, "-1");
        undeleteRecords(3);
        assertThat(scenario.connectClient(A).fetchRecords(0, -1)).isEqualTo("offsets=[0, 1, 2]");
    }

    @Test
    void undeletedRecordsThatForcedElectionRemovedAreNoLongerMarkedAsDeleted() {
        scenario.commitRecords(A, 1);
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 2);
        deleteRecords(3);
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        assertThat(scenario.getState().offsetGaps().getLast().deletedOffset()).isEqualTo(3);

        undeleteRecords(3);
        assertThat(scenario.getState().offsetGaps().getLast().deletedOffset()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillingDiskPurgesOldestHiddenDataBeforeItRefusesWrites(boolean deletesTopic) {
        long reserveBytes = StorageSettings.TINY.diskReserveBytes();
        SimulatedDisk disk = scenario.getNode(B).getDisk();
        long initialBytes = disk.getUsedBytes();
        while (disk.getUsedBytes() < initialBytes + 4 * reserveBytes) {
            scenario.commitRecords(A, 100);
        }
        scenario.runForMs(10_000);
        if (deletesTopic) {
            callController(new ControllerRequest.DeleteTopic(TOPIC_ID));
        } else {
            deleteRecords(scenario.getHighWatermark(A));
        }
        createTopic(SUCCESSOR_ID, "newer");
        callController(new ControllerRequest.DeleteTopic(SUCCESSOR_ID));
        scenario.simulation.addStepHook(() -> assertThat(scenario.isDiskFull(B)).isFalse());
        assertThat(describeControllers().lastEarlyRelease()).isNull();

        disk.setCapacityBytes(disk.getUsedBytes() + reserveBytes * 7 / 4);
        scenario.runForMs(2_000);
        createTopic(new UUID(3, 3), "written");
        scenario.runForMs(RETENTION_MS / 2);

        MetadataImage image = scenario.getImage();
        assertThat(image.listHiddenTopics()).extracting(Topic::name).containsExactly("newer");
        assertThat(disk.getUsableBytes()).isGreaterThan(2 * reserveBytes);
        assertThat(describeControllers().lastEarlyRelease())
                .returns(B, release -> release.brokerId())
                .returns(TOPIC_NAME, release -> release.topicName());
    }

    private ControllerReply.ControllerStatus describeControllers() {
        return (ControllerReply.ControllerStatus)
                scenario.callController(B, new ControllerRequest.DescribeControllers());
    }

    private static void deleteGroupOffset(KafkaTestClient coordinator) {
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId("billing");
        request.topics()
                .add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                        .setName(TOPIC_NAME)
                        .setPartitions(List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
        assertThat(((OffsetDeleteResponseData) coordinator.callApi(request, 0)).errorCode())
                .isZero();
    }

    private void setRetention(boolean setsDefault, String retentionMs) {
        Map<String, String> settings = Map.of("retention.ms", retentionMs);
        callController(
                setsDefault
                        ? new ControllerRequest.AlterClusterSettings(settings, List.of(), false)
                        : new ControllerRequest.AlterTopicSettings(TOPIC_ID, settings, List.of(), false));
    }

    private void deleteRecords(long offset) {
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, offset);
        assertThat(scenario.connectClient(A).deleteRecords(offset)).isEqualTo("logStartOffset=" + offset);
    }

    private void undeleteRecords(long startOffset) {
        callController(new ControllerRequest.UndeleteRecords(Map.of(PARTITION_ID, startOffset)));
    }

    private ControllerRequest.UndeleteTopic createUndeletion(String name) {
        return new ControllerRequest.UndeleteTopic(
                TOPIC_ID, name, TopicIds.generateId(scenario.getImage(), scenario.simulation.getRandom()));
    }

    private void createTopic(UUID topicId, String name) {
        callController(
                new ControllerRequest.CreateTopic(topicId, name, -1, -1, List.of(List.of(A, B, C)), Map.of(), false));
        scenario.waitUntil(scenario.cluster::isHealthy);
    }

    private void callController(ControllerRequest request) {
        assertThat(scenario.callController(B, request)).isNotInstanceOf(ControllerReply.Failure.class);
    }

    /** Returns the name and ID of each topic but the internal one. */
    private List<String> describeTopics() {
        var response =
                (MetadataResponseData) scenario.connectClient(B).callApi(new MetadataRequestData().setTopics(null), 12);
        return response.topics().stream()
                .filter(topic -> !topic.isInternal())
                .map(topic -> topic.name() + " " + topic.topicId())
                .toList();
    }

    private long fetchGroupOffset(String topicName) {
        OffsetFetchRequestData request = new OffsetFetchRequestData()
                .setGroupId("billing")
                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                        .setName(topicName)
                        .setPartitionIndexes(List.of(0))));
        var response = (OffsetFetchResponseData) connectToCoordinator().callApi(request, 7);
        return response.topics().getFirst().partitions().getFirst().committedOffset();
    }

    private KafkaTestClient connectToCoordinator() {
        scenario.connectClient(B).findCoordinatorId();
        scenario.runForMs(2_000);
        return scenario.connectClient(scenario.connectClient(B).findCoordinatorId());
    }
}
