package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.KnownGroupIssuesTest.PromiseViolation;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.TopicConfig;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Members that lose positions without a stored offset because of a topic's recreation. */
class DiscardedPositionTest {
    private static final int FIRST_EPOCH = 8;
    private static final UUID NEW_TOPIC_ID = new UUID(5, 5);

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final Uuid oldTopicId = fixture.createTopic("events", 1);
    private final OffsetClient client = new OffsetClient(fixture, "billing", "events", oldTopicId);
    private final OffsetClient otherClient =
            new OffsetClient(fixture, "billing", "payments", fixture.createTopic("payments", 1));

    @ParameterizedTest
    @CsvSource({"range, false", "range, true", "cooperative-sticky, false", "cooperative-sticky, true"})
    void refusesFirstCommitWithNewEpochOnlyIfOtherTopicHasOffsets(String assignorName, boolean hasOtherOffset) {
        if (hasOtherOffset) {
            assertThat(fixture.awaitResponse(otherClient.sendCommit(otherClient.createCommit(1, 0), 9)))
                    .isEqualTo(Errors.NONE);
        }

        assertThat(commitAfterRecreation(assignorName, FIRST_EPOCH) != Errors.NONE)
                .isEqualTo(hasOtherOffset);
        assertThat(client.fetchOffsets(0)).containsExactly(hasOtherOffset ? 0L : 500L);
    }

    @Test
    @ExpectedToFail(withExceptions = PromiseViolation.class)
    void keepsPositionInOtherTopicAfterRefusal() {
        if (commitAfterRecreation("cooperative-sticky", -1) == Errors.ILLEGAL_GENERATION) {
            assertOffsetIsStored(otherClient);
        }
    }

    @Test
    void storesStartOffsetWhenKip848MemberGetsRecreatedTopic() {
        reassignRecreatedTopic(() -> {});
        fixture.failOver();

        assertOffsetIsStored(client);
        assertThat(client.fetchOffsets(0)).containsExactly(0L);
        assertThat(otherClient.fetchOffsets(0)).containsExactly(-1L);
    }

    @Test
    void storesNoStartOffsetAfterGroupWasEmpty() {
        fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first"));
        recreateTopic();
        fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first").setMemberEpoch(-1));
        fixture.simulation.runForMs(2_000);

        assertThat(fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "second"))
                        .assignment()
                        .topicPartitions())
                .hasSize(1);
        assertThat(client.fetchOffsets(0)).containsExactly(-1L);
    }

    @Test
    @ExpectedToFail(withExceptions = PromiseViolation.class)
    void storesStartOffsetOfRecreatedTopicAfterFailover() {
        reassignRecreatedTopic(fixture::failOver);

        assertOffsetIsStored(client);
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

    private static void assertOffsetIsStored(OffsetClient topicClient) {
        if (topicClient.fetchOffsets(0).getFirst() < 0) {
            throw new PromiseViolation("partition=0 has no offset, so auto.offset.reset=latest skips its records");
        }
    }

    private Errors commitAfterRecreation(String assignorName, int leaderEpoch) {
        ClassicMember member = new ClassicMember(fixture, 5);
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

    private void recreateTopic() {
        fixture.deleteTopic("events");
        fixture.applyRecords(
                List.of(new MetadataRecord.PutTopic(NEW_TOPIC_ID, "events", TopicConfig.DEFAULTS, FIRST_EPOCH)));
        fixture.applyRecords(CoordinatorFixture.describeTopic(NEW_TOPIC_ID, "events", 1));
    }
}
