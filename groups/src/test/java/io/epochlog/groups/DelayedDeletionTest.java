package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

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

    @Test
    @ExpectedToFail(value = "commit times are kept per topic", withExceptions = AssertionFailedError.class)
    void offsetDeletionIgnoresLaterCommitOfAnotherPartition() {
        OffsetClient sharedClient = new OffsetClient(fixture, "billing", "shared", fixture.createTopic("shared", 2));
        sharedClient.commitOffset(1, 0);
        fixture.abandonRequests();
        sharedClient.commitOffset(2, 1);

        assertThat(deleteOffsets("shared")).isEqualTo(Errors.NONE);
    }

    private OffsetClient createClient(String topicName) {
        return new OffsetClient(fixture, "billing", topicName, fixture.createTopic(topicName, 1));
    }

    private Errors deleteOffsets(String... topicNames) {
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId("billing");
        for (String name : topicNames) {
            request.topics()
                    .add(new OffsetDeleteRequestTopic()
                            .setName(name)
                            .setPartitions(List.of(new OffsetDeleteRequestPartition())));
        }
        return Errors.forCode(fixture.<OffsetDeleteResponseData>call(request, 0).errorCode());
    }
}
