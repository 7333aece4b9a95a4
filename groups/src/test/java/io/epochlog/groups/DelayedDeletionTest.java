package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletions that their client abandoned between a commit on {@code earlier} and one on {@code later}. */
class DelayedDeletionTest {
    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client = createClient("earlier");

    @BeforeEach
    void commitAroundAbandonment() {
        client.commitOffset(1, 0);
        fixture.abandonRequests();
        createClient("later").commitOffset(2, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupDeletionKeepsLaterCommit(boolean coordinatorFailsOver) {
        if (coordinatorFailsOver) {
            fixture.failOver();
            assertThat(client.fetchOffsets()).hasSize(2);
        }

        DeleteGroupsResponseData response =
                fixture.call(new DeleteGroupsRequestData().setGroupsNames(List.of("billing")), 2);

        assertThat(Errors.forCode(response.results().find("billing").errorCode()))
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(client.fetchOffsets()).containsExactly(1L, 2L);
    }

    @Test
    void offsetDeletionRemovesNothingIfOneTopicHasLaterCommit() {
        assertThat(deleteOffsets("earlier", "later")).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(client.fetchOffsets()).containsExactly(1L, 2L);

        assertThat(deleteOffsets("earlier")).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(2L);
    }

    /** The client of this deletion of partition 0 still waits. Another commits every 500 ms. */
    @ParameterizedTest
    @CsvSource({"1, NONE, -1", "0, COORDINATOR_LOAD_IN_PROGRESS, 1"})
    void offsetDeletionIgnoresOnlyLaterCommitsOfAnotherPartition(
            int committedIndex, Errors expectedError, long expectedOffset) {
        OffsetClient sharedClient = new OffsetClient(fixture, "billing", "shared", fixture.createTopic("shared", 2));
        sharedClient.commitOffset(1, 0);
        fixture.abandonRequests();
        sharedClient.commitOffset(2, 1);
        fixture.clientAwaitsResponse = true;

        CompletableFuture<Errors> deletion = sendOffsetDeletion("shared");
        while (!deletion.isDone()) {
            fixture.simulation.runForMs(500);
            sharedClient.commitOffset(1, committedIndex);
        }

        assertThat(deletion.join()).isEqualTo(expectedError);
        assertThat(sharedClient.fetchOffsets(0)).containsExactly(expectedOffset);
    }

    private OffsetClient createClient(String topicName) {
        return new OffsetClient(fixture, "billing", topicName, fixture.createTopic(topicName, 1));
    }

    private Errors deleteOffsets(String... topicNames) {
        return fixture.awaitResponse(sendOffsetDeletion(topicNames));
    }

    private CompletableFuture<Errors> sendOffsetDeletion(String... topicNames) {
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId("billing");
        for (String name : topicNames) {
            request.topics()
                    .add(new OffsetDeleteRequestTopic()
                            .setName(name)
                            .setPartitions(List.of(new OffsetDeleteRequestPartition())));
        }
        return fixture.<OffsetDeleteResponseData>send(request, 0)
                .thenApply(response -> Errors.forCode(response.errorCode()));
    }
}
