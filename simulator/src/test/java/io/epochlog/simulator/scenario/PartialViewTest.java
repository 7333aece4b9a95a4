package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** A broker that cannot see a shard, a tier or its successor does not answer as if it could. */
final class PartialViewTest {
    @Test
    void deposedLeaderDoesNotRefuseAValidDeletionForGood() {
        assertThat(deposeLeader().deleteRecords(11)).isIn("NOT_LEADER_OR_FOLLOWER", KafkaTestClient.DISCONNECTED);
    }

    @Test
    void deposedLeaderReportsNoTieredOffset() {
        assertThat(deposeLeader().listOffset(ListOffsetsRequest.LATEST_TIERED_TIMESTAMP))
                .isIn("NOT_LEADER_OR_FOLLOWER", KafkaTestClient.DISCONNECTED);
    }

    @Test
    void deposedLeaderListsNoTransactions() {
        DescribeProducersRequestData request = new DescribeProducersRequestData();
        request.topics()
                .add(new DescribeProducersRequestData.TopicRequest()
                        .setName(TOPIC_NAME)
                        .setPartitionIndexes(List.of(0)));

        KafkaTestClient client = deposeLeader();

        assertThatThrownBy(() -> client.callApi(request, DescribeProducersResponseData.class))
                .hasMessageContaining("the connection closed");
    }

    @Test
    void leaderThatIsCutOffServesNoRecordOfADeletedTopic() {
        ClusterScenario scenario = startIsolatingLeader();

        assertThat(scenario.callController(B, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID)))
                .isInstanceOf(ControllerReply.Success.class);

        assertThat(scenario.connectClient(A).fetchRecords(0, -1)).doesNotStartWith("offsets=");
    }

    @Test
    void leaderThatIsCutOffDuringAPlannedMoveServesNoDeletedRecord() {
        ClusterScenario scenario = startIsolatingLeader();
        scenario.cluster.sendRequest(B, new ControllerRequest.SetDraining(A, true), _ -> {});
        scenario.awaitLeader(2, B);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 10);

        assertThat(scenario.connectClient(B).deleteRecords(10)).isEqualTo("logStartOffset=10");

        assertThat(scenario.connectClient(A).fetchRecords(0, -1)).doesNotStartWith("offsets=");
    }

    @Test
    void previewCountsDroppedRecords() {
        TieredScenario tiered = startWithDroppedRecords();

        OperatorResponse.Deletions deletions = previewRetention(tiered, "1");
        assertThat(deletions.recordCounts()).containsExactly(Map.entry(TOPIC_NAME, 50L));
        assertThat(deletions.countedIndexes()).containsEntry(TOPIC_NAME, List.of(0));

        deletions = previewRetention(tiered, "3600000");
        assertThat(deletions.recordCounts()).isEmpty();
        assertThat(deletions.countedIndexes()).containsEntry(TOPIC_NAME, List.of(0));
    }

    @Test
    void previewLeavesAPartitionUncountedWithoutTheBucket() {
        TieredScenario tiered = startWithDroppedRecords();
        tiered.bucket.setStopped(true);
        tiered.scenario.getNode(A).kill();
        tiered.scenario.awaitLeader(2, B);
        tiered.scenario.runForMs(1_000);

        OperatorResponse.Deletions deletions = previewRetention(tiered, "1");

        assertThat(deletions.partitionCounts()).containsEntry(TOPIC_NAME, 1);
        assertThat(deletions.countedIndexes()).isEmpty();
    }

    @Test
    void previewOfDefaultsCountsAHiddenTopic() {
        ClusterScenario scenario = new ClusterScenario(
                3, List.of(List.of(A, B, C)), NodeSettings.FIXED_LEADERS, Map.of("undelete.retention.ms", "86400000"));
        scenario.commitRecords(A, 10);
        scenario.callController(A, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID));
        scenario.runForMs(1_000);

        OperatorResponse.Deletions deletions = (OperatorResponse.Deletions) scenario.connectClient(A)
                .callOperator(
                        new OperatorRequest.PreviewSettings(null, Map.of("cleanup.policy", "compact"), List.of()));

        assertThat(deletions.recordCounts()).containsExactly(Map.entry(TOPIC_NAME + "#" + Scenario.TOPIC_ID, 10L));
    }

    @Test
    void offlineShardIsAFailedLogDirectory() {
        ClusterScenario scenario =
                new ClusterScenario(1, 2, 3, List.of(List.of(A, B, C)), NodeSettings.FIXED_LEADERS, Map.of());
        scenario.getNode(C).kill();
        scenario.cluster.setOfflineShards(C, List.of(1));
        scenario.startBrokers(C);

        DescribeLogDirsResponseData response = scenario.connectClient(C)
                .callApi(new DescribeLogDirsRequestData().setTopics(null), DescribeLogDirsResponseData.class);

        assertThat(response.results())
                .extracting(result -> Errors.forCode(result.errorCode()))
                .containsExactly(Errors.NONE, Errors.KAFKA_STORAGE_ERROR);
    }

    /** All replicas know that the ten records are committed. */
    private static ClusterScenario startIsolatingLeader() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 10);
        scenario.runForMs(5_000);
        scenario.partitionNode(A, scenario.cluster.listNodeIds());
        return scenario;
    }

    /** Returns a connection to the old leader, whose successor has committed offset 10. It closes that once it is isolated. */
    private static KafkaTestClient deposeLeader() {
        ClusterScenario scenario = startIsolatingLeader();
        // The election then leaves time for a failed refresh of the metadata, before the old leader stops serving.
        for (int controllerId : scenario.cluster.getControllerIds()) {
            scenario.simulation.getNetwork().unblockLink(A, controllerId);
            scenario.simulation.getNetwork().unblockLink(controllerId, A);
            scenario.simulation.getNetwork().refuseConnections(A, controllerId);
            scenario.simulation.getNetwork().resetConnections(A, controllerId);
        }
        KafkaTestClient client = scenario.connectClient(A);
        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 1);
        return client;
    }

    private static TieredScenario startWithDroppedRecords() {
        TieredScenario tiered = new TieredScenario(TieredScenario.DROPS);
        tiered.produceBatches(5);
        tiered.awaitDrops(A, B, C);
        return tiered;
    }

    private static OperatorResponse.Deletions previewRetention(TieredScenario tiered, String retentionMs) {
        return (OperatorResponse.Deletions) tiered.connectLeader()
                .callOperator(new OperatorRequest.PreviewSettings(
                        TOPIC_NAME, Map.of("retention.ms", retentionMs), List.of()));
    }
}
