package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A deletion does not succeed while a coordinator on brokers 4 to 6 can store commits under the deleted topic's ID. */
class CoordinatorFencingTest {
    private final TestCluster cluster = new TestCluster(7);
    private final ControllerRequest deletion =
            new ControllerRequest.DeleteTopic(cluster.createPartition(1, 2, 3).topicId());
    private final PartitionId offsetsPartitionId = new PartitionId(cluster.createTopicId(), 0);

    @BeforeEach
    void createOffsetsTopic() {
        cluster.sendRequest(new ControllerRequest.CreateTopic(
                offsetsPartitionId.topicId(),
                Topic.OFFSETS_TOPIC_NAME,
                -1,
                -1,
                List.of(List.of(4, 5, 6)),
                Map.of(),
                false));
        cluster.waitUntil(() -> cluster.getPartition(offsetsPartitionId).isEpochStarted());
    }

    @Test
    void deletionFailsWhileReplicasOfOffsetsPartitionAreIsolated() {
        isolateBrokers(4, 5, 6);
        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.TIMED_OUT);

        cluster.simulation.getNetwork().unblockAllLinks();
        cluster.runForMs(5_000);
        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void deletionChangesNothingIfOffsetsPartitionIsAlreadyUnreachable() {
        isolateBrokers(4, 5, 6);
        cluster.runForMs(5_000);

        assertThat(cluster.sendRequest(deletion)).asString().contains("nothing was changed", "[4, 5, 6]");
    }

    @Test
    void deletionWaitsForSuccessorOfIsolatedCoordinator() {
        isolateBrokers(4);

        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.NONE);
        assertThat(cluster.getLeaderId(offsetsPartitionId)).isIn(5, 6);
    }

    @Test
    void deletionSucceedsOnceProcessesOfOffsetsPartitionHaveEnded() {
        cluster.killBrokers(4, 5, 6);

        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.NONE);
    }

    private void isolateBrokers(int... brokerIds) {
        for (int brokerId : brokerIds) {
            TestCluster.CONTROLLER_IDS.forEach(
                    controllerId -> cluster.simulation.getNetwork().partition(brokerId, controllerId));
        }
    }
}
