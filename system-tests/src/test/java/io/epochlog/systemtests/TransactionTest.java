package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Transactions with the stock Java client. */
class TransactionTest {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final StockClients clients = CLUSTER.getClients();

    @Test
    void readCommittedSeesOnlyCommittedTransactions() throws Exception {
        String topic = clients.createTopic("outcomes", 6);
        List<String> expected = new ArrayList<>();
        try (KafkaProducer<String, String> producer = createProducer("outcomes", 60_000);
                Admin admin = clients.createAdmin()) {
            for (int number = 0; number < 40; number++) {
                // Each aborted transaction is repeated with equal records, as a stream processor does.
                List<String> values = beginAndSend(producer, topic, 6, "charge-" + number / 2);
                producer.sendOffsetsToTransaction(
                        Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(number)),
                        createGroupMetadata("outcomes"));
                if (number % 2 == 0) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                    expected.addAll(values);
                }
            }
            beginAndSend(producer, topic, 6, "open");
            assertThat(readCommitted(topic, 6)).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(clients.readTopic(topic)).hasSize(41 * 6);
            assertThat(CLUSTER.runCommand("consume", topic, "--from-beginning", "--until-end")
                            .output()
                            .lines())
                    .containsExactlyInAnyOrderElementsOf(expected);
            assertThat(clients.fetchCommittedOffsets("outcomes")).containsValue(39L);

            TransactionDescription description =
                    admin.describeTransactions(List.of("outcomes")).all().get().get("outcomes");
            assertThat(description.state()).isEqualTo(TransactionState.ONGOING);
            assertThat(description.topicPartitions()).hasSize(6);
            assertThat(admin.listTransactions(new ListTransactionsOptions().filterOnTransactionalIdPattern("out.*"))
                            .all()
                            .get())
                    .extracting(TransactionListing::transactionalId)
                    .containsExactly("outcomes");
            TopicPartition partition = new TopicPartition(topic, 0);
            ProducerState open = admin.describeProducers(List.of(partition))
                    .all()
                    .get()
                    .get(partition)
                    .activeProducers()
                    .getFirst();
            assertThat(open.currentTransactionStartOffset()).hasValue(80);

            admin.abortTransaction(
                            new AbortTransactionSpec(partition, open.producerId(), (short) open.producerEpoch(), 0))
                    .all()
                    .get();
            assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
        }
    }

    @Test
    void commandListsAndAbortsAnOngoingTransactionButCannotCommitIt() throws Exception {
        String topic = clients.createTopic("operator", 2);
        try (KafkaProducer<String, String> producer = createProducer("operator", 60_000)) {
            beginAndSend(producer, topic, 2, "open");
            List<String> rows = CLUSTER.runCommandInJvm("transaction", "list")
                    .assertSuccess()
                    .output()
                    .lines()
                    .filter(line -> line.contains(topic))
                    .toList();
            assertThat(rows).hasSize(2);
            String producerId = rows.getFirst().strip().split(" ", -1)[0];

            assertThat(CLUSTER.runCommandInJvm("transaction", "commit", producerId)
                            .exitCode())
                    .isEqualTo(1);
            CLUSTER.runCommandInJvm("transaction", "abort", producerId).assertSuccess();

            assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
        }
    }

    @Test
    void consumeCommandWaitsForRecordsBehindOpenTransaction() throws Exception {
        String topic = clients.createTopic("export", 1);
        try (KafkaProducer<String, String> producer = createProducer("export", 60_000)) {
            beginAndSend(producer, topic, 1, "open");
            clients.produceRecords(topic, 3);

            assertThat(CLUSTER.runCommand("consume", topic, "--from-beginning", "--until-end", "--timeout", "5s")
                            .assertExitCode(1)
                            .errorOutput())
                    .contains("epochlog transaction list");

            producer.abortTransaction();
            assertThat(CLUSTER.runCommand("consume", topic, "--until-time", "2100-01-01T00:00:00Z")
                            .assertSuccess()
                            .getLines())
                    .hasSize(3);
        }
    }

    @Test
    void newInstanceFencesOldOneAndAbortsItsTransaction() throws Exception {
        String topic = clients.createTopic("fencing", 3);
        try (KafkaProducer<String, String> first = createProducer("fencing", 60_000)) {
            beginAndSend(first, topic, 3, "fenced");
            try (KafkaProducer<String, String> second = createProducer("fencing", 60_000)) {
                assertThatThrownBy(() -> first.send(new ProducerRecord<>(topic, 0, "key", "late"))
                                .get())
                        .hasCauseInstanceOf(InvalidProducerEpochException.class);
                List<String> expected = beginAndSend(second, topic, 3, "current");
                second.commitTransaction();
                beginAndSend(second, topic, 3, "open");
                assertThat(readCommitted(topic, 3)).containsExactlyInAnyOrderElementsOf(expected);
            }
        }
    }

    @Test
    void timeoutAbortsTransactionAndReleasesLaterRecords() throws Exception {
        String topic = clients.createTopic("timeout", 1);
        try (KafkaProducer<String, String> producer = createProducer("timeout", 3_000);
                KafkaConsumer<String, String> consumer =
                        clients.createConsumer(Map.of("isolation.level", "read_committed"))) {
            beginAndSend(producer, topic, 1, "expired");
            List<LogRecord> expected = clients.produceRecords(topic, 5);
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            assertThat(StockClients.pollRecords(consumer, 5)).isEqualTo(expected);
            assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
        }
    }

    @Test
    void openTransactionSurvivesKillOfItsCoordinator() throws Exception {
        String topic = clients.createTopic("failover", 12);
        try (KafkaProducer<String, String> producer = createProducer("failover", 60_000);
                Admin admin = clients.createAdmin()) {
            List<String> expected = beginAndSend(producer, topic, 12, "before");
            int coordinatorId = admin.describeTransactions(List.of("failover"))
                    .all()
                    .get()
                    .get("failover")
                    .coordinatorId();
            CLUSTER.getCluster().killNode(coordinatorId);
            producer.commitTransaction();
            beginAndSend(producer, topic, 12, "open");
            assertThat(readCommitted(topic, 12)).containsExactlyInAnyOrderElementsOf(expected);
            CLUSTER.getCluster().startNode(coordinatorId);
        }
    }

    private KafkaProducer<String, String> createProducer(String transactionalId, int timeoutMs) {
        KafkaProducer<String, String> producer = clients.createProducer(
                Map.of("transactional.id", transactionalId, "transaction.timeout.ms", timeoutMs));
        producer.initTransactions();
        return producer;
    }

    private ConsumerGroupMetadata createGroupMetadata(String groupId) {
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of("group.id", groupId))) {
            return consumer.groupMetadata();
        }
    }

    /** Writes a record to each partition. The markers of the producer's previous transaction precede them. */
    private static List<String> beginAndSend(
            KafkaProducer<String, String> producer, String topic, int partitionCount, String prefix) throws Exception {
        producer.beginTransaction();
        List<String> values = IntStream.range(0, partitionCount)
                .mapToObj(index -> prefix + "-" + index)
                .toList();
        for (Future<RecordMetadata> result : IntStream.range(0, partitionCount)
                .mapToObj(index -> producer.send(new ProducerRecord<>(topic, index, 1_000L, "key", values.get(index))))
                .toList()) {
            result.get();
        }
        return values;
    }

    /** Reads up to the last stable offsets. */
    private List<String> readCommitted(String topic, int partitionCount) {
        try (KafkaConsumer<String, String> consumer =
                clients.createConsumer(Map.of("isolation.level", "read_committed"))) {
            List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList();
            return StockClients.readToEnd(consumer, partitions).stream()
                    .map(LogRecord::value)
                    .toList();
        }
    }
}
