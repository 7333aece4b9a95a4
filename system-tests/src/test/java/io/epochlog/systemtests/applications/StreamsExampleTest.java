package io.epochlog.systemtests.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.Installation;
import io.epochlog.systemtests.fixture.ApacheKafka;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/HourlyBilling.java. */
@Tag("long")
class StreamsExampleTest {
    private static final Instant START_TIME = Instant.now().minus(Duration.ofDays(2));

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withControllerCount(1));

    @TempDir
    Path directory;

    private final Map<String, Long> expectedTotals = new TreeMap<>();

    @Test
    void countsEachChargeOnceThroughBrokerKillsAndLossOfLocalState() throws Exception {
        StockClients clients = fixture.getClients();
        clients.createTopic("usage", 3);
        clients.createTopic("totals", 3);
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of());
                Admin admin = clients.createAdmin()) {
            try (TestProcess application = startApplication("first")) {
                int chargeCount = ApplicationChecks.writeThroughBrokerKills(
                        fixture.getCluster(),
                        application,
                        index -> sendCharge(producer, index),
                        () -> readTotals().size());
                assertTotals(application);
                // The application is killed while it processes these.
                IntStream.range(chargeCount, chargeCount + 20_000).forEach(index -> sendCharge(producer, index));
                producer.flush();
            }
            // Otherwise the successor waits for the session timeout of 45 s.
            admin.removeMembersFromConsumerGroup("hourly-billing", new RemoveMembersFromConsumerGroupOptions())
                    .all()
                    .get();
            IntStream.range(0, 1_000).forEach(index -> sendCharge(producer, index));

            try (TestProcess application = startApplication("second")) {
                assertTotals(application);
            }
        }
    }

    private TestProcess startApplication(String stateDirectoryName) throws IOException {
        return ApacheKafka.createApplication(
                        Installation.getHomeDirectory()
                                .resolve("examples/HourlyBilling.java")
                                .toString(),
                        fixture.getBootstrapServers(),
                        "usage",
                        "totals",
                        directory.resolve(stateDirectoryName).toString())
                .start();
    }

    private void sendCharge(KafkaProducer<String, String> producer, int index) {
        String account = "account-" + index % 17;
        long cents = 1 + index % 101;
        Instant time = START_TIME.plusSeconds(index * 7L % Duration.ofDays(1).toSeconds());
        expectedTotals.merge(account + "@" + time.truncatedTo(ChronoUnit.HOURS), cents, Long::sum);
        producer.send(
                new ProducerRecord<>("usage", null, time.toEpochMilli(), "container-" + index, account + "," + cents));
    }

    private void assertTotals(TestProcess application) {
        Map<String, Long> totals = ApplicationChecks.waitForValue(
                application,
                this::readTotals,
                actual -> expectedTotals.entrySet().stream()
                        .allMatch(expected -> actual.getOrDefault(expected.getKey(), 0L) >= expected.getValue()));
        assertThat(totals).isEqualTo(expectedTotals);
    }

    /** Every charge is positive, so a total that does not increase is a duplicate or comes from a stale state. */
    private Map<String, Long> readTotals() {
        Map<String, Long> totals = new TreeMap<>();
        for (LogRecord record : ApplicationChecks.readCommitted(fixture.getClients(), "totals")) {
            long total = Long.parseLong(record.value());
            assertThat(total).as("%s", record).isGreaterThan(totals.getOrDefault(record.key(), 0L));
            totals.put(record.key(), total);
        }
        return totals;
    }
}
