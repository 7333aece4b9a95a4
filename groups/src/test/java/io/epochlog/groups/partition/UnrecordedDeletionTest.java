package io.epochlog.groups.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.ClassicMember;
import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.groups.OffsetClient;
import io.epochlog.groups.log.OffsetsLogFormat;
import io.epochlog.metadata.DeletedNames;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R12 for topics that a release before 0.4.0 deleted. */
class UnrecordedDeletionTest {
    private static final int FIRST_EPOCH = 8;

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client =
            new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 2));
    private final ClassicMember member = new ClassicMember(fixture, 5);

    /** The fields in which release 0.3.3 recorded that a classic member can have a position in a deleted topic. */
    enum Evidence {
        GENERATION_TOPICS,
        MEMBER_TOPICS,
        RETAINED_PARTITIONS
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesFirstOffsetsOfTopicThatIsRecreatedAfterUpgrade(boolean isFinalized) {
        loadGenerationOfEarlierRelease(Evidence.GENERATION_TOPICS, () -> {});
        member.topicNames = List.of();
        fixture.awaitResponse(member.joinAndSync());
        if (isFinalized) {
            finalizeUpgrade();
        }
        fixture.createSuccessor("events", 2, FIRST_EPOCH, DeletedNames.UNRECORDED_NAME_OFFSET, TopicConfig.DEFAULTS);

        assertThat(commitWithoutEpoch(100)).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets(0, 1)).containsOnly(DeletedNames.UNRECORDED_NAME_OFFSET);
    }

    @ParameterizedTest
    @EnumSource
    void restartsGenerationThatPrecedesRecreationAtOffsetZero(Evidence evidence) {
        loadGenerationOfEarlierRelease(evidence, this::createAtOffsetZero);

        assertGroupRestartsAtOffsetZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartsKip848MemberWithoutCommitAtOffsetZero(boolean usesRegex) {
        var heartbeat = joinKip848Group(usesRegex ? List.of() : List.of("events"), usesRegex ? "ev.*" : null);
        fixture.leader.endLeadership();
        fixture.deleteTopic("events");
        createAtOffsetZero();
        fixture.restartBroker();

        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);
        assertThat(fixture.getHeartbeatError(heartbeat)).isIn(Errors.UNKNOWN_MEMBER_ID, Errors.GROUP_ID_NOT_FOUND);
    }

    @Test
    void keepsKip848MemberAfterDeletionOfOtherTopic() {
        fixture.createTopic("retired", 1);
        var heartbeat = joinKip848Group(List.of("events", "retired"), null);
        fixture.leader.endLeadership();
        fixture.deleteTopic("retired");
        fixture.restartBroker();

        assertThat(client.fetchOffsets()).isEmpty();
        assertThat(fixture.getHeartbeatError(heartbeat)).isEqualTo(Errors.NONE);
    }

    @Test
    void restartsClassicMemberOfKip848GroupThatRetainedPartitionOfDeletedTopic() {
        var heartbeat = joinKip848Group(List.of("events"), null);
        var value = new ConsumerGroupMemberMetadataValue()
                .setClientId("")
                .setClientHost("")
                .setSubscribedTopicNames(List.of("events"));
        value.unknownTaggedFields().add(createRetainedPartitionsField());
        appendRecord(new ConsumerGroupMemberMetadataKey().setGroupId("billing").setMemberId("first"), value, 0);
        fixture.leader.endLeadership();
        fixture.restartBroker();

        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);
        assertThat(fixture.getHeartbeatError(heartbeat)).isIn(Errors.UNKNOWN_MEMBER_ID, Errors.GROUP_ID_NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartsGroupWithOffsetsInDeletedTopicAtOffsetZero(boolean coordinatorMissesDeletion) {
        fixture.awaitResponse(member.joinAndSync());
        assertThat(commitWithoutEpoch(50)).isEqualTo(Errors.NONE);
        if (coordinatorMissesDeletion) {
            fixture.leader.endLeadership();
        }
        fixture.deleteTopic("events");
        createAtOffsetZero();
        if (coordinatorMissesDeletion) {
            fixture.restartBroker();
        }

        assertGroupRestartsAtOffsetZero();
    }

    @Test
    void refusesEpochOfDeletedTopicInSuccessorThatReusesOffsetsAfterFinalization() {
        fixture.deleteTopic("events");
        createAtOffsetZero();
        finalizeUpgrade();

        assertThat(client.commitOffsetWithEpoch(100, FIRST_EPOCH - 1)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(client.fetchOffsets()).isEmpty();
    }

    private void assertGroupRestartsAtOffsetZero() {
        assertThat(commitWithoutEpoch(100)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);

        member.memberId = "";
        fixture.awaitResponse(member.joinAndSync());
        fixture.failOver();
        assertThat(commitWithoutEpoch(5)).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(5L, 0L);
    }

    /** Appends a group record as release 0.3.3 wrote it, and deletes its topic before the next load. */
    private void loadGenerationOfEarlierRelease(Evidence evidence, Runnable afterDeletion) {
        member.memberId = "member";
        member.generationId = 1;
        byte[] subscription = Utils.toArray(
                ConsumerProtocol.serializeSubscription(new ConsumerPartitionAssignor.Subscription(List.of("events"))));
        GroupMetadataValue value = new GroupMetadataValue()
                .setProtocolType("consumer")
                .setProtocol("range")
                .setGeneration(member.generationId)
                .setLeader(member.memberId)
                .setMembers(List.of(new GroupMetadataValue.MemberMetadata()
                        .setMemberId(member.memberId)
                        .setSessionTimeout(member.sessionTimeoutMs)
                        .setSubscription(subscription)));
        ByteBuffer topicIds = ByteBuffer.allocate(24)
                .putShort((short) 6)
                .put(Utils.utf8("events"))
                .putLong(client.topicId().getMostSignificantBits())
                .putLong(client.topicId().getLeastSignificantBits());
        (evidence == Evidence.MEMBER_TOPICS ? value.members().getFirst() : value)
                .unknownTaggedFields()
                .add(
                        evidence == Evidence.RETAINED_PARTITIONS
                                ? createRetainedPartitionsField()
                                : new RawTaggedField(10_000, topicIds.array()));
        appendRecord(new GroupMetadataKey().setGroup("billing"), value, 4);
        fixture.leader.endLeadership();
        fixture.deleteTopic("events");
        afterDeletion.run();
        fixture.restartBroker();
    }

    private static RawTaggedField createRetainedPartitionsField() {
        var partitions = new ConsumerPartitionAssignor.Assignment(List.of(new TopicPartition("events", 0)));
        return new RawTaggedField(10_001, Utils.toArray(ConsumerProtocol.serializeAssignment(partitions, (short) 0)));
    }

    /** Waits for the current load, so that only the next one reads the record. */
    private void appendRecord(ApiMessage key, ApiMessage value, int version) {
        fixture.listGroups();
        ByteArrayOutputStream payload = new ByteArrayOutputStream();
        OffsetsLogFormat.encodeRecord(
                CoordinatorRecord.record(key, new ApiMessageAndVersion(value, (short) version)), payload);
        fixture.leader.adapter.append(
                OffsetsLogFormat.encodeBatches(payload.toByteArray(), 1_000, 0).getFirst(), _ -> {});
        fixture.simulation.runForMs(100);
    }

    /** Returns the next heartbeat of a member that has its assignment. */
    private ConsumerGroupHeartbeatRequestData joinKip848Group(List<String> topicNames, String regex) {
        var heartbeat = CoordinatorFixture.createJoin("billing", "first")
                .setSubscribedTopicNames(topicNames)
                .setSubscribedTopicRegex(regex);
        for (int count = 0; count < 3; count++) {
            heartbeat.setMemberEpoch(fixture.callHeartbeat(heartbeat).memberEpoch());
            fixture.simulation.runForMs(1_000);
        }
        return heartbeat;
    }

    private void createAtOffsetZero() {
        fixture.createSuccessor("events", 2, FIRST_EPOCH, 0, TopicConfig.DEFAULTS);
    }

    private void finalizeUpgrade() {
        fixture.applyRecords(List.of(
                new MetadataRecord.SetFeatureVersion(FeatureVersion.V4),
                new MetadataRecord.RetireTopicNames(List.of(), DeletedNames.UNRECORDED_NAME_OFFSET)));
    }

    private Errors commitWithoutEpoch(long offset) {
        return fixture.awaitResponse(client.sendCommit(
                client.createCommit(offset, 0)
                        .setMemberId(member.memberId)
                        .setGenerationIdOrMemberEpoch(member.generationId),
                5));
    }
}
