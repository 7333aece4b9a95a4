package io.epochlog.groups.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.metadata.Topic;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rebalance timeout of a KIP-848 member whose partitions are revoked before it has acknowledged them. */
class RebalanceTimeoutTest {
    private static final int REBALANCE_TIMEOUT_MS = 20_000;

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final Uuid topicId = fixture.createTopic("events", 2);
    private int memberEpoch;
    private List<Integer> assignedIndexes = List.of();

    @BeforeEach
    void joinGroup() {
        sendHeartbeat(createFullRequest(List.of("events")));
        assertThat(sendHeartbeatsForMs(1_000)).isEqualTo(Errors.NONE);
        assertThat(assignedIndexes).hasSize(2);
    }

    @Test
    void restartsTimeoutWhenDeferredRevocationIsSent() {
        addSecondMember();
        assertThat(sendHeartbeatsForMs(REBALANCE_TIMEOUT_MS - 2_000)).isEqualTo(Errors.NONE);
        assertThat(assignedIndexes).hasSize(2);

        sendHeartbeat(createRequest()
                .setTopicPartitions(
                        List.of(new TopicPartitions().setTopicId(topicId).setPartitions(assignedIndexes))));

        assertThat(assignedIndexes).hasSize(1);
        assertThat(sendHeartbeatsForMs(REBALANCE_TIMEOUT_MS - 2_000)).isEqualTo(Errors.NONE);
        assertThat(sendHeartbeatsForMs(4_000)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    void fencesMemberThatOnlyRepeatsItsPreviousReport() {
        addSecondMember();
        assertThat(sendHeartbeatsForMs(REBALANCE_TIMEOUT_MS - 2_000)).isEqualTo(Errors.NONE);

        sendHeartbeat(createFullRequest(List.of("events")));

        assertThat(sendHeartbeatsForMs(4_000)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    /** The member has not received the assignment, so it has no reconciliation to report. */
    @Test
    void keepsMemberThatWaitsForWithdrawalTimeout() {
        fixture.createTopic("refunds", 1);

        sendHeartbeat(createFullRequest(List.of("refunds")));

        assertThat(assignedIndexes).isEmpty();
        assertThat(sendHeartbeatsForMs(60_000)).isEqualTo(Errors.NONE);
        assertThat(assignedIndexes).hasSize(1);
    }

    /** R17. The member is in its assignment callback, and repeats its previous report as it does after a failover. */
    @Test
    void keepsUnacknowledgedPartitionsOfHiddenTopic() {
        sendHeartbeat(createFullRequest(List.of("events")).setRebalanceTimeoutMs(300_000));
        Topic topic = fixture.hideTopic("events", 1);
        assertThat(sendHeartbeatsForMs(60_000)).isEqualTo(Errors.NONE);
        fixture.undeleteTopic(topic, "events");
        ConsumerGroupHeartbeatRequestData secondRequest =
                createFullRequest(List.of("events")).setMemberId("second").setMemberEpoch(0);

        for (int round = 0; round < 10; round++) {
            ConsumerGroupHeartbeatResponseData response = fixture.callHeartbeat(secondRequest.duplicate());
            secondRequest.setMemberEpoch(response.memberEpoch());
            assertThat(response.assignment().topicPartitions()).isEmpty();
            assertThat(sendHeartbeatsForMs(1_000)).isEqualTo(Errors.NONE);
        }
    }

    private void addSecondMember() {
        fixture.callHeartbeat(
                createFullRequest(List.of("events")).setMemberId("second").setMemberEpoch(0));
    }

    private ConsumerGroupHeartbeatRequestData createRequest() {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId("billing")
                .setMemberId("first")
                .setMemberEpoch(memberEpoch);
    }

    private ConsumerGroupHeartbeatRequestData createFullRequest(List<String> topicNames) {
        return createRequest()
                .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MS)
                .setSubscribedTopicNames(topicNames)
                .setTopicPartitions(List.of());
    }

    /** Stops at the first error, and returns it. */
    private Errors sendHeartbeatsForMs(long durationMs) {
        long deadlineMs = fixture.simulation.getNowMs() + durationMs;
        Errors error = Errors.NONE;
        while (error == Errors.NONE && fixture.simulation.getNowMs() < deadlineMs) {
            fixture.simulation.runForMs(500);
            error = sendHeartbeat(createRequest());
        }
        return error;
    }

    private Errors sendHeartbeat(ConsumerGroupHeartbeatRequestData request) {
        ConsumerGroupHeartbeatResponseData response = fixture.call(request, 1);
        memberEpoch = response.memberEpoch();
        if (response.assignment() != null) {
            assignedIndexes = response.assignment().topicPartitions().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .toList();
        }
        return Errors.forCode(response.errorCode());
    }
}
