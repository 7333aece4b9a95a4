package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.kafka.ColocatedAssignor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Departures, timers and repeated joins, where Kafka's state machine alone gives a wrong result. */
class MembershipTest {
    private final CoordinatorFixture fixture =
            CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SMALL_LOG_SETTINGS);
    private final Uuid topicId = fixture.createTopic("events", 2);
    private final ClassicMember first = new ClassicMember(fixture, 9);
    private final ClassicMember second = new ClassicMember(fixture, 9);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void doesNotRestoreDepartedMemberAfterInterruption(boolean sendsLeaveGroup) {
        first.sessionTimeoutMs = 100_000;
        formGroup();
        if (sendsLeaveGroup) {
            assertThat(second.leaveGroup()).isEqualTo(Errors.NONE);
        } else {
            fixture.simulation.runForMs(second.sessionTimeoutMs + 1_000L);
        }

        fixture.leader.setServing(false);
        fixture.simulation.runForMs(2_000);
        fixture.leader.setServing(true);
        fixture.simulation.runForMs(200);

        assertThat(first.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        CompletableFuture<JoinGroupResponseData> join = first.sendJoin();
        fixture.simulation.runForMs(100);
        assertThat(join)
                .isCompletedWithValueMatching(response -> response.members().size() == 1);
    }

    @Test
    void describesNoAssignmentDuringRebalance() {
        formGroup();
        second.leaveGroup();

        DescribeGroupsResponseData response =
                fixture.call(new DescribeGroupsRequestData().setGroups(List.of(first.groupId)), 5);
        assertThat(response.groups().getFirst().members().getFirst().memberAssignment())
                .isEmpty();
    }

    @Test
    void expiresMemberWhoseTimerKeyEqualsThatOfAnotherGroup() {
        fixture.callHeartbeat(CoordinatorFixture.createJoin("billing-member", "0"));
        new SimulatedGroup(fixture, "billing").addMember(List.of("events"));
        fixture.simulation.runForMs(50_000);

        assertThat(fixture.listGroups())
                .extracting(group -> group.groupId() + " " + group.groupState())
                .containsExactlyInAnyOrder("billing-member Empty", "billing Stable");
    }

    @Test
    void keepsSessionTimeoutOfClassicMemberInConsumerGroupAfterFailover() {
        new SimulatedGroup(fixture, first.groupId).addMember(List.of("other"));
        fixture.simulation.runForMs(1_000);
        first.sessionTimeoutMs = 100_000;
        fixture.awaitResponse(first.joinAndSync());

        fixture.failOver();
        fixture.simulation.runForMs(90_000);
        assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
    }

    @Test
    void acceptsRepeatedJoinOfStaticMemberButNoOtherInstanceId() {
        ConsumerGroupHeartbeatRequestData join =
                CoordinatorFixture.createJoin("billing", "member").setInstanceId("host-1");
        assertThat(fixture.getHeartbeatError(join)).isEqualTo(Errors.NONE);

        assertThat(fixture.getHeartbeatError(join)).isEqualTo(Errors.NONE);
        assertThat(fixture.getHeartbeatError(join.duplicate().setInstanceId("host-2")))
                .isEqualTo(Errors.INVALID_REQUEST);
        assertThat(fixture.getHeartbeatError(join.duplicate().setMemberId("other")))
                .isEqualTo(Errors.UNRELEASED_INSTANCE_ID);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "range uniform",
                "uniform range",
                "range colocated",
                "colocated range",
                "uniform colocated",
                "colocated uniform",
                "range uniform colocated"
            })
    void keepsGroupEpochWhileAssignorVotesAreTied(String assignorNames) {
        SimulatedGroup group = new SimulatedGroup(fixture, "billing");
        for (String name : assignorNames.split(" ", -1)) {
            group.addMember(request ->
                    request.setSubscribedTopicNames(List.of("events")).setServerAssignor(name));
        }
        fixture.simulation.runForMs(5_000);
        ConsumerGroupDescribeRequestData request =
                new ConsumerGroupDescribeRequestData().setGroupIds(List.of("billing"));
        int groupEpoch = fixture.<ConsumerGroupDescribeResponseData>call(request, 1)
                .groups()
                .getFirst()
                .groupEpoch();

        fixture.simulation.runForMs(5_000);
        assertThat(fixture.<ConsumerGroupDescribeResponseData>call(request, 1)
                        .groups()
                        .getFirst()
                        .groupEpoch())
                .isEqualTo(groupEpoch);
    }

    @Test
    void reassignsPartitionsOfMemberThatSwitchesToRegexWithoutMatches() {
        ConsumerGroupHeartbeatRequestData request = CoordinatorFixture.createJoin("billing", "switching")
                .setSubscribedTopicNames(null)
                .setSubscribedTopicRegex("ev.*");
        SimulatedGroup group = new SimulatedGroup(fixture, "billing");
        SimulatedGroup.Member other = group.addMember(join -> join.setSubscribedTopicRegex("ev.*"));
        for (String regex : List.of("ev.*", "absent.*")) {
            request.setSubscribedTopicRegex(regex);
            for (int round = 0; round < 20; round++) {
                request.setMemberEpoch(fixture.callHeartbeat(request).memberEpoch());
                fixture.simulation.runForMs(1_000);
            }
            assertThat(other.partitions).hasSize(regex.equals("ev.*") ? 1 : 2);
        }
    }

    @Test
    void dropsAssignorAndRackOfReplacedStaticMember() {
        ConsumerGroupHeartbeatRequestData join =
                CoordinatorFixture.createJoin("billing", "original").setInstanceId("host-1");
        fixture.callHeartbeat(join.duplicate().setServerAssignor("range").setRackId("rack-1"));
        fixture.callHeartbeat(join.duplicate().setMemberEpoch(-2));
        fixture.callHeartbeat(join.setMemberId("successor"));

        ConsumerGroupDescribeResponseData response =
                fixture.call(new ConsumerGroupDescribeRequestData().setGroupIds(List.of("billing")), 1);
        assertThat(response.groups().getFirst().assignorName()).isEqualTo(ColocatedAssignor.NAME);
        assertThat(response.groups().getFirst().members().getFirst().rackId()).isNull();
    }

    @Test
    void refusesListingWhileOffsetsPartitionHasNoCoordinator() {
        formGroup();
        fixture.leader.endLeadership();

        ListGroupsResponseData response = fixture.call(new ListGroupsRequestData(), 5);
        assertThat(response.errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }

    @Test
    void createsNoGroupForRefusedRequest() {
        OffsetClient client = new OffsetClient(fixture, "committing", "events", topicId);
        OffsetCommitRequestData commit = client.createCommit(1, 0);
        commit.topics().getFirst().partitions().getFirst().setCommittedMetadata("x".repeat(5_000));
        assertThat(fixture.awaitResponse(client.sendCommit(commit, 9))).isEqualTo(Errors.OFFSET_METADATA_TOO_LARGE);
        first.protocolNames = List.of();
        assertThat(fixture.awaitResponse(first.sendJoin()).errorCode())
                .isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL.code());

        assertThat(fixture.listGroups()).isEmpty();
    }

    private void formGroup() {
        List.of(first.joinAndSync(), second.joinAndSync()).forEach(fixture::awaitResponse);
    }
}
