package io.epochlog.groups.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.ClassicMember;
import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.groups.OffsetClient;
import io.epochlog.groups.api.GroupSettings;
import io.epochlog.metadata.setting.TopicConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that lose positions without a stored offset because of a topic's recreation. */
class DiscardedPositionTest {
    private static final int FIRST_EPOCH = 8;
    private static final long FIRST_OFFSET = 700;

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final Uuid oldTopicId = fixture.createTopic("events", 1);
    private final OffsetClient client = new OffsetClient(fixture, "billing", "events", oldTopicId);
    private final OffsetClient otherClient =
            new OffsetClient(fixture, "billing", "payments", fixture.createTopic("payments", 1));
    private final ClassicMember member = new ClassicMember(fixture, 5);

    /** A refusal would make the member discard its positions, and {@code auto.offset.reset} would apply to those without an offset. */
    @ParameterizedTest
    @CsvSource({"range, -1", "range, 8", "cooperative-sticky, -1", "cooperative-sticky, 8"})
    void keepsPositionsOfMemberThatCommitsPositionInDeletedTopic(String assignorName, int leaderEpoch) {
        assertThat(commitAfterRecreation(assignorName, leaderEpoch)).isEqualTo(Errors.NONE);

        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets(0)).containsExactly(FIRST_OFFSET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesFirstOffsetForKip848MemberThatGetsRecreatedTopic(boolean coordinatorFails) {
        reassignRecreatedTopic(coordinatorFails ? fixture::failOver : () -> {});
        fixture.failOver();

        assertThat(client.fetchOffsets(0)).containsExactly(FIRST_OFFSET);
        assertThat(otherClient.fetchOffsets(0)).containsExactly(-1L);
    }

    /** A regular expression resolves to no deleted topic, so only the marker shows the subscription after the second load. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesFirstOffsetIfNoCoordinatorRanAtDeletion(boolean usesRegex) {
        ConsumerGroupHeartbeatRequestData join = CoordinatorFixture.createJoin("billing", "first");
        if (usesRegex) {
            join.setSubscribedTopicNames(List.of()).setSubscribedTopicRegex("ev.*");
        }
        fixture.callHeartbeat(join);
        fixture.simulation.runForMs(1_000);
        fixture.leader.endLeadership();
        deleteTopic();
        fixture.restartBroker();
        assertThat(fixture.getHeartbeatError(join)).isEqualTo(Errors.NONE);
        fixture.simulation.runForMs(1_000);
        fixture.leader.endLeadership();
        createSuccessor();
        fixture.restartBroker();

        assertThat(client.fetchOffsets(0)).containsExactly(FIRST_OFFSET);
    }

    @Test
    void storesFirstOffsetForMemberThatSawDeletionBeforeCoordinator() {
        client.commitOffset(5, 0);
        member.topicNames = List.of("payments");
        fixture.awaitResponse(member.joinAndSync());
        recreateTopic();

        assertThat(client.fetchOffsets(0)).containsExactly(FIRST_OFFSET);
    }

    @Test
    void storesFirstOffsetForMemberWhoseSessionExpiresWhileTopicIsAbsent() {
        member.sessionTimeoutMs = 2_000;
        fixture.awaitResponse(member.joinAndSync());
        deleteTopic();
        fixture.simulation.runForMs(2L * member.sessionTimeoutMs);
        createSuccessor();
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        member.memberId = "";
        fixture.awaitResponse(member.joinAndSync());

        assertThat(client.fetchOffsets(0)).containsExactly(FIRST_OFFSET);
    }

    @Test
    void keepsFirstOffsetOfMemberWhoseSessionExpiresAfterRecreation() {
        fixture.awaitResponse(member.joinAndSync());
        recreateTopic();
        fixture.simulation.runForMs(2L * member.sessionTimeoutMs);

        assertThat(member.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(client.fetchOffsets(0)).containsExactly(FIRST_OFFSET);
    }

    /** KafkaJS leaves its group and restarts when its topic is absent for a few seconds. The longer pause expires the group. */
    @ParameterizedTest
    @ValueSource(longs = {1_000, 1_300_000})
    void storesFirstOffsetWhenGroupThatEmptiedAfterDeletionStartsAgain(long pauseMs) {
        leaveAfterDeletion();
        fixture.simulation.runForMs(pauseMs);
        createSuccessor();
        assertThat(client.fetchOffsets()).isEmpty();
        fixture.restartBroker();
        fixture.awaitResponse(member.joinAndSync());

        assertThat(client.fetchOffsets(0)).containsExactly(FIRST_OFFSET);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 1_300_000})
    void storesNoFirstOffsetAfterGroupWasDeleted(long pauseMs) {
        leaveAfterDeletion();
        fixture.simulation.runForMs(pauseMs);
        fixture.call(new DeleteGroupsRequestData().setGroupsNames(List.of("billing")), 2);
        fixture.failOver();
        createSuccessor();
        fixture.awaitResponse(member.joinAndSync());

        assertThat(client.fetchOffsets(0)).containsExactly(-1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesNoFirstOffsetForGroupThatStartedAfterDeletion(boolean startsAfterCreation) {
        otherClient.commitOffset(5, 0);
        deleteTopic();
        if (!startsAfterCreation) {
            fixture.awaitResponse(member.joinAndSync());
        }
        createSuccessor();
        fixture.awaitResponse(member.joinAndSync());
        fixture.deleteTopicAndRecordName("payments", 0);
        fixture.restartBroker();

        assertThat(client.fetchOffsets(0)).containsExactly(-1L);
    }

    /** A tenth of the default share holds about 4,000 markers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesFirstOffsetsOfOldestAndNewestOfManyDeletedTopics(boolean coordinatorFails) {
        List<String> groupIds =
                IntStream.range(0, 200).mapToObj(index -> "group-" + index).toList();
        CoordinatorFixture largeFixture = startCoordinator(12_800_000);
        for (int index = 0; index < 100; index++) {
            String name = "topic-" + index;
            Uuid topicId = largeFixture.createTopic(name, 1);
            groupIds.forEach(groupId -> new OffsetClient(largeFixture, groupId, name, topicId).commitOffset(5, 0));
            largeFixture.deleteTopicAndRecordName(name, FIRST_OFFSET);
        }
        if (coordinatorFails) {
            largeFixture.listGroups();
            largeFixture.restartBroker();
        }

        for (String name : List.of("topic-0", "topic-99")) {
            largeFixture.createSuccessor(name, 1, FIRST_EPOCH, FIRST_OFFSET, TopicConfig.DEFAULTS);
            assertThat(groupIds)
                    .allSatisfy(groupId -> assertThat(fetchFirstOffset(largeFixture, groupId, name))
                            .isEqualTo(FIRST_OFFSET));
        }
    }

    /** R15. */
    @Test
    void refusesMembersInsteadOfDroppingMarkersAtMemoryLimit() {
        CoordinatorFixture smallFixture = startSmallCoordinator();
        OffsetClient unaffectedClient =
                new OffsetClient(smallFixture, "audit", "payments", smallFixture.createTopic("payments", 1));
        unaffectedClient.commitOffset(5, 0);
        List<String> names = deleteSubscribedTopicsUntilRefusal(smallFixture);
        smallFixture.restartBroker();

        assertThat(smallFixture.getHeartbeatError(CoordinatorFixture.createJoin("billing", "second")))
                .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
        assertThat(smallFixture.getHeartbeatError(CoordinatorFixture.createJoin("audit", "first")))
                .isEqualTo(Errors.NONE);
        for (String name : names) {
            smallFixture.createSuccessor(name, 1, FIRST_EPOCH, FIRST_OFFSET, TopicConfig.DEFAULTS);
            assertThat(fetchFirstOffset(smallFixture, "billing", name)).isEqualTo(FIRST_OFFSET);
        }
    }

    @Test
    void listsAndDeletesExpiredGroupWhoseMarkersExhaustMemory() {
        CoordinatorFixture smallFixture = startSmallCoordinator();
        deleteSubscribedTopicsUntilRefusal(smallFixture);
        smallFixture.simulation.runForMs(1_300_000);
        ConsumerGroupHeartbeatRequestData join = CoordinatorFixture.createJoin("audit", "first");
        assertThat(smallFixture.getHeartbeatError(join)).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
        assertThat(smallFixture.listGroups())
                .extracting(group -> group.groupId())
                .containsExactly("billing");

        DeleteGroupsResponseData response =
                smallFixture.call(new DeleteGroupsRequestData().setGroupsNames(List.of("billing")), 2);

        assertThat(response.results().find("billing").errorCode()).isEqualTo(Errors.NONE.code());
        assertThat(smallFixture.getHeartbeatError(join)).isEqualTo(Errors.NONE);
    }

    @Test
    void resumesAtFirstOffsetIfMemoryLimitRefusesFirstOffsets() {
        CoordinatorFixture smallFixture = startSmallCoordinator();
        OffsetClient smallClient =
                new OffsetClient(smallFixture, "billing", "events", smallFixture.createTopic("events", 1));
        smallFixture.awaitResponse(new ClassicMember(smallFixture, 5).joinAndSync());
        smallFixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
        smallFixture.createSuccessor("events", 40_000, FIRST_EPOCH, FIRST_OFFSET, TopicConfig.DEFAULTS);
        smallFixture.failOver();

        assertThat(smallClient.fetchOffsets()).isEmpty();
        assertThat(smallClient.fetchOffsets(0, 39_999)).containsExactly(FIRST_OFFSET, FIRST_OFFSET);
    }

    private static List<String> deleteSubscribedTopicsUntilRefusal(CoordinatorFixture smallFixture) {
        List<String> names = new ArrayList<>();
        while (true) {
            String name = "topic-" + names.size();
            smallFixture.createTopic(name, 1);
            Errors error = smallFixture.getHeartbeatError(
                    CoordinatorFixture.createJoin("billing", "first").setSubscribedTopicNames(List.of(name)));
            if (error != Errors.NONE) {
                assertThat(error).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
                assertThat(names).hasSizeGreaterThan(500);
                return names;
            }
            smallFixture.deleteTopicAndRecordName(name, FIRST_OFFSET);
            names.add(name);
            assertThat(names).hasSizeLessThan(600);
        }
    }

    private static long fetchFirstOffset(CoordinatorFixture fixture, String groupId, String topicName) {
        return new OffsetClient(fixture, groupId, topicName, Uuid.ZERO_UUID)
                .fetchOffsets(0)
                .getFirst();
    }

    private static CoordinatorFixture startSmallCoordinator() {
        return startCoordinator(200_000);
    }

    private static CoordinatorFixture startCoordinator(long maxBytes) {
        return CoordinatorFixture.startCoordinator(
                1,
                new GroupSettings(
                        1, 1_000, 1_800_000, 300, 45_000, 3_000, 500, 1_000_000, 4 << 20, 2, 100, maxBytes, maxBytes));
    }

    private void reassignRecreatedTopic(Runnable afterRecreation) {
        ConsumerGroupHeartbeatResponseData response =
                fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first"));
        ConsumerGroupHeartbeatRequestData request = CoordinatorFixture.createJoin("billing", "first");
        recreateTopic();
        afterRecreation.run();
        for (int heartbeatCount = 0; heartbeatCount < 6; heartbeatCount++) {
            if (response.assignment() != null) {
                request.setTopicPartitions(response.assignment().topicPartitions().stream()
                        .map(topic -> new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                                .setTopicId(topic.topicId())
                                .setPartitions(topic.partitions()))
                        .toList());
            }
            fixture.simulation.runForMs(1_000);
            response = fixture.callHeartbeat(request.setMemberEpoch(response.memberEpoch()));
        }

        assertThat(request.topicPartitions().getFirst().topicId()).isNotEqualTo(oldTopicId);
    }

    private Errors commitAfterRecreation(String assignorName, int leaderEpoch) {
        member.topicNames = List.of("events", "payments");
        member.syncProtocolName = assignorName;
        member.protocolNames = List.of(assignorName);
        fixture.awaitResponse(member.joinAndSync());
        recreateTopic();
        OffsetCommitRequestData request = client.createCommit(500, 0)
                .setMemberId(member.memberId)
                .setGenerationIdOrMemberEpoch(member.generationId);
        request.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(leaderEpoch);
        return fixture.awaitResponse(client.sendCommit(request, 9));
    }

    private void leaveAfterDeletion() {
        fixture.awaitResponse(member.joinAndSync());
        deleteTopic();
        assertThat(member.leaveGroup()).isEqualTo(Errors.NONE);
        member.memberId = "";
    }

    private void recreateTopic() {
        deleteTopic();
        createSuccessor();
    }

    private void deleteTopic() {
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
    }

    private void createSuccessor() {
        fixture.createSuccessor("events", 1, FIRST_EPOCH, FIRST_OFFSET, TopicConfig.DEFAULTS);
    }
}
