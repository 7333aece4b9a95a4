package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClassicProtocolTest {
    private final CoordinatorFixture fixture =
            CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SMALL_LOG_SETTINGS);
    private final OffsetClient offsets =
            new OffsetClient(fixture, ClassicMember.GROUP_ID, "events", fixture.createTopic("events", 2));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
    void formsGroupThatSurvivesRestart(int version) {
        ClassicMember first = new ClassicMember(fixture, version);
        ClassicMember second = new ClassicMember(fixture, version);
        assertThat(first.leaveGroup()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        long startMs = fixture.simulation.getNowMs();
        assertThat(formGroup(first, second))
                .extracting(TopicPartition::partition)
                .containsExactlyInAnyOrder(0, 1);
        assertThat(fixture.simulation.getNowMs() - startMs).isLessThan(1_000);

        fixture.restartBroker();
        assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
        DescribeGroupsResponseData description = fixture.call(
                new DescribeGroupsRequestData().setGroups(List.of(ClassicMember.GROUP_ID, "absent")),
                Math.min(version, 6));
        assertThat(description.groups())
                .extracting(DescribeGroupsResponseData.DescribedGroup::groupState)
                .containsExactly("Stable", "Dead");
        assertThat(fixture.<ListGroupsResponseData>call(new ListGroupsRequestData(), Math.min(version, 5))
                        .groups())
                .extracting(ListedGroup::groupId)
                .containsExactly(ClassicMember.GROUP_ID);

        assertThat(second.leaveGroup()).isEqualTo(Errors.NONE);
        assertThat(first.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    }

    @Test
    void keepsMembersWhileLoadTakesLongerThanSessionTimeout() {
        ClassicMember member = new ClassicMember(fixture, 9);
        formGroup(member);
        fixture.failOver();
        fixture.leader.commitsSuspended = true;
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        fixture.simulation.runForMs(100_000);
        fixture.leader.commitsSuspended = false;
        fixture.simulation.runForMs(1_000);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        fixture.simulation.runForMs(46_000);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    void withholdsAssignmentUntilItIsCommitted() {
        ClassicMember member = new ClassicMember(fixture, 9);
        JoinGroupResponseData join = fixture.awaitResponse(member.sendJoin());
        fixture.leader.commitsSuspended = true;
        CompletableFuture<SyncGroupResponseData> sync = member.sendSync(join);
        fixture.simulation.runForMs(1_000);
        assertThat(sync).isNotDone();
        fixture.failOver();
        assertThat(fixture.awaitResponse(sync).errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());
    }

    @Test
    void replacesStaticMemberWithoutRebalance() {
        ClassicMember original = new ClassicMember(fixture, 9);
        original.instanceId = "host-1";
        ClassicMember other = new ClassicMember(fixture, 9);
        List<TopicPartition> partitions = formGroup(original, other);
        ClassicMember successor = new ClassicMember(fixture, 9);
        successor.instanceId = "host-1";
        assertThat(formGroup(successor)).containsExactly(partitions.getFirst());
        fixture.restartBroker();
        assertThat(other.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(original.sendHeartbeat()).isEqualTo(Errors.FENCED_INSTANCE_ID);
    }

    @Test
    void answersJoinThatRetryReplaces() {
        ClassicMember member = new ClassicMember(fixture, 9);
        formGroup(member, new ClassicMember(fixture, 9));
        member.topicNames = List.of("other");
        CompletableFuture<JoinGroupResponseData> replacedJoin = member.sendJoin();
        CompletableFuture<JoinGroupResponseData> retriedJoin = member.sendJoin();
        assertThat(fixture.awaitResponse(replacedJoin).errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
        assertThat(fixture.awaitResponse(retriedJoin).errorCode()).isZero();
    }

    @Test
    void refusesInvalidJoins() {
        ClassicMember member = new ClassicMember(fixture, 9);
        member.sessionTimeoutMs = 10;
        assertThat(fixture.awaitResponse(member.sendJoin()).errorCode())
                .isEqualTo(Errors.INVALID_SESSION_TIMEOUT.code());
        member.sessionTimeoutMs = 10_000;
        member.instanceId = "x".repeat(32_767);
        assertThat(fixture.awaitResponse(member.sendJoin()).errorCode()).isEqualTo(Errors.INVALID_REQUEST.code());
        JoinGroupResponseData response = fixture.call(new JoinGroupRequestData().setSessionTimeoutMs(10_000), 2);
        assertThat(response.errorCode()).isEqualTo(Errors.INVALID_GROUP_ID.code());
    }

    @Test
    void keepsOffsetsWhenStaleClassicMemberJoinsEmptyConsumerGroup() {
        offsets.commitOffset(42, 0);
        SimulatedGroup group = new SimulatedGroup(fixture, ClassicMember.GROUP_ID);
        SimulatedGroup.Member consumer = group.addMember(List.of("events"));
        group.awaitBalance(2, 10_000);
        consumer.leaveGroup(-1);
        ClassicMember member = new ClassicMember(fixture, 9);
        member.memberId = "stale";
        assertThat(fixture.awaitResponse(member.sendJoin()).errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
        assertThat(offsets.fetchOffsets(0)).containsExactly(42L);

        member.memberId = "";
        formGroup(member);
        fixture.restartBroker();
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(offsets.fetchOffsets(0)).containsExactly(42L);
    }

    @Test
    void migratesBetweenProtocolsAcrossFailovers() {
        offsets.commitOffset(42, 0);
        ClassicMember member = new ClassicMember(fixture, 9);
        formGroup(member);
        SimulatedGroup.Member consumer =
                new SimulatedGroup(fixture, ClassicMember.GROUP_ID).addMember(List.of("events"));
        fixture.simulation.runForMs(1_000);
        fixture.failOver();
        assertThat(getGroupType()).isEqualTo("consumer");
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        assertThat(formGroup(member)).hasSize(1);

        consumer.leaveGroup(-1);
        formGroup(member);
        fixture.failOver();
        assertThat(getGroupType()).isEqualTo("classic");
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(offsets.fetchOffsets(0)).containsExactly(42L);
        assertThat(fixture.getCount("group_unexpected_errors_total")).isZero();
    }

    /** A stored group that could not be replayed would stop every broker that becomes its coordinator. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 7, 40})
    void reloadsGroupWithMalformedSubscription(int byteCount) {
        ClassicMember member = new ClassicMember(fixture, 9);
        member.subscriptionOverride = new byte[byteCount];
        fixture.simulation.getRandom().nextBytes(member.subscriptionOverride);
        formGroup(member);
        fixture.restartBroker();
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    }

    private String getGroupType() {
        return fixture.<ListGroupsResponseData>call(new ListGroupsRequestData(), 5)
                .groups()
                .getFirst()
                .groupType();
    }

    private List<TopicPartition> formGroup(ClassicMember... members) {
        return Arrays.stream(members).map(ClassicMember::joinAndSync).toList().stream()
                .flatMap(assignment -> fixture.awaitResponse(assignment).stream())
                .toList();
    }
}
