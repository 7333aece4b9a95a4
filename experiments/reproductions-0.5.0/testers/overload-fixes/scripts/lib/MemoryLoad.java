import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Sends bursts of numbered records, then checks the log. Arguments: BOOTSTRAP_SERVERS PRODUCER_COUNT BURST_COUNT [KEY=VALUE]... */
public class MemoryLoad {
    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", arguments[0]));
        for (int index = 3; index < arguments.length; index++) settings.put(arguments[index].split("=")[0], arguments[index].split("=")[1]);
        int producerCount = Integer.parseInt(arguments[1]), burstCount = Integer.parseInt(arguments[2]);
        var barrier = new CyclicBarrier(producerCount);
        var maxLatencyMs = new AtomicLongArray(burstCount);
        var errorCount = new AtomicInteger();
        Map<Long, Long> offsetsById = new ConcurrentHashMap<>();
        List<Thread> threads = new ArrayList<>();
        for (int producerIndex = 0; producerIndex < producerCount; producerIndex++) {
            long producerId = producerIndex;
            threads.add(Thread.ofPlatform().start(() -> {
                try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
                    Random random = new Random(producerId);
                    long sequence = 0;
                    for (int burst = 0; burst < burstCount; burst++) {
                        barrier.await();
                        Thread.sleep(1500);
                        long startMs = System.currentTimeMillis();
                        for (int count = 0; count < 5; count++) {
                            long id = producerId << 32 | sequence++;
                            byte[] value = ByteBuffer.allocate(8 + random.nextInt(new int[] {600, 20000, 20000, 130000, 130000, 400000}[random.nextInt(6)])).putLong(id).array();
                            producer.send(new ProducerRecord<>("events", random.nextInt(4), null, value), (result, error) -> {
                                if (error == null) offsetsById.put(id, result.offset());
                                else if (errorCount.incrementAndGet() < 4) System.out.println(error);
                            });
                        }
                        producer.flush();
                        maxLatencyMs.accumulateAndGet(burst, System.currentTimeMillis() - startMs, Math::max);
                    }
                } catch (Exception error) {
                    error.printStackTrace();
                }
            }));
        }
        for (Thread thread : threads) thread.join();
        int ackCount = offsetsById.size(), mismatchCount = 0;
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            var partitions = List.of(0, 1, 2, 3).stream().map(index -> new TopicPartition("events", index)).toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            var endOffsets = consumer.endOffsets(partitions);
            while (partitions.stream().anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition)))
                for (var record : consumer.poll(Duration.ofMillis(200)))
                    if (!Objects.equals(offsetsById.remove(ByteBuffer.wrap(record.value()).getLong()), record.offset())) mismatchCount++;
        }
        System.out.println("ackCount=" + ackCount + " missingCount=" + offsetsById.size() + " mismatchCount=" + mismatchCount + " errorCount=" + errorCount + " maxLatencyMs=" + maxLatencyMs);
    }
}
