package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import io.epochlog.systemtests.history.RecordedLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An operator changes the cluster while a producer and a consumer run, and every record is verified. */
@Tag("long")
class OperationsTest {
    private static final String TOPIC = "events";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;
    private RecordedLoad load;
    private Admin admin;

    @BeforeEach
    void startLoad(@TempDir Path directory) throws Exception {
        cluster = fixture.getCluster();
        admin = cluster.createAdmin();
        load = new RecordedLoad(fixture.getClients(), TOPIC, 12, directory.resolve("history.log"));
    }

    @AfterEach
    void stopLoad() throws IOException {
        load.close();
        admin.close();
    }

    @Test
    void drainsAndRestartsBrokersAndReplacesControllers() throws Exception {
        assertThat(fixture.runCommandInJvm("broker", "drain", "0")
                        .assertSuccess()
                        .output())
                .contains("leads no partition");
        assertThat(describePartitions())
                .allMatch(partition -> partition.leader().id() != 0);
        fixture.runCommandInJvm("broker", "drain", "7").assertFailure("brokerId=7 is not registered");

        for (int brokerId : List.of(0, 1)) {
            cluster.stopNode(brokerId);
            assertThat(Files.readString(cluster.getDirectory().getLogFile(brokerId)))
                    .contains("has handed over");
            load.waitForProgress();
            cluster.startNode(brokerId);
            cluster.waitUntilHealthy();
        }

        cluster.wipeDisk(1000);
        cluster.startCluster();
        // From here on, every metadata change needs the replacement.
        cluster.killNode(1001);
        fixture.allowStoppedNodes();
        fixture.runCommandInJvm("topic", "alter", TOPIC, "--partitions", "3", "--config", "retention.bytes=1")
                .assertFailure("partitionCount=3");
        fixture.runCommandInJvm("topic", "alter", TOPIC, "--partitions", "15", "--config", "retention.ms=86400000")
                .assertSuccess();
        JsonNode settings = fixture.runCommandInJvm("topic", "describe", TOPIC, "--json")
                .assertSuccess()
                .parseJson()
                .get("settings");
        assertThat(settings.get("retention.ms").asText()).isEqualTo("86400000");
        assertThat(settings.get("retention.bytes").asText()).isEqualTo("-1");
        waitUntil(() -> describePartitions().stream()
                .allMatch(partition -> partition.replicas().getFirst().equals(partition.leader())));
        waitUntil(() -> fixture.getClients().readTopic(TOPIC).getLast().partition() == 14);

        load.verifyRecords();
    }

    @Test
    void addsRebalancesAndDecommissionsBrokers() throws Exception {
        StockClients clients = fixture.getClients();
        List<LogRecord> archived = clients.produceRecords(clients.createTopic("archive", 12), 30_000);
        TestProcess.createEpochlog(
                        "cluster",
                        "add-broker",
                        "--data-directory",
                        cluster.getDirectory().root().toString())
                .run()
                .assertSuccess();
        assertThat(fixture.runCommandInJvm("cluster", "rebalance")
                        .assertSuccess()
                        .output())
                .contains("The plan changes");
        assertThat(countReplicas(3)).isZero();

        fixture.runCommandInJvm("cluster", "rebalance", "--execute", "--no-wait", "--throttle", "1KiB")
                .assertSuccess();
        load.waitForProgress();
        JsonNode status = fixture.runCommandInJvm("reassignment", "status", "--json")
                .assertSuccess()
                .parseJson();
        assertThat(status.get("remaining_bytes").asLong()).isGreaterThan(1 << 20);
        fixture.runCommandInJvm("cluster", "rebalance").assertFailure("is moving");
        fixture.runCommandInJvm("reassignment", "cancel").assertSuccess();
        fixture.runCommandInJvm("reassignment", "status", "--wait").assertSuccess();
        assertThat(admin.describeTopics(List.of("archive"))
                        .allTopicNames()
                        .get()
                        .get("archive")
                        .partitions())
                .anyMatch(partition -> partition.replicas().stream().noneMatch(node -> node.id() == 3));

        fixture.runCommandInJvm("cluster", "rebalance", "--execute", "--no-wait")
                .assertSuccess();
        fixture.runCommandInJvm("reassignment", "throttle", "20MiB").assertSuccess();
        fixture.runCommandInJvm("reassignment", "status", "--wait").assertSuccess();
        assertThat(countReplicas(3)).isPositive();
        assertThat(fixture.runCommandInJvm("cluster", "rebalance")
                        .assertSuccess()
                        .output())
                .contains("No move would improve");

        assertThat(fixture.runCommandInJvm("broker", "decommission", "0")
                        .assertSuccess()
                        .output())
                .contains("has no replicas");
        assertThat(countReplicas(0)).isZero();
        fixture.runCommandInJvm("broker", "decommission", "1").assertFailure("replicationFactor=3");
        cluster.stopNode(0);
        fixture.allowStoppedNodes();
        waitUntil(() -> fixture.runCommandInJvm("broker", "list", "--json")
                        .assertSuccess()
                        .parseJson()
                        .size()
                == 3);

        load.verifyRecords();
        assertThat(clients.readTopic("archive")).isEqualTo(archived);
        fixture.runCommandInJvm("cluster", "verify").assertSuccess();
    }

    private long countReplicas(int brokerId) {
        return describePartitions().stream()
                .flatMap(partition -> partition.replicas().stream())
                .map(Node::id)
                .filter(id -> id == brokerId)
                .count();
    }

    private List<TopicPartitionInfo> describePartitions() {
        fixture.refreshBrokerMetadata();
        return admin.describeTopics(List.of(TOPIC))
                .allTopicNames()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .get(TOPIC)
                .partitions();
    }

    private static void waitUntil(BooleanSupplier condition) {
        assertThat(Polling.waitUntil(StockClients.TIMEOUT, condition)).isTrue();
    }
}
