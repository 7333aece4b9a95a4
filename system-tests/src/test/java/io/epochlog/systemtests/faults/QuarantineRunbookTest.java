package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochlog.launcher.ClusterDirectory;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The runbook of docs/operating/recovery.md. Two partitions each lose offsets 3 to 7, of which a group has committed two. */
@Tag("long")
class QuarantineRunbookTest {
    private static final String TOPIC = "charges";
    private static final List<TopicPartition> PARTITIONS =
            List.of(new TopicPartition(TOPIC, 0), new TopicPartition(TOPIC, 1));

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void forcesListsAndRestores(@TempDir Path copyDirectory) throws Exception {
        fixture.getClients().createTopic(TOPIC, 2);
        produceRecords(0, 3);
        commitOffset(1);
        control.verifyReplicas();
        fixture.getCluster().killNode(0);
        produceRecords(3, 8);
        commitOffset(2);
        control.killTogether(List.of(1, 2));
        control.startBroker(0);

        control.runCommand("partition", "force-election", "--all").assertFailure("--accept-data-loss");
        JsonNode elected = runJsonCommand("partition", "force-election", "--all", "--broker=0", "--accept-data-loss");
        assertThat(elected.findValuesAsText("topic")).containsOnly(TOPIC);
        assertThat(elected.findValuesAsText("leader")).containsOnly("0");
        elected =
                runJsonCommand("partition", "force-election", "__consumer_offsets", "--broker=0", "--accept-data-loss");
        assertThat(elected.findValuesAsText("leader")).containsOnly("0");
        assertThat(control.runCommand("quarantine", "restore", "--execute")
                        .assertExitCode(3)
                        .output())
                .contains("broker 1 is down");
        fixture.getCluster().startCluster();
        assertThat(fixture.getClients().fetchCommittedOffsets("billing").values())
                .as("the offsets topic was forced back too")
                .containsOnly(1L);
        commitOffset(5);
        assertThat(fixture.runCommand("consume", TOPIC, "--from-beginning", "--until-end")
                        .assertSuccess()
                        .getLines())
                .hasSize(6);
        produceRecords(8, 9);

        checkListing();
        Path copy = moveQuarantinedFiles(copyDirectory);
        assertThat(TestProcess.createEpochlog("log", "dump", "--records", "--quarantine=" + copy)
                        .run()
                        .assertSuccess()
                        .output())
                .contains(
                        "offset=7 timestamp=1007 key=\"key-7\" value=\"value-7\" headers=[{\"key\":\"index\",\"value\":\"7\"}");
        checkRestoration(copy);
        checkCountsExcludeGaps();
    }

    @Test
    void restoresFromQuarantinedWalFiles() throws Exception {
        fixture.getClients().createTopic(TOPIC, 2);
        produceRecords(0, 3);
        control.verifyReplicas();
        fixture.getCluster().killNode(0);
        produceRecords(3, 8);
        control.killTogether(List.of(1, 2));
        ClusterDirectory directory = fixture.getCluster().getDirectory();
        Path quarantine = Files.createDirectories(directory.getDataDirectory(0).resolve("quarantine"));
        try (Stream<Path> files = Files.list(directory.getDataDirectory(1).resolve("wal"))) {
            for (Path file : files.toList()) {
                Files.move(file, quarantine.resolve("recovery-1." + file.getFileName()));
            }
        }
        List.of(1, 2).forEach(fixture.getCluster()::wipeDisk);
        control.startBroker(0);
        runJsonCommand("partition", "force-election", "--all", "--broker=0", "--accept-data-loss");
        fixture.getCluster().startCluster();

        assertThat(runJsonCommand("quarantine", "restore", "--execute").findValuesAsText("missing_count"))
                .containsExactly("5", "5");
        for (TopicPartition partition : PARTITIONS) {
            assertThat(readRecords(partition))
                    .isEqualTo(IntStream.range(0, 8)
                            .mapToObj(index -> createRecord(partition, index))
                            .toList());
        }
    }

    private void checkListing() {
        JsonNode partitions = runJsonCommand("quarantine", "list", TOPIC).get("partitions");
        assertThat(partitions).hasSize(2).allSatisfy(partition -> {
            assertThat(partition.at("/gaps/0/start_offset").asLong()).isEqualTo(3);
            assertThat(partition.get("removed_ranges").findValuesAsText("start_offset"))
                    .startsWith("3");
            assertThat(partition.get("removed_ranges").findValuesAsText("end_offset"))
                    .endsWith("8");
            assertThat(partition.get("files")).hasSize(2);
            assertThat(partition.get("groups"))
                    .hasToString("[{\"group_id\":\"billing\",\"committed_offset\":5,\"position\":\"DIVERGED\"}]");
        });
    }

    private void checkRestoration(Path copy) {
        assertThat(runJsonCommand("quarantine", "restore", "--file=" + copy).findValuesAsText("missing_count"))
                .containsExactly("5", "5");
        try (TestProcess first = fixture.createCommand("quarantine", "restore", "--execute", "--file=" + copy)
                        .start();
                TestProcess second = fixture.createCommand("quarantine", "restore", "--execute", "--file=" + copy)
                        .start()) {
            first.waitForExit().assertSuccess();
            second.waitForExit().assertSuccess();
        }
        assertThat(runJsonCommand("quarantine", "restore", "--execute", "--file=" + copy)
                        .findValuesAsText("restored_count"))
                .containsExactly("5", "5");

        for (TopicPartition partition : PARTITIONS) {
            assertThat(readRecords(partition))
                    .isEqualTo(IntStream.of(0, 1, 2, 8, 3, 4, 5, 6, 7)
                            .mapToObj(index -> createRecord(partition, index))
                            .toList());
        }
    }

    private String scrapeBrokers() throws IOException {
        StringBuilder text = new StringBuilder();
        for (NodeSpec broker : fixture.getCluster().getBrokers()) {
            try (InputStream input = URI.create("http://" + broker.host() + ":" + broker.metricsPort() + "/metrics")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY)
                    .getInputStream()) {
                text.append(new String(input.readAllBytes(), StandardCharsets.UTF_8));
            }
        }
        return text.toString();
    }

    private void checkCountsExcludeGaps() throws IOException {
        assertThat(scrapeBrokers())
                .containsPattern("partition_high_watermark\\{partition=\"0\",topic=\"charges\"} 9(\\.0)?\n")
                .containsPattern(
                        "group_committed_offset\\{group=\"billing\",partition=\"0\",topic=\"charges\"} 3(\\.0)?\n");
        assertThat(runJsonCommand("group", "describe", "billing")
                        .get("total_lag")
                        .asLong())
                .isEqualTo(12);
        assertThat(runJsonCommand("cluster", "top", "--count=1", "--interval=100ms")
                        .at("/groups/0/lag")
                        .asLong())
                .isEqualTo(12);
        assertThat(runJsonCommand("group", "reset-offsets", "billing", "--shift-by=-1")
                        .findValuesAsText("new_offset"))
                .containsExactly("2", "2");
        assertThat(runJsonCommand("group", "reset-offsets", "billing", "--to-datetime=1970-01-01T00:00:01.008Z")
                        .at("/partitions/0/new_offset")
                        .asLong())
                .isEqualTo(fixture.getClients().readTopic(TOPIC).get(3).offset());
        control.verifyReplicas();
        assertThat(runJsonCommand("cluster", "verify", "--topic", TOPIC)
                        .get("compared_record_count")
                        .asLong())
                .isEqualTo(18);
        assertThat(fixture.runCommand("consume", TOPIC, "--group=billing", "--until-end")
                        .assertSuccess()
                        .getLines())
                .hasSize(12);
    }

    /** Moves the files of partition 1 off the brokers, and returns the one copy that remains. */
    private Path moveQuarantinedFiles(Path copyDirectory) throws IOException {
        List<Path> copies = new ArrayList<>();
        for (int brokerId : List.of(1, 2)) {
            try (Stream<Path> files = Files.list(fixture.getCluster()
                    .getDirectory()
                    .getDataDirectory(brokerId)
                    .resolve("quarantine"))) {
                String suffix =
                        runJsonCommand("topic", "describe", TOPIC).get("uuid").asText() + "-1.batches";
                Path file = files.filter(path -> path.toString().endsWith(suffix))
                        .findFirst()
                        .orElseThrow();
                copies.add(Files.move(
                        file,
                        Files.createDirectory(copyDirectory.resolve("broker-" + brokerId))
                                .resolve(file.getFileName())));
            }
        }
        return copies.getFirst();
    }

    private JsonNode runJsonCommand(String... arguments) {
        return control.runCommand(
                        Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new))
                .assertSuccess()
                .parseJson();
    }

    private void commitOffset(long offset) throws Exception {
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.alterConsumerGroupOffsets(
                            "billing",
                            PARTITIONS.stream()
                                    .collect(Collectors.toMap(
                                            partition -> partition, _ -> new OffsetAndMetadata(offset))))
                    .all()
                    .get();
        }
    }

    private void produceRecords(int startIndex, int endIndex) throws Exception {
        try (KafkaProducer<String, String> producer =
                fixture.getClients().createProducer(Map.of("compression.type", "zstd"))) {
            for (int index = startIndex; index < endIndex; index++) {
                for (TopicPartition partition : PARTITIONS) {
                    producer.send(createRecord(partition, index)).get();
                }
            }
        }
    }

    private List<ProducerRecord<String, String>> readRecords(TopicPartition partition) {
        List<ProducerRecord<String, String>> records = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = fixture.getClients().createConsumer(Map.of())) {
            consumer.assign(List.of(partition));
            long endOffset = Objects.requireNonNull(
                    consumer.endOffsets(List.of(partition)).get(partition));
            ClusterControl.waitUntil("the consumer reaches the end", () -> {
                consumer.poll(StockClients.POLL_TIMEOUT)
                        .forEach(record -> records.add(new ProducerRecord<>(
                                TOPIC,
                                record.partition(),
                                record.timestamp(),
                                record.key(),
                                record.value(),
                                record.headers())));
                return consumer.position(partition) == endOffset;
            });
        }
        return records;
    }

    private static ProducerRecord<String, String> createRecord(TopicPartition partition, int index) {
        ProducerRecord<String, String> record =
                new ProducerRecord<>(TOPIC, partition.partition(), 1_000L + index, "key-" + index, "value-" + index);
        record.headers()
                .add("index", Integer.toString(index).getBytes(StandardCharsets.UTF_8))
                .add("empty", null);
        return record;
    }
}
