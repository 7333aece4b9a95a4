package io.epochlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.broker.BrokerAwaitSafeStopCommand;
import io.epochlog.cli.cluster.ClusterVerifyCommand;
import io.epochlog.cli.health.HealthQuery;
import io.epochlog.cli.health.HealthReport;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.cli.reassignment.RebalancePlan;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.launcher.ClusterHealth;
import io.epochlog.runtime.network.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R17: the only topic is hidden, and broker 3 is not in its ISR. */
final class HiddenTopicTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final String PARTITION_NAME = InMemoryCluster.HIDDEN_NAME + "-0";

    private final InMemoryCluster cluster = new InMemoryCluster();

    @BeforeEach
    void hideTopic() {
        cluster.hidden = true;
    }

    @Test
    void replicaOutOfSyncDegradesHealth() {
        HealthReport report = new HealthQuery(cluster.connectView()).fetchReport(TIMEOUT);

        assertThat(report.cluster().status()).isEqualTo(ClusterHealth.Status.DEGRADED);
        assertThat(report.formatSummary()).contains("partitions of deleted topics (1): " + PARTITION_NAME);
    }

    @Test
    void healthCountsTopicThatIsDeletedDuringTheQuery() {
        cluster.hidden = false;
        ClusterView view = ClusterView.connect(
                (broker, request) -> {
                    cluster.hidden |= request instanceof OperatorRequest.DescribeTopic;
                    return request.equals(new OperatorRequest.DescribeTopic("events"))
                            ? new OperatorResponse.Failure(
                                    ApiError.reportUnknownTopic("events", true).message())
                            : cluster.sendRequest(broker, request);
                },
                List.of(new Endpoint("host", 1)));

        assertThat(new HealthQuery(view).fetchReport(TIMEOUT).underReplicatedDeletedPartitions())
                .containsExactly(PARTITION_NAME);
    }

    @Test
    void onlyBrokerOutsideIsrIsSafeToStop() {
        assertThat(BrokerAwaitSafeStopCommand.findProblem(cluster.connectView(), Set.of(2), TIMEOUT))
                .get()
                .asString()
                .contains(PARTITION_NAME);
        assertThat(BrokerAwaitSafeStopCommand.findProblem(cluster.connectView(), Set.of(3), TIMEOUT))
                .isEmpty();
    }

    @Test
    void verificationComparesReplicas() {
        cluster.logs.get(2).batches[5] = 1;

        assertThat(ClusterVerifyCommand.verifyTopics(cluster.connectView(), List.of())
                        .status())
                .isEqualTo(ClusterVerifyCommand.Status.DIFFERENT);
    }

    @Test
    void shardLimitMovesReplica() {
        cluster.shardCount = 2;
        cluster.shardIndexes = List.of(1, 1, 1);

        assertThat(RebalancePlan.createPlan(cluster.connectView(), 16, Map.of(2, 1))
                        .partitions())
                .extracting(RebalancePlan.PartitionChange::shardsAfter)
                .containsExactly(List.of(1, 0, 1));
    }
}
