package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.TestProcess;
import io.epochlog.systemtests.history.ProgramHistory;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A current librdkafka retries through failovers. EPOCHLOG_TEST_PYTHON names a Python with confluent-kafka (.ci/run). */
@EnabledIfEnvironmentVariable(named = "EPOCHLOG_TEST_PYTHON", matches = ".+")
@Tag("long")
@Tag("timed")
class LibrdkafkaFailoverTest {
    private static final int PARTITION_COUNT = 6;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);

    private record Event(LogRecord record, long latencyMs) {}

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void writesAndReadsEachRecordOnce(String groupProtocol) throws Exception {
        LocalCluster cluster = fixture.getCluster();
        String topic = fixture.getClients().createTopic("librdkafka", PARTITION_COUNT);
        Path script = Path.of(Objects.requireNonNull(getClass().getResource("librdkafka_clients.py"))
                .toURI());
        CommandResult result;
        try (TestProcess clients = new TestProcess(
                        System.getenv("EPOCHLOG_TEST_PYTHON"),
                        script.toString(),
                        fixture.getBootstrapServers(),
                        topic,
                        "" + PARTITION_COUNT,
                        groupProtocol)
                .start()) {
            clients.waitForOutput("delivered 0 20 ");
            // The leaders append batches that they cannot acknowledge while a follower is paused, so the killed one
            // leaves batches that are replicated and will be retried.
            control.waitForPreferredLeaders(topic);
            cluster.pauseNode(1);
            Thread.sleep(200);
            cluster.killNode(0);
            cluster.resumeNode(1);
            cluster.startNode(0);
            control.waitForPreferredLeaders(topic);
            cluster.pauseNode(2);
            Thread.sleep(VerifiedLoad.STALL_LIMIT.plusSeconds(1));
            cluster.resumeNode(2);
            cluster.waitUntilHealthy();
            clients.getProcess().destroy();
            result = clients.waitForExit().assertSuccess();
        }

        List<LogRecord> log = fixture.getClients().readTopic(topic);
        int sentCount = Integer.parseInt(result.getLines().getLast().substring("sent ".length()));
        List<Event> acknowledgements = parseEvents(result, "acknowledged");
        List<Event> deliveries = parseEvents(result, "delivered");
        ProgramHistory history = new ProgramHistory();
        for (int sequence = 0; sequence < sentCount; sequence++) {
            history.addSend("producer", new LogRecord(sequence % PARTITION_COUNT, -1, null, "" + sequence));
        }
        acknowledgements.forEach(event -> history.addAcknowledgement(event.record()));
        deliveries.forEach(event -> history.addDelivery(event.record()));
        history.assertNoViolation(log);
        assertThat(fixture.readMetric(1, "duplicate_batches_total") + fixture.readMetric(2, "duplicate_batches_total"))
                .as("retried batches that the log already held")
                .isPositive();
        control.verifyReplicas();
        String description =
                "librdkafka " + result.getLines().getFirst() + ", " + groupProtocol + " group, SIGKILL and SIGSTOP";
        VerifiedLoad.assertStall(description + ", producer", getMaxLatencyMs(acknowledgements));
        VerifiedLoad.assertStall(description + ", consumer", getMaxLatencyMs(deliveries));
    }

    private static List<Event> parseEvents(CommandResult result, String kind) {
        return result.getLines().stream()
                .map(line -> line.split(" ", -1))
                .filter(fields -> fields[0].equals(kind))
                .map(fields -> new Event(
                        new LogRecord(Integer.parseInt(fields[1]), Long.parseLong(fields[2]), null, fields[3]),
                        Long.parseLong(fields[4])))
                .toList();
    }

    private static long getMaxLatencyMs(List<Event> events) {
        return events.stream().mapToLong(Event::latencyMs).max().orElseThrow();
    }
}
