package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** R11: retention stops at a protected group's offset, and is reported when it passes another group's. */
@Tag("long")
class ProtectedGroupTest {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final StockClients clients = CLUSTER.getClients();

    @Test
    void nothingDeletesUnreadRecordsUntilOperatorReleasesThem() throws Exception {
        String topic = clients.createTopic("charges", 1);
        TopicPartition partition = new TopicPartition(topic, 0);
        List<LogRecord> records = clients.produceRecords(topic, 100);
        try (Admin admin = clients.createAdmin()) {
            admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(10)))
                    .all()
                    .get();
            commitOffset(admin, "billing", partition, 5);
            CLUSTER.runCommandInJvm("group", "protect", "billing", "--topic", topic)
                    .assertFailure("logStartOffset=10");
            commitOffset(admin, "billing", partition, 40);
            CLUSTER.runCommandInJvm("group", "protect", "billing", "--topic", topic)
                    .assertSuccess();
            assertThat(CLUSTER.runCommandInJvm("group", "protections")
                            .assertSuccess()
                            .output())
                    .containsPattern("billing +charges");
            assertThatThrownBy(() -> commitOffset(admin, "billing", partition, 9))
                    .hasCauseInstanceOf(OffsetOutOfRangeException.class);
            assertThatThrownBy(() -> admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(41)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(PolicyViolationException.class);
            commitOffset(admin, "billing", partition, 30);

            CLUSTER.runCommandInJvm("topic", "alter", topic, "--config", "retention.ms=0", "--yes")
                    .assertSuccess();
            assertThat(clients.waitForLogStart(partition, 30)).isEqualTo(30);
            int coordinatorId = admin.describeConsumerGroups(List.of("billing"))
                    .all()
                    .get()
                    .get("billing")
                    .coordinator()
                    .id();
            CLUSTER.getCluster().killNode(coordinatorId);
            assertThatThrownBy(() -> commitOffset(admin, "billing", partition, 29))
                    .hasCauseInstanceOf(OffsetOutOfRangeException.class);
            commitOffset(admin, "billing", partition, 60);
            assertThat(clients.waitForLogStart(partition, 60)).isEqualTo(60);
            CLUSTER.getCluster().startNode(coordinatorId);
            CLUSTER.getCluster().waitUntilHealthy();

            CLUSTER.runCommandInJvm("topic", "delete", topic).assertFailure("group unprotect");
            CLUSTER.runCommandInJvm("group", "delete", "billing").assertFailure("group unprotect");
            CLUSTER.runCommandInJvm("topic", "alter", topic, "--config", "cleanup.policy=compact", "--yes")
                    .assertFailure("group unprotect");
            assertThatThrownBy(() -> admin.deleteConsumerGroupOffsets("billing", Set.of(partition))
                            .all()
                            .get())
                    .hasCauseInstanceOf(PolicyViolationException.class);
            assertThat(clients.readTopic(topic)).isEqualTo(records.subList(60, 100));

            CLUSTER.runCommandInJvm("group", "unprotect", "billing", "--topic", topic)
                    .assertSuccess();
            assertThat(clients.waitForLogStart(partition, 100)).isEqualTo(100);
            CLUSTER.refreshBrokerMetadata();
            commitOffset(admin, "billing", partition, 0);
            CLUSTER.runCommandInJvm("group", "delete", "billing").assertSuccess();
        }
    }

    @Test
    void renewedProtectionKeepsRecordsForReplay() throws Exception {
        String topic = clients.createTopic("invoices", 1);
        TopicPartition partition = new TopicPartition(topic, 0);
        List<LogRecord> records = clients.produceRecords(topic, 100);
        try (Admin admin = clients.createAdmin()) {
            ThrowingCallable deleteAllRecords =
                    () -> admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(100)))
                            .all()
                            .get();
            commitOffset(admin, "fast", partition, 100);
            CLUSTER.runCommandInJvm("group", "protect", "fast", "--topic", topic)
                    .assertSuccess();
            CLUSTER.runCommandInJvm("group", "protect", "slow", "--topic", topic)
                    .assertSuccess();
            assertThatThrownBy(deleteAllRecords).hasCauseInstanceOf(PolicyViolationException.class);

            CLUSTER.runCommandInJvm("group", "unprotect", "fast", "--topic", topic)
                    .assertSuccess();
            CLUSTER.refreshBrokerMetadata();
            commitOffset(admin, "fast", partition, 0);
            CLUSTER.runCommandInJvm("group", "protect", "fast", "--topic", topic)
                    .assertSuccess();
            commitOffset(admin, "slow", partition, 100);

            assertThatThrownBy(deleteAllRecords).hasCauseInstanceOf(PolicyViolationException.class);
            assertThat(clients.readTopic(topic)).isEqualTo(records);
        }
    }

    @Test
    void reportsRecordsThatExpiredUnread() throws Exception {
        String topic = clients.createTopic("positions", 1, Map.of("retention.ms", "0"));
        TopicPartition partition = new TopicPartition(topic, 0);
        clients.produceRecords(topic, 100);
        assertThat(clients.waitForLogStart(partition, 100)).isEqualTo(100);
        try (Admin admin = clients.createAdmin()) {
            commitOffset(admin, "tracking", partition, 30);
        }
        JsonNode progress = CLUSTER.runCommandInJvm("group", "describe", "tracking", "--json")
                .parseJson()
                .at("/partitions/0");
        assertThat(progress.get("expired_unread").asLong()).isEqualTo(70);
        assertThat(progress.get("lag").asLong()).isZero();
        assertThat(waitForSum("group_expired_unread_records", sum -> sum == 70)).isEqualTo(70);
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of("group.id", "tracking"))) {
            assertThat(StockClients.readToEnd(consumer, List.of(partition))).isEmpty();
        }
        assertThat(waitForSum("kafka_expired_positions_total", sum -> sum > 0)).isPositive();
    }

    private static long waitForSum(String metricName, Predicate<Long> condition) {
        return Polling.pollUntil(
                StockClients.TIMEOUT,
                Duration.ofSeconds(1),
                () -> IntStream.range(0, 3)
                        .mapToLong(brokerId -> CLUSTER.readMetric(brokerId, metricName))
                        .sum(),
                condition);
    }

    private static void commitOffset(Admin admin, String groupId, TopicPartition partition, long offset)
            throws Exception {
        admin.alterConsumerGroupOffsets(groupId, Map.of(partition, new OffsetAndMetadata(offset)))
                .all()
                .get();
    }
}
