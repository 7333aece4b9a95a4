package io.epochlog.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * The transactions of an archive of feature version 2. Released archives contain these names and values, so they
 * cannot change.
 */
record SampleTransactions(StockClients clients) {
    private static final TopicPartition PARTITION = new TopicPartition("transactions", 0);
    private static final String GROUP_ID = "transactional";
    private static final String OPEN_TRANSACTIONAL_ID = "open";

    void writeSegmentData() throws Exception {
        clients.createTopic(PARTITION.topic(), 1);
        writeCompletedTransactions("segment", 1);
    }

    /** Leaves a transaction open, before a committed and an aborted one. */
    void writeWalData() throws Exception {
        KafkaProducer<String, String> producer = createProducer(OPEN_TRANSACTIONAL_ID);
        beginTransaction(producer, "open", 3);
        // A graceful close would abort the transaction.
        producer.close(Duration.ZERO);
        writeCompletedTransactions("wal", 4);
    }

    void checkData() throws Exception {
        assertThat(clients.readTopic(PARTITION.topic()))
                .map(LogRecord::value)
                .containsExactly("segment-committed", "segment-aborted", "open", "wal-committed", "wal-aborted");
        assertThat(readCommittedValues()).containsExactly("segment-committed");
        try (Admin admin = clients.createAdmin()) {
            var transaction = admin.describeTransactions(List.of(OPEN_TRANSACTIONAL_ID))
                    .description(OPEN_TRANSACTIONAL_ID)
                    .get();
            assertThat(transaction.state()).isEqualTo(TransactionState.ONGOING);
            assertThat(transaction.topicPartitions()).contains(PARTITION);
        }

        // A new instance of the producer aborts the open transaction.
        createProducer(OPEN_TRANSACTIONAL_ID).close();
        assertThat(Polling.pollUntil(
                        StockClients.TIMEOUT,
                        StockClients.POLL_TIMEOUT,
                        this::readCommittedValues,
                        values -> values.size() > 1))
                .containsExactly("segment-committed", "wal-committed");
        assertThat(clients.fetchCommittedOffsets(GROUP_ID)).isEqualTo(Map.of(PARTITION, 4L));
    }

    private void writeCompletedTransactions(String transactionalId, long groupOffset) throws Exception {
        try (KafkaProducer<String, String> producer = createProducer(transactionalId)) {
            beginTransaction(producer, transactionalId + "-committed", groupOffset);
            producer.commitTransaction();
            beginTransaction(producer, transactionalId + "-aborted", groupOffset + 1);
            producer.abortTransaction();
        }
    }

    private void beginTransaction(KafkaProducer<String, String> producer, String value, long groupOffset)
            throws Exception {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(PARTITION.topic(), value)).get();
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of("group.id", GROUP_ID))) {
            producer.sendOffsetsToTransaction(
                    Map.of(PARTITION, new OffsetAndMetadata(groupOffset)), consumer.groupMetadata());
        }
    }

    private KafkaProducer<String, String> createProducer(String transactionalId) {
        KafkaProducer<String, String> producer = clients.createProducer(
                Map.of("transactional.id", transactionalId, "transaction.timeout.ms", 3_600_000));
        producer.initTransactions();
        return producer;
    }

    private List<String> readCommittedValues() {
        try (var consumer = clients.createConsumer(Map.of("isolation.level", "read_committed"))) {
            return StockClients.readToEnd(consumer, List.of(PARTITION)).stream()
                    .map(LogRecord::value)
                    .toList();
        }
    }
}
