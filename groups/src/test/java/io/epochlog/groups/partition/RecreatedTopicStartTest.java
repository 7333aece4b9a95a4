package io.epochlog.groups.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.ClassicMember;
import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.groups.OffsetClient;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.setting.TopicConfig;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * R12: a group that has read nothing of a recreated topic resumes at its log start offset. With a lower or negative offset,
 * {@code auto.offset.reset=latest} skips the topic's records.
 */
class RecreatedTopicStartTest {
    private static final String KIP848 = "kip848";
    private static final int NO_EPOCH = -1;
    private static final int FIRST_EPOCH = 8;
    private static final long FIRST_OFFSET = 500;
    private static final long LOG_START_OFFSET = FIRST_OFFSET + 10;

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client =
            new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 2));
    private final OffsetCommitRequestData commit = client.createCommit(0, 0);

    /** KafkaJS commits a negative offset for none. */
    @Test
    void replacesNegativeOffsetAtCommitOfPositionInDeletedTopic() {
        joinGroup("range");
        recreateTopic();

        commitOffset(-1, NO_EPOCH);
        commitOffset(114, NO_EPOCH);

        assertThat(client.fetchOffsets()).containsExactly(FIRST_OFFSET, FIRST_OFFSET);
    }

    @Test
    void replacesNegativeOffsetOfDeletedTopic() {
        joinGroup("range");
        commitOffset(-1, NO_EPOCH);
        recreateTopic();

        assertThat(client.fetchOffsets()).containsExactly(FIRST_OFFSET, FIRST_OFFSET);
    }

    @ParameterizedTest
    @ValueSource(strings = {"range", "cooperative-sticky", KIP848})
    void resumesAtLogStartOffsetIfRecordDeletionPrecedesCoordinatorLoad(String protocolName) {
        joinGroup(protocolName);
        fixture.simulation.runForMs(1_000);
        fixture.leader.endLeadership();
        recreateTopic();
        deleteRecords();
        fixture.restartBroker();

        assertGroupResumesAtLogStartOffset();
    }

    @Test
    void resumesAtLogStartOffsetWithoutCommitAfterRecordDeletion() {
        joinGroup("range");
        recreateTopic();
        deleteRecords();

        assertGroupResumesAtLogStartOffset();
    }

    @Test
    void resumesAtLogStartOffsetIfCommitInDeletedTopicPrecedesRecordDeletion() {
        joinGroup("range");
        recreateTopic();
        commitOffset(FIRST_OFFSET - 1, NO_EPOCH);
        deleteRecords();

        assertGroupResumesAtLogStartOffset();
        fixture.failOver();
        assertGroupResumesAtLogStartOffset();
    }

    /** The deleted topic ended one below {@link #FIRST_OFFSET}. */
    @ParameterizedTest
    @ValueSource(strings = {"range", "cooperative-sticky", KIP848})
    void storesLogStartOffsetAfterRecordDeletion(String protocolName) {
        joinGroup(protocolName);
        recreateTopic();
        deleteRecords();

        for (long offset : List.of(0L, 100L, FIRST_OFFSET - 1)) {
            for (int leaderEpoch : List.of(NO_EPOCH, FIRST_EPOCH - 1, FIRST_EPOCH)) {
                commitOffset(offset, leaderEpoch);
                assertGroupResumesAtLogStartOffset();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {FIRST_OFFSET, FIRST_OFFSET + 1, LOG_START_OFFSET + 1})
    void storesPositionInNewTopicUnchangedAfterRecordDeletion(long offset) {
        recreateTopic();
        deleteRecords();
        commitOffset(offset, FIRST_EPOCH);

        assertThat(client.fetchOffsets()).containsExactly(offset);
    }

    @Test
    void storesOffsetZeroUnchangedInTopicWithoutPredecessor() {
        deleteRecords();
        commitOffset(0, NO_EPOCH);

        assertThat(client.fetchOffsets()).containsExactly(0L);
    }

    private void assertGroupResumesAtLogStartOffset() {
        assertThat(client.fetchOffsets()).containsExactly(LOG_START_OFFSET, FIRST_OFFSET);
    }

    /** {@code protocolName} is a classic assignor or {@link #KIP848}. */
    private void joinGroup(String protocolName) {
        if (protocolName.equals(KIP848)) {
            commit.setMemberId("first")
                    .setGenerationIdOrMemberEpoch(
                            fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first"))
                                    .memberEpoch());
            return;
        }
        ClassicMember member = new ClassicMember(fixture, 5);
        member.syncProtocolName = protocolName;
        member.protocolNames = List.of(protocolName);
        fixture.awaitResponse(member.joinAndSync());
        commit.setMemberId(member.memberId).setGenerationIdOrMemberEpoch(member.generationId);
    }

    private void recreateTopic() {
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
        fixture.createSuccessor("events", 2, FIRST_EPOCH, FIRST_OFFSET, TopicConfig.DEFAULTS);
        fixture.simulation.runForMs(100);
    }

    /** Applies a DeleteRecords of partition 0 to the metadata. */
    private void deleteRecords() {
        PartitionId partitionId =
                new PartitionId(fixture.getImage().findTopic("events").id(), 0);
        PartitionState state = fixture.getImage().findPartition(partitionId);
        fixture.applyRecords(List.of(new MetadataRecord.PutPartition(
                partitionId,
                new PartitionState(
                        state.replicas(),
                        List.of(),
                        state.leader(),
                        state.epoch(),
                        1,
                        state.isr(),
                        null,
                        -1,
                        -1,
                        LOG_START_OFFSET,
                        state.offsetGaps()))));
    }

    private void commitOffset(long offset, int leaderEpoch) {
        commit.topics()
                .getFirst()
                .partitions()
                .getFirst()
                .setCommittedOffset(offset)
                .setCommittedLeaderEpoch(leaderEpoch);
        assertThat(fixture.awaitResponse(client.sendCommit(commit, 9))).isEqualTo(Errors.NONE);
    }
}
