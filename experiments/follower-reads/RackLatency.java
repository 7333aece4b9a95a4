import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/**
 * Measures the latency from send to delivery, and the share of a consumer's received bytes that come from brokers other than 1. Runs alternate
 * between a consumer without a rack and one in rack-1. Every record is verified.
 *
 * <p>Arguments: BOOTSTRAP_SERVERS PARTITION_COUNT RECORDS_PER_SECOND SECONDS PAIR_COUNT
 */
public final class RackLatency {
    private static final int RECORD_BYTES = 1_000;
    private static final int WARM_UP_SECONDS = 2;

    public static void main(String[] arguments) throws Exception {
        for (int run = 0; run < 2 * Integer.parseInt(arguments[4]); run++) {
            measureRun(arguments[0], run % 2 == 0 ? "" : "rack-1", Integer.parseInt(arguments[1]),
                    Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
        }
    }

    private static void measureRun(String servers, String rack, int partitionCount, int rate, int seconds) throws Exception {
        String topic = "latency-" + UUID.randomUUID();
        int recordCount = rate * (seconds + WARM_UP_SECONDS);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers));
                var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", servers, "linger.ms", 0),
                        new ByteArraySerializer(), new ByteArraySerializer());
                var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", servers, "client.rack", rack,
                        "auto.offset.reset", "earliest"), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 3))).all().get();
            consumer.assign(producer.partitionsFor(topic).stream().map(info -> new TopicPartition(topic, info.partition())).toList());
            Thread sender = Thread.ofPlatform().start(() -> sendRecords(producer, topic, partitionCount, rate, recordCount));
            long[] nextSequences = new long[partitionCount];
            List<Long> latenciesNanos = new ArrayList<>();
            long deadlineNanos = System.nanoTime() + Duration.ofSeconds(seconds + 120).toNanos();
            for (int receivedCount = 0; receivedCount < recordCount; ) {
                if (System.nanoTime() > deadlineNanos) {
                    throw new IllegalStateException("receivedCount=" + receivedCount + " of " + recordCount + " at the deadline");
                }
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    ByteBuffer value = ByteBuffer.wrap(record.value());
                    if (value.getLong() != nextSequences[record.partition()]++) {
                        throw new IllegalStateException("wrong sequence at offset=" + record.offset() + " of partition=" + record.partition());
                    }
                    if (++receivedCount > rate * WARM_UP_SECONDS) {
                        latenciesNanos.add(System.nanoTime() - value.getLong());
                    }
                }
            }
            sender.join();
            Collections.sort(latenciesNanos);
            System.out.printf("rack=%-6s p50=%.1f ms p99=%.1f ms max=%.0f ms crossRack=%.2f%%%n", rack,
                    latenciesNanos.get(latenciesNanos.size() / 2) / 1e6, latenciesNanos.get(latenciesNanos.size() * 99 / 100) / 1e6,
                    latenciesNanos.getLast() / 1e6, 100 * (1 - sumReceivedBytes(consumer, "node-1") / sumReceivedBytes(consumer, "node-.*")));
        }
    }

    /** A third of the records go to the first three partitions. */
    private static void sendRecords(Producer<byte[], byte[]> producer, String topic, int partitionCount, int rate, int recordCount) {
        Random random = new Random();
        long[] nextSequences = new long[partitionCount];
        long startNanos = System.nanoTime();
        for (int index = 0; index < recordCount; index++) {
            LockSupport.parkNanos(startNanos + index * 1_000_000_000L / rate - System.nanoTime());
            int partition = random.nextInt(random.nextInt(3) == 0 ? 3 : partitionCount);
            byte[] value = ByteBuffer.allocate(RECORD_BYTES).putLong(nextSequences[partition]++).putLong(System.nanoTime()).array();
            producer.send(new ProducerRecord<>(topic, partition, null, value));
        }
    }

    private static double sumReceivedBytes(KafkaConsumer<?, ?> consumer, String nodePattern) {
        return consumer.metrics().entrySet().stream()
                .filter(entry -> entry.getKey().name().equals("incoming-byte-total")
                        && entry.getKey().tags().getOrDefault("node-id", "").matches(nodePattern))
                .mapToDouble(entry -> (Double) entry.getValue().metricValue())
                .sum();
    }
}
