package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A stock Java producer while one partition of its topic has no leader. */
@Tag("long")
class LeaderlessPartitionTest {
    private static final List<Integer> FAILED_BROKER_IDS = List.of(2, 3, 4);

    /** The default {@code retry.backoff.ms}, less its jitter. */
    private static final long MIN_BACKOFF_NANOS = 80_000_000;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withBrokerCount(5));

    /** A consumer that validates its position depends on these refreshes, and requests none itself. */
    @Test
    void refreshesMetadataWithBackoffUntilThePartitionHasALeader() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        StockClients clients = new StockClients(cluster.getNode(0).getKafkaAddress());
        try (Admin admin = clients.createAdmin()) {
            admin.createTopics(List.of(new NewTopic("events", Map.of(0, List.of(0, 1, 2), 1, FAILED_BROKER_IDS))))
                    .all()
                    .get();
            clients.produceRecords("events", 100);
            cluster.waitUntilHealthy();
            FAILED_BROKER_IDS.forEach(cluster::killNode);
            assertThat(Polling.waitUntil(StockClients.TIMEOUT, () -> isLeaderless(admin)))
                    .isTrue();
        }
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>("events", 0, "key", "value")).get();
            long startNanos = System.nanoTime();
            long initialCount = countMetadataResponses();
            assertThat(Polling.waitUntil(StockClients.TIMEOUT, () -> countMetadataResponses() >= initialCount + 3))
                    .isTrue();
            long responseCount = countMetadataResponses();
            assertThat(responseCount - initialCount)
                    .isLessThanOrEqualTo(1 + (System.nanoTime() - startNanos) / MIN_BACKOFF_NANOS);

            Future<RecordMetadata> result = producer.send(new ProducerRecord<>("events", 1, "key", "value"));
            FAILED_BROKER_IDS.forEach(cluster::startNode);
            assertThat(result.get().partition()).isEqualTo(1);
        }
    }

    private long countMetadataResponses() {
        return IntStream.of(0, 1)
                .mapToLong(id -> fixture.readMetric(id, "kafka_metadata_responses_total"))
                .sum();
    }

    private static boolean isLeaderless(Admin admin) {
        return admin.describeTopics(List.of("events"))
                        .allTopicNames()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join()
                        .get("events")
                        .partitions()
                        .get(1)
                        .leader()
                == null;
    }
}
