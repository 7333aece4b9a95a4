package io.epochlog.systemtests.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.StockClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Metrics, config/monitoring, {@code cluster health} and {@code cluster top}, on a cluster with one lagging group. */
class MonitoringTest {
    private static final Path CONFIG_DIRECTORY = Installation.getHomeDirectory().resolve("config/monitoring");
    private static final String TOPIC = "events";
    private static final String GROUP_ID = "größe\"} 1\nforged_metric 2\\";
    private static final int LAG = 70;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final LocalCluster cluster = CLUSTER.getCluster();

    @TempDir
    Path directory;

    @BeforeAll
    static void createLaggingGroup() throws Exception {
        StockClients clients = CLUSTER.getClients();
        clients.produceRecords(clients.createTopic(TOPIC, 1), 100);
        try (Admin admin = clients.createAdmin()) {
            admin.alterConsumerGroupOffsets(
                            GROUP_ID, Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(100 - LAG)))
                    .all()
                    .get();
        }
    }

    @AfterEach
    void restoreCluster() {
        cluster.startCluster();
        CLUSTER.runCommandInJvm("cluster", "health", "--wait", "90s").assertSuccess();
    }

    @Test
    void catalogListsExactlyTheExportedMetrics() throws IOException {
        Set<String> exportedRows = new TreeSet<>();
        Polling.waitUntil(StockClients.TIMEOUT, () -> {
            cluster.getSpec().listNodes().forEach(node -> exportedRows.addAll(fetchCatalogRows(node)));
            return exportedRows.contains("`group_committed_offset` | gauge")
                    && exportedRows.contains("`partition_high_watermark` | gauge");
        });

        List<String> documentedRows =
                Files.readAllLines(Installation.getHomeDirectory().resolve("docs/reference/metrics.md")).stream()
                        .filter(line -> line.matches("\\| `\\w+` \\| (counter|gauge|histogram) \\| .+"))
                        .map(line -> line.replaceFirst("\\| (\\S+ \\| \\w+) .*", "$1"))
                        .toList();

        assertThat(documentedRows)
                .as("the catalog in docs/reference/metrics.md")
                .containsExactlyInAnyOrderElementsOf(exportedRows);
    }

    @Test
    @Tag("long")
    void everyQueryHasDataAndAlertsFire() throws IOException {
        try (PrometheusServer prometheus =
                new PrometheusServer(CONFIG_DIRECTORY, cluster.getSpec().listNodes(), directory)) {
            checkDashboard(prometheus);
            assertThat(prometheus.fetchRules()).hasSizeGreaterThan(10);
            for (JsonNode rule : prometheus.fetchRules()) {
                String query = rule.get("query").asText();
                String measurement = query.replaceFirst(" (==|<|>) [0-9.]+$", "");
                assertThat(measurement).as("a query without its threshold").isNotEqualTo(query);
                prometheus.waitForSeries(measurement);
            }
            prometheus.waitForSeries("ALERTS{alertname='EpochlogGroupBehind'}");
            assertThat(prometheus.runQuery("ALERTS{severity='critical', alertstate='firing'}"))
                    .isEmpty();

            cluster.killNode(cluster.getControllers().getFirst().id());
            List.of(1, 2).forEach(cluster::killNode);

            prometheus.waitForSeries("ALERTS{alertname='EpochlogPartitionsBelowMinIsr', alertstate='firing'}");
            prometheus.waitForSeries("ALERTS{alertname='EpochlogControllerFailed'}");
            prometheus.waitForResult("ALERTS{alertname='EpochlogNodeDown'}", result -> result.size() == 3);
            cluster.killNode(0);
            prometheus.waitForSeries("ALERTS{alertname='EpochlogPartitionsOffline'}");
            cluster.killNode(cluster.getControllers().getLast().id());
            prometheus.waitForSeries("ALERTS{alertname='EpochlogNoActiveController'}");
            assertThat(prometheus.fetchRules()).allSatisfy(rule -> {
                assertThat(rule.get("health").asText()).isEqualTo("ok");
                assertThat(rule.get("alerts").toString()).doesNotContain("error expanding template");
            });

            cluster.startCluster();
            prometheus.waitForResult("ALERTS{severity='critical'}", JsonNode::isEmpty);
        }
    }

    @Test
    @Tag("long")
    void healthReportsFailedControllers() {
        JsonNode controllers = CLUSTER.runCommandInJvm("cluster", "health", "--wait", "--json")
                .assertSuccess()
                .parseJson()
                .get("controllers");
        int activeId = controllers.get("active_id").asInt();
        assertThat(controllers.get("controller_ids")).hasSize(3);

        cluster.killNode(activeId);
        waitForDegradedHealth("2 of 3 in the quorum", "failed: " + activeId);

        cluster.killNode(activeId == 1000 ? 1001 : 1000);
        waitForDegradedHealth("no active controller");
    }

    @Test
    void topShowsBrokersTopicsAndLag() {
        JsonNode frame = CLUSTER.runCommand("cluster", "top", "--count", "1", "--interval", "100ms", "--json")
                .assertSuccess()
                .parseJson();

        assertThat(frame.get("brokers")).hasSize(3);
        assertThat(frame.at("/topics/0/name").asText()).isEqualTo(TOPIC);
        assertThat(frame.at("/groups/0/lag").asInt()).isEqualTo(LAG);
    }

    private static void checkDashboard(PrometheusServer prometheus) throws IOException {
        List<String> queries = new ObjectMapper()
                .readTree(CONFIG_DIRECTORY.resolve("dashboard.json").toFile()).findValuesAsText("expr").stream()
                        .map(query -> query.replace("$job", "epochlog").replace("$__rate_interval", "1m"))
                        .toList();
        assertThat(queries).hasSizeGreaterThan(20).allSatisfy(prometheus::waitForSeries);
        String lagQuery = queries.stream()
                .filter(query -> query.contains("group_committed_offset"))
                .findFirst()
                .orElseThrow();
        JsonNode lag = prometheus.waitForSeries(lagQuery).get(0);
        assertThat(lag.at("/metric/group").asText()).isEqualTo(GROUP_ID);
        assertThat(lag.at("/value/1").asInt()).isEqualTo(LAG);
        assertThat(prometheus.runQuery("forged_metric")).isEmpty();
    }

    private static void waitForDegradedHealth(String... expectedParts) {
        CommandResult result = Polling.pollUntil(
                StockClients.TIMEOUT,
                StockClients.POLL_TIMEOUT,
                () -> CLUSTER.runCommandInJvm("cluster", "health"),
                health -> health.exitCode() == 3 && Stream.of(expectedParts).allMatch(health.output()::contains));
        assertThat(result.assertExitCode(3).output()).contains(expectedParts);
    }

    private static List<String> fetchCatalogRows(NodeSpec node) {
        return PrometheusServer.fetchText(node.host() + ":" + node.metricsPort(), "/metrics")
                .lines()
                .filter(line -> line.startsWith("# TYPE epochlog_"))
                .map(line -> line.replaceFirst("# TYPE epochlog_(\\w+) (\\w+)", "`$1` | $2"))
                .toList();
    }
}
