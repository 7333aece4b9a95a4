package io.epochlog.systemtests.applications;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.TemporaryCluster;
import io.epochlog.systemtests.fixture.ApacheKafka;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** MirrorMaker 2 between Apache Kafka and epochlog. */
@Tag("long")
class MirrorMakerTest {
    /** That of a sink connector, which the default of groups.exclude matches. */
    private static final String GROUP_ID = "connect-billing";

    @AutoClose
    private static TemporaryCluster kafka;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withControllerCount(1));

    @TempDir
    Path directory;

    private final StockClients kafkaClients =
            new StockClients(kafka.getCluster().getBootstrapServers());

    @BeforeAll
    static void startKafka() throws IOException {
        kafka = ApacheKafka.startCluster(Map.of());
    }

    @Test
    void copiesEachRecordOnceWithDefaultsAndIdempotence() throws Exception {
        kafkaClients.createTopic("events", 3);
        String idempotenceSettings =
                ApplicationChecks.readClientSettings("connect.properties").replaceAll("(?m)^(?=\\w)", "epochlog.");
        try (TestProcess mirrorMaker = startMirrorMaker(
                "clusters=kafka,epochlog\nkafka->epochlog.enabled=true\n" + idempotenceSettings, "events")) {
            writeThroughBrokerKills(mirrorMaker, "events", "kafka.events");
            assertCopy(mirrorMaker, kafkaClients, "events", fixture.getClients(), "kafka.events");
        }
    }

    /** The steps of docs/using/migration.md. */
    @Test
    void migratesRecordsSettingsAndConsumerOffsets() throws Exception {
        StockClients target = fixture.getClients();
        kafkaClients.createTopic("usage", 3, Map.of("retention.ms", "172800000", "segment.bytes", "104857600"));
        writeAbortedRecords("usage");
        kafkaClients.produceRecords("usage", 300);
        commitEndOffsets("usage");
        try (TestProcess mirrorMaker =
                startMirrorMaker(ApplicationChecks.readClientSettings("mirror-maker.properties"), "usage")) {
            writeThroughBrokerKills(mirrorMaker, "usage", "usage");
            commitEndOffsets("usage");
            Map<TopicPartition, Long> expectedOffsets = new HashMap<>();
            assertCopy(mirrorMaker, kafkaClients, "usage", target, "usage")
                    .forEach(record ->
                            expectedOffsets.put(new TopicPartition("usage", record.partition()), record.offset() + 1));
            ApplicationChecks.waitForValue(
                    mirrorMaker,
                    () -> assertDoesNotThrow(() -> target.fetchCommittedOffsets(GROUP_ID)),
                    expectedOffsets::equals);
            assertThat(runMigrationCheck("usage").assertSuccess().output()).contains("3 of 3 partitions are copied");
        }
        kafkaClients.produceRecords("usage", 1);
        assertThat(runMigrationCheck("usage").assertExitCode(1).output()).contains("2 of 3 partitions are copied");
        List<LogRecord> laterRecords = target.produceRecords("usage", 100);

        try (KafkaConsumer<String, String> consumer =
                target.createConsumer(Map.of("group.id", GROUP_ID, "auto.offset.reset", "none"))) {
            consumer.subscribe(List.of("usage"));
            assertThat(StockClients.pollRecords(consumer, laterRecords.size())).isEqualTo(laterRecords);
        }
        assertThat(fixture.runCommandInJvm("topic", "describe", "usage")
                        .assertSuccess()
                        .output())
                .containsPattern("\\bretention.ms\\W+172800000");
    }

    @Test
    void copiesRecordsAndRetentionBackToKafka() throws Exception {
        StockClients epochlog = fixture.getClients();
        epochlog.createTopic("logs", 3, Map.of("require.idempotence", "false"));
        try (TestProcess mirrorMaker = startMirrorMaker(
                        ApplicationChecks.readClientSettings("mirror-maker-to-kafka.properties"), "logs");
                KafkaProducer<String, String> producer = epochlog.createProducer(Map.of())) {
            ApplicationChecks.writeThroughBrokerKills(
                    fixture.getCluster(),
                    mirrorMaker,
                    index -> producer.send(new ProducerRecord<>("logs", "key-" + index, "value-" + index)),
                    () -> ApplicationChecks.readCommitted(kafkaClients, "logs").size());
            producer.flush();
            assertCopy(mirrorMaker, epochlog, "logs", kafkaClients, "logs");
        }
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "logs");
        try (Admin admin = kafkaClients.createAdmin()) {
            assertThat(admin.describeConfigs(List.of(topic))
                            .all()
                            .get()
                            .get(topic)
                            .get("retention.ms")
                            .value())
                    .isEqualTo("-1");
        }
    }

    @Test
    void topicWithRefusedSettingIsNotCreatedWithDefaults() throws Exception {
        kafkaClients.createTopic("refused", 1, Map.of("retention.ms", "-1", "file.delete.delay.ms", "120000"));
        kafkaClients.produceRecords("refused", 10);
        try (TestProcess mirrorMaker =
                startMirrorMaker(ApplicationChecks.readClientSettings("mirror-maker.properties"), "refused")) {
            ApplicationChecks.waitForValue(
                    mirrorMaker,
                    () -> mirrorMaker.readErrorOutput().contains("refused=UNKNOWN_TOPIC_OR_PARTITION"),
                    Boolean::booleanValue);

            assertThat(fixture.runCommandInJvm("topic", "list").assertSuccess().output())
                    .doesNotContain("refused");
            assertThat(runMigrationCheck("refused").assertExitCode(1).output())
                    .contains("partition=refused-0 is not copied from offset=0 on");
        }
    }

    private CommandResult runMigrationCheck(String topic) {
        return new TestProcess(
                        Installation.getJavaExecutable(),
                        "-XX:TieredStopAtLevel=1",
                        "-Dlogback.configurationFile=cli-logback.xml",
                        "-cp",
                        Installation.getClassPath(),
                        Installation.getHomeDirectory()
                                .resolve("examples/MigrationCheck.java")
                                .toString(),
                        directory.resolve("mirror-maker.properties").toString(),
                        topic)
                .run();
    }

    private TestProcess startMirrorMaker(String settings, String topic) throws IOException {
        Path settingsFile = Files.writeString(
                directory.resolve("mirror-maker.properties"),
                settings + """
                kafka.bootstrap.servers=%s
                epochlog.bootstrap.servers=%s
                listeners=http://127.0.0.1:0
                topics=%s
                """.formatted(kafkaClients.bootstrapServers(), fixture.getBootstrapServers(), topic));
        return ApacheKafka.createApplication("org.apache.kafka.connect.mirror.MirrorMaker", settingsFile.toString())
                .start();
    }

    /** These are not copied, so the clusters' offsets differ. */
    private void writeAbortedRecords(String topic) {
        try (KafkaProducer<String, String> producer =
                kafkaClients.createProducer(Map.of("transactional.id", "aborting"))) {
            producer.initTransactions();
            producer.beginTransaction();
            IntStream.range(0, 100)
                    .forEach(index -> producer.send(new ProducerRecord<>(topic, "key-" + index, "aborted")));
            producer.flush();
            producer.abortTransaction();
        }
    }

    private void commitEndOffsets(String topic) {
        try (KafkaConsumer<String, String> consumer = kafkaClients.createConsumer(Map.of("group.id", GROUP_ID))) {
            StockClients.readToEnd(
                    consumer,
                    IntStream.range(0, 3)
                            .mapToObj(index -> new TopicPartition(topic, index))
                            .toList());
            consumer.commitSync();
        }
    }

    private void writeThroughBrokerKills(TestProcess mirrorMaker, String sourceTopic, String targetTopic)
            throws Exception {
        try (KafkaProducer<String, String> producer = kafkaClients.createProducer(Map.of())) {
            ApplicationChecks.writeThroughBrokerKills(
                    fixture.getCluster(),
                    mirrorMaker,
                    index -> producer.send(new ProducerRecord<>(sourceTopic, "key-" + index, "value-" + index)),
                    () -> ApplicationChecks.readCommitted(fixture.getClients(), targetTopic)
                            .size());
        }
    }

    /** Returns the target's records, which must equal the source's in partition, order and content. */
    private List<LogRecord> assertCopy(
            TestProcess mirrorMaker, StockClients source, String sourceTopic, StockClients target, String targetTopic) {
        List<String> expectedContent = formatContent(ApplicationChecks.readCommitted(source, sourceTopic));
        List<LogRecord> records = ApplicationChecks.waitForValue(
                mirrorMaker,
                () -> ApplicationChecks.readCommitted(target, targetTopic),
                actual -> Set.copyOf(formatContent(actual)).containsAll(expectedContent));
        assertThat(formatContent(records)).isEqualTo(expectedContent);
        assertThat(mirrorMaker.readErrorOutput())
                .doesNotContain("PolicyViolationException", "InvalidConfigurationException");
        return records;
    }

    private static List<String> formatContent(List<LogRecord> records) {
        return records.stream()
                .map(record -> record.partition() + " " + record.key() + " " + record.value())
                .toList();
    }
}
