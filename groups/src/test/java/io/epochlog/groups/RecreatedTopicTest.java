package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.setting.TopicConfig;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * R12: no group resumes above the first offset of a recreated topic, or without an offset, unless it has read the records below.
 * The deleted topic ends below {@link #FIRST_OFFSET}.
 */
class RecreatedTopicTest {
    private static final int NO_EPOCH = -1;
    private static final int FIRST_EPOCH = 8;
    private static final long FIRST_OFFSET = 500;
    private static final TopicConfig RETENTION_CONFIG = new TopicConfig(Map.of("retention.bytes", "1"));

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client =
            new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 2));
    private final ClassicMember member = new ClassicMember(fixture, 5);

    /** The ways in which a classic member keeps its position through a recreation. */
    enum History {
        EAGER,
        COOPERATIVE,
        STREAMS,
        RETENTION_LIMIT,
        REBALANCE_WITH_CUSTOM_ASSIGNOR,
        TWO_REBALANCES,
        REBALANCE_WITH_OTHER_PARTITION,
        REBALANCE_WHILE_TOPIC_IS_ABSENT,
        UNSUBSCRIBED_WHILE_TOPIC_IS_ABSENT,
        COMMIT_WITH_EPOCH,
        COMMIT_WITHOUT_EPOCH,
        COMPACTION_WHILE_TOPIC_IS_ABSENT,
        COMPACTION_AFTER_CREATION,
        TWO_RECREATIONS,
        EAGER_MIGRATION_TO_KIP848,
        MIGRATION_TO_KIP848,
        REBALANCE_AND_MIGRATION_TO_KIP848,
        IN_KIP848_GROUP,
        REJOIN_AND_MIGRATION_TO_CLASSIC,
        MIGRATION_TO_CLASSIC,
        MIGRATION_WITH_SECOND_OWNER,
        MIGRATION_AND_REBALANCE_WITH_SECOND_OWNER,
        STATIC_MEMBER_MISSES_REBALANCE,
        STATIC_MEMBER_MISSES_TWO_REBALANCES
    }

    static Stream<Arguments> listHistories() {
        return Arrays.stream(History.values())
                .flatMap(history -> Stream.of(Arguments.of(history, false), Arguments.of(history, true)));
    }

    @ParameterizedTest
    @MethodSource("listHistories")
    void classicMemberResumesAtFirstOffset(History history, boolean coordinatorRestarts) {
        runHistory(history);
        if (coordinatorRestarts) {
            fixture.restartBroker();
        }

        assertNoRecordIsSkipped(member.memberId, member.generationId);
        assertThat(member.sendHeartbeat()).isIn(Errors.NONE, Errors.REBALANCE_IN_PROGRESS);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void kip848MemberResumesAtFirstOffset(boolean hasCommitted, boolean hasRetention) {
        int memberEpoch = fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first"))
                .memberEpoch();
        if (hasCommitted) {
            assertThat(commitOffset("first", memberEpoch, 99, NO_EPOCH)).isEqualTo(Errors.NONE);
        }
        recreateTopic(hasRetention ? RETENTION_CONFIG : TopicConfig.DEFAULTS);

        assertNoRecordIsSkipped("first", memberEpoch);
    }

    /** Version 5 has neither leader epochs nor topic IDs. */
    @ParameterizedTest
    @ValueSource(ints = {5, 9})
    void raisesPositionOfConsumerOutsideGroupToFirstOffset(int version) {
        recreateTopic();

        assertThat(fixture.awaitResponse(client.sendCommit(client.createCommit(100, 0), version)))
                .isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(FIRST_OFFSET);
    }

    /** Go clients send epoch 0 where the application sets none. */
    @ParameterizedTest
    @CsvSource({"events, 500", "later, 0"})
    void storesEpochZeroAsNoEpoch(String topicName, long firstOffset) {
        deleteTopic();
        fixture.createSuccessor(topicName, 1, FIRST_EPOCH, firstOffset, TopicConfig.DEFAULTS);
        OffsetClient admin = new OffsetClient(fixture, "billing", topicName, Uuid.ZERO_UUID);

        assertThat(admin.commitOffsetWithEpoch(firstOffset + 5, 0)).isEqualTo(Errors.NONE);
        assertStoredPosition(admin, firstOffset + 5, NO_EPOCH);
    }

    @Test
    void storesNoCommitOfUnknownMember() {
        runHistory(History.EAGER);

        assertThat(commitOffset("unknown", member.generationId, FIRST_OFFSET + 100, NO_EPOCH))
                .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(FIRST_OFFSET, FIRST_OFFSET);
    }

    @Test
    void refusesWholeCommitWithNegativeIndexAndPredecessorEpoch() {
        recreateTopic();
        OffsetCommitRequestData request = client.createCommit(5, 0, -1);
        request.topics().getFirst().partitions().getFirst().setCommittedLeaderEpoch(FIRST_EPOCH);

        fixture.awaitResponse(client.sendCommit(request, 9));

        assertThat(client.fetchOffsets()).isEmpty();
    }

    @Test
    void acceptsPositionOfNewOwnerWhileStaticMemberMissesRebalance() {
        ClassicMember leader = recreateTopicAndRebalanceWithoutStaticMember(1);

        assertNoRecordIsSkipped(leader.memberId, leader.generationId);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void acceptsPositionAfterMigrationWhileAnotherMemberOwnsUnrelatedDeletedTopic(
            boolean rebalancesFirst, boolean coordinatorRestarts) {
        fixture.createTopic("retired", 2);
        joinKip848Group();
        ClassicMember secondMember = addCooperativeMember("events", "retired");
        assertThat(secondMember.ownedPartitions)
                .extracting(TopicPartition::topic)
                .containsOnly("retired");
        fixture.deleteTopicAndRecordName("retired", FIRST_OFFSET);
        migrateToClassic(secondMember, rebalancesFirst, coordinatorRestarts);

        assertThat(commitAsMember(100, NO_EPOCH)).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(100L);
    }

    /** The first check covers a member that rejoins before it commits, as KafkaJS does. */
    private void assertNoRecordIsSkipped(String memberId, int generationId) {
        assertThat(client.fetchOffsets()).containsExactly(FIRST_OFFSET, FIRST_OFFSET);
        for (int leaderEpoch : List.of(NO_EPOCH, 0, FIRST_EPOCH - 1, FIRST_EPOCH)) {
            assertThat(commitOffset(memberId, generationId, 100, leaderEpoch)).isEqualTo(Errors.NONE);
            assertStoredPosition(client, FIRST_OFFSET, NO_EPOCH);
        }
        for (int leaderEpoch : List.of(NO_EPOCH, FIRST_EPOCH)) {
            assertThat(commitOffset(memberId, generationId, FIRST_OFFSET + 5, leaderEpoch))
                    .isEqualTo(Errors.NONE);
            assertStoredPosition(client, FIRST_OFFSET + 5, leaderEpoch);
        }
        fixture.failOver();
        assertThat(client.fetchOffsets()).containsExactly(FIRST_OFFSET + 5, FIRST_OFFSET);
    }

    private static void assertStoredPosition(OffsetClient topicClient, long expectedOffset, int expectedEpoch) {
        var partition =
                topicClient.fetchGroup(9, 0).topics().getFirst().partitions().getFirst();
        assertThat(partition.committedOffset()).isEqualTo(expectedOffset);
        assertThat(partition.committedLeaderEpoch()).isEqualTo(expectedEpoch);
    }

    private void runHistory(History history) {
        if (history == History.STATIC_MEMBER_MISSES_REBALANCE
                || history == History.STATIC_MEMBER_MISSES_TWO_REBALANCES) {
            rejoinWithLeader(
                    recreateTopicAndRebalanceWithoutStaticMember(
                            history == History.STATIC_MEMBER_MISSES_REBALANCE ? 1 : 2),
                    List.of(new TopicPartition("events", 0)));
            return;
        }
        runBeforeDeletion(history);
        deleteTopic();
        switch (history) {
            case REBALANCE_WHILE_TOPIC_IS_ABSENT -> joinCooperatively(0);
            case COMPACTION_WHILE_TOPIC_IS_ABSENT -> {
                compactOffsetsLog();
                fixture.failOver();
            }
            case UNSUBSCRIBED_WHILE_TOPIC_IS_ABSENT -> {
                member.topicNames = List.of();
                joinCooperatively();
                fixture.failOver();
            }
            default -> {}
        }
        fixture.createSuccessor(
                "events",
                2,
                FIRST_EPOCH,
                FIRST_OFFSET,
                history == History.RETENTION_LIMIT ? RETENTION_CONFIG : TopicConfig.DEFAULTS);
        runAfterCreation(history);
    }

    private void runBeforeDeletion(History history) {
        switch (history) {
            case EAGER, EAGER_MIGRATION_TO_KIP848, RETENTION_LIMIT -> joinWithAssignor("range");
            case STREAMS -> joinWithAssignor("stream");
            case REBALANCE_WITH_CUSTOM_ASSIGNOR -> joinWithAssignor("custom");
            case COMMIT_WITH_EPOCH, COMMIT_WITHOUT_EPOCH, COMPACTION_AFTER_CREATION, TWO_RECREATIONS -> {
                joinWithAssignor("range");
                assertThat(commitAsMember(50, history == History.COMMIT_WITH_EPOCH ? 0 : NO_EPOCH))
                        .isEqualTo(Errors.NONE);
                if (history == History.TWO_RECREATIONS) {
                    fixture.deleteTopicAndRecordName("events", 60);
                    fixture.createSuccessor("events", 2, FIRST_EPOCH - 1, 60, TopicConfig.DEFAULTS);
                    joinWithAssignor("range");
                }
            }
            case IN_KIP848_GROUP, REJOIN_AND_MIGRATION_TO_CLASSIC -> {
                joinCooperatively();
                addKip848Member();
            }
            case MIGRATION_TO_CLASSIC, MIGRATION_WITH_SECOND_OWNER, MIGRATION_AND_REBALANCE_WITH_SECOND_OWNER ->
                joinKip848Group();
            default -> joinCooperatively();
        }
    }

    private void runAfterCreation(History history) {
        switch (history) {
            case REBALANCE_WITH_CUSTOM_ASSIGNOR -> joinWithAssignor("custom", 0);
            case TWO_REBALANCES -> {
                joinCooperatively(0);
                fixture.restartBroker();
                joinCooperatively(0);
            }
            case REBALANCE_WITH_OTHER_PARTITION -> joinCooperatively(1);
            case COMPACTION_AFTER_CREATION -> compactOffsetsLog();
            case EAGER_MIGRATION_TO_KIP848 -> addKip848Member();
            case MIGRATION_TO_KIP848, REBALANCE_AND_MIGRATION_TO_KIP848 -> {
                if (history == History.REBALANCE_AND_MIGRATION_TO_KIP848) {
                    joinCooperatively(0);
                }
                addKip848Member();
                joinCooperatively(0);
            }
            case IN_KIP848_GROUP, REJOIN_AND_MIGRATION_TO_CLASSIC -> {
                fixture.simulation.runForMs(1_000);
                joinCooperatively(0);
                if (history == History.REJOIN_AND_MIGRATION_TO_CLASSIC) {
                    runAfterCreation(History.MIGRATION_TO_CLASSIC);
                }
            }
            case MIGRATION_TO_CLASSIC -> {
                removeKip848Member();
                joinCooperatively(0);
            }
            case MIGRATION_WITH_SECOND_OWNER, MIGRATION_AND_REBALANCE_WITH_SECOND_OWNER ->
                migrateToClassic(addCooperativeMember("events"), history != History.MIGRATION_WITH_SECOND_OWNER, false);
            default -> {}
        }
    }

    private void joinKip848Group() {
        addKip848Member();
        fixture.simulation.runForMs(1_000);
        joinCooperatively();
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
        recreateTopic();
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

    private void deleteTopic() {
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
    }

    private void recreateTopic() {
        recreateTopic(TopicConfig.DEFAULTS);
    }

    private void recreateTopic(TopicConfig config) {
        deleteTopic();
        fixture.createSuccessor("events", 2, FIRST_EPOCH, FIRST_OFFSET, config);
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
