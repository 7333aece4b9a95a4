package io.epochlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.broker.BrokerAwaitSafeStopCommand;
import io.epochlog.cli.cluster.ClusterVerifyCommand;
import io.epochlog.cli.cluster.ClusterVerifyCommand.Report;
import io.epochlog.cli.cluster.ClusterVerifyCommand.Status;
import io.epochlog.cli.health.HealthQuery;
import io.epochlog.cli.health.HealthReport;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.cli.reassignment.ReassignmentStatus;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.operator.OperatorRequest.ChecksumRange;
import io.epochlog.kafka.operator.OperatorRequest.DescribeReplicas;
import io.epochlog.kafka.operator.OperatorRequest.DescribeTopic;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.network.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.admin.PartitionReassignment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only topic is deleted after a command has listed it. */
final class DeletedTopicTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final PartitionReassignment MOVE =
            new PartitionReassignment(List.of(1, 2, 3), List.of(3), List.of(1));

    private final InMemoryCluster cluster = new InMemoryCluster();
    private boolean deleted;
    private boolean recreated;
    private boolean deletionConfirmed = true;

    @ParameterizedTest
    @ValueSource(classes = {DescribeTopic.class, DescribeReplicas.class, ChecksumRange.class})
    void verificationOmitsDeletedTopic(Class<?> requestType) {
        assertThat(ClusterVerifyCommand.verifyTopics(deleteTopicBefore(requestType), List.of()))
                .isEqualTo(new Report(Status.IDENTICAL, 0, 0, 0, List.of(), Map.of()));
        assertThat(deleted).isTrue();
    }

    @ParameterizedTest
    @ValueSource(classes = {DescribeTopic.class, DescribeReplicas.class, ChecksumRange.class})
    void verificationOfNamedTopicFails(Class<?> requestType) {
        assertThatThrownBy(() -> ClusterVerifyCommand.verifyTopics(deleteTopicBefore(requestType), List.of("events")))
                .hasMessageContaining("topic=events");
    }

    @ParameterizedTest
    @ValueSource(classes = {DescribeTopic.class, DescribeReplicas.class, ChecksumRange.class})
    void verificationFailsIfNoControllerConfirmsTheDeletion(Class<?> requestType) {
        deletionConfirmed = false;
        assertThatThrownBy(() -> ClusterVerifyCommand.verifyTopics(deleteTopicBefore(requestType), List.of()))
                .hasMessageContaining("no controller answered");
    }

    @Test
    void otherTopicIdInStaleMetadataProvesNoDeletion() {
        deletionConfirmed = false;
        recreated = true;
        Report report = ClusterVerifyCommand.verifyTopics(deleteTopicBefore(DescribeReplicas.class), List.of());
        assertThat(report.status()).isEqualTo(Status.INCOMPLETE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void healthOmitsDeletedTopic(boolean isRecreated) {
        recreated = isRecreated;
        HealthReport report = new HealthQuery(deleteTopicBefore(DescribeReplicas.class)).fetchReport(TIMEOUT);
        assertThat(report.cluster().readOnlyPartitions()).isEmpty();
    }

    @Test
    void deletedTopicDoesNotPreventAStop() {
        assertThat(BrokerAwaitSafeStopCommand.findProblem(
                        deleteTopicBefore(DescribeReplicas.class), Set.of(3), TIMEOUT))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedPartitionIsNotMoving(boolean isRecreated) {
        recreated = isRecreated;
        assertThat(ReassignmentStatus.describeMoves(deleteTopicBefore(DescribeTopic.class), "events", Map.of(1, MOVE)))
                .isEmpty();
    }

    private ClusterView deleteTopicBefore(Class<?> requestType) {
        return ClusterView.connect(
                (broker, request) -> {
                    deleted |= requestType.isInstance(request);
                    OperatorResponse response = cluster.sendRequest(broker, request);
                    return deleted ? removeTopic(response) : response;
                },
                List.of(new Endpoint("host", 1)));
    }

    private OperatorResponse removeTopic(OperatorResponse response) {
        return switch (response) {
            case OperatorResponse.Cluster state ->
                new OperatorResponse.Cluster(
                        deletionConfirmed, state.brokers(), recreated ? state.topicNames() : List.of(), List.of());
            case OperatorResponse.TopicState(Topic topic) ->
                recreated
                        ? new OperatorResponse.TopicState(
                                new Topic(new UUID(2, 2), topic.name(), topic.config(), topic.partitions()))
                        : new OperatorResponse.Failure(ApiError.reportUnknownTopic(topic.name(), deletionConfirmed)
                                .message());
            case OperatorResponse.Replicas _ -> new OperatorResponse.Replicas(List.of());
            case OperatorResponse.WritablePartitions _ -> new OperatorResponse.WritablePartitions(List.of());
            case OperatorResponse.Checksum _ -> new OperatorResponse.RangeUnavailable(0, 0);
            default -> response;
        };
    }
}
