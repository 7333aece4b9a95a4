package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock clients write a compacted topic through the kill of its leader, and then read exactly the latest value of each key. */
@Tag("long")
class CompactedTopicTest {
    private static final String TOPIC = "balances";
    private static final int KEY_COUNT = 300;

    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    /** In the order of the last writes. */
    private static final Map<String, String> EXPECTED_TABLE = new LinkedHashMap<>();

    @BeforeAll
    static void writeAndCompactTopic() throws Exception {
        StockClients clients = FIXTURE.getClients();
        clients.createTopic(
                TOPIC,
                1,
                Map.of(
                        "cleanup.policy",
                        "compact",
                        "max.compaction.lag.ms",
                        "100",
                        "delete.retention.ms",
                        "100",
                        "retention.ms",
                        "1"));
        Random random = new Random(1);
        writeTransactions(random, "gzip");
        writeWithKcat(random, "gzip");
        int leaderId;
        try (Admin admin = clients.createAdmin()) {
            leaderId = admin.describeTopics(List.of(TOPIC))
                    .allTopicNames()
                    .get()
                    .get(TOPIC)
                    .partitions()
                    .getFirst()
                    .leader()
                    .id();
        }
        assertThat(Polling.waitUntil(
                        StockClients.TIMEOUT,
                        () -> FIXTURE.readMetric(leaderId, "storage_compaction_passes_total") > 0))
                .isTrue();
        writeTransactions(random, "gzip");
        FIXTURE.getCluster().killNode(leaderId);
        writeWithKcat(random, "none");
        writeTransactions(random, "none");
        FIXTURE.getCluster().startNode(leaderId);
        FIXTURE.getCluster().waitUntilHealthy();
        List<String> lines = Polling.pollUntil(
                StockClients.TIMEOUT,
                Duration.ofSeconds(1),
                () -> clients.readTopic(TOPIC).stream()
                        .map(record -> record.key() + " " + record.value())
                        .toList(),
                listExpectedLines()::equals);
        assertThat(lines).isEqualTo(listExpectedLines());
    }

    @ParameterizedTest
    @ValueSource(strings = {"read_committed", "read_uncommitted"})
    void javaAndKcatReachTheEndWithOneBatchPerFetch(String isolationLevel) {

        try (KafkaConsumer<String, String> consumer = FIXTURE.getClients()
                .createConsumer(Map.of("isolation.level", isolationLevel, "max.partition.fetch.bytes", 1))) {
            List<TopicPartition> partitions = List.of(new TopicPartition(TOPIC, 0));
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            assertThat(StockClients.readToEnd(consumer, partitions))
                    .extracting(record -> record.key() + " " + record.value())
                    .isEqualTo(listExpectedLines());
        }
        assertThat(createKcat(
                                "-C",
                                "-e",
                                "-f",
                                "%k %s\\n",
                                "-X",
                                "check.crcs=true",
                                "-X",
                                "fetch.message.max.bytes=1",
                                "-X",
                                "isolation.level=" + isolationLevel)
                        .run()
                        .assertSuccess()
                        .getLines())
                .isEqualTo(listExpectedLines());
    }

    @Test
    void kafkaJsReadsEveryKey() {
        try (TestProcess consumer = ClientProgram.KAFKAJS
                .createProcess("consume", FIXTURE.getBootstrapServers(), TOPIC)
                .start()) {
            consumer.waitForOutput(listExpectedLines().getLast());
            assertThat(consumer.readOutput().lines().map(line -> line.split(" ", 3)[2]))
                    .isEqualTo(listExpectedLines());
        }
    }

    /** T22. */
    @Test
    void replicasHaveEqualRecords() {
        // The last record, an abort marker, never expires.
        String expected = "All replicas are identical: 1 partitions, " + (EXPECTED_TABLE.size() + 1) + " records";
        CommandResult result = Polling.pollUntil(
                StockClients.TIMEOUT,
                Duration.ofSeconds(1),
                () -> FIXTURE.runCommandInJvm("cluster", "verify", "--topic", TOPIC),
                report ->
                        report.output().startsWith(expected) || report.output().contains("differs"));
        assertThat(result.assertSuccess().output()).startsWith(expected);
    }

    /** Aborts every third transaction, including the last. */
    private static void writeTransactions(Random random, String compression) {
        try (KafkaProducer<String, String> producer = FIXTURE.getClients()
                .createProducer(Map.of("transactional.id", "writer", "compression.type", compression))) {
            producer.initTransactions();
            for (int transaction = 1; transaction <= 30; transaction++) {
                boolean commits = transaction % 3 != 0;
                producer.beginTransaction();
                for (int index = 0; index < 20; index++) {
                    String key = "key-" + random.nextInt(KEY_COUNT);
                    String value = random.nextInt(5) == 0 ? null : "java-" + random.nextInt();
                    producer.send(new ProducerRecord<>(TOPIC, key, value));
                    if (commits) {
                        recordWrite(key, value);
                    }
                }
                producer.flush();
                if (commits) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                }
            }
        }
    }

    private static void writeWithKcat(Random random, String compression) {
        StringBuilder input = new StringBuilder();
        for (int index = 0; index < KEY_COUNT; index++) {
            String key = "key-" + random.nextInt(KEY_COUNT);
            String value = random.nextInt(5) == 0 ? null : "kcat-" + random.nextInt();
            recordWrite(key, value);
            input.append(key).append(':').append(Objects.toString(value, "")).append('\n');
        }
        createKcat("-P", "-K", ":", "-Z", "-z", compression, "-X", "enable.idempotence=true")
                .setInput(input.toString())
                .run()
                .assertSuccess();
    }

    private static void recordWrite(String key, String value) {
        EXPECTED_TABLE.remove(key);
        if (value != null) {
            EXPECTED_TABLE.put(key, value);
        }
    }

    private static List<String> listExpectedLines() {
        return EXPECTED_TABLE.entrySet().stream()
                .map(entry -> entry.getKey() + " " + entry.getValue())
                .toList();
    }

    private static TestProcess createKcat(String... arguments) {
        return new TestProcess(
                        ExternalPrograms.requireProgram("kcat"),
                        "-F",
                        "/dev/null",
                        "-b",
                        FIXTURE.getBootstrapServers(),
                        "-t",
                        TOPIC)
                .addArguments(arguments);
    }
}
