package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.MetadataRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

    @Test
    void refusesOnlyTheInvalidPartitionsOfCommit() {
        OffsetCommitRequestData request = client.createCommit(9, -1, 0, 1, 4);
        request.topics().getFirst().partitions().get(2).setCommittedMetadata("x".repeat(5_000));
        OffsetCommitResponseData response = fixture.call(request, 8);
        Map<Integer, Errors> errors = new HashMap<>();
        response.topics()
                .getFirst()
                .partitions()
                .forEach(partition -> errors.put(partition.partitionIndex(), Errors.forCode(partition.errorCode())));
        assertThat(errors)
                .isEqualTo(Map.of(
                        -1,
                        Errors.UNKNOWN_TOPIC_OR_PARTITION,
                        0,
                        Errors.NONE,
                        1,
                        Errors.OFFSET_METADATA_TOO_LARGE,
                        4,
                        Errors.UNKNOWN_TOPIC_OR_PARTITION));
        assertThat(client.fetchOffsets()).containsExactly(9L);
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
