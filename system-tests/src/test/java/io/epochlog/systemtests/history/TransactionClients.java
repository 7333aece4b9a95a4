package io.epochlog.systemtests.history;

import io.epochlog.systemtests.fixture.StockClients;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Stock Java clients that record a history of {@link TransactionEvent}s. confluent_transactions.py does the same with librdkafka. */
record TransactionClients(StockClients clients, String topic, Consumer<String> history) {
    void produceTransactions(String id, BooleanSupplier isRunning) {
        TopicPartition input = new TopicPartition(topic, 0);
        KafkaProducer<String, String> producer = startProducer(id);
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of("group.id", id + "-input"))) {
            for (long number = 0; isRunning.getAsBoolean(); number++) {
                String name = id + " " + number;
                if (number % 3 == 0) {
                    OffsetAndMetadata stable = consumer.committed(Set.of(input)).get(input);
                    history.accept("STABLE_OFFSET " + name + " " + (stable == null ? -1 : stable.offset()));
                }
                KafkaProducer<String, String> successor = null;
                try {
                    producer.beginTransaction();
                    sendRecords(producer, name, 0);
                    producer.sendOffsetsToTransaction(
                            Map.of(input, new OffsetAndMetadata(number)), consumer.groupMetadata());
                    if (number % 20 == 19) {
                        successor = startProducer(id);
                        history.accept("FENCED " + name);
                    }
                    sendRecords(producer, name, TransactionEvent.PARTITION_COUNT);
                    endTransaction(producer, name, number % 4 != 1);
                } catch (KafkaException | IllegalStateException e) {
                    if (successor == null) {
                        throw e;
                    }
                }
                if (successor != null) {
                    producer.close(Duration.ZERO);
                    producer = successor;
                }
            }
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    /** Reads while {@code isRunning}, and then up to the high watermarks, which the last stable offsets must reach. */
    void readTopic(String reader, int fetchBytes, BooleanSupplier isRunning) {
        List<TopicPartition> partitions = IntStream.range(0, TransactionEvent.PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of(
                        "isolation.level",
                        "read_committed",
                        "max.partition.fetch.bytes",
                        fetchBytes,
                        "fetch.max.wait.ms",
                        10));
                KafkaConsumer<String, String> uncommitted = clients.createConsumer(Map.of())) {
            Runnable poll = () -> consumer.poll(StockClients.POLL_TIMEOUT)
                    .forEach(record -> history.accept("READ " + record.value() + " " + reader));
            consumer.assign(partitions);
            while (isRunning.getAsBoolean()) {
                poll.run();
            }
            Map<TopicPartition, Long> endOffsets = uncommitted.endOffsets(partitions);
            while (partitions.stream()
                    .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
                poll.run();
            }
        }
    }

    private void sendRecords(KafkaProducer<String, String> producer, String name, int firstIndex) {
        for (int index = 0; index < TransactionEvent.PARTITION_COUNT; index++) {
            var _ = producer.send(new ProducerRecord<>(topic, index, null, name + " " + (firstIndex + index)));
        }
    }

    private void endTransaction(KafkaProducer<String, String> producer, String name, boolean committed) {
        if (committed) {
            history.accept("COMMIT_REQUESTED " + name);
            producer.commitTransaction();
            history.accept("COMMITTED " + name);
        } else {
            producer.flush();
            producer.abortTransaction();
        }
    }

    private KafkaProducer<String, String> startProducer(String id) {
        KafkaProducer<String, String> producer =
                clients.createProducer(Map.of("transactional.id", id, "client.id", id + UUID.randomUUID()));
        producer.initTransactions();
        return producer;
    }
}
