package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class SecureBillingExampleTest {
    @RegisterExtension
    final ClusterFixture fixture =
            new ClusterFixture(ClusterSpec.DEFAULTS.withSettings(ClusterSecurity.createSettings()));

    @Test
    void chargesRecordsWithCredentialsFromClientSettings(@TempDir Path directory) throws Exception {
        Properties settings = new Properties();
        settings.putAll(fixture.getClients().securitySettings());
        Path settingsFile = directory.resolve("client.properties");
        try (var writer = Files.newBufferedWriter(settingsFile)) {
            settings.store(writer, null);
        }
        fixture.getClients().createTopic(BillingExampleTest.TOPIC, 1);
        try (KafkaProducer<String, String> producer = fixture.getClients().createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(BillingExampleTest.TOPIC, "account", "100"))
                    .get();
        }

        String jdbcUrl = BillingExampleTest.getJdbcUrl(directory);
        try (TestProcess process = BillingExampleTest.createConsumer(fixture, settingsFile, jdbcUrl)
                .start()) {
            assertThat(Polling.pollUntil(
                            StockClients.TIMEOUT,
                            StockClients.POLL_TIMEOUT,
                            () -> BillingExampleTest.readCharges(jdbcUrl, false),
                            charges -> !charges.isEmpty()))
                    .as(process::readErrorOutput)
                    .containsExactly(new LogRecord(0, 0, "account", "100"));
        }
    }
}
