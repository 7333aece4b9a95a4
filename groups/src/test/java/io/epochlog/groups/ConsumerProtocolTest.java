package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ConsumerProtocolTest {
    private static final List<String> TOPICS = List.of("events");

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final Uuid topicId = fixture.createTopic("events", 12);
    private final SimulatedGroup group = new SimulatedGroup(fixture, "billing");

    @Test
    void formsSmallGroupWithinSecond() {
        addMembers(4);
        assertThat(group.awaitBalance(12, 10_000)).isLessThanOrEqualTo(1_000);
        fixture.simulation.runForMs(20_000);
        addMembers(1);
        assertThat(group.awaitBalance(12, 10_000)).isLessThanOrEqualTo(1_500);
    }

    @Test
    void keepsAssignmentThroughFailoverAndLongInterruption() {
        addMembers(4);
        group.awaitBalance(12, 10_000);
        long changeCount = group.assignmentChangeCount;
        fixture.failOver();
        fixture.simulation.runForMs(60_000);
        fixture.leader.setServing(false);
        fixture.simulation.runForMs(60_000);
        fixture.leader.setServing(true);
        fixture.simulation.runForMs(60_000);
        assertThat(group.assignmentChangeCount).isEqualTo(changeCount);
        assertThat(fixture.getCount("group_loads_total")).isEqualTo(3);
    }

    @Test
    void removesSilentMemberAfterSessionTimeout() {
        addMembers(3);
        group.awaitBalance(12, 10_000);
        group.members.getFirst().crash();
        assertThat(group.awaitBalance(12, 60_000)).isBetween(44_000L, 48_000L);
    }

    @Test
    void assignsAfterFailoverToBrokerWithEarlierClock() {
        addMembers(1);
        group.awaitBalance(12, 10_000);
        fixture.simulation.runForMs(50);
        fixture.node.shiftWallClock(-3_600_000);
        fixture.restartBroker();
        addMembers(1);
        assertThat(group.awaitBalance(12, 10_000)).isLessThan(2_000);
    }

    @Test
    void returnsPartitionsToRestartedStaticMember() {
        addMembers(2);
        Consumer<ConsumerGroupHeartbeatRequestData> subscription =
                request -> request.setSubscribedTopicNames(TOPICS).setInstanceId("host-1");
        SimulatedGroup.Member member = group.addMember(subscription);
        group.awaitBalance(12, 10_000);
        long changeCount = group.assignmentChangeCount;
        member.leaveGroup(-2);
        fixture.failOver();
        fixture.simulation.runForMs(10_000);
        SimulatedGroup.Member successor = group.addMember(subscription);
        group.awaitBalance(12, 10_000);
        assertThat(successor.partitions).containsExactlyInAnyOrderElementsOf(member.partitions);
        assertThat(group.assignmentChangeCount).isEqualTo(changeCount + 1);
    }

    @Test
    void regularExpressionFollowsTopicsButSkipsInternalOnes() {
        SimulatedGroup.Member member = group.addMember(request -> request.setSubscribedTopicRegex(".*s"));
        group.awaitBalance(12, 2_000);
        fixture.failOver();
        fixture.createTopic("alarms", 3);
        fixture.createTopic("unmatched", 5);
        group.awaitBalance(15, 15_000);
        fixture.deleteTopic("events");
        group.awaitBalance(3, 15_000);
        assertThat(member.partitions).noneMatch(partition -> partition.topicId().equals(topicId));
    }

    @Test
    void refusesCommitFromOutsideActiveGroup() {
        addMembers(1);
        group.awaitBalance(12, 10_000);
        OffsetClient client = new OffsetClient(fixture, "billing", "events", topicId);
        assertThat(client.commitOffset(1, 0)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        OffsetCommitRequestData request =
                client.createCommit(1, 0).setMemberId("member-0").setGenerationIdOrMemberEpoch(99);
        assertThat(fixture.awaitResponse(client.sendCommit(request, 9))).isEqualTo(Errors.STALE_MEMBER_EPOCH);
    }

    @Test
    void refusesInvalidHeartbeats() {
        assertThat(sendJoin(request -> request.setGroupId(" "))).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(sendJoin(request -> request.setMemberId(""))).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(sendJoin(request -> request.setRackId(""))).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(sendJoin(request -> request.setMemberEpoch(-2))).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(sendJoin(request -> request.setMemberEpoch(-3))).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(sendJoin(request -> request.setRebalanceTimeoutMs(-1))).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(sendJoin(request -> request.setTopicPartitions(null))).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(sendJoin(request -> request.setSubscribedTopicNames(null))).isEqualTo(Errors.INVALID_REQUEST);
        assertThat(sendJoin(request -> request.setServerAssignor("x".repeat(32_767))))
                .isEqualTo(Errors.UNSUPPORTED_ASSIGNOR);
        assertThat(sendJoin(request -> request.setSubscribedTopicRegex("[")))
                .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION);
        assertThat(sendJoin(request -> request.setServerAssignor("range"))).isEqualTo(Errors.NONE);
    }

    @Test
    void checkerDetectsSecondOwner() {
        addMembers(2);
        group.awaitBalance(12, 10_000);
        assertThatThrownBy(() ->
                        group.claimPartition(group.members.getFirst().partitions.getFirst(), group.members.getLast()))
                .isInstanceOf(AssertionError.class);
    }

    private void addMembers(int memberCount) {
        for (int index = 0; index < memberCount; index++) {
            group.addMember(TOPICS);
        }
    }

    private Errors sendJoin(Consumer<ConsumerGroupHeartbeatRequestData> change) {
        ConsumerGroupHeartbeatRequestData request = new ConsumerGroupHeartbeatRequestData()
                .setGroupId("billing")
                .setMemberId("member")
                .setRebalanceTimeoutMs(1_000)
                .setSubscribedTopicNames(TOPICS)
                .setTopicPartitions(List.of());
        change.accept(request);
        return Errors.forCode(
                fixture.<ConsumerGroupHeartbeatResponseData>call(request, 1).errorCode());
    }
}
