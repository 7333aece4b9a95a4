package io.epochlog.groups.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.groups.OffsetClient;
import io.epochlog.groups.api.DeletedOffset;
import io.epochlog.groups.api.GroupSettings;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R17. */
class RestorableOffsetsTest {
    private static final long FIRST_OFFSET = 700;
    private static final long START_TIME_MS = 1_000_000;

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(
            1,
            new GroupSettings(
                    1, 1_000, 1_800_000, 300, 45_000, 3_000, 500, 1_000_000, 4 << 20, 2, 100, 200_000, 200_000));
    private final OffsetClient client =
            new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 2));

    @BeforeEach
    void commitOffsets() {
        fixture.applyRecords(List.of(
                new MetadataRecord.SetFeatureVersion(FeatureVersion.V4),
                new MetadataRecord.SetRetentionCheckpoint(START_TIME_MS, true)));
        client.commitOffset(5, 0);
        client.commitOffset(6, 1);
    }

    @ParameterizedTest
    @CsvSource({"events, false", "events, true", "restored, false", "restored, true"})
    void returnsOffsetsWithUndeletedTopic(String name, boolean coordinatorIsDown) {
        if (coordinatorIsDown) {
            fixture.leader.endLeadership();
        }
        Topic topic = fixture.hideTopic("events", FIRST_OFFSET);
        if (!coordinatorIsDown) {
            assertThat(client.fetchOffsets(0, 1)).containsExactly(5L, 6L);
            assertThat(client.fetchOffsets()).isEmpty();
        }
        fixture.undeleteTopic(topic, name);
        fixture.restartBroker();

        assertThat(createClient("billing", name).fetchOffsets(0, 1)).containsExactly(5L, 6L);
    }

    @Test
    void keepsOffsetsOfHiddenTopicApartFromThoseOfSuccessor() {
        Topic topic = fixture.hideTopic("events", FIRST_OFFSET);
        fixture.createSuccessor("events", 2, 8, FIRST_OFFSET, TopicConfig.DEFAULTS);
        assertThat(createClient("billing", "events").commitOffset(710, 0)).isEqualTo(Errors.NONE);
        fixture.restartBroker();
        fixture.undeleteTopic(topic, "restored");

        assertThat(createClient("billing", "events").fetchOffsets(0, 1)).containsExactly(710L, FIRST_OFFSET);
        assertThat(createClient("billing", "restored").fetchOffsets(0, 1)).containsExactly(5L, 6L);
        assertThat(createClient("billing", "restored").commitOffset(9, 0)).isEqualTo(Errors.NONE);
        fixture.restartBroker();
        assertThat(createClient("billing", "restored").fetchOffsets(0, 1)).containsExactly(9L, 6L);
    }

    @Test
    void withholdsAbsenceOfOffsetsWhileTopicMayHaveBeenUndeleted() {
        fixture.hideTopic("events", FIRST_OFFSET);
        fixture.controllerAvailable = false;

        assertThat(client.fetchGroup(9, 0).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(createClient("billing", "restored").fetchGroup(9, 0).errorCode())
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(client.fetchGroup(9).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(client.fetchGroup(10).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(createClient("audit", "events").fetchOffsets(0)).containsExactly(-1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"events", "restored"})
    void withholdsOffsetsUntilUndeletionIsStable(String name) {
        Topic topic = fixture.hideTopic("events", FIRST_OFFSET);
        fixture.addBarrier();
        fixture.undeleteTopic(topic, name);
        OffsetClient restoredClient = createClient("billing", name);
        assertThat(restoredClient.fetchGroup(9, 0).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(restoredClient.commitOffset(9, 0)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);

        fixture.stabilizeBarrier();
        assertThat(restoredClient.fetchOffsets(0, 1)).containsExactly(5L, 6L);
    }

    @Test
    void keepsOffsetsIfRecoveryUndoesUndeletion() {
        Topic topic = fixture.hideTopic("events", FIRST_OFFSET);
        MetadataImage stableImage = fixture.addBarrier();
        fixture.undeleteTopic(topic, "restored");
        fixture.recoverMetadata(stableImage);
        fixture.undeleteTopic(topic, "restored");

        assertThat(createClient("billing", "restored").fetchOffsets(0, 1)).containsExactly(5L, 6L);
    }

    @Test
    void keepsOffsetsIfRecoveryUndoesPurgeOfHiddenTopic() {
        Topic topic = fixture.hideTopic("events", FIRST_OFFSET);
        MetadataImage stableImage = fixture.addBarrier();
        fixture.applyRecords(List.of(new MetadataRecord.RemoveTopic(topic.id())));
        fixture.recoverMetadata(stableImage);
        fixture.undeleteTopic(topic, "events");

        assertThat(client.fetchOffsets(0, 1)).containsExactly(5L, 6L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"events", "restored"})
    void keepsOffsetsIfRecoveryUndoesPurgeAndSuccessor(String name) {
        fixture.undeleteTopic(fixture.hideTopic("events", FIRST_OFFSET), name);
        MetadataImage stableImage = fixture.addBarrier();
        fixture.deleteTopicAndRecordName(name, FIRST_OFFSET);
        fixture.createSuccessor(name, 2, 8, FIRST_OFFSET, TopicConfig.DEFAULTS);
        assertThat(createClient("billing", name).commitOffset(FIRST_OFFSET, 0)).isEqualTo(Errors.NONE);
        fixture.recoverMetadata(stableImage);

        assertThat(createClient("billing", name).fetchOffsets(0, 1)).containsExactly(5L, 6L);
    }

    @Test
    void keepsFirstOffsetsIfRecoveryUndoesSuccessor() {
        fixture.hideTopic("events", FIRST_OFFSET);
        MetadataImage stableImage = fixture.addBarrier();
        fixture.createSuccessor("events", 2, 8, FIRST_OFFSET, TopicConfig.DEFAULTS);
        assertThat(client.commitOffset(FIRST_OFFSET, 0)).isEqualTo(Errors.NONE);
        fixture.recoverMetadata(stableImage);
        fixture.createSuccessor("events", 2, 8, FIRST_OFFSET, TopicConfig.DEFAULTS);

        assertThat(client.fetchOffsets(0, 1)).containsExactly(FIRST_OFFSET, FIRST_OFFSET);
    }

    @Test
    void keepsDeletedOffsetsIfRecoveryUndoesPurge() {
        deleteGroup("billing");
        MetadataImage stableImage = fixture.addBarrier();
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
        advanceRetentionTime(1);
        fixture.recoverMetadata(stableImage);

        assertThat(fixture.listDeletedOffsets("billing")).hasSize(2);
    }

    @Test
    void dropsOffsetsOncePurgeIsStable() {
        MetadataImage previousImage = fixture.addBarrier();
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
        fixture.stabilizeBarrier();
        // No recovery undoes a stable purge; here it only shows that the log has dropped the offsets.
        fixture.recoverMetadata(previousImage);

        assertThat(client.fetchOffsets()).isEmpty();
    }

    @Test
    void doesNotReturnDeletedGroupWithItsTopic() {
        Topic topic = fixture.hideTopic("events", FIRST_OFFSET);
        deleteGroup("billing");
        fixture.undeleteTopic(topic, "events");

        assertThat(client.fetchOffsets(0, 1)).containsExactly(-1L, -1L);
        assertThat(fixture.listDeletedOffsets("billing"))
                .extracting(DeletedOffset::offset)
                .containsExactly(5L, 6L);
    }

    @Test
    void keepsFirstOffsetsInSuccessorOfDeletedGroup() {
        fixture.deleteTopicAndRecordName("events", FIRST_OFFSET);
        fixture.createSuccessor("events", 2, 8, FIRST_OFFSET, TopicConfig.DEFAULTS);
        deleteGroup("billing");

        assertThat(client.fetchOffsets(0, 1)).containsExactly(-1L, -1L);
        assertThat(fixture.listDeletedOffsets("billing"))
                .containsExactly(new DeletedOffset("events", 0, 0, -1, ""), new DeletedOffset("events", 1, 0, -1, ""));
    }

    @Test
    void keepsDeletedOffsetsForUndeleteRetention() {
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId("billing");
        request.topics()
                .add(new OffsetDeleteRequestTopic()
                        .setName("events")
                        .setPartitions(List.of(new OffsetDeleteRequestPartition())));
        fixture.call(request, 0);
        assertThat(fixture.listDeletedOffsets("billing")).containsExactly(new DeletedOffset("events", 0, 5, 7, ""));
        deleteGroup("billing");
        fixture.restartBroker();
        assertThat(client.fetchOffsets(0, 1)).containsExactly(-1L, -1L);

        advanceRetentionTime(TimeUnit.HOURS.toMillis(24));
        assertThat(fixture.listDeletedOffsets("billing"))
                .extracting(DeletedOffset::offset)
                .containsExactly(5L, 6L);
        advanceRetentionTime(TimeUnit.HOURS.toMillis(25));
        assertThat(fixture.listDeletedOffsets("billing")).isEmpty();
    }

    /** R15. */
    @Test
    void releasesOldestDeletedOffsetsInsteadOfRefusingCommits() {
        List<String> groupIds =
                IntStream.range(0, 1_000).mapToObj(index -> "group-" + index).toList();
        for (String groupId : groupIds) {
            assertThat(createClient(groupId, "events").commitOffset(7, 0)).isEqualTo(Errors.NONE);
            deleteGroup(groupId);
        }

        assertThat(fixture.listDeletedOffsets(groupIds.getFirst())).isEmpty();
        assertThat(fixture.listDeletedOffsets(groupIds.getLast())).hasSize(1);
    }

    private OffsetClient createClient(String groupId, String topicName) {
        return new OffsetClient(fixture, groupId, topicName, Uuid.ZERO_UUID);
    }

    private void deleteGroup(String groupId) {
        fixture.call(new DeleteGroupsRequestData().setGroupsNames(List.of(groupId)), 2);
    }

    private void advanceRetentionTime(long elapsedMs) {
        fixture.applyRecords(List.of(new MetadataRecord.SetRetentionCheckpoint(START_TIME_MS + elapsedMs, true)));
        fixture.simulation.runForMs(700_000);
    }
}
