package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The topic, group, produce and consume commands as separate processes. */
class ClientCommandTest {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final StockClients clients = CLUSTER.getClients();

    @ParameterizedTest
    @ValueSource(strings = {"request.timeout.ms=20000", "default.api.timeout.ms=4900"})
    @Tag("long")
    void acceptsEitherClientTimeoutAlone(String setting, @TempDir Path directory) throws Exception {
        String option = "--command-config=" + Files.writeString(directory.resolve("client.properties"), setting);
        String topic = setting.replace('=', '-');

        CLUSTER.runCommandInJvm("topic", "create", topic, option).assertSuccess();
        CLUSTER.createCommand("produce", topic, option).setInput("a\n").run().assertSuccess();
        assertThat(CLUSTER.runCommand("consume", topic, "--from-beginning", "--max-messages", "1", option)
                        .assertSuccess()
                        .getLines())
                .containsExactly("a");
        CLUSTER.getCluster().waitUntilHealthy();
        CLUSTER.runCommandInJvm("cluster", "health", option).assertSuccess();
    }

    @Test
    @Tag("long")
    void createsListsDescribesAndDeletesTopic() throws Exception {
        CLUSTER.runCommand("topic", "create", "orders", "--partitions", "2", "--config", "retention.ms=86400000")
                .assertSuccess();
        CLUSTER.runCommand("topic", "create", "orders").assertFailure("orders", "exists");
        CLUSTER.runCommand("topic", "create", "orders", "--if-not-exists").assertSuccess();
        CLUSTER.createCommand("produce", "orders", "--partition", "1")
                .setInput("a\nb\n")
                .run()
                .assertSuccess();
        assertThat(CLUSTER.runCommand("topic", "list").assertSuccess().output())
                .containsPattern("orders +2 +3")
                .doesNotContain("__");

        JsonNode topic = CLUSTER.runCommand("topic", "describe", "orders", "--json")
                .assertSuccess()
                .parseJson();
        assertThat(topic.at("/settings/retention.ms").asText()).isEqualTo("86400000");
        assertThat(topic.findValuesAsText("end_offset")).containsExactly("0", "2");
        assertThat(topic.at("/partitions/1/replicas")).hasSize(3);

        CLUSTER.runCommand("topic", "delete", "orders").assertSuccess();
        CLUSTER.runCommand("topic", "describe", "orders").assertFailure("topic 'orders' does not exist");
        CLUSTER.runCommand("produce", "orders").assertFailure("topic 'orders' does not exist");
        CLUSTER.runCommand("topic", "create", "orders", "--replication-factor", "4")
                .assertFailure("3 are available");
    }

    @Test
    void transfersKeysHeadersAndCrlfLines(@TempDir Path directory) throws Exception {
        String topic = clients.createTopic("lines", 1);
        CLUSTER.createCommand(
                        "produce", topic, "--key-separator", "=", "--header", "source=gate", "--compression", "zstd")
                .setInput("a=1\r\n\r\nb=x=\u00e9\nc=")
                .run()
                .assertSuccess();
        assertThat(CLUSTER.runCommand("consume", topic, "--from-beginning", "--until-end", "--key-separator", "|")
                        .assertSuccess()
                        .getLines())
                .containsExactly("a|1", "b|x=\u00e9", "c|");

        Path config = Files.writeString(
                directory.resolve("client.properties"),
                "\r\n bootstrap.servers = " + CLUSTER.getBootstrapServers() + " \r\n");
        JsonNode record = TestProcess.createEpochlog(
                        "consume",
                        topic,
                        "--command-config",
                        config.toString(),
                        "--offset",
                        "1",
                        "--max-messages",
                        "1",
                        "--json")
                .run()
                .assertSuccess()
                .parseJson();
        assertThat(record.get("offset").asLong()).isEqualTo(1);
        assertThat(record.get("value").asText()).isEqualTo("x=\u00e9");
        assertThat(record.at("/headers/0/value").asText()).isEqualTo("gate");
        CLUSTER.runCommand("consume", topic, "--offset", "4").assertFailure("offset=4 is outside 0..3");
    }

    @Test
    void produceStopsAtInvalidLineAndCountsAcknowledgedRecords() throws Exception {
        String topic = clients.createTopic("invalid-lines", 1);
        CLUSTER.createCommand("produce", topic, "--key-separator", ":")
                .setInput("a:1\nb\nc:3\n")
                .run()
                .assertFailure("line 2", "1 records were acknowledged");
        CLUSTER.createCommand("produce", topic)
                .setInput("x".repeat(2_000_000))
                .run()
                .assertFailure("line 1 is longer than max.request.size");
        assertThat(clients.readTopic(topic)).containsExactly(new LogRecord(0, 0, "a", "1"));
    }

    @Test
    void groupCommitsOnlyPrintedRecordsAndReportsLag() throws Exception {
        String topic = clients.createTopic("lag", 3);
        List<String> expectedValues = clients.produceRecords(topic, 100).stream()
                .map(LogRecord::value)
                .toList();
        List<String> values = new ArrayList<>(
                CLUSTER.runCommand("consume", topic, "--group", "lag", "--from-beginning", "--max-messages", "7")
                        .assertSuccess()
                        .getLines());
        assertThat(CLUSTER.runCommand("group", "describe", "lag", "--json")
                        .assertSuccess()
                        .parseJson()
                        .get("total_lag")
                        .asLong())
                .isEqualTo(93);

        values.addAll(CLUSTER.runCommand("consume", topic, "--group", "lag", "--until-end", "--timeout", "90s")
                .assertSuccess()
                .getLines());
        assertThat(values).containsExactlyInAnyOrderElementsOf(expectedValues);
        assertThat(CLUSTER.runCommand("group", "describe", "lag")
                        .assertSuccess()
                        .output())
                .contains("Total lag: 0");
        assertThat(CLUSTER.runCommand("group", "list", "--json")
                        .assertSuccess()
                        .parseJson()
                        .findValuesAsText("group_id"))
                .contains("lag");

        CLUSTER.runCommand("group", "delete", "lag").assertSuccess();
        CLUSTER.runCommand("group", "describe", "lag").assertFailure("group 'lag' does not exist");
    }

    @Test
    @Tag("long")
    void resetOffsetsPreviewsUnlessExecutedAndRefusesActiveGroup() throws Exception {
        String topic = clients.createTopic("reset", 1);
        TopicPartition partition = new TopicPartition(topic, 0);
        List<LogRecord> records = clients.produceRecords(topic, 10);
        try (TestProcess consumer = CLUSTER.createCommand("consume", topic, "--group", "reset", "--from-beginning")
                .start()) {
            consumer.waitForOutput(records.getLast().value());
            CLUSTER.runCommand("group", "reset-offsets", "reset", "--to-earliest", "--execute")
                    .assertFailure("active members");
            CLUSTER.runCommand("group", "delete", "reset").assertFailure("active members");
            consumer.getProcess().destroy();
            consumer.waitForExit();
        }

        assertThat(CLUSTER.runCommand("group", "reset-offsets", "reset", "--to-earliest")
                        .assertSuccess()
                        .output())
                .containsPattern("reset +0 +10 +0")
                .contains("--execute");
        CLUSTER.runCommand("group", "reset-offsets", "reset", "--to-offset", "11", "--execute")
                .assertFailure("offset=11 is outside 0..10");
        assertThat(clients.fetchCommittedOffsets("reset")).isEqualTo(Map.of(partition, 10L));

        CLUSTER.runCommand("group", "reset-offsets", "reset", "--topic", "reset:0", "--shift-by", "-4", "--execute")
                .assertSuccess();
        assertThat(clients.fetchCommittedOffsets("reset")).isEqualTo(Map.of(partition, 6L));
        CLUSTER.runCommand("group", "reset-offsets", "reset", "--to-datetime", "2001-01-01T00:00:00Z", "--execute")
                .assertSuccess();
        assertThat(clients.fetchCommittedOffsets("reset")).isEqualTo(Map.of(partition, 0L));
    }
}
