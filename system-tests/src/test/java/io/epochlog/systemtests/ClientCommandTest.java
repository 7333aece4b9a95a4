package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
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

    @Test
    void consumeCommitsLeaderEpochWhenMaxMessagesEndsInsideABatch() throws Exception {
        String topic = clients.createTopic("partial-batch", 1);
        clients.produceRecords(topic, 100);

        CLUSTER.runCommand("consume", topic, "--group", topic, "--from-beginning", "--max-messages", "7")
                .assertSuccess();

        try (Admin admin = clients.createAdmin()) {
            OffsetAndMetadata committed = admin.listConsumerGroupOffsets(topic)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .get(new TopicPartition(topic, 0));
            assertThat(committed.offset()).isEqualTo(7);
            assertThat(committed.leaderEpoch()).isPresent();
        }
    }

    @Test
    @Tag("long")
    void consumeUntilEndReadsPartitionThatAnotherMemberLeavesUnread() throws Exception {
        String topic = clients.createTopic("shared-end", 2);
        List<LogRecord> records = clients.produceRecords(topic, 100);
        try (KafkaConsumer<String, String> other = clients.createConsumer(
                Map.of("group.id", topic, "group.protocol", "classic", "enable.auto.commit", false))) {
            other.subscribe(List.of(topic));
            waitForAssignment(other, 2);
            try (TestProcess consumer = CLUSTER.createCommand(
                            "consume", topic, "--group", topic, "--from-beginning", "--until-end", "--timeout", "90s")
                    .start()) {
                waitForAssignment(other, 1);
                assertThat(Polling.waitUntil(StockClients.TIMEOUT, () -> hasCommittedOffset(topic)))
                        .isTrue();
                other.unsubscribe();

                assertThat(consumer.waitForExit().assertSuccess().getLines()).hasSameSizeAs(records);
            }
        }
    }

    @Test
    void consumeStartsAtTheEndByDefault() throws Exception {
        String topic = clients.createTopic("default-start", 1);
        clients.produceRecords(topic, 10);

        assertThat(CLUSTER.runCommand("consume", topic, "--group", topic, "--until-end", "--timeout", "90s")
                        .assertSuccess()
                        .output())
                .isEmpty();

        assertThat(clients.fetchCommittedOffsets(topic)).isEqualTo(Map.of(new TopicPartition(topic, 0), 10L));
    }

    @Test
    @Tag("long")
    void idleConsumerCommitsItsStartPositionInARebalance(@TempDir Path directory) throws Exception {
        String topic = clients.createTopic("idle-rebalance", 1);
        clients.produceRecords(topic, 10);
        Path config = Files.writeString(directory.resolve("client.properties"), "metadata.max.age.ms=500");
        try (TestProcess _ = CLUSTER.createCommand(
                        "consume", topic, "--group", topic, "--command-config", config.toString())
                .start()) {
            // Each added partition causes a rebalance once the command has joined its group.
            for (int partitionCount = 2;
                    partitionCount < 40 && !Polling.waitUntil(Duration.ofSeconds(2), () -> hasCommittedOffset(topic));
                    partitionCount++) {
                CLUSTER.runCommandInJvm("topic", "alter", topic, "--partitions=" + partitionCount)
                        .assertSuccess();
            }
            assertThat(clients.fetchCommittedOffsets(topic)).containsEntry(new TopicPartition(topic, 0), 10L);
        }
    }

    @Test
    @Tag("long")
    void groupConsumerReadsARecreatedTopicFromItsStart() throws Exception {
        String topic = clients.createTopic("recreated", 1);
        List<LogRecord> records = clients.produceRecords(topic, 10);
        try (TestProcess consumer = CLUSTER.createCommand("consume", topic, "--group", topic, "--from-beginning")
                .start()) {
            consumer.waitForOutput(records.getLast().value());
            assertThat(Polling.waitUntil(StockClients.TIMEOUT, () -> hasCommittedOffset(topic)))
                    .isTrue();
            CLUSTER.runCommandInJvm("topic", "delete", topic).assertSuccess();
            clients.createTopic(topic, 2);
            for (String partition : List.of("0", "1")) {
                CLUSTER.createCommand("produce", topic, "--partition", partition)
                        .setInput("recreated-" + partition)
                        .run()
                        .assertSuccess();
                consumer.waitForOutput("recreated-" + partition);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"create", "alter"})
    void topicCommandRefusesTwoValuesOfOneSetting(String action) {
        assertThat(CLUSTER.runCommandInJvm(
                                "topic", action, "two-values", "--config=retention.ms=-1", "--config=retention.ms=1")
                        .errorOutput())
                .contains("--config sets retention.ms more than once");
    }

    @Test
    void consumeFailsInsteadOfSkippingToTheEndAfterADeletion() throws Exception {
        String topic = clients.createTopic("deleted-position", 1);
        TopicPartition partition = new TopicPartition(topic, 0);
        clients.produceRecords(topic, 10);
        CLUSTER.runCommand("consume", topic, "--group", topic, "--from-beginning", "--max-messages", "2")
                .assertSuccess();
        try (Admin admin = clients.createAdmin()) {
            admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(5)))
                    .all()
                    .get();
        }

        CLUSTER.runCommand("consume", topic, "--group", topic, "--until-end", "--timeout", "90s")
                .assertFailure(partition + "=2", "outside the log");
        assertThat(clients.fetchCommittedOffsets(topic)).isEqualTo(Map.of(partition, 2L));
    }

    @Test
    @Tag("long")
    void produceSendsABacklogThatTakesLongerThanTheDeliveryTimeout(@TempDir Path directory) throws Exception {
        String topic = clients.createTopic("backlog", 1);
        Path config = Files.writeString(
                directory.resolve("slow.properties"), "batch.size=0\ninterceptor.classes=" + SlowLink.class.getName());
        CLUSTER.createCommand("produce", topic, "--command-config", config.toString())
                .setInput(("x".repeat(1_000) + "\n").repeat(2_000))
                .run()
                .assertSuccess();
        assertThat(clients.readTopic(topic)).hasSize(2_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"request.timeout.ms=20000", "default.api.timeout.ms=4900"})
    void acceptsOneTimeoutAndLatin1Comment(String setting, @TempDir Path directory) throws Exception {
        Path config = Files.writeString(
                directory.resolve("client.properties"), "# M\u00e1laga\n" + setting, StandardCharsets.ISO_8859_1);
        CLUSTER.runCommand("topic", "list", "--command-config", config.toString())
                .assertSuccess();
    }

    @Test
    void failedWriteToStandardOutputFailsTheCommand() {
        new TestProcess("sh", "-c", "\"$@\" >/dev/full", "sh")
                .addArguments(Installation.createCommand("completion").toArray(String[]::new))
                .run()
                .assertFailure("standard output is incomplete");
    }

    private static void waitForAssignment(KafkaConsumer<String, String> consumer, int partitionCount) {
        assertThat(Polling.waitUntil(StockClients.TIMEOUT, () -> {
                    consumer.poll(StockClients.POLL_TIMEOUT);
                    return consumer.assignment().size() == partitionCount;
                }))
                .isTrue();
    }

    private boolean hasCommittedOffset(String groupId) {
        return !assertDoesNotThrow(() -> clients.fetchCommittedOffsets(groupId)).isEmpty();
    }

    /** Limits a producer to 100 records a second, by delaying its network thread. */
    public static final class SlowLink implements ProducerInterceptor<byte[], byte[]> {
        @Override
        public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> record) {
            return record;
        }

        @Override
        public void onAcknowledgement(RecordMetadata metadata, Exception failure) {
            Utils.sleep(10);
        }

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }

    @Test
    void produceFailsIfStandardInputIsClosed(@TempDir Path directory) throws Exception {
        String topic = clients.createTopic("closed-input", 1);
        Path archive = Installation.getHomeDirectory()
                .resolve("target/epochlog-" + System.getProperty("epochlog.version") + ".tar.gz");
        new TestProcess(
                        "sh",
                        "-c",
                        "tar -xzf \"$0\" --strip-components 1 && bin/epochlog \"$@\" <&-",
                        archive.toString())
                .addArguments("produce", topic, "--bootstrap-server", CLUSTER.getBootstrapServers())
                .setWorkingDirectory(directory)
                .setEnvironment("JAVA_HOME", System.getProperty("java.home"))
                .run()
                .assertFailure("0 records were acknowledged");
        assertThat(clients.readTopic(topic)).isEmpty();
    }
}
