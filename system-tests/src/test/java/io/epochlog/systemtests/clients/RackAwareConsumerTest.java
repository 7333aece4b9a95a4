package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.faults.ClusterControl;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** KIP-392 with a Java and a librdkafka consumer in the rack of broker 1. Only the first is redirected. EPOCHLOG_TEST_PYTHON names a Python with confluent-kafka. */
@EnabledIfEnvironmentVariable(named = "EPOCHLOG_TEST_PYTHON", matches = ".+")
@Tag("long")
class RackAwareConsumerTest {
    private static final int PARTITION_COUNT = 6;
    private static final String RACK = "rack-1";
    /** The producer writes to the partitions in turn, so this many records span all of them. */
    private static final int WINDOW_RECORD_COUNT = 20 * PARTITION_COUNT;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withRacks(3));

    private final ClusterControl control = new ClusterControl(fixture);
    private final List<LogRecord> javaRecords = new ArrayList<>();

    @Test
    void consumersReadEachRecordOnceWhileBrokersAreKilled(@TempDir Path directory) throws Exception {
        LocalCluster cluster = fixture.getCluster();
        String topic = fixture.getClients().createTopic("racks", PARTITION_COUNT);
        control.waitForPreferredLeaders(topic);
        assertThat(control.fetchLeaderIds(topic)).contains(0, 1, 2);
        Path script = Path.of(Objects.requireNonNull(ClusterControl.class.getResource("librdkafka_clients.py"))
                .toURI());
        Path settings = Files.writeString(directory.resolve("client.properties"), "client.rack=" + RACK + "\n");
        try (KafkaConsumer<String, String> consumer = fixture.getClients().createConsumer(Map.of("client.rack", RACK));
                TestProcess librdkafka = new TestProcess(
                                System.getenv("EPOCHLOG_TEST_PYTHON"),
                                script.toString(),
                                fixture.getBootstrapServers(),
                                topic,
                                "" + PARTITION_COUNT,
                                "classic",
                                settings.toString())
                        .start()) {
            consumer.assign(IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList());
            waitForReadsWithinRack(consumer, librdkafka, 0, 2);

            cluster.killNode(1);
            readWindow(consumer, librdkafka);
            cluster.startNode(1);
            control.waitForPreferredLeaders(topic);
            waitForReadsWithinRack(consumer, librdkafka, 0, 2);

            cluster.killNode(0);
            waitForReadsWithinRack(consumer, librdkafka, 2);
            cluster.startNode(0);

            librdkafka.getProcess().destroy();
            CommandResult result = librdkafka.waitForExit().assertSuccess();
            List<LogRecord> log = fixture.getClients().readTopic(topic);
            javaRecords.addAll(StockClients.readToEnd(consumer, List.copyOf(consumer.assignment())));
            assertThat(result.getLines().getLast()).isEqualTo("sent " + log.size());
            assertThat(sortByPartition(javaRecords)).isEqualTo(log);
            assertThat(sortByPartition(parseDeliveries(result.getLines()))).isEqualTo(log);
        }
    }

    /** Waits for a window in which both consumers read from all partitions, and the {@code remoteBrokerIds} send nothing to the Java one. */
    private void waitForReadsWithinRack(
            KafkaConsumer<String, String> consumer, TestProcess librdkafka, int... remoteBrokerIds) {
        ClusterControl.waitUntil("the Java consumer reads only from " + RACK, () -> {
            double previousBytes = sumReceivedBytes(consumer, remoteBrokerIds);
            readWindow(consumer, librdkafka);
            return previousBytes > 0 && sumReceivedBytes(consumer, remoteBrokerIds) == previousBytes;
        });
    }

    /** Waits until both consumers have received records of each partition that were written after this call. */
    private void readWindow(KafkaConsumer<String, String> consumer, TestProcess librdkafka) {
        long minSequence = WINDOW_RECORD_COUNT
                + librdkafka
                        .readOutput()
                        .lines()
                        .filter(line -> line.startsWith("acknowledged "))
                        .count();
        ClusterControl.waitUntil("both consumers pass sequence " + minSequence + " in each partition", () -> {
            consumer.poll(StockClients.POLL_TIMEOUT).forEach(record -> javaRecords.add(LogRecord.copyRecord(record)));
            return hasPassedSequence(javaRecords, minSequence)
                    && hasPassedSequence(
                            parseDeliveries(librdkafka.readOutput().lines().toList()), minSequence);
        });
    }

    private static double sumReceivedBytes(KafkaConsumer<String, String> consumer, int... brokerIds) {
        List<String> nodeNames =
                IntStream.of(brokerIds).mapToObj(brokerId -> "node-" + brokerId).toList();
        return consumer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("incoming-byte-total")
                        && nodeNames.contains(metric.metricName().tags().getOrDefault("node-id", "")))
                .mapToDouble(metric -> (Double) metric.metricValue())
                .sum();
    }

    private static boolean hasPassedSequence(List<LogRecord> records, long sequence) {
        return records.stream()
                        .filter(record -> Long.parseLong(Objects.requireNonNull(record.value())) >= sequence)
                        .map(LogRecord::partition)
                        .distinct()
                        .count()
                == PARTITION_COUNT;
    }

    /** Omits a last line that is still incomplete. */
    private static List<LogRecord> parseDeliveries(List<String> lines) {
        return lines.stream()
                .map(line -> line.split(" ", -1))
                .filter(fields -> fields[0].equals("delivered") && fields.length == 5)
                .map(fields -> new LogRecord(Integer.parseInt(fields[1]), Long.parseLong(fields[2]), null, fields[3]))
                .toList();
    }

    /** Keeps the order of delivery within each partition. */
    private static List<LogRecord> sortByPartition(List<LogRecord> records) {
        return records.stream()
                .sorted(Comparator.comparingInt(LogRecord::partition))
                .toList();
    }
}
