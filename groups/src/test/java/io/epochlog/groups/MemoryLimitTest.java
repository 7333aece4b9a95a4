package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.kafka.EmbeddedProtocol;
import io.epochlog.groups.log.OffsetsLogFormat;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.testkit.ExpectedFailures;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits on groups, offsets, members and responses, and the isolation of a group whose state is invalid. */
class MemoryLimitTest {
    private static final int[] ALL_INDEXES = IntStream.range(0, 1_000).toArray();
    private static final GroupSettings SETTINGS = createSettings(1 << 20);

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, SETTINGS);
    private final Uuid wideId = fixture.createTopic("wide", 1_000);
    private final OffsetClient existing = new OffsetClient(fixture, "existing", "wide", wideId);

    @BeforeEach
    void commitFirstOffsets() {
        fixture.finalizeUpgrade();
        assertThat(existing.commitOffset(1, ALL_INDEXES)).isEqualTo(Errors.NONE);
    }

    @Test
    void refusesNewGroupsThenNewPartitionsButNeverProgress() {
        int groupCount = countAccepted(
                index -> createClient("group-" + index).commitOffset(1, ALL_INDEXES),
                Errors.INVALID_COMMIT_OFFSET_SIZE);
        assertThat(groupCount).isBetween(100, 130);
        assertThat(fixture.getHeartbeatError(CoordinatorFixture.createJoin("new", "member")))
                .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
        fixture.restartBroker();
        assertThat(fixture.listGroups()).hasSize(groupCount + 1);

        assertThat(countAccepted(
                        index -> new OffsetClient(
                                        fixture,
                                        "existing",
                                        "topic-" + index,
                                        fixture.createTopic("topic-" + index, 1_000))
                                .commitOffset(1, ALL_INDEXES),
                        Errors.INVALID_COMMIT_OFFSET_SIZE))
                .isBetween(15, 30);
        for (int index = 0; index < groupCount; index++) {
            assertThat(createClient("group-" + index).commitOffset(30_000_000_000L, ALL_INDEXES))
                    .isEqualTo(Errors.NONE);
        }
        assertThat(fixture.awaitResponse(existing.sendCommit(createCommitWithMetadata(4_000), 9)))
                .isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
        assertThat(existing.fetchOffsets(ALL_INDEXES)).containsOnly(1L);
        assertThat(fixture.getHeartbeatError(CoordinatorFixture.createJoin("existing", "member")))
                .isEqualTo(Errors.NONE);

        fixture.deleteTopic("wide");
        assertThat(fixture.getHeartbeatError(CoordinatorFixture.createJoin("new", "member")))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void groupWhoseOnlyTopicIsHiddenIsNotNew() {
        OffsetClient client = new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 1));
        assertThat(client.commitOffset(5, 0)).isEqualTo(Errors.NONE);
        countAccepted(
                index -> createClient("group-" + index).commitOffset(1, ALL_INDEXES),
                Errors.INVALID_COMMIT_OFFSET_SIZE);
        fixture.hideTopic("events", 1_000);
        fixture.createSuccessor("events", 1, 1, 1_000, TopicConfig.DEFAULTS);

        assertThat(createClient("new").commitOffset(1, 0)).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
        assertThat(client.commitOffset(1_001, 0)).isEqualTo(Errors.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesFirstMembersBeforeMembersOfRunningGroups(boolean classic) {
        int groupCount =
                countAccepted(index -> joinGroup(classic, "group-" + index, "first"), Errors.GROUP_MAX_SIZE_REACHED);
        assertThat(fixture.listGroups()).hasSize(groupCount + 1);
        assertThat(countAccepted(
                        index -> joinGroup(classic, "group-0", "member-" + index), Errors.GROUP_MAX_SIZE_REACHED))
                .isGreaterThan(20);

        fixture.simulation.runForMs(2_000_000);
        assertThat(fixture.listGroups()).extracting(ListedGroup::groupId).containsExactly("existing");
        assertThat(countAccepted(index -> joinGroup(classic, "group-" + index, "first"), Errors.GROUP_MAX_SIZE_REACHED))
                .isEqualTo(groupCount);
        assertThat(fixture.getCount("group_resets_total")).isZero();
    }

    /** A broker at its admission limit takes over 90% of the members of another such broker. */
    @Test
    void keepsAdmittedMembersOfFailedBroker() {
        CoordinatorFixture source =
                CoordinatorFixture.startCoordinator(1, createSettings(SETTINGS.maxMemberBytes() * 19 / 10));
        source.createTopic("events", 1);
        IntFunction<Errors> firstJoin =
                index -> source.getHeartbeatError(CoordinatorFixture.createJoin("group-" + index, "first"));
        int groupCount = countAccepted(firstJoin, Errors.GROUP_MAX_SIZE_REACHED);
        countAccepted(
                index -> source.getHeartbeatError(
                        CoordinatorFixture.createJoin("group-" + index % groupCount, "member-" + index)),
                Errors.GROUP_MAX_SIZE_REACHED);

        source.settings = SETTINGS;
        source.restartBroker();

        assertThat(source.listGroups())
                .hasSize(groupCount)
                .noneMatch(group -> group.groupState().equals("Empty"));
        assertThat(source.getCount("group_resets_total")).isZero();
    }

    @Test
    void offsetsOfOneUserLeaveMemoryForAnother() {
        fillMemoryAsFirstUser();

        selectUser("second");
        assertThat(fixture.getHeartbeatError(CoordinatorFixture.createJoin("new", "member")))
                .isEqualTo(Errors.NONE);
        assertThat(countAccepted(
                        index -> createClient("other-" + index).commitOffset(1, ALL_INDEXES),
                        Errors.INVALID_COMMIT_OFFSET_SIZE))
                .isBetween(1, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void membersOfOneUserLeaveMemoryForAnother(boolean classic) {
        selectUser("first");
        countAccepted(index -> joinGroup(classic, "group-" + index, "first"), Errors.GROUP_MAX_SIZE_REACHED);
        countAccepted(index -> joinGroup(classic, "group-0", "member-" + index), Errors.GROUP_MAX_SIZE_REACHED);

        selectUser("second");
        assertThat(countAccepted(index -> joinGroup(classic, "other-" + index, "first"), Errors.GROUP_MAX_SIZE_REACHED))
                .isBetween(1, 5);
    }

    @Test
    void membersOfOneUserLeaveMemoryForAnotherAfterFailover() {
        fixture.settings = createSettings(SETTINGS.maxMemberBytes() * 8 / 5);
        fixture.restartBroker();
        selectUser("first");
        countAccepted(index -> joinGroup(false, "group-" + index, "first"), Errors.GROUP_MAX_SIZE_REACHED);

        fixture.settings = SETTINGS;
        fixture.restartBroker();
        countAccepted(index -> joinGroup(false, "later-" + index, "first"), Errors.GROUP_MAX_SIZE_REACHED);

        selectUser("second");
        assertThat(countAccepted(index -> joinGroup(false, "other-" + index, "first"), Errors.GROUP_MAX_SIZE_REACHED))
                .isBetween(1, 5);
        assertThat(fixture.getCount("group_resets_total")).isZero();
    }

    @Test
    void firstMembersOfGroupsWithOffsetsStayWithinOffsetMemory() {
        int groupCount = 0;
        while (createClient("group-" + groupCount).commitOffset(1, 0) == Errors.NONE) {
            groupCount++;
        }

        int joinCount = countAccepted(
                index -> {
                    ConsumerGroupHeartbeatRequestData join = CoordinatorFixture.createJoin("group-" + index, "member");
                    Errors error = fixture.getHeartbeatError(join);
                    fixture.callHeartbeat(join.setMemberEpoch(-1));
                    return error;
                },
                Errors.GROUP_MAX_SIZE_REACHED);

        assertThat(joinCount).isBetween(75, 90).isLessThan(groupCount);
        assertThat(joinGroup(false, "group-0", "member")).isEqualTo(Errors.NONE);
    }

    @Test
    void offsetsOfFourUsersLeaveMemoryForAnother() {
        fillMemoryAsFirstUser();
        for (String userName : List.of("second", "third", "fourth")) {
            selectUser(userName);
            countAccepted(
                    index -> createClient(userName + "-" + index).commitOffset(1, ALL_INDEXES),
                    Errors.INVALID_COMMIT_OFFSET_SIZE);
        }

        selectUser("other");
        assertThat(createClient("other-group").commitOffset(1, ALL_INDEXES)).isEqualTo(Errors.NONE);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void offsetsOfThirtyUsersLeaveMemoryForAnother() {
        Errors error = ExpectedFailures.runSetUp(() -> {
            fillMemoryAsFirstUser();
            for (int userIndex = 1; userIndex < 30; userIndex++) {
                String userName = "user-" + userIndex;
                selectUser(userName);
                countAccepted(
                        index -> createClient(userName + "-" + index).commitOffset(1, 0),
                        Errors.INVALID_COMMIT_OFFSET_SIZE);
            }
            selectUser("other");
            return createClient("other-group").commitOffset(1, 0);
        });

        assertThat(error).isEqualTo(Errors.NONE);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void transactionalIdsOfOneUserLeaveMemoryForAnother() {
        Errors error = ExpectedFailures.runSetUp(() -> {
            fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V5)));
            selectUser("first");
            countAccepted(
                    index -> Errors.forCode(
                            initProducer("first-%04d".formatted(index)).errorCode()),
                    Errors.POLICY_VIOLATION);
            selectUser("second");
            return Errors.forCode(initProducer("second-0000").errorCode());
        });

        assertThat(error).isEqualTo(Errors.NONE);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void pendingOffsetsOfOneUserLeaveMemoryForAnother() {
        Errors error = ExpectedFailures.runSetUp(() -> {
            fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V5)));
            selectUser("first");
            InitProducerIdResponseData producer = initProducer("first");
            for (int partitionCount : List.of(1_000, 30, 1)) {
                countAccepted(
                        index -> commitInTransaction(
                                "first", producer, "group-" + partitionCount + "-" + index, partitionCount),
                        Errors.TRANSACTION_ABORTABLE);
            }
            selectUser("second");
            return createClient("other").commitOffset(1, ALL_INDEXES);
        });

        assertThat(error).isEqualTo(Errors.NONE);
    }

    @Test
    void offsetsOfOneUserLeaveMemoryForAnotherAfterFiveFailovers() {
        assertThat(commitAsSecondUserAfterFailovers(5)).isEqualTo(Errors.NONE);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void offsetsOfOneUserLeaveMemoryForAnotherAfterTwentyFailovers() {
        assertThat(ExpectedFailures.runSetUp(() -> commitAsSecondUserAfterFailovers(20)))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void resetsGroupWhoseAssignmentExceedsLimitAndKeepsItsOffsets() {
        ConsumerGroupHeartbeatRequestData request = CoordinatorFixture.createJoin("existing", "member");
        request.setMemberEpoch(fixture.callHeartbeat(request).memberEpoch());
        fixture.createTopic("events", 10_000);
        fixture.simulation.runForMs(1_000);

        assertThat(fixture.getHeartbeatError(request)).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
        assertThat(fixture.listGroups()).extracting(ListedGroup::groupState).containsExactly("Empty");
        assertThat(existing.fetchOffsets()).hasSize(1_000);
    }

    @Test
    void resetsOnlyGroupWhoseRecordsCannotBeReplayed() {
        fixture.callHeartbeat(CoordinatorFixture.createJoin("other", "member"));
        ByteArrayOutputStream payload = new ByteArrayOutputStream();
        for (String memberId : List.of("first", "second")) {
            ConsumerGroupMember owner = new ConsumerGroupMember.Builder(memberId)
                    .setMemberEpoch(1)
                    .setAssignedPartitions(Map.of(wideId, Map.of(0, 1)))
                    .build();
            OffsetsLogFormat.encodeRecord(
                    GroupCoordinatorRecordHelpers.newConsumerGroupMemberSubscriptionRecord("existing", owner), payload);
            OffsetsLogFormat.encodeRecord(
                    GroupCoordinatorRecordHelpers.newConsumerGroupCurrentAssignmentRecord("existing", owner), payload);
        }
        OffsetsLogFormat.encodeBatches(payload.toByteArray(), 1_000_000, 0).forEach(fixture.log::appendBatch);

        for (int round = 0; round < 2; round++) {
            fixture.restartBroker();
            assertThat(fixture.listGroups())
                    .extracting(group -> group.groupId() + " " + group.groupState())
                    .containsExactlyInAnyOrder("existing Empty", "other Stable");
            assertThat(existing.fetchOffsets()).hasSize(1_000);
        }
    }

    @Test
    void boundsResponseThatRepeatsGroupOrPartition() {
        assertThat(fixture.awaitResponse(existing.sendCommit(createCommitWithMetadata(500), 9)))
                .isEqualTo(Errors.NONE);
        OffsetFetchRequestGroup group =
                new OffsetFetchRequestGroup().setGroupId("existing").setTopics(null);

        OffsetFetchResponseData response =
                fixture.call(new OffsetFetchRequestData().setGroups(Collections.nCopies(50_000, group)), 9);
        assertThat(response.groups())
                .hasSize(50_000)
                .filteredOn(result -> result.errorCode() == 0)
                .hasSizeBetween(1, 20);
        assertThat(existing.fetchOffsets(new int[50_000])).containsExactly(2L);
    }

    @Test
    void refusesOversizedGroupIdAndSubscription() {
        assertThat(createClient("x".repeat(513)).commitOffset(1, 0)).isEqualTo(Errors.INVALID_GROUP_ID);
        assertThat(createClient("x".repeat(512)).commitOffset(1, 0)).isEqualTo(Errors.NONE);
        ClassicMember member = new ClassicMember(fixture, 9);
        member.subscriptionOverride = ByteBuffer.allocate(130_000)
                .putShort((short) 1)
                .putInt(0)
                .putInt(-1)
                .putInt(EmbeddedProtocol.MAX_NAME_COUNT + 1)
                .array();
        assertThat(fixture.awaitResponse(member.sendJoin()).errorCode()).isEqualTo(Errors.INVALID_REQUEST.code());
        member.subscriptionOverride = null;
        member.topicNames = Collections.nCopies(EmbeddedProtocol.MAX_NAME_COUNT + 1, "");
        assertThat(fixture.awaitResponse(member.sendJoin()).errorCode()).isEqualTo(Errors.INVALID_REQUEST.code());
    }

    static GroupSettings createSettings(long maxMemberBytes) {
        return new GroupSettings(
                1, 1_000, 1_800_000, 300, 1_000_000, 3_000, 500, 1_000_000, 4 << 20, 2, 100, 1 << 20, maxMemberBytes);
    }

    private OffsetCommitRequestData createCommitWithMetadata(int metadataLength) {
        OffsetCommitRequestData request = existing.createCommit(2, ALL_INDEXES);
        request.topics()
                .getFirst()
                .partitions()
                .forEach(partition -> partition.setCommittedMetadata("x".repeat(metadataLength)));
        return request;
    }

    /** A classic join that waits for the rebalance counts as accepted. */
    private Errors joinGroup(boolean classic, String groupId, String memberId) {
        if (!classic) {
            return fixture.getHeartbeatError(CoordinatorFixture.createJoin(groupId, memberId));
        }
        ClassicMember member = new ClassicMember(fixture, 3);
        member.groupId = groupId;
        CompletableFuture<JoinGroupResponseData> response = member.sendJoin();
        fixture.simulation.runForMs(20);
        return Errors.forCode(response.getNow(new JoinGroupResponseData()).errorCode());
    }

    private InitProducerIdResponseData initProducer(String transactionalId) {
        return (InitProducerIdResponseData) fixture.callTransactionApi(
                new InitProducerIdRequestData()
                        .setTransactionalId(transactionalId)
                        .setTransactionTimeoutMs(900_000),
                4);
    }

    private Errors commitInTransaction(
            String transactionalId, InitProducerIdResponseData producer, String groupId, int partitionCount) {
        var topic = new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                .setName("wide")
                .setPartitions(IntStream.range(0, partitionCount)
                        .mapToObj(index -> new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()
                                .setPartitionIndex(index)
                                .setCommittedOffset(1))
                        .toList());
        var response = (TxnOffsetCommitResponseData) fixture.callTransactionApi(
                new TxnOffsetCommitRequestData()
                        .setTransactionalId(transactionalId)
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setGroupId(groupId)
                        .setTopics(List.of(topic)),
                5);
        return Errors.forCode(
                response.topics().getFirst().partitions().getFirst().errorCode());
    }

    private OffsetClient createClient(String groupId) {
        return new OffsetClient(fixture, groupId, "wide", wideId);
    }

    private static int countAccepted(IntFunction<Errors> request, Errors expectedRefusal) {
        for (int index = 0; index < 1_000; index++) {
            Errors error = request.apply(index);
            if (error != Errors.NONE) {
                assertThat(error).isEqualTo(expectedRefusal);
                return index;
            }
        }
        throw new AssertionError("no request was refused");
    }

    private void fillMemoryAsFirstUser() {
        selectUser("first");
        assertThat(countAccepted(
                        index -> createClient("group-" + index).commitOffset(1, ALL_INDEXES),
                        Errors.INVALID_COMMIT_OFFSET_SIZE))
                .isBetween(100, 135);
        countAccepted(
                index -> fixture.awaitResponse(existing.sendCommit(createCommitWithMetadata(index), 9)),
                Errors.INVALID_COMMIT_OFFSET_SIZE);
    }

    private Errors commitAsSecondUserAfterFailovers(int failoverCount) {
        fillMemoryAsFirstUser();
        for (int round = 0; round < failoverCount; round++) {
            fixture.failOver();
            fixture.simulation.runForMs(1_000);
            String prefix = "round-" + round + "-";
            countAccepted(index -> createClient(prefix + index).commitOffset(1, 0), Errors.INVALID_COMMIT_OFFSET_SIZE);
        }
        selectUser("second");
        return createClient("other").commitOffset(1, 0);
    }

    private void selectUser(String userName) {
        fixture.principal = new KafkaPrincipal(KafkaPrincipal.USER_TYPE, userName);
    }
}
