package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.kafka.KafkaShardFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random sequences of well-formed group requests, with extreme field values among valid ones, and failovers. */
class GroupFuzzTest {
    private static final List<String> EXTREME_STRINGS =
            List.of("", " ", "\0", "a-b", "x".repeat(9_000), "x".repeat(32_767), "€".repeat(10_922));
    private static final List<Integer> EXTREME_INTEGERS =
            List.of(Integer.MIN_VALUE, -3, -2, -1, 0, 1, 2, Integer.MAX_VALUE);

    private final Map<String, Integer> epochsByMemberId = new LinkedHashMap<>();
    private CoordinatorFixture fixture;
    private RandomGenerator random;
    private Uuid topicId;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("groups.seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void answersEveryRequestWithoutUnexpectedError(long seed) {
        startCoordinator(seed);
        List<CompletableFuture<Void>> responses = new ArrayList<>();
        for (int step = 0; step < 600; step++) {
            responses.add(sendRequest(createRequest("billing")).thenAccept(this::recordMember));
            fixture.simulation.runForMs(random.nextInt(20) == 0 ? random.nextInt(50_000) : random.nextInt(400));
            switch (random.nextInt(100)) {
                case 0, 1 -> fixture.failOver();
                case 2 -> {
                    fixture.deleteTopic("events");
                    topicId = fixture.createTopic("events", random.nextInt(1, 6));
                }
                default -> {}
            }
        }
        fixture.failOver();
        fixture.simulation.runForMs(2_000);

        assertThat(responses).allMatch(response -> response.isDone() && !response.isCompletedExceptionally());
        assertThat(fixture.getCount("group_unexpected_errors_total")).isZero();
    }

    @Test
    void createsGroupOnlyForAcceptedRequest() {
        startCoordinator(1);
        Set<String> expectedGroupIds = new HashSet<>();
        for (int step = 0; step < 1_500; step++) {
            String groupId = "group-" + step;
            boolean accepted = switch (fixture.awaitResponse(sendRequest(createRequest(groupId)))) {
                case JoinGroupResponseData join ->
                    join.errorCode() == 0 || join.errorCode() == Errors.MEMBER_ID_REQUIRED.code();
                case ConsumerGroupHeartbeatResponseData heartbeat -> heartbeat.errorCode() == 0;
                case OffsetCommitResponseData commit ->
                    new OffsetCommitResponse(commit).errorCounts().containsKey(Errors.NONE);
                default -> false;
            };
            if (accepted) {
                expectedGroupIds.add(groupId);
            }
        }
        assertThat(fixture.listGroups())
                .isNotEmpty()
                .extracting(ListedGroup::groupId)
                .containsExactlyInAnyOrderElementsOf(expectedGroupIds);
    }

    private void startCoordinator(long seed) {
        fixture = CoordinatorFixture.startCoordinator(seed, CoordinatorFixture.SETTINGS);
        random = new SplittableRandom(seed);
        topicId = fixture.createTopic("events", 4);
        if (random.nextBoolean()) {
            fixture.finalizeUpgrade();
        }
    }

    private CompletableFuture<ApiMessage> sendRequest(ApiMessage request) {
        return fixture.send(request, ApiKeys.forId(request.apiKey()).latestVersion(false));
    }

    private void recordMember(ApiMessage response) {
        assertThat(response.toString()).doesNotContain("errorCode=-1");
        switch (response) {
            case JoinGroupResponseData join
            when join.errorCode() == 0 || join.errorCode() == Errors.MEMBER_ID_REQUIRED.code() ->
                epochsByMemberId.put(join.memberId(), join.generationId());
            case ConsumerGroupHeartbeatResponseData heartbeat
            when heartbeat.errorCode() == 0 -> epochsByMemberId.put(heartbeat.memberId(), heartbeat.memberEpoch());
            default -> {}
        }
        if (epochsByMemberId.size() > 4) {
            epochsByMemberId.remove(epochsByMemberId.keySet().iterator().next());
        }
    }

    private ApiMessage createRequest(String groupId) {
        String knownId = epochsByMemberId.isEmpty() || random.nextInt(5) == 0
                ? ""
                : chooseElement(List.copyOf(epochsByMemberId.keySet()));
        String memberId = varyString(knownId);
        int epoch = varyInteger(epochsByMemberId.getOrDefault(knownId, -1));
        String instanceId = random.nextInt(4) == 0 ? varyString("host-" + random.nextInt(2)) : null;
        return switch (random.nextInt(16)) {
            case 0, 1, 2, 3 ->
                createJoin().setGroupId(groupId).setMemberId(memberId).setGroupInstanceId(instanceId);
            case 4, 5, 6 ->
                new SyncGroupRequestData()
                        .setGroupId(groupId)
                        .setMemberId(memberId)
                        .setGenerationId(epoch)
                        .setGroupInstanceId(instanceId)
                        .setProtocolType(varyString("consumer"))
                        .setProtocolName(varyString("range"))
                        .setAssignments(epochsByMemberId.keySet().stream()
                                .map(id -> new SyncGroupRequestAssignment()
                                        .setMemberId(id)
                                        .setAssignment(varyBytes(ConsumerProtocol.serializeAssignment(
                                                new ConsumerPartitionAssignor.Assignment(createPartitions())))))
                                .toList());
            case 7, 8, 9 ->
                createHeartbeat(groupId, memberId.isEmpty() ? "member-" + random.nextInt(3) : memberId)
                        .setMemberEpoch(chooseElement(List.of(0, 0, epoch, epoch, epoch, -1, -2)))
                        .setInstanceId(instanceId);
            case 10 ->
                new HeartbeatRequestData()
                        .setGroupId(groupId)
                        .setMemberId(memberId)
                        .setGenerationId(epoch)
                        .setGroupInstanceId(instanceId);
            case 11 ->
                new LeaveGroupRequestData()
                        .setGroupId(groupId)
                        .setMembers(createList(
                                () -> new MemberIdentity().setMemberId(memberId).setGroupInstanceId(instanceId)));
            case 12, 13 ->
                new OffsetCommitRequestData()
                        .setGroupId(groupId)
                        .setMemberId(memberId)
                        .setGenerationIdOrMemberEpoch(epoch)
                        .setGroupInstanceId(instanceId)
                        .setTopics(createList(() -> new OffsetCommitRequestTopic()
                                .setTopicId(topicId)
                                .setPartitions(createList(() -> new OffsetCommitRequestPartition()
                                        .setPartitionIndex(varyInteger(random.nextInt(4)))
                                        .setCommittedOffset(random.nextLong())
                                        .setCommittedLeaderEpoch(varyInteger(1))
                                        .setCommittedMetadata(varyString(null))))));
            default ->
                chooseElement(List.of(
                        new DeleteGroupsRequestData().setGroupsNames(createList(() -> varyString(groupId))),
                        new DescribeGroupsRequestData().setGroups(createList(() -> varyString(groupId))),
                        new ConsumerGroupDescribeRequestData().setGroupIds(createList(() -> varyString(groupId))),
                        new OffsetFetchRequestData()
                                .setGroups(List.of(new OffsetFetchRequestGroup()
                                        .setGroupId(varyString(groupId))
                                        .setMemberId(memberId)
                                        .setMemberEpoch(epoch)
                                        .setTopics(createList(() -> new OffsetFetchRequestTopics()
                                                .setTopicId(topicId)
                                                .setPartitionIndexes(EXTREME_INTEGERS)))))));
        };
    }

    private JoinGroupRequestData createJoin() {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setSessionTimeoutMs(varyInteger(20_000))
                .setRebalanceTimeoutMs(varyInteger(3_000))
                .setProtocolType(varyString("consumer"));
        for (String name : createList(() -> varyString(random.nextInt(5) == 0 ? "sticky" : "range"))) {
            var subscription = new ConsumerPartitionAssignor.Subscription(
                    createList(() -> varyString("events")), null, createPartitions());
            request.protocols()
                    .add(new JoinGroupRequestProtocol()
                            .setName(name)
                            .setMetadata(varyBytes(ConsumerProtocol.serializeSubscription(subscription))));
        }
        return request;
    }

    private ConsumerGroupHeartbeatRequestData createHeartbeat(String groupId, String memberId) {
        return CoordinatorFixture.createJoin(groupId, memberId)
                .setRackId(varyString(null))
                .setRebalanceTimeoutMs(varyInteger(3_000))
                .setSubscribedTopicNames(random.nextInt(4) == 0 ? null : createList(() -> varyString("events")))
                .setSubscribedTopicRegex(
                        random.nextInt(3) == 0 ? varyString(chooseElement(List.of("", ".*", "ev.*", "absent"))) : null)
                .setServerAssignor(random.nextBoolean() ? null : chooseElement(KafkaShardFactory.ASSIGNOR_NAMES))
                .setTopicPartitions(
                        random.nextInt(3) > 0
                                ? List.of()
                                : List.of(new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                                        .setTopicId(topicId)
                                        .setPartitions(EXTREME_INTEGERS)));
    }

    private List<TopicPartition> createPartitions() {
        return createList(() -> new TopicPartition(varyString("events"), varyInteger(random.nextInt(5))));
    }

    private <T> List<T> createList(Supplier<T> generator) {
        return Stream.generate(generator)
                .limit(chooseElement(List.of(0, 1, 1, 1, 1, 2, 2, 3)))
                .toList();
    }

    private String varyString(String validValue) {
        return random.nextInt(15) == 0 ? chooseElement(EXTREME_STRINGS) : validValue;
    }

    private int varyInteger(int validValue) {
        return random.nextInt(15) == 0 ? chooseElement(EXTREME_INTEGERS) : validValue;
    }

    private byte[] varyBytes(ByteBuffer validValue) {
        byte[] bytes = Utils.toArray(validValue);
        return switch (random.nextInt(20)) {
            case 0 -> Arrays.copyOf(bytes, random.nextInt(8));
            case 1 ->
                ByteBuffer.wrap(bytes)
                        .putInt(random.nextInt(Math.min(30, bytes.length - 3)), chooseElement(EXTREME_INTEGERS))
                        .array();
            default -> bytes;
        };
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
