package io.epochlog.groups.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.groups.OffsetClient;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R17: for a group, a hidden topic is neither absent nor its own successor. */
class HiddenTopicOffsetsTest {
    private static final long FIRST_OFFSET = 700;
    private static final long SECOND_END_OFFSET = 900;

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client = new OffsetClient(fixture, "billing", "events", Uuid.ZERO_UUID);

    @BeforeEach
    void createTopic() {
        fixture.createTopic("events", 2);
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 7, 9})
    void answersWithOffsetOfHiddenTopic(int version) {
        client.commitOffset(5, 0);
        fixture.hideTopic("events", FIRST_OFFSET);

        assertThat(client.fetchGroup(version, 0)
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .committedOffset())
                .isEqualTo(5);
    }

    /** An undeletion leaves the partition without an offset, and a successor gives it one. */
    @ParameterizedTest
    @ValueSource(strings = {"undeletion", "recreation", "purge"})
    void withholdsUncommittedPartitionOfHiddenTopicUntil(String outcome) {
        client.commitOffset(5, 0);
        Topic topic = fixture.hideTopic("events", FIRST_OFFSET);
        assertThat(fetchPartitionError(1)).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);
        assertThat(client.fetchGroup(5, 1).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());

        long expectedOffset = switch (outcome) {
            case "undeletion" -> {
                fixture.undeleteTopic(topic, "events");
                yield -1;
            }
            case "recreation" -> {
                createSuccessor();
                yield FIRST_OFFSET;
            }
            default -> {
                fixture.applyRecords(List.of(new MetadataRecord.RemoveTopic(topic.id())));
                yield 0;
            }
        };
        assertThat(fetchPartitionError(1)).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets(1)).containsExactly(expectedOffset);
    }

    @Test
    void uncommittedPartitionOfHiddenTopicDoesNotBlockExistingTopic() {
        assertThat(fetchBesideExistingTopic())
                .allMatch(partition -> partition.errorCode() == 0)
                .extracting(partition -> partition.committedOffset())
                .containsExactly(5L, 0L, -1L);
    }

    @Test
    void withholdsOffsetsWhileRecoveryCanUndoPurge() {
        client.commitOffset(5, 0);
        fixture.addBarrier();
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
        assertThat(fetchPartitionError(0)).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);

        fixture.stabilizeBarrier();
        assertThat(client.fetchOffsets(0)).containsExactly(0L);
    }

    @Test
    void reportsNoOffsetToGroupThatDidNotConsumeHiddenTopic() {
        fixture.hideTopic("events", FIRST_OFFSET);

        assertThat(fetchPartitionError(0)).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets(0)).containsExactly(-1L);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void undeletionAddsNoOffsets(boolean hasCommit, boolean coordinatorIsDown) {
        joinGroup();
        if (hasCommit) {
            commitAsMember();
        }
        if (coordinatorIsDown) {
            fixture.leader.endLeadership();
        }
        fixture.undeleteTopic(fixture.hideTopic("events", FIRST_OFFSET), "events");
        fixture.simulation.runForMs(1_000);
        fixture.restartBroker();

        assertThat(client.fetchOffsets(0, 1)).containsExactly(hasCommit ? 5L : -1L, -1L);
    }

    @Test
    void undeletionOfSuccessorAddsNoOffsetsToGroupThatJoinedIt() {
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
        createSuccessor();
        joinGroup();
        assertThat(client.fetchOffsets(0, 1)).containsExactly(-1L, -1L);
        Topic successor = fixture.hideTopic("events", SECOND_END_OFFSET);
        fixture.simulation.runForMs(1_000);
        fixture.restartBroker();
        fixture.undeleteTopic(successor, "events");

        assertThat(client.fetchOffsets(0, 1)).containsExactly(-1L, -1L);
    }

    @ParameterizedTest
    @CsvSource({"events, false", "events, true", "restored, false"})
    void undeletedSuccessorKeepsFirstOffsetsOfItsPredecessorsGroup(String name, boolean coordinatorIsDown) {
        client.commitOffset(5, 0);
        if (coordinatorIsDown) {
            fixture.leader.endLeadership();
        }
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
        createSuccessor();
        fixture.simulation.runForMs(1_000);
        Topic successor = fixture.hideTopic("events", SECOND_END_OFFSET);
        fixture.simulation.runForMs(1_000);
        fixture.undeleteTopic(successor, name);
        fixture.restartBroker();

        assertThat(new OffsetClient(fixture, "billing", name, Uuid.ZERO_UUID).fetchOffsets(0, 1))
                .containsExactly(FIRST_OFFSET, FIRST_OFFSET);
    }

    @Test
    void undeletionOfSuccessorAddsNoOffsetsIfCoordinatorFailedAtItsDeletion() {
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
        createSuccessor();
        joinGroup();
        fixture.leader.endLeadership();
        fixture.undeleteTopic(fixture.hideTopic("events", SECOND_END_OFFSET), "events");
        fixture.restartBroker();

        assertThat(client.fetchOffsets(0, 1)).containsExactly(-1L, -1L);
    }

    @Test
    void subscribedGroupGetsFirstOffsetsIfCoordinatorMissedBothDeletions() {
        joinGroup();
        fixture.leader.endLeadership();
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
        createSuccessor();
        fixture.undeleteTopic(fixture.hideTopic("events", SECOND_END_OFFSET), "events");
        fixture.restartBroker();

        assertThat(client.fetchOffsets(0, 1)).containsExactly(FIRST_OFFSET, FIRST_OFFSET);
    }

    /** Release 0.4.0 left a marker, and no entry among the hidden offsets. */
    @Test
    void undeletionAddsNoOffsetsAfterDeletionOnEarlierRelease() {
        joinGroup();
        Topic topic = fixture.getImage().findTopic("events");
        long index = fixture.getImage().getIndex() + 1;
        // With another index than its name's, the hidden topic gets no entry either.
        fixture.applyRecords(List.of(
                new MetadataRecord.PutDeletedName("events", FIRST_OFFSET, index),
                new MetadataRecord.PutTopic(
                        topic.id(),
                        "events",
                        topic.config(),
                        0,
                        topic.getUndeleteState().withDeletion(index - 1, 1))));
        fixture.simulation.runForMs(1_000);
        fixture.undeleteTopic(topic, "events");

        assertThat(client.fetchOffsets(0, 1)).containsExactly(-1L, -1L);
    }

    /** Any other answer blocks the existing topic, or skips records of a successor. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void uncommittedPartitionOfHiddenTopicGetsNoOffsetBesideExistingTopic() {
        assertThat(fetchBesideExistingTopic())
                .extracting(partition -> partition.committedOffset())
                .containsExactly(5L, -1L, -1L);
    }

    @Test
    void marksGroupAgainAtDeletionAfterUndeletion() {
        client.commitOffset(5, 0);
        fixture.undeleteTopic(fixture.hideTopic("events", FIRST_OFFSET), "events");
        assertThat(client.fetchOffsets(0, 1)).containsExactly(5L, -1L);
        fixture.hideTopic("events", FIRST_OFFSET);
        createSuccessor();

        assertThat(client.fetchOffsets(0, 1)).containsExactly(FIRST_OFFSET, FIRST_OFFSET);
    }

    private List<OffsetFetchResponseData.OffsetFetchResponsePartition> fetchBesideExistingTopic() {
        fixture.createTopic("orders", 1);
        client.commitOffset(5, 0);
        fixture.hideTopic("events", FIRST_OFFSET);
        OffsetFetchResponseData response = fixture.call(
                new OffsetFetchRequestData()
                        .setGroupId("billing")
                        .setTopics(List.of(
                                new OffsetFetchRequestTopic().setName("events").setPartitionIndexes(List.of(0, 1)),
                                new OffsetFetchRequestTopic().setName("orders").setPartitionIndexes(List.of(0)))),
                7);
        return response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList();
    }

    private void createSuccessor() {
        fixture.createSuccessor("events", 2, 8, FIRST_OFFSET, TopicConfig.DEFAULTS);
    }

    private Errors fetchPartitionError(int partitionIndex) {
        return Errors.forCode(client.fetchGroup(9, partitionIndex)
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .errorCode());
    }

    private int joinGroup() {
        return fixture.callHeartbeat(new ConsumerGroupHeartbeatRequestData()
                        .setGroupId("billing")
                        .setMemberId("first")
                        .setRebalanceTimeoutMs(300_000)
                        .setSubscribedTopicNames(List.of("events"))
                        .setTopicPartitions(List.of()))
                .memberEpoch();
    }

    private void commitAsMember() {
        assertThat(fixture.awaitResponse(client.sendCommit(
                        client.createCommit(5, 0).setMemberId("first").setGenerationIdOrMemberEpoch(joinGroup()), 9)))
                .isEqualTo(Errors.NONE);
    }
}
