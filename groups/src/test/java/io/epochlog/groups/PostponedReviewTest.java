package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R12, R17: the deletion of "events" has many groups, and its review waits for the commit of an earlier such review. */
class PostponedReviewTest {
    private static final int GROUP_COUNT = 600;
    private static final long FIRST_OFFSET = 1_000_000;

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final Uuid eventsId = fixture.createTopic("events", 1);
    private final OffsetClient unaffectedClient =
            new OffsetClient(fixture, "audit", "payments", fixture.createTopic("payments", 1));
    private ConsumerGroupHeartbeatRequestData heartbeat;
    private Topic hiddenTopic;
    private long initialReviewCount;

    @BeforeEach
    void postponeReview() {
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        Uuid scansId = fixture.createTopic("scans", 1);
        for (int index = 0; index < GROUP_COUNT; index++) {
            new OffsetClient(fixture, "group-" + index, "scans", scansId).commitOffset(3, 0);
            createClient("group-" + index).commitOffset(5, 0);
        }
        heartbeat = new ConsumerGroupHeartbeatRequestData()
                .setGroupId("subscriber")
                .setMemberId("member")
                .setMemberEpoch(fixture.callHeartbeat(CoordinatorFixture.createJoin("subscriber", "member"))
                        .memberEpoch());
        fixture.leader.commitsSuspended = true;
        fixture.hideTopic("scans", FIRST_OFFSET);
        fixture.simulation.runForMs(50);
        initialReviewCount = fixture.getCount("group_topic_reviews_total");
        hiddenTopic = fixture.hideTopic("events", FIRST_OFFSET);
        fixture.simulation.runForMs(50);
        assertThat(countReviews()).isZero();
    }

    @Test
    void heartbeatAndCommitOfOtherTopicPrecedeReview() {
        fixture.send(heartbeat, 1);
        CompletableFuture<Errors> commit = unaffectedClient.sendCommit(unaffectedClient.createCommit(7, 0), 9);
        fixture.simulation.runForMs(50);
        assertThat(countReviews()).isZero();

        resumeCommits();
        assertThat(commit).isCompletedWithValue(Errors.NONE);
        assertThat(countReviews()).isOne();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void offsetFetchOfOtherTopicPrecedesReview() {
        var _ = unaffectedClient.sendFetch(9, 0);
        fixture.simulation.runForMs(50);

        assertThat(countReviews()).isZero();
    }

    @Test
    void commitForSuccessorDoesNotReplaceOffsetOfHiddenTopic() {
        createSuccessor();
        OffsetClient client = createClient("group-0");
        CompletableFuture<Errors> commit = client.sendCommit(client.createCommit(FIRST_OFFSET + 1, 0), 9);
        resumeCommits();
        assertThat(commit).isCompletedWithValue(Errors.NONE);
        assertThat(client.fetchOffsets(0)).containsExactly(FIRST_OFFSET + 1);

        fixture.hideTopic("events", 2 * FIRST_OFFSET);
        fixture.undeleteTopic(hiddenTopic, "events");
        assertThat(client.fetchOffsets(0)).containsExactly(5L);
    }

    @Test
    void memberThatUnsubscribesAfterDeletionResumesAtFirstOffset() {
        fixture.send(heartbeat.setSubscribedTopicNames(List.of("payments")), 1);
        resumeCommits();
        createSuccessor();

        assertThat(createClient("subscriber").fetchOffsets(0)).containsExactly(FIRST_OFFSET);
    }

    @Test
    void nextCoordinatorReviewsDeletionAndLaterChanges() {
        fixture.failOver();
        fixture.simulation.runForMs(1_000);
        createSuccessor();
        assertThat(createClient("subscriber").fetchOffsets(0)).containsExactly(FIRST_OFFSET);
        assertThat(createClient("group-1").fetchOffsets(0)).containsExactly(FIRST_OFFSET);

        fixture.hideTopic("events", 2 * FIRST_OFFSET);
        fixture.simulation.runForMs(100);
        long reviewCount = countReviews();
        fixture.undeleteTopic(hiddenTopic, "events");
        fixture.simulation.runForMs(100);
        assertThat(countReviews()).isEqualTo(reviewCount + 1);
        assertThat(createClient("group-1").fetchOffsets(0)).containsExactly(5L);
    }

    private void resumeCommits() {
        fixture.simulation.runForMs(50);
        fixture.leader.commitsSuspended = false;
        fixture.simulation.runForMs(200);
    }

    private void createSuccessor() {
        fixture.createSuccessor("events", 1, 1, FIRST_OFFSET, TopicConfig.DEFAULTS);
    }

    private long countReviews() {
        return fixture.getCount("group_topic_reviews_total") - initialReviewCount;
    }

    private OffsetClient createClient(String groupId) {
        return new OffsetClient(fixture, groupId, "events", eventsId);
    }
}
