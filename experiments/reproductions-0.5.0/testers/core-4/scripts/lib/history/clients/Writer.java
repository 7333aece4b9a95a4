import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A recording producer, with or without transactions. Its traffic is skewed towards low partitions. */
final class Writer {
    private final History history;
    private final Specification specification;
    private final String name;
    private final List<String> topics;
    private final Random random = new Random();
    private long sequence;

    Writer(History history, Specification specification) {
        this.history = history;
        this.specification = specification;
        name = specification.getName();
        topics = specification.getList("topics");
    }

    void writeRecords() {
        try (var producer = createProducer(Map.of())) {
            long intervalNanos = 1_000_000_000L / specification.getInteger("rate", 100);
            long recordLimit = specification.getInteger("record_count", Integer.MAX_VALUE);
            for (long dueNanos = System.nanoTime(); sequence < recordLimit && !history.hasSignal("stop-writing"); dueNanos += intervalNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                try {
                    sendRecord(producer, "-");
                } catch (TimeoutException failure) {
                    // The topic is deleted.
                    history.recordError(name, failure);
                }
            }
            producer.flush();
            producer.metrics().forEach((metricName, metric) -> {
                if (metricName.name().equals("produce-throttle-time-max") && metric.metricValue() instanceof Double millis && millis > 0) {
                    history.recordEvent("THROTTLE", name, "-", -1, -1, "-", millis.longValue(), "-");
                }
            });
        }
    }

    /** Transaction N also commits offset N for the group `name`. A quarter are aborted. A failed producer is replaced. */
    @SuppressWarnings("removal")
    void writeTransactions() throws InterruptedException {
        long number = 0;
        for (boolean hasFailed = true; hasFailed; ) {
            var producer = createProducer(Map.of("transactional.id", name));
            try {
                producer.initTransactions();
                while (!history.hasSignal("stop-writing")) {
                    String transaction = name + "." + ++number;
                    producer.beginTransaction();
                    if (specification.getInteger("continues", 0) > 0) {
                        writeOrAbortTransaction(producer, transaction, number);
                        continue;
                    }
                    for (int remainingCount = 1 + random.nextInt(12); remainingCount > 0; remainingCount--) {
                        sendRecord(producer, transaction);
                    }
                    producer.sendOffsetsToTransaction(Map.of(new TopicPartition(topics.getFirst(), 0), new OffsetAndMetadata(number)), new ConsumerGroupMetadata(name));
                    producer.flush();
                    Thread.sleep(random.nextInt(150));
                    if (random.nextInt(4) == 0) {
                        producer.abortTransaction();
                    } else {
                        history.recordEvent("COMMIT_REQUEST", name, "-", -1, number, transaction, -1, "-");
                        producer.commitTransaction();
                        history.recordEvent("COMMIT_ACK", name, "-", -1, number, transaction, -1, "-");
                    }
                }
                hasFailed = false;
            } catch (KafkaException | IllegalStateException failure) {
                history.recordError(name, failure);
            }
            producer.close(Duration.ZERO);
        }
    }

    /** Keeps the producer after an abortable error, repeats calls that time out, and sometimes exceeds transaction.timeout.ms. */
    @SuppressWarnings("removal")
    private void writeOrAbortTransaction(KafkaProducer<String, byte[]> producer, String transaction, long number) throws InterruptedException {
        try {
            for (int remainingCount = 1 + random.nextInt(8); remainingCount > 0; remainingCount--) {
                sendRecord(producer, transaction);
                Thread.sleep(random.nextInt(300) == 0 ? specification.getInteger("transaction.timeout.ms", 0) + random.nextInt(-200, 200) : random.nextInt(10));
            }
            repeatAfterTimeout(() -> producer.sendOffsetsToTransaction(Map.of(new TopicPartition(topics.getFirst(), 0), new OffsetAndMetadata(number)), new ConsumerGroupMetadata(name)));
            if (random.nextInt(3) > 0) {
                producer.flush();
                history.recordEvent("COMMIT_REQUEST", name, "-", -1, number, transaction, -1, "-");
                repeatAfterTimeout(producer::commitTransaction);
                history.recordEvent("COMMIT_ACK", name, "-", -1, number, transaction, -1, "-");
                return;
            }
        } catch (KafkaException failure) {
            history.recordError(name, failure);
        }
        repeatAfterTimeout(producer::abortTransaction);
        history.recordEvent("ABORT_ACK", name, "-", -1, number, transaction, -1, "-");
    }

    private static void repeatAfterTimeout(Runnable call) {
        for (int attempt = 0; ; attempt++) {
            try {
                call.run();
                return;
            } catch (TimeoutException failure) {
                if (attempt == 20) {
                    throw failure;
                }
            }
        }
    }

    private KafkaProducer<String, byte[]> createProducer(Map<String, Object> addedSettings) {
        Map<String, Object> settings = specification.createSettings();
        settings.putAll(addedSettings);
        return new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
    }

    /** With `key_count`, keys repeat and a fifth of the records are tombstones. */
    private void sendRecord(KafkaProducer<String, byte[]> producer, String transaction) {
        String topic = topics.get(random.nextInt(topics.size()));
        int partitionCount = producer.partitionsFor(topic).size();
        int keyCount = specification.getInteger("key_count", 0);
        int keyIndex = (int) (Math.pow(random.nextDouble(), specification.getInteger("skew", 2)) * (keyCount > 0 ? keyCount : partitionCount));
        int partition = keyIndex % partitionCount;
        byte[] value = new byte[random.nextInt(2000) == 0 ? 60_000 : random.nextInt(2 * specification.getInteger("size", 1000))];
        random.nextBytes(value);
        var record = new ProducerRecord<>(topic, partition, "k" + keyIndex, keyCount > 0 && random.nextInt(5) == 0 ? null : value);
        String id = name + "." + ++sequence;
        record.headers().add("id", id.getBytes(StandardCharsets.UTF_8));
        history.recordEvent("SEND", name, topic, partition, -1, id, History.computeChecksum(record.value()), record.key() + " " + transaction);
        producer.send(record, (metadata, failure) -> {
            if (failure == null) {
                history.recordEvent("ACK", name, topic, partition, metadata.offset(), id, -1, "-");
            } else {
                history.recordError(name, failure);
            }
        });
    }
}
