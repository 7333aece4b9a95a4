package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
        assertThat(fixture.getCount("group_held_requests_total")).isZero();

        resumeCommits();
        assertThat(commit).isCompletedWithValue(Errors.NONE);
        assertThat(countReviews()).isOne();
    }

    @Test
    void offsetFetchOfOtherTopicPrecedesReview() {
        assertPrecedesReview(() -> unaffectedClient.sendFetch(9, 0));
    }

    @Test
    void joinForOtherTopicPrecedesReview() {
        assertPrecedesReview(() -> fixture.send(
                CoordinatorFixture.createJoin("audit", "member").setSubscribedTopicNames(List.of("payments")), 1));
    }

    @Test
    void classicJoinForOtherTopicPrecedesReview() {
        ClassicMember member = new ClassicMember(fixture, 9);
        member.topicNames = List.of("payments");

        assertPrecedesReview(member::sendJoin);
    }

    @Test
    void listingIncludesGroupsThatPostponedReviewWillRestore() {
        resumeCommits();
        Uuid gatesId = fixture.createTopic("gates", 1);
        for (int index = 0; index < GROUP_COUNT; index++) {
            new OffsetClient(fixture, "other-" + index, "gates", gatesId).commitOffset(3, 0);
        }
        fixture.leader.commitsSuspended = true;
        fixture.hideTopic("gates", FIRST_OFFSET);
        fixture.simulation.runForMs(50);
        long reviewCount = countReviews();
        fixture.undeleteTopic(hiddenTopic, "events");

        CompletableFuture<ListGroupsResponseData> listing = fixture.send(new ListGroupsRequestData(), 5);
        fixture.simulation.runForMs(50);
        assertThat(countReviews()).isEqualTo(reviewCount);
        resumeCommits();

        assertThat(fixture.awaitResponse(listing).groups())
                .filteredOn(group -> group.groupId().startsWith("group-"))
                .hasSize(GROUP_COUNT);
    }

    @Test
    void oversizedSubscriptionFailsOnlyItsJoin() {
        ClassicMember member = new ClassicMember(fixture, 9);
        member.topicNames = IntStream.rangeClosed(0, 20_000)
                .mapToObj(index -> "topic-" + index)
                .toList();

        var response = member.sendJoin();
        fixture.simulation.runForMs(50);
        resumeCommits();

        assertThat(response).isCompletedWithValueMatching(join -> join.errorCode() == Errors.INVALID_REQUEST.code());
    }

    @Test
    void requestsForDeletedTopicWaitForReviewInsteadOfRunningIt() {
        OffsetClient client = createClient("group-0");
        var fetch = client.sendFetch(9, 0);
        CompletableFuture<Errors> commit = client.sendCommit(client.createCommit(6, 0), 9);
        fixture.simulation.runForMs(50);
        assertThat(countReviews()).isZero();
        assertThat(fixture.getCount("group_held_requests_total")).isEqualTo(2);

        resumeCommits();
        assertThat(fetch).isCompleted();
        assertThat(commit).isCompletedWithValue(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }

    @Test
    void commitDoesNotOvertakeHeldCommitOfItsGroup() {
        OffsetCommitRequestData earlierCommit = unaffectedClient.createCommit(7, 0);
        earlierCommit.setTopics(List.of(
                earlierCommit.topics().getFirst(),
                createClient("audit").createCommit(7, 0).topics().getFirst()));
        fixture.send(earlierCommit, 9);
        var _ = unaffectedClient.sendCommit(unaffectedClient.createCommit(8, 0), 9);
        resumeCommits();

        assertThat(unaffectedClient.fetchOffsets(0)).containsExactly(8L);
    }

    @Test
    void reviewRunsAfterTimeoutIfPreviousOneDoesNotCommit() {
        fixture.simulation.runForMs(1_000);

        assertThat(countReviews()).isOne();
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

    /** A response waits for the suspended commits in either case, so only the count of held requests shows the order. */
    private void assertPrecedesReview(Supplier<CompletableFuture<?>> sender) {
        CompletableFuture<?> response = sender.get();
        fixture.simulation.runForMs(50);
        assertThat(countReviews()).isZero();
        assertThat(fixture.getCount("group_held_requests_total")).isZero();

        resumeCommits();
        assertThat(fixture.awaitResponse(response)).isNotNull();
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
