package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.LogFiles;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import io.epochlog.systemtests.fixture.WireClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** kcat, and so librdkafka, against a healthy cluster. */
class KcatTest {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final StockClients clients = CLUSTER.getClients();

    @Test
    void producesAndResumesInGroup() throws Exception {
        String topic = clients.createTopic("kcat-group", 4);
        List<String> allLines = new ArrayList<>();
        for (String prefix : List.of("first", "second")) {
            List<String> lines = createLines(prefix, 400);
            produceLines(topic, lines, "-X", "enable.idempotence=true").assertSuccess();
            CommandResult consumed = createKcat(
                            "-G",
                            "kcat-billing",
                            "-X",
                            "auto.offset.reset=earliest",
                            "-c",
                            "400",
                            "-f",
                            "%k:%s\\n",
                            topic)
                    .run()
                    .assertSuccess();
            assertThat(consumed.getLines()).containsExactlyInAnyOrderElementsOf(lines);
            allLines.addAll(lines);
            assertThat(clients.fetchCommittedOffsets("kcat-billing").values().stream()
                            .mapToLong(Long::longValue)
                            .sum())
                    .isEqualTo(allLines.size());
        }
        assertThat(readLines(topic)).containsExactlyInAnyOrderElementsOf(allLines);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void exchangesCompressedBatchesWithJavaClient(String compression) throws Exception {
        String topic = clients.createTopic("kcat-" + compression, 1);
        List<String> lines = createLines(compression, 500);
        produceLines(topic, lines, "-X", "enable.idempotence=true", "-X", "compression.codec=" + compression)
                .assertSuccess();
        assertThat(readLines(topic)).isEqualTo(lines);
        // librdkafka silently sends uncompressed batches if the advertised API versions lack one that it expects.
        assertThat(WireClient.fetchCompressionTypes(clients, new TopicPartition(topic, 0)))
                .contains(compression);

        clients.produceRecords(topic, 500, Map.of("compression.type", compression));
        assertThat(createKcat("-C", "-t", topic, "-e", "-f", "%k:%s\\n")
                        .run()
                        .assertSuccess()
                        .getLines())
                .hasSize(1_000)
                .isEqualTo(readLines(topic));
    }

    @Test
    void failsWithoutIdempotenceAndBrokerLogNamesTheSetting() throws Exception {
        String topic = clients.createTopic("kcat-default", 1);
        produceLines(topic, createLines("refused", 1)).assertFailure("Delivery failed");
        assertThat(readLines(topic)).isEmpty();
        LocalCluster cluster = CLUSTER.getCluster();
        assertThat(Polling.waitUntil(
                        StockClients.TIMEOUT,
                        () -> cluster.getBrokers().stream()
                                .anyMatch(broker -> LogFiles.readTail(
                                                cluster.getDirectory().getLogFile(broker.id()), 0, 100)
                                        .contains("enable.idempotence=true"))))
                .isTrue();
    }

    @Test
    void storesRecordsSentWithAcksZero() throws Exception {
        String topic = clients.createTopic("kcat-acks-0", 1);
        List<String> lines = createLines("unacknowledged", 5_000);
        // Without responses, the producer would not learn that the leader is still starting.
        assertThat(readLines(topic)).isEmpty();
        produceLines(topic, lines, "-X", "acks=0", "-X", "batch.num.messages=10")
                .assertSuccess();
        Polling.waitUntil(StockClients.TIMEOUT, () -> readLines(topic).size() >= lines.size());
        assertThat(readLines(topic).size()).isEqualTo(lines.size());
        assertThat(readLines(topic)).isEqualTo(lines);
    }

    private static List<String> createLines(String prefix, int lineCount) {
        return IntStream.range(0, lineCount)
                .mapToObj(index -> "container-" + index + ":" + prefix + "-" + index + "-" + "x".repeat(200))
                .toList();
    }

    private List<String> readLines(String topic) {
        return clients.readTopic(topic).stream()
                .map(record -> record.key() + ":" + record.value())
                .toList();
    }

    private static CommandResult produceLines(String topic, List<String> lines, String... options) {
        return createKcat("-P", "-t", topic, "-K", ":")
                .addArguments(options)
                .setInput(String.join("\n", lines) + "\n")
                .run();
    }

    private static TestProcess createKcat(String... arguments) {
        // An empty configuration file replaces the user's own.
        return new TestProcess(
                        ExternalPrograms.requireProgram("kcat"), "-F", "/dev/null", "-b", CLUSTER.getBootstrapServers())
                .addArguments(arguments);
    }
}
