package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.setting.TopicConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedOffsetsTest {
    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client =
            new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 4));

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8, 9, 10})
    void returnsCommitInEveryFetchVersion(int commitVersion) {
        assertThat(fixture.awaitResponse(client.sendCommit(client.createCommit(42, 1), commitVersion)))
                .isEqualTo(Errors.NONE);
        fixture.restartBroker();
        for (int fetchVersion = 1; fetchVersion <= 10; fetchVersion++) {
            List<OffsetFetchResponsePartitions> partitions =
                    client.fetchGroup(fetchVersion, 1, 2).topics().getFirst().partitions();
            assertThat(partitions)
                    .extracting(OffsetFetchResponsePartitions::committedOffset)
                    .containsExactly(42L, -1L);
            assertThat(partitions.getFirst().committedLeaderEpoch())
                    .isEqualTo(commitVersion >= 6 && fetchVersion >= 5 ? OffsetClient.LEADER_EPOCH : -1);
        }
        assertThat(client.fetchGroup(10).topics().getFirst().topicId()).isEqualTo(client.topicId());
    }

    /** H25. */
    @Test
    void answersOnlyOnceTheWholeLogIsCommitted() {
        client.commitOffset(100, 0);
        client.commitOffset(200, 0);
        fixture.failOver();
        fixture.log.highWatermark = fixture.log.endOffset - 1;
        fixture.leader.commitsSuspended = true;
        assertThat(client.fetchGroup(9, 0).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        fixture.leader.commitsSuspended = false;
        assertThat(client.fetchOffsets(0)).containsExactly(200L);
    }

    @Test
    void hidesUncommittedOffsetFromReaders() {
        client.commitOffset(100, 0);
        fixture.leader.commitsSuspended = true;
        CompletableFuture<Errors> commit = client.sendCommit(client.createCommit(200, 0), 9);
        CompletableFuture<OffsetFetchResponseGroup> fetch = client.sendFetch(10, 0);
        fixture.simulation.runForMs(1_000);
        assertThat(commit).isNotDone();
        assertThat(fetch).isNotDone();

        fixture.log.dropUncommittedBatches();
        fixture.failOver();
        assertThat(fixture.awaitResponse(commit)).isEqualTo(Errors.NOT_COORDINATOR);
        assertThat(fixture.awaitResponse(fetch).errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());
        assertThat(client.fetchOffsets(0)).containsExactly(100L);
    }

    /** R10. */
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 10})
    void refusesFetchWithoutConfirmedLeadership(int version) {
        client.commitOffset(100, 0);
        fixture.leader.confirmed = false;
        assertThat(client.fetchGroup(version, 0).errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());
    }

    @Test
    void servesOffsetsWithoutController() {
        fixture.controllerAvailable = false;
        assertThat(client.commitOffset(100, 0)).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets(0)).containsExactly(100L);
    }

    @Test
    void retriesLoadAfterFailedRead() {
        client.commitOffset(100, 0);
        fixture.log.readsFail = true;
        fixture.failOver();
        assertThat(client.fetchGroup(9, 0).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(fixture.leader.unreadableLogReported).isTrue();
        fixture.log.readsFail = false;
        assertThat(client.fetchOffsets(0)).containsExactly(100L);
    }

    /** R12. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recreatedTopicHasNoOffsets(boolean coordinatorMissesDeletion) {
        client.commitOffset(100, 0, 1);
        if (coordinatorMissesDeletion) {
            fixture.leader.endLeadership();
        }
        fixture.deleteTopic("events");
        OffsetClient newClient = new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 4));
        if (coordinatorMissesDeletion) {
            fixture.restartBroker();
        }
        assertThat(newClient.fetchOffsets(0, 1)).containsExactly(-1L, -1L);
        assertThat(newClient.fetchOffsets()).isEmpty();
        assertThat(fixture.awaitResponse(client.sendCommit(client.createCommit(101, 0), 10)))
                .isEqualTo(Errors.UNKNOWN_TOPIC_ID);
        assertThat(client.fetchGroup(10, 0)
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .errorCode())
                .isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());

        newClient.commitOffset(5, 0);
        fixture.restartBroker();
        assertThat(newClient.fetchOffsets(0, 1)).containsExactly(5L, -1L);
    }

    @Test
    void refreshesLaggingMetadataBeforeFetchByName() {
        client.commitOffset(100, 0);
        fixture.unappliedRecords.add(new MetadataRecord.RemoveTopic(
                fixture.getImage().findTopic("events").id()));
        fixture.unappliedRecords.addAll(CoordinatorFixture.describeTopic(new UUID(5, 5), "events", 4));
        assertThat(client.fetchOffsets(0)).containsExactly(-1L);
    }

    @ParameterizedTest
    @CsvSource({"-1, 0, UNKNOWN_TOPIC_OR_PARTITION", "1, 4097, OFFSET_METADATA_TOO_LARGE"})
    void refusesWholeCommitWithOneInvalidPartition(int partitionIndex, int metadataLength, Errors expectedError) {
        client.commitOffset(5, 0);
        OffsetCommitRequestData request = client.createCommit(9, 0, partitionIndex);
        request.topics().getFirst().partitions().getLast().setCommittedMetadata("x".repeat(metadataLength));

        OffsetCommitResponseData response = fixture.call(request, 8);
        assertThat(response.topics().getFirst().partitions())
                .extracting(partition -> Map.entry(partition.partitionIndex(), Errors.forCode(partition.errorCode())))
                .containsExactly(Map.entry(0, expectedError), Map.entry(partitionIndex, expectedError));
        assertThat(client.fetchOffsets()).containsExactly(5L);
    }

    @Test
    void storesOffsetsBesideThatOfAbsentPartition() {
        OffsetCommitResponseData response = fixture.call(client.createCommit(9, 0, 4), 8);

        assertThat(response.topics().getFirst().partitions())
                .extracting(partition -> Map.entry(partition.partitionIndex(), Errors.forCode(partition.errorCode())))
                .containsExactlyInAnyOrder(Map.entry(0, Errors.NONE), Map.entry(4, Errors.UNKNOWN_TOPIC_OR_PARTITION));
        assertThat(client.fetchOffsets()).containsExactly(9L);
    }

    @Test
    void storesOffsetsBesideThoseOfAbsentTopic() {
        OffsetCommitRequestData request = client.createCommit(9, 0);
        request.setTopics(List.of(
                request.topics().getFirst(),
                request.topics().getFirst().duplicate().setName("deleted")));

        OffsetCommitResponseData response = fixture.call(request, 8);
        assertThat(response.topics())
                .extracting(topic -> Map.entry(
                        topic.name(),
                        Errors.forCode(topic.partitions().getFirst().errorCode())))
                .containsExactlyInAnyOrder(
                        Map.entry("events", Errors.NONE), Map.entry("deleted", Errors.UNKNOWN_TOPIC_OR_PARTITION));
        assertThat(client.fetchOffsets()).containsExactly(9L);
    }

    @ParameterizedTest
    @CsvSource({
        "6, 100, 7, OFFSET_OUT_OF_RANGE",
        "10, 100, 7, OFFSET_OUT_OF_RANGE",
        "10, 100, 0, OFFSET_OUT_OF_RANGE",
        "10, 100, 8, NONE",
        "10, 100, -1, NONE",
        "10, 0, 7, NONE"
    })
    void refusesPositionInDeletedTopicOfSameName(int version, long offset, int leaderEpoch, Errors expectedError) {
        fixture.deleteTopic("events");
        fixture.applyRecords(List.of(new MetadataRecord.PutTopic(new UUID(5, 5), "events", TopicConfig.DEFAULTS, 8)));
        fixture.applyRecords(CoordinatorFixture.describeTopic(new UUID(5, 5), "events", 4));
        OffsetCommitRequestData request = client.createCommit(offset, 0, 1);
        request.topics().getFirst().partitions().getLast().setCommittedLeaderEpoch(8);
        request.topics()
                .getFirst()
                .setTopicId(new Uuid(5, 5))
                .partitions()
                .getFirst()
                .setCommittedLeaderEpoch(leaderEpoch);

        assertThat(fixture.awaitResponse(client.sendCommit(request, version))).isEqualTo(expectedError);
        assertThat(client.fetchOffsets(0, 1)).containsExactly(expectedError == Errors.NONE ? offset : -1, offset);
    }

    /** sarama's consumer commits every offset with the epoch that it fetched at its start. */
    @ParameterizedTest
    @CsvSource({"0, -1", "7, -1", "8, 8"})
    void acceptsCommitWithEpochFetchedAfterResetToZero(int resetEpoch, int expectedEpoch) {
        fixture.applyRecords(List.of(new MetadataRecord.PutTopic(new UUID(5, 5), "later", TopicConfig.DEFAULTS, 8)));
        fixture.applyRecords(CoordinatorFixture.describeTopic(new UUID(5, 5), "later", 1));
        OffsetClient consumer = new OffsetClient(fixture, "billing", "later", new Uuid(5, 5));
        assertThat(consumer.commitOffsetWithEpoch(0, resetEpoch)).isEqualTo(Errors.NONE);
        int fetchedEpoch = consumer.fetchGroup(9, 0)
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .committedLeaderEpoch();

        assertThat(consumer.commitOffsetWithEpoch(20, fetchedEpoch)).isEqualTo(Errors.NONE);
        assertThat(consumer.fetchOffsets()).containsExactly(20L);
        assertThat(fetchedEpoch).isEqualTo(expectedEpoch);
    }

    @Test
    void refusesFetchWithMemberEpochButNoMemberId() {
        fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "member"));
        OffsetFetchRequestData request = new OffsetFetchRequestData()
                .setGroups(List.of(new OffsetFetchRequestData.OffsetFetchRequestGroup()
                        .setGroupId("billing")
                        .setMemberEpoch(0)));

        OffsetFetchResponseData response = fixture.call(request, 9);
        assertThat(response.groups().getFirst().errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
        assertThat(fixture.getCount("group_unexpected_errors_total")).isZero();
    }

    /** Authorization replaces the entries' contents, so their number must not reveal whether the topic exists. */
    @ParameterizedTest
    @ValueSource(strings = {"events", "absent"})
    void answersRepeatedPartitionOnce(String topicName) {
        OffsetFetchResponseGroup response =
                new OffsetClient(fixture, "billing", topicName, Uuid.ZERO_UUID).fetchGroup(9, 0, 0);
        assertThat(response.topics().getFirst().partitions()).hasSize(1);
    }

    @Test
    void keepsOffsetsForMonthsDespiteRequestedRetention() {
        fixture.awaitResponse(client.sendCommit(client.createCommit(42, 0).setRetentionTimeMs(1_000), 2));
        fixture.simulation.runForMs(Duration.ofDays(60).toMillis());
        assertThat(client.fetchOffsets(0)).containsExactly(42L);
    }

    @Test
    void deletesOffsetsAndGroupsDurably() {
        client.commitOffset(42, 0, 1);
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId("billing");
        request.topics()
                .add(new OffsetDeleteRequestTopic()
                        .setName("events")
                        .setPartitions(List.of(
                                new OffsetDeleteRequestPartition().setPartitionIndex(0),
                                new OffsetDeleteRequestPartition().setPartitionIndex(9))));
        OffsetDeleteResponseData response = fixture.call(request, 0);
        assertThat(response.topics().find("events").partitions())
                .extracting(partition -> Errors.forCode(partition.errorCode()))
                .containsExactly(Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION);
        fixture.restartBroker();
        assertThat(client.fetchOffsets(0, 1)).containsExactly(-1L, 42L);

        DeleteGroupsResponseData deletion =
                fixture.call(new DeleteGroupsRequestData().setGroupsNames(List.of("billing", "billing", "other")), 2);
        assertThat(deletion.results())
                .extracting(result -> Errors.forCode(result.errorCode()))
                .containsExactly(Errors.NONE, Errors.GROUP_ID_NOT_FOUND);
        fixture.restartBroker();
        assertThat(client.fetchOffsets()).isEmpty();
        assertThat(fixture.<ListGroupsResponseData>call(new ListGroupsRequestData(), 5)
                        .groups())
                .isEmpty();
    }
}
