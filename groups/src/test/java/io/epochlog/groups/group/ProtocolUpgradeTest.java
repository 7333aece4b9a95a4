package io.epochlog.groups.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.ClassicMember;
import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.groups.OffsetClient;
import io.epochlog.groups.SimulatedGroup;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A classic group's partitions have exactly one owner while it migrates to KIP-848. */
class ProtocolUpgradeTest {
    private static final List<String> TOPICS = List.of("events");

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final SimulatedGroup consumers = new SimulatedGroup(fixture, ClassicMember.GROUP_ID);
    private final ClassicMember first = new ClassicMember(fixture, 9);
    private final ClassicMember second = new ClassicMember(fixture, 9);

    @BeforeEach
    void createTopic() {
        fixture.createTopic("events", 6);
    }

    @AfterEach
    void checkErrorCount() {
        assertThat(fixture.getCount("group_unexpected_errors_total")).isZero();
    }

    @Test
    void withholdsPartitionsOfCooperativeMemberAfterInterruptedRebalance() {
        formGroup(_ -> List.of(0, 1, 2, 3, 4, 5), first);
        var _ = second.sendJoin();
        fixture.simulation.runForMs(100);
        fixture.awaitResponse(first.sendJoin());
        // Before the leader's SyncGroup, which makes Kafka forget all assignments.
        second.leaveGroup();

        SimulatedGroup.Member consumer = consumers.addMember(TOPICS);
        fixture.simulation.runForMs(3_000);
        assertThat(consumer.partitions).isEmpty();

        reconcileMembers(consumer, first);
    }

    @Test
    void withholdsPartitionsThatCooperativeRebalanceIsMoving() {
        formGroup(_ -> List.of(0, 1, 2, 3, 4, 5), first);
        first.assignor = _ -> List.of(0);
        fixture.awaitResponse(first.joinAndSync());

        SimulatedGroup.Member consumer = consumers.addMember(TOPICS);
        fixture.simulation.runForMs(3_000);
        assertThat(consumer.partitions).isEmpty();

        reconcileMembers(consumer, first);
    }

    @Test
    void migratesGroupWithPartitionsThatAreAssignedTwiceOrDoNotExist() {
        formGroup(_ -> List.of(0, 1, 2, 3, 4, 5, 6, -1), first, second);
        first.ownedPartitions = List.of();
        second.ownedPartitions = List.of();

        reconcileMembers(
                consumers.addMember(
                        request -> request.setSubscribedTopicNames(TOPICS).setServerAssignor("uniform")),
                first,
                second);
    }

    @Test
    void assignsUnownedPartitionsWhenStaticMemberChangesProtocol() {
        first.instanceId = "host-1";
        formGroup(_ -> List.of(0), first);

        consumers.addMember(request -> request.setSubscribedTopicNames(TOPICS).setInstanceId("host-1"));
        consumers.awaitBalance(6, 3_000);
    }

    @Test
    void replacesStaticMemberDuringFirstRebalance() {
        first.instanceId = "host-1";
        var _ = first.sendJoin();
        fixture.simulation.runForMs(100);

        consumers.addMember(request -> request.setSubscribedTopicNames(TOPICS).setInstanceId("host-1"));
        consumers.awaitBalance(6, 3_000);
    }

    @Test
    void acceptsSyncWithProtocolThatClassicGroupSelected() {
        first.protocolNames = List.of("sticky", "range");
        second.instanceId = "host-2";
        formGroup(memberId -> memberId.equals(first.memberId) ? List.of(0, 1, 2) : List.of(3, 4, 5), first, second);
        consumers.addMember(request -> request.setSubscribedTopicNames(TOPICS).setInstanceId("host-2"));
        consumers.awaitBalance(3, 3_000);

        SyncGroupResponseData response = fixture.awaitResponse(first.sendSync(new JoinGroupResponseData()));
        assertThat(response.errorCode()).isZero();
        assertThat(response.protocolName()).isEqualTo("range");
    }

    @ParameterizedTest
    @CsvSource({"own, NONE", "other, GROUP_ID_NOT_FOUND"})
    void migratesOnlyIfNoUserDataIsLost(String assignedUserData, Errors expectedError) {
        first.subscriptionUserData = Utils.utf8("own");
        first.assignmentUserData = Utils.utf8(assignedUserData);
        formGroup(_ -> List.of(0), first);

        assertThat(fixture.getHeartbeatError(CoordinatorFixture.createJoin(ClassicMember.GROUP_ID, "new")))
                .isEqualTo(expectedError);
    }

    @Test
    void migratesCooperativeStickyMemberWithUserDataOfItsPredecessor() {
        first.syncProtocolName = "cooperative-sticky";
        first.protocolNames = List.of(first.syncProtocolName);
        first.assignmentUserData = Utils.utf8("predecessor");
        formGroup(_ -> List.of(0), first);

        assertThat(fixture.getHeartbeatError(CoordinatorFixture.createJoin(ClassicMember.GROUP_ID, "new")))
                .isEqualTo(Errors.NONE);
    }

    /** An admin client sends DescribeGroups after ConsumerGroupDescribe has found a classic group. */
    @Test
    void answersDescribeGroupsThatMigrationOvertakes() {
        formGroup(_ -> List.of(0), first);
        fixture.callHeartbeat(CoordinatorFixture.createJoin(ClassicMember.GROUP_ID, "new"));

        DescribeGroupsResponseData response =
                fixture.call(new DescribeGroupsRequestData().setGroups(List.of(first.groupId)), 6);
        assertThat(response.groups().getFirst().errorCode()).isZero();
        assertThat(response.groups().getFirst().members())
                .extracting(member -> member.memberId())
                .containsExactlyInAnyOrder(first.memberId, "new");
    }

    @Test
    void acceptsCommitWithMemberEpochOnlyUntilMigrationToClassicEnds() {
        startMigrationToClassic();
        OffsetClient client = new OffsetClient(fixture, first.groupId, "events", Uuid.ZERO_UUID);
        OffsetCommitRequestData commit =
                client.createCommit(1, 0).setMemberId(first.memberId).setGenerationIdOrMemberEpoch(first.generationId);

        assertThat(fixture.awaitResponse(client.sendCommit(commit, 9))).isEqualTo(Errors.NONE);
        fixture.awaitResponse(first.joinAndSync());
        var _ = second.sendJoin();
        fixture.simulation.runForMs(100);
        assertThat(fixture.awaitResponse(client.sendCommit(commit, 9))).isEqualTo(Errors.ILLEGAL_GENERATION);
    }

    @Test
    void acceptsTransactionalCommitWithMemberEpochOnlyUntilMigrationToClassicEnds() {
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        var producer = (InitProducerIdResponseData) fixture.callTransactionApi(
                new InitProducerIdRequestData().setTransactionalId("writer").setTransactionTimeoutMs(60_000), 5);
        startMigrationToClassic();
        int memberEpoch = first.generationId;

        assertThat(commitInTransaction(producer, memberEpoch, 1)).isEqualTo(Errors.NONE);
        fixture.awaitResponse(first.joinAndSync());
        var _ = second.sendJoin();
        fixture.simulation.runForMs(100);
        assertThat(commitInTransaction(producer, memberEpoch, 2)).isEqualTo(Errors.ILLEGAL_GENERATION);

        fixture.callTransactionApi(
                new EndTxnRequestData()
                        .setTransactionalId("writer")
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setCommitted(true),
                5);
        fixture.simulation.runForMs(1_000);
        assertThat(new OffsetClient(fixture, first.groupId, "events", Uuid.ZERO_UUID).fetchOffsets())
                .containsExactly(1L);
    }

    @Test
    void leavesGroupWithMalformedSubscriptionUnchanged() {
        first.subscriptionOverride = new byte[1];
        formGroup(_ -> List.of(0, 7), first);

        assertThat(fixture.getHeartbeatError(CoordinatorFixture.createJoin(ClassicMember.GROUP_ID, "new")))
                .isEqualTo(Errors.GROUP_ID_NOT_FOUND);
        assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
    }

    @Test
    void rebalancesAfterFailoverDuringMigrationToClassicProtocol() {
        formGroup(_ -> List.of(0, 1, 2, 3, 4, 5), first);
        SimulatedGroup.Member consumer = consumers.addMember(TOPICS);
        reconcileMembers(consumer, first);

        consumer.leaveGroup(-1);
        fixture.failOver();
        fixture.simulation.runForMs(100);

        assertThat(fixture.listGroups()).extracting(ListedGroup::groupType).containsExactly("classic");
        assertThat(first.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        assertThat(fixture.awaitResponse(first.sendJoin()).members()).hasSize(1);
    }

    private void startMigrationToClassic() {
        formGroup(_ -> List.of(0, 1, 2, 3, 4, 5), first);
        SimulatedGroup.Member consumer = consumers.addMember(TOPICS);
        fixture.simulation.runForMs(1_000);
        consumer.leaveGroup(-1);
    }

    private Errors commitInTransaction(InitProducerIdResponseData producer, int memberEpoch, long offset) {
        var partition = new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition().setCommittedOffset(offset);
        var response = (TxnOffsetCommitResponseData) fixture.callTransactionApi(
                new TxnOffsetCommitRequestData()
                        .setTransactionalId("writer")
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setGroupId(first.groupId)
                        .setMemberId(first.memberId)
                        .setGenerationIdOrMemberEpoch(memberEpoch)
                        .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                                .setName("events")
                                .setPartitions(List.of(partition)))),
                5);
        return Errors.forCode(
                response.topics().getFirst().partitions().getFirst().errorCode());
    }

    private void formGroup(Function<String, List<Integer>> assignor, ClassicMember... members) {
        Stream.of(members)
                .map(member -> {
                    member.assignor = assignor;
                    return member.joinAndSync().thenAccept(partitions -> member.ownedPartitions = partitions);
                })
                .toList()
                .forEach(fixture::awaitResponse);
    }

    /** Lets the classic members rejoin on request. No partition may have two owners, and each ends with one. */
    private void reconcileMembers(SimulatedGroup.Member consumer, ClassicMember... members) {
        List<Integer> ownedIndexes = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            fixture.simulation.runForMs(200);
            ownedIndexes.clear();
            consumer.partitions.forEach(partition -> ownedIndexes.add(partition.index()));
            Stream.of(members)
                    .forEach(member ->
                            member.ownedPartitions.forEach(partition -> ownedIndexes.add(partition.partition())));
            assertThat(ownedIndexes).doesNotHaveDuplicates();
            for (ClassicMember member : members) {
                if (member.sendHeartbeat() != Errors.NONE) {
                    member.ownedPartitions = fixture.awaitResponse(member.joinAndSync());
                }
            }
        }
        assertThat(ownedIndexes).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
        assertThat(consumer.partitions).hasSize(6 / (members.length + 1));
    }
}
