package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs that stall a rebalance of the consumer protocol until the rebalance timeout. */
class OpenRebalanceStallsTest {
    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final Uuid topicId = fixture.createTopic("events", 2);
    private int memberEpoch;

    @BeforeEach
    void assignBothPartitionsToFirstMember() {
        ConsumerGroupHeartbeatResponseData response =
                fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first"));
        assertThat(response.assignment().topicPartitions().getFirst().partitions())
                .hasSize(2);
        memberEpoch = response.memberEpoch();
        assertThat(fixture.getHeartbeatError(createHeartbeat()
                        .setTopicPartitions(List.of(new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                                .setTopicId(topicId)
                                .setPartitions(List.of(0, 1))))))
                .isEqualTo(Errors.NONE);
        fixture.simulation.runForMs(5_000);
    }

    /** After a timeout, librdkafka's next heartbeat is not a full request. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void repeatsRevocationWhoseResponseWasLost() {
        fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "second"));
        fixture.simulation.runForMs(1_000);
        ConsumerGroupHeartbeatResponseData.Assignment lostAssignment =
                Objects.requireNonNull(fixture.callHeartbeat(createHeartbeat()).assignment());
        fixture.simulation.runForMs(1_000);
        fixture.openConnection();

        assertThat(fixture.callHeartbeat(createHeartbeat()).assignment()).isEqualTo(lostAssignment);
    }

    /** The Java client repeats the commit that precedes a revocation for as long as it gets {@code UNKNOWN_TOPIC_ID}. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void commitForDeletedTopicDoesNotMakeJavaMemberRetry() {
        OffsetClient client = new OffsetClient(fixture, "billing", "events", topicId);
        fixture.hideTopic("events", 10);
        OffsetCommitRequestData commit =
                client.createCommit(5, 0).setMemberId("first").setGenerationIdOrMemberEpoch(memberEpoch);

        assertThat(fixture.awaitResponse(client.sendCommit(commit, 10))).isNotEqualTo(Errors.UNKNOWN_TOPIC_ID);
    }

    private ConsumerGroupHeartbeatRequestData createHeartbeat() {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId("billing")
                .setMemberId("first")
                .setMemberEpoch(memberEpoch);
    }
}
