package io.epochlog.cli.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.InMemoryCluster;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.EarlyRelease;
import io.epochlog.runtime.network.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HealthQueryTest {
    private final InMemoryCluster cluster = new InMemoryCluster();

    @Test
    void namesFailedReplicaOfLeaderlessPartition() {
        HealthReport report = fetchReportWithoutFirstBroker();

        assertThat(report.formatSummary()).contains("brokers that elections wait for (1): 1");
        assertThat(report.formatWithCommands("--bootstrap-server host:2"))
                .endsWith("\n  epochlog broker declare-lost 1 --accept-data-loss --bootstrap-server host:2");
    }

    @Test
    void tellsRunningBrokerThatRefusesConnectionsFromFailedOne() {
        assertThat(fetchReportWithoutFirstBroker().unreachableBrokers()).isEmpty();
        cluster.unreachableBrokerIds.add(3);

        HealthReport report = fetchReportWithoutFirstBroker();

        assertThat(report.formatWithCommands(""))
                .contains("brokers that are running, but did not answer this command (1): 3", "client.max.connections")
                .contains("declare-lost 1")
                .doesNotContain("declare-lost 3");
    }

    @Test
    void namesOfflineShardAndItsRemedy() {
        cluster.shardCount = 3;
        cluster.shardIndexes = List.of(2, 2, 2);
        cluster.offlineShardIndexesByBroker = Map.of(3, List.of(2));

        HealthReport report = new HealthQuery(cluster.connectView()).fetchReport(Duration.ofSeconds(1));

        assertThat(report.formatWithCommands("--bootstrap-server host:2"))
                .startsWith("degraded")
                .contains("shards with a failed disk (1): shard 2 of broker 3 with 1 replicas", "restart the broker")
                .endsWith("epochlog cluster rebalance --execute --bootstrap-server host:2");
    }

    @Test
    void bucketProblemOfSeveralBrokersIsListedOnceAndDegradesTheCluster() {
        ClusterView view = ClusterView.connect(
                (broker, request) -> request instanceof OperatorRequest.ListBucketProblems
                        ? new OperatorResponse.BucketProblems(List.of("bucket=events does not exist"))
                        : cluster.sendRequest(broker, request),
                List.of(new Endpoint("host", 2)));

        assertThat(new HealthQuery(view).fetchReport(Duration.ofSeconds(1)).formatWithCommands(""))
                .startsWith("degraded")
                .containsOnlyOnce("bucket=events does not exist")
                .contains("bucket, broker 1: ", "check the object.store.* settings");
    }

    @Test
    void reportsEarlyPurgeOfDeletedData() {
        cluster.lastEarlyRelease = new EarlyRelease(2, "events", 1_000);

        HealthReport report = new HealthQuery(cluster.connectView()).fetchReport(Duration.ofSeconds(1));

        assertThat(report.formatWithCommands(""))
                .contains("deleted data was purged early", "last of topic events, for broker 2");
    }

    @Test
    void omitsReplicaThatIsDeclaredLost() {
        cluster.declaredLostBrokerIds = List.of(1);

        HealthReport report = fetchReportWithoutFirstBroker();

        assertThat(report.awaitedBrokers()).isEmpty();
        assertThat(report.formatWithCommands("--bootstrap-server host:2"))
                .doesNotContain("declare-lost", "elections wait for");
    }

    @Test
    void failedQueryIsNotReportedAsNoSlowBroker() {
        ClusterView view = cluster.connectView();
        cluster.unreachableBrokerIds.addAll(cluster.logs.keySet());

        assertThatThrownBy(view::fetchSlowBrokerIds).hasMessageContaining("no answer");
    }

    @Test
    void printsTheDeclarationForBrokersThatHaveMoved() {
        cluster.movedBrokerIds = List.of(2, 3);

        assertThat(fetchReportWithoutFirstBroker().formatWithCommands("--bootstrap-server host:2"))
                .endsWith("epochlog broker declare-stopped 2 3 --bootstrap-server host:2");
    }

    private HealthReport fetchReportWithoutFirstBroker() {
        ClusterView view = ClusterView.connect(
                (broker, request) -> failFirstBroker(cluster.sendRequest(broker, request)),
                List.of(new Endpoint("host", 2)));
        return new HealthQuery(view).fetchReport(Duration.ofSeconds(1));
    }

    private static OperatorResponse failFirstBroker(OperatorResponse response) {
        return switch (response) {
            case OperatorResponse.Cluster state ->
                new OperatorResponse.Cluster(
                        true,
                        state.brokers().stream()
                                .map(broker -> broker.withLive(broker.identity().brokerId() != 1))
                                .toList(),
                        state.topicNames(),
                        state.hiddenTopicNames());
            case OperatorResponse.TopicState(Topic topic) ->
                new OperatorResponse.TopicState(new Topic(
                        topic.id(),
                        topic.name(),
                        topic.config(),
                        List.of(new PartitionState(
                                List.of(1, 2, 3),
                                List.of(),
                                null,
                                3,
                                1,
                                topic.partitions().getFirst().isr(),
                                null,
                                -1,
                                -1,
                                0,
                                List.of()))));
            default -> response;
        };
    }
}
