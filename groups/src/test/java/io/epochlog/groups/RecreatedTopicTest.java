package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.KnownGroupIssuesTest.PromiseViolation;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.TopicConfig;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commits of members whose assignment precedes the recreation of their topic. */
class RecreatedTopicTest {
    private static final int NO_EPOCH = -1;
    private static final int FIRST_EPOCH = 8;
    private static final TopicConfig RETENTION_CONFIG = new TopicConfig(Map.of("retention.bytes", "1"));

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client =
            new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 2));
    private final ClassicMember member = new ClassicMember(fixture, 5);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartsClassicGroupAtOffsetZero(boolean coordinatorRestarts) {
        fixture.awaitResponse(member.joinAndSync());
        recreateTopic(FIRST_EPOCH);
        if (coordinatorRestarts) {
            fixture.restartBroker();
        }

        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        assertThat(commitAsMember(101, NO_EPOCH)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);

        fixture.awaitResponse(member.joinAndSync());
        fixture.failOver();
        assertThat(commitAsMember(5, NO_EPOCH)).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(5L, 0L);
    }

    @Test
    void endsGenerationOfCooperativeMember() {
        member.syncProtocolName = "cooperative-sticky";
        member.protocolNames = List.of(member.syncProtocolName);
        fixture.awaitResponse(member.joinAndSync());
        recreateTopic(FIRST_EPOCH);

        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);
    }

    /** A cooperative member keeps the positions of the partitions that its JoinGroup reports as owned. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesPositionOfCooperativeMemberThatRebalancedAfterRecreation(boolean coordinatorRestarts) {
        joinCooperatively();
        recreateTopic(FIRST_EPOCH);
        for (int rebalanceCount = 0; rebalanceCount < 2; rebalanceCount++) {
            joinCooperatively(0);
            if (coordinatorRestarts) {
                fixture.restartBroker();
            }
        }

        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);

        joinCooperatively();
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        joinCooperatively(0);
        assertThat(commitAsMember(5, NO_EPOCH)).isEqualTo(Errors.NONE);
    }

    @Test
    void refusesPositionOfCooperativeMemberThatRebalancedWhileTopicWasAbsent() {
        joinCooperatively();
        fixture.deleteTopic("events");
        joinCooperatively(0);
        fixture.createTopic("events", 2);

        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.ILLEGAL_GENERATION);
    }

    @Test
    void acceptsPositionInReassignedPartitionWhileAnotherIsRetained() {
        joinCooperatively();
        recreateTopic(FIRST_EPOCH);
        joinCooperatively(1);

        assertThat(commitAsMember(5, NO_EPOCH)).isEqualTo(Errors.NONE);
    }

    @Test
    void acceptsRetainedPositionWithEpochOfNewTopic() {
        joinCooperatively();
        assertThat(commitAsMember(100, 0)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH);
        joinCooperatively(0);

        assertThat(commitAsMember(5, FIRST_EPOCH)).isEqualTo(Errors.NONE);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    }

    @Test
    void refusesPositionWithEpochIfTopicHasNoFirstEpoch() {
        fixture.awaitResponse(member.joinAndSync());
        recreateTopic(0);

        assertThat(commitAsMember(100, 3)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    }

    @Test
    void keepsPositionOfMemberThatHasCommittedEpochOfNewTopic() {
        fixture.awaitResponse(member.joinAndSync());
        assertThat(commitAsMember(100, 0)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH);

        assertThat(commitAsMember(5, FIRST_EPOCH)).isEqualTo(Errors.NONE);
        assertThat(commitAsMember(6, NO_EPOCH)).isEqualTo(Errors.NONE);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(6L);
    }

    @Test
    void acceptsPositionInTopicThatCoordinatorLearnsOfAfterAssignment() {
        fixture.deleteTopic("events");
        fixture.awaitResponse(member.joinAndSync());
        fixture.createTopic("events", 2);

        assertThat(commitAsMember(5, NO_EPOCH)).isEqualTo(Errors.NONE);
    }

    @Test
    void storesNothingForUnknownMember() {
        fixture.awaitResponse(member.joinAndSync());
        recreateTopic(FIRST_EPOCH);

        assertThat(commitOffset("unknown", member.generationId, 100, NO_EPOCH)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).isEmpty();
    }

    @Test
    void refusesPositionOfKip848MemberThatOwnsDeletedTopic() {
        int memberEpoch = fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first"))
                .memberEpoch();
        assertThat(commitOffset("first", memberEpoch, 99, NO_EPOCH)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH);

        assertThat(commitOffset("first", memberEpoch, 100, NO_EPOCH)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(client.fetchOffsets()).isEmpty();
    }

    @Test
    void refusesWholeCommitWithNegativeIndexAndPredecessorEpoch() {
        recreateTopic(FIRST_EPOCH);
        OffsetCommitRequestData request = client.createCommit(5, 0, -1);
        request.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(FIRST_EPOCH);

        fixture.awaitResponse(client.sendCommit(request, 9));

        assertThat(client.fetchOffsets()).isEmpty();
    }

    @Test
    void replacesNegativeOffsetWithZero() {
        fixture.awaitResponse(member.joinAndSync());
        recreateTopic(FIRST_EPOCH);

        assertThat(commitAsMember(-1, NO_EPOCH)).isEqualTo(Errors.NONE);
        assertThat(commitAsMember(114, NO_EPOCH)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);
    }

    /** Kafka Streams shuts down if its commit gets REBALANCE_IN_PROGRESS. */
    @Test
    void endsGenerationOfStreamsMember() {
        joinWithAssignor("stream");
        recreateTopic(FIRST_EPOCH);

        assertRefusalUntilPartitionIsReleased();
    }

    @Test
    void refusesPositionThatMemberRetainsWithCustomAssignor() {
        joinWithAssignor("custom");
        recreateTopic(FIRST_EPOCH);
        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        joinWithAssignor("custom", 0);

        assertRefusalUntilPartitionIsReleased();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void refusesPositionRetainedThroughMigrationToKip848(boolean rebalancesFirst, boolean coordinatorRestarts) {
        joinCooperatively();
        recreateTopic(FIRST_EPOCH);
        if (rebalancesFirst) {
            joinCooperatively(0);
        }
        addKip848Member();
        if (coordinatorRestarts) {
            fixture.restartBroker();
        }
        joinCooperatively(0);

        assertRefusalUntilPartitionIsReleased();
    }

    @Test
    void refusesPositionOfEagerMemberAfterMigrationToKip848() {
        joinWithAssignor("range");
        recreateTopic(FIRST_EPOCH);
        addKip848Member();

        assertRefusalUntilPartitionIsReleased();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void refusesPositionThatClassicMemberRetainsInKip848Group(boolean migratesToClassic, boolean coordinatorRestarts) {
        joinCooperatively();
        addKip848Member();
        recreateTopic(FIRST_EPOCH);
        fixture.simulation.runForMs(1_000);
        joinCooperatively(0);
        if (migratesToClassic) {
            removeKip848Member();
            joinCooperatively(0);
        }
        if (coordinatorRestarts) {
            fixture.restartBroker();
        }

        assertRefusalUntilPartitionIsReleased();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesPositionRetainedThroughMigrationToClassic(boolean coordinatorRestarts) {
        addKip848Member();
        fixture.simulation.runForMs(1_000);
        joinCooperatively();
        recreateTopic(FIRST_EPOCH);
        if (coordinatorRestarts) {
            fixture.restartBroker();
        }
        removeKip848Member();
        joinCooperatively(0);

        assertRefusalUntilPartitionIsReleased();
    }

    @Test
    void acceptsPositionInNewTopicAfterMigrationBackToClassic() {
        joinCooperatively();
        addKip848Member();
        recreateTopic(FIRST_EPOCH);
        fixture.simulation.runForMs(1_000);
        joinCooperatively();
        joinCooperatively(0);
        removeKip848Member();
        joinCooperatively(0);

        assertThat(commitAsMember(5, NO_EPOCH)).isEqualTo(Errors.NONE);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void acceptsPositionAfterMigrationWhileAnotherMemberOwnsUnrelatedDeletedTopic(
            boolean rebalancesFirst, boolean coordinatorRestarts) {
        fixture.createTopic("retired", 2);
        addKip848Member();
        fixture.simulation.runForMs(1_000);
        joinCooperatively();
        ClassicMember secondMember = addCooperativeMember("events", "retired");
        assertThat(secondMember.ownedPartitions)
                .extracting(TopicPartition::topic)
                .containsOnly("retired");
        fixture.deleteTopic("retired");
        migrateToClassic(secondMember, rebalancesFirst, coordinatorRestarts);

        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(100L);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void refusesPositionAfterMigrationWhileAnotherMemberOwnsRecreatedTopic(
            boolean rebalancesFirst, boolean coordinatorRestarts) {
        addKip848Member();
        fixture.simulation.runForMs(1_000);
        joinCooperatively();
        recreateTopic(FIRST_EPOCH);
        ClassicMember secondMember = addCooperativeMember("events");
        assertThat(secondMember.ownedPartitions).isNotEmpty();
        migrateToClassic(secondMember, rebalancesFirst, coordinatorRestarts);

        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);
    }

    /** The client cannot validate offset 100, so it reads the new topic from there, and takes the epoch of those records. */
    @ParameterizedTest
    @CsvSource({"range, REBALANCE_IN_PROGRESS", "cooperative-sticky, ILLEGAL_GENERATION"})
    void refusesNewEpochAfterOffsetWithoutEpochInDeletedTopic(String assignorName, Errors expectedError) {
        assertThat(client.commitOffsetWithEpoch(100, NO_EPOCH)).isEqualTo(Errors.NONE);
        joinWithAssignor(assignorName);
        recreateTopic(FIRST_EPOCH);

        assertThat(commitAsMember(200, FIRST_EPOCH)).isEqualTo(expectedError);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);

        joinWithAssignor(assignorName);
        assertThat(commitAsMember(200, FIRST_EPOCH)).isEqualTo(Errors.NONE);
    }

    @Test
    void refusesNewEpochOfKip848MemberAfterOffsetWithoutEpochInDeletedTopic() {
        int memberEpoch = fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first"))
                .memberEpoch();
        assertThat(commitOffset("first", memberEpoch, 100, NO_EPOCH)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH);

        assertThat(commitOffset("first", memberEpoch, 200, FIRST_EPOCH)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "0, -1"})
    void acceptsNewEpochAfterOffsetThatCannotSkipRecords(long offset, int leaderEpoch) {
        joinWithAssignor("range");
        assertThat(commitAsMember(offset, leaderEpoch)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH);

        assertThat(commitAsMember(200, FIRST_EPOCH)).isEqualTo(Errors.NONE);
    }

    /** The member has started at the deleted topic's end, offset 100, without a commit. */
    @ParameterizedTest
    @ValueSource(strings = {"range", "cooperative-sticky"})
    void refusesNewEpochAfterUncommittedPositionWithoutEpoch(String assignorName) {
        joinWithAssignor(assignorName);
        recreateTopic(FIRST_EPOCH);

        assertNewEpochIsRefused();
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);

        joinWithAssignor(assignorName);
        assertThat(commitAsMember(200, FIRST_EPOCH)).isEqualTo(Errors.NONE);
    }

    @Test
    void refusesNewEpochOfKip848MemberAfterUncommittedPosition() {
        int memberEpoch = fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first"))
                .memberEpoch();
        recreateTopic(FIRST_EPOCH);

        assertThat(commitOffset("first", memberEpoch, 200, FIRST_EPOCH)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);
    }

    /** The offset in the first topic is no evidence of the member's position in the second. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesNewEpochAfterUncommittedPositionInSecondDeletedTopic(boolean coordinatorRestarts) {
        joinWithAssignor("range");
        assertThat(commitAsMember(50, 0)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH - 1);
        joinWithAssignor("range");
        recreateTopic(FIRST_EPOCH);
        if (coordinatorRestarts) {
            fixture.restartBroker();
        }

        assertNewEpochIsRefused();
    }

    /** The member has sought to offset 100 after its commit. */
    @Test
    @ExpectedToFail(withExceptions = PromiseViolation.class)
    void refusesNewEpochAfterUncommittedSeek() {
        joinWithAssignor("range");
        assertThat(commitAsMember(50, 0)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH);

        assertNewEpochIsRefused();
    }

    @ParameterizedTest
    @CsvSource({"range, -1", "range, 8", "cooperative-sticky, -1", "cooperative-sticky, 8"})
    void storesLogStartOffsetAfterRecordDeletion(String assignorName, int leaderEpoch) {
        joinWithAssignor(assignorName);
        recreateTopic(FIRST_EPOCH);
        deleteRecords(10);

        assertThat(commitAsMember(500, leaderEpoch)).isNotEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(10L, 0L);
    }

    @Test
    void storesLogStartOffsetForKip848MemberAfterRecordDeletion() {
        int memberEpoch = fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first"))
                .memberEpoch();
        recreateTopic(FIRST_EPOCH);
        deleteRecords(10);

        assertThat(commitOffset("first", memberEpoch, 500, FIRST_EPOCH)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(client.fetchOffsets()).containsExactly(10L, 0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"range", "cooperative-sticky"})
    void acceptsFirstCommitWithNewEpochInTopicWithRetention(String assignorName) {
        joinWithAssignor(assignorName);
        recreateTopic(FIRST_EPOCH, RETENTION_CONFIG);

        assertThat(commitAsMember(500, FIRST_EPOCH)).isEqualTo(Errors.NONE);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(500L);
    }

    @Test
    void acceptsFirstCommitOfKip848MemberInTopicWithRetention() {
        int memberEpoch = fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first"))
                .memberEpoch();
        recreateTopic(FIRST_EPOCH, RETENTION_CONFIG);

        assertThat(commitOffset("first", memberEpoch, 500, FIRST_EPOCH)).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(500L);
    }

    @Test
    void refusesNewEpochAfterOffsetWithoutEpochInTopicWithRetention() {
        joinWithAssignor("range");
        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH, RETENTION_CONFIG);

        assertNewEpochIsRefused();
    }

    /** The member has started at the deleted topic's end, offset 100, without a commit. */
    @Test
    @ExpectedToFail(withExceptions = PromiseViolation.class)
    void refusesNewEpochAfterUncommittedPositionInTopicWithRetention() {
        joinWithAssignor("range");
        recreateTopic(FIRST_EPOCH, RETENTION_CONFIG);

        assertNewEpochIsRefused();
    }

    @Test
    @ExpectedToFail(withExceptions = PromiseViolation.class)
    void resumesAtLogStartOffsetThatIsUnknownAtRefusal() {
        joinWithAssignor("range");
        recreateTopic(FIRST_EPOCH);
        assertThat(commitAsMember(500, NO_EPOCH)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        deleteRecords(10);

        long offset = client.fetchOffsets().getFirst();
        if (offset < 10) {
            throw new PromiseViolation("offset=" + offset + " is below logStartOffset=10");
        }
    }

    @Test
    void keepsAcceptingNewEpochAfterCompactionAndFailover() {
        joinWithAssignor("range");
        assertThat(commitAsMember(100, 0)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH);
        assertThat(commitAsMember(5, FIRST_EPOCH)).isEqualTo(Errors.NONE);
        compactOffsetsLog();
        fixture.failOver();

        assertThat(commitAsMember(6, FIRST_EPOCH)).isEqualTo(Errors.NONE);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(6L);
    }

    /** A static member stays in the group with the subscription of its last JoinGroup, which reports no partition. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void refusesPositionOfStaticMemberThatMissedRebalance(int missedRebalanceCount, boolean coordinatorRestarts) {
        ClassicMember leader = recreateTopicAndRebalanceWithoutStaticMember(missedRebalanceCount);
        if (coordinatorRestarts) {
            fixture.restartBroker();
        }
        rejoinWithLeader(leader, List.of(new TopicPartition("events", 0)));

        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);

        rejoinWithLeader(leader, List.of());
        assertThat(commitAsMember(5, NO_EPOCH)).isEqualTo(Errors.NONE);
    }

    @Test
    void acceptsPositionOfNewOwnerWhileStaticMemberMissesRebalance() {
        ClassicMember leader = recreateTopicAndRebalanceWithoutStaticMember(1);

        assertThat(commitOffset(leader.memberId, leader.generationId, 5, NO_EPOCH))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void refusesNewEpochAfterOffsetWithoutEpochAndCoordinatorRestart() {
        joinWithAssignor("range");
        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH);
        fixture.restartBroker();

        assertNewEpochIsRefused();
    }

    @Test
    void refusesNewEpochAfterOffsetWithoutEpochAndCompactionAndFailover() {
        joinWithAssignor("range");
        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.NONE);
        recreateTopic(FIRST_EPOCH);
        compactOffsetsLog();
        fixture.failOver();

        assertNewEpochIsRefused();
    }

    /** Commits for another group until the log start offset has passed all existing records. */
    private void compactOffsetsLog() {
        OffsetClient otherClient = new OffsetClient(fixture, "audit", "payments", fixture.createTopic("payments", 1));
        OffsetCommitRequestData request = otherClient.createCommit(1, 0);
        request.topics().getFirst().partitions().getFirst().setCommittedMetadata("x".repeat(4_000));
        for (int commitCount = 0; commitCount < 10_000 && fixture.log.startOffset == 0; commitCount++) {
            request.topics().getFirst().partitions().getFirst().setCommittedOffset(commitCount);
            assertThat(fixture.awaitResponse(otherClient.sendCommit(request, 9)))
                    .isEqualTo(Errors.NONE);
        }
        assertThat(fixture.log.startOffset).isPositive();
    }

    /** Returns the new leader, a second member. */
    private ClassicMember recreateTopicAndRebalanceWithoutStaticMember(int rebalanceCount) {
        member.instanceId = "static";
        member.sessionTimeoutMs = 300_000;
        joinCooperatively();
        recreateTopic(FIRST_EPOCH);
        ClassicMember leader = new ClassicMember(fixture, 5);
        leader.syncProtocolName = member.syncProtocolName;
        leader.protocolNames = member.protocolNames;
        leader.assignor = memberId -> List.of(memberId.equals(member.memberId) ? 0 : 1);
        for (int index = 0; index < rebalanceCount; index++) {
            CompletableFuture<List<TopicPartition>> assignment = leader.joinAndSync();
            fixture.simulation.runForMs(30_000);
            fixture.awaitResponse(assignment);
        }
        assertThat(leader.generationId).isEqualTo(member.generationId + rebalanceCount);
        return leader;
    }

    private void rejoinWithLeader(ClassicMember leader, List<TopicPartition> ownedPartitions) {
        member.ownedPartitions = ownedPartitions;
        CompletableFuture<List<TopicPartition>> assignment = member.joinAndSync();
        fixture.awaitResponse(leader.joinAndSync());
        assertThat(fixture.awaitResponse(assignment)).containsExactly(new TopicPartition("events", 0));
    }

    private ClassicMember addCooperativeMember(String... topicNames) {
        ClassicMember addedMember = new ClassicMember(fixture, 5);
        addedMember.syncProtocolName = "cooperative-sticky";
        addedMember.protocolNames = List.of(addedMember.syncProtocolName);
        addedMember.topicNames = List.of(topicNames);
        fixture.simulation.runForMs(1_000);
        addedMember.ownedPartitions = fixture.awaitResponse(addedMember.joinAndSync());
        return addedMember;
    }

    private void migrateToClassic(ClassicMember secondMember, boolean rebalances, boolean coordinatorRestarts) {
        removeKip848Member();
        if (coordinatorRestarts) {
            fixture.restartBroker();
        }
        if (rebalances) {
            CompletableFuture<List<TopicPartition>> secondAssignment = secondMember.joinAndSync();
            joinCooperatively(0);
            fixture.awaitResponse(secondAssignment);
        }
    }

    private void assertNewEpochIsRefused() {
        if (commitAsMember(200, FIRST_EPOCH) == Errors.NONE) {
            throw new PromiseViolation("offset=200 was committed, although the records below offset=100 are unread");
        }
    }

    private void assertRefusalUntilPartitionIsReleased() {
        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(client.fetchOffsets()).containsExactly(0L, 0L);

        joinWithAssignor(member.syncProtocolName);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        fixture.restartBroker();
        assertThat(commitAsMember(5, NO_EPOCH)).isEqualTo(Errors.NONE);
    }

    private void addKip848Member() {
        assertThat(fixture.getHeartbeatError(CoordinatorFixture.createJoin("billing", "other")
                        .setSubscribedTopicNames(List.of("unrelated"))))
                .isEqualTo(Errors.NONE);
    }

    private void removeKip848Member() {
        assertThat(fixture.getHeartbeatError(
                        CoordinatorFixture.createJoin("billing", "other").setMemberEpoch(-1)))
                .isEqualTo(Errors.NONE);
    }

    private void joinCooperatively(int... ownedIndexes) {
        joinWithAssignor("cooperative-sticky", ownedIndexes);
    }

    private void joinWithAssignor(String assignorName, int... ownedIndexes) {
        member.syncProtocolName = assignorName;
        member.protocolNames = List.of(member.syncProtocolName);
        member.ownedPartitions = Arrays.stream(ownedIndexes)
                .mapToObj(index -> new TopicPartition("events", index))
                .toList();
        fixture.awaitResponse(member.joinAndSync());
    }

    /** Applies a DeleteRecords of partition 0 to the metadata. */
    private void deleteRecords(long offset) {
        PartitionId partitionId =
                new PartitionId(fixture.getImage().findTopic("events").id(), 0);
        PartitionState state = fixture.getImage().findPartition(partitionId);
        fixture.applyRecords(List.of(new MetadataRecord.PutPartition(
                partitionId,
                new PartitionState(
                        state.replicas(),
                        List.of(),
                        state.leader(),
                        0,
                        1,
                        state.isr(),
                        null,
                        -1,
                        -1,
                        offset,
                        List.of()))));
    }

    private void recreateTopic(int firstEpoch) {
        recreateTopic(firstEpoch, TopicConfig.DEFAULTS);
    }

    private void recreateTopic(int firstEpoch, TopicConfig config) {
        UUID topicId = new UUID(5, 5 + firstEpoch);
        fixture.deleteTopic("events");
        fixture.applyRecords(List.of(new MetadataRecord.PutTopic(topicId, "events", config, firstEpoch)));
        fixture.applyRecords(CoordinatorFixture.describeTopic(topicId, "events", 2).stream()
                .filter(MetadataRecord.PutPartition.class::isInstance)
                .toList());
    }

    private Errors commitAsMember(long offset, int leaderEpoch) {
        return commitOffset(member.memberId, member.generationId, offset, leaderEpoch);
    }

    private Errors commitOffset(String memberId, int generationId, long offset, int leaderEpoch) {
        OffsetCommitRequestData request =
                client.createCommit(offset, 0).setMemberId(memberId).setGenerationIdOrMemberEpoch(generationId);
        request.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(leaderEpoch);
        return fixture.awaitResponse(client.sendCommit(request, 9));
    }
}
