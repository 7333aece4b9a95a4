package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochlog.launcher.Installation;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The fault actions that run an operator's command. A run deletes its own topics, so another one shows their effect. */
@Tag("long")
class BenchFaultActionTest {
    private static final String TOPIC = "events";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @BeforeEach
    void createTopic() throws Exception {
        fixture.getClients().createTopic(TOPIC, 60);
    }

    @Test
    void drainMovesEveryLeadership() throws Exception {
        assertThat(describePartitions())
                .extracting(TopicPartitionInfo::leader)
                .extracting(Node::id)
                .contains(1);

        runBenchWithFault("drain", 1);

        assertThat(describePartitions())
                .extracting(TopicPartitionInfo::leader)
                .extracting(Node::id)
                .containsOnly(0, 2);
    }

    @Test
    void rebalanceMovesReplicasToAnAddedBroker() throws Exception {
        runBenchWithFault("rebalance", 0);

        assertThat(describePartitions())
                .allMatch(partition -> partition.replicas().size() == 3)
                .flatExtracting(TopicPartitionInfo::replicas)
                .extracting(Node::id)
                .containsOnly(0, 1, 2, 3);
    }

    private void runBenchWithFault(String action, int brokerIndex) {
        Path workload = Installation.getHomeDirectory().resolve("bench/workloads/smoke.properties");
        JsonNode report = fixture.createCommand("bench", "--json", "--workload=" + workload)
                .addArguments("--data-directory="
                        + fixture.getCluster().getDirectory().root())
                .addArguments("--set", "group_protocol=consumer")
                .addArguments("--set", "max_stall_ms=none", "--set", "faults=1:" + action + ":" + brokerIndex)
                .run()
                .assertSuccess()
                .parseJson();

        long acknowledgedCount = report.at("/verification/acknowledged_count").asLong();
        assertThat(acknowledgedCount).isGreaterThan(6_000);
        assertThat(report.at("/verification/delivered_count").asLong()).isEqualTo(2 * acknowledgedCount);
        assertThat(report.at("/faults/0/description").asText()).startsWith(action);
    }

    private List<TopicPartitionInfo> describePartitions() throws Exception {
        fixture.refreshBrokerMetadata();
        try (Admin admin = fixture.getClients().createAdmin()) {
            return admin.describeTopics(List.of(TOPIC))
                    .allTopicNames()
                    .get()
                    .get(TOPIC)
                    .partitions();
        }
    }
}
