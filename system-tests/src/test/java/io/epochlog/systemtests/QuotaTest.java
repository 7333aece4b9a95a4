package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.quota.ClientQuotaFilterComponent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Quotas with stock clients. A quota sets a lower bound on a duration, which holds on a machine of any speed. */
class QuotaTest {
    private static final String VALUE = "x".repeat(10_000);

    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture();

    private final StockClients clients = FIXTURE.getClients();

    @Test
    void limitsProducerAndConsumerWithoutLosingRecords() throws Exception {
        TopicPartition partition = new TopicPartition(clients.createTopic("limited", 1), 0);
        setQuota(Map.of("client-id", "limited"), "producer_byte_rate", 200_000.0);
        setQuota(Map.of("client-id", "limited"), "consumer_byte_rate", 200_000.0);

        try (var producer = clients.createProducer(Map.of("client.id", "limited"))) {
            long startNanos = System.nanoTime();
            sendRecords(producer, partition.topic(), 70);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(2));
            assertThat(getMetric(producer.metrics(), "produce-throttle-time-max"))
                    .isPositive();
        }
        JsonNode frame = FIXTURE.runCommandInJvm("cluster", "top", "--count=1", "--interval=100ms", "--json")
                .assertSuccess()
                .parseJson();
        assertThat(frame.get("brokers"))
                .allMatch(broker -> broker.get("usable_disk_bytes").asLong() > 0);
        assertThat(frame.get("clients"))
                .isNotEmpty()
                .allMatch(client -> client.get("user").asText().equals("ANONYMOUS"));

        try (var consumer = clients.createConsumer(Map.of("client.id", "limited"))) {
            long startNanos = System.nanoTime();
            assertThat(StockClients.readToEnd(consumer, List.of(partition)))
                    .hasSize(70)
                    .allMatch(record -> record.value().equals(VALUE));
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(1_400));
            assertThat(getMetric(consumer.metrics(), "fetch-throttle-time-max")).isPositive();
        }
    }

    @Test
    void mostSpecificQuotaAppliesAndSurvivesRestart() throws Exception {
        String topic = clients.createTopic("specific", 1);
        Map<String, String> anyUser = new HashMap<>(Map.of("client-id", "specific"));
        anyUser.put("user", null);
        setQuota(Map.of("client-id", "specific"), "producer_byte_rate", 7_000.0);
        setQuota(anyUser, "producer_byte_rate", 1e9);
        FIXTURE.getCluster().killCluster();
        FIXTURE.getCluster().startCluster();

        try (Admin admin = clients.createAdmin();
                var producer = clients.createProducer(Map.of("client.id", "specific"))) {
            List<ClientQuotaFilterComponent> components =
                    List.of(ClientQuotaFilterComponent.ofEntity("client-id", "specific"));
            assertThat(admin.describeClientQuotas(ClientQuotaFilter.contains(components))
                            .entities()
                            .get())
                    .hasSize(2)
                    .containsEntry(new ClientQuotaEntity(anyUser), Map.of("producer_byte_rate", 1e9));
            assertThat(admin.describeClientQuotas(ClientQuotaFilter.containsOnly(components))
                            .entities()
                            .get())
                    .containsOnlyKeys(new ClientQuotaEntity(Map.of("client-id", "specific")));
            sendRecords(producer, topic, 10);
            assertThat(getMetric(producer.metrics(), "produce-throttle-time-max"))
                    .isZero();

            setQuota(anyUser, "producer_byte_rate", null);
            sendRecords(producer, topic, 1);
            assertThat(getMetric(producer.metrics(), "produce-throttle-time-max"))
                    .isPositive();
        }
    }

    @Test
    void limitsRequestsOfAnyKind() throws Exception {
        TopicPartition partition = new TopicPartition(clients.createTopic("requests", 1), 0);
        setQuota(Map.of("client-id", "requests"), "request_percentage", 0.05);
        long startNanos = System.nanoTime();
        try (var consumer = clients.createConsumer(Map.of("client.id", "requests"))) {
            for (int count = 0; count < 50; count++) {
                assertThat(consumer.endOffsets(List.of(partition))).containsEntry(partition, 0L);
            }
        }
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(1_400));
    }

    @ParameterizedTest
    @CsvSource({
        "user, producer_byte_rate, 0, not a positive number",
        "user, producer_byte_rate, NaN, not a positive number",
        "user, controller_mutation_rate, 1, is not one of",
        "ip, connection_creation_rate, 1, user and client-id"
    })
    void refusesQuotaThatItCannotEnforce(String entityType, String key, double value, String expectedMessage) {
        assertThatThrownBy(() -> setQuota(Map.of(entityType, "name"), key, value))
                .hasCauseInstanceOf(InvalidRequestException.class)
                .hasMessageContaining(expectedMessage);
    }

    private void setQuota(Map<String, String> entity, String key, Double value) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                            new ClientQuotaEntity(entity), List.of(new ClientQuotaAlteration.Op(key, value)))))
                    .all()
                    .get();
        }
        FIXTURE.refreshBrokerMetadata();
    }

    private static void sendRecords(KafkaProducer<String, String> producer, String topic, int recordCount)
            throws Exception {
        for (var result : IntStream.range(0, recordCount)
                .mapToObj(_ -> producer.send(new ProducerRecord<>(topic, VALUE)))
                .toList()) {
            result.get();
        }
    }

    private static double getMetric(Map<MetricName, ? extends Metric> metrics, String name) {
        return metrics.values().stream()
                .filter(metric -> metric.metricName().name().equals(name))
                .mapToDouble(metric -> (Double) metric.metricValue())
                .findFirst()
                .orElseThrow();
    }
}
