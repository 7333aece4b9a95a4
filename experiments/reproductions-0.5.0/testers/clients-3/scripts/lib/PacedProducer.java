import java.util.*;
import java.util.concurrent.atomic.*;
import org.apache.kafka.clients.producer.*;

/** After a line of input, offers 1,000-byte records at a fixed rate, and prints the results of each 5 s. Arguments: BOOTSTRAP_SERVERS RECORDS_PER_SECOND SECONDS [SETTINGS_FILE] */
final class PacedProducer {
    public static void main(String[] arguments) throws Exception {
        Properties settings = new Properties();
        if (arguments.length > 3) settings.load(new java.io.FileReader(arguments[3]));
        settings.put("bootstrap.servers", arguments[0]);
        var serializer = new org.apache.kafka.common.serialization.ByteArraySerializer();
        var producer = new KafkaProducer<>(settings, serializer, serializer);
        for (int index = 0; index < 300; index++) producer.send(new ProducerRecord<>("warm-up", 0, null, new byte[1000]));
        producer.flush();
        producer.partitionsFor("events");
        AtomicLong successCount = new AtomicLong(), failureCount = new AtomicLong(), maxLatencyMs = new AtomicLong();
        System.out.println("ready");
        System.in.read();
        long startMs = System.currentTimeMillis(), rate = Long.parseLong(arguments[1]);
        Thread.ofPlatform().daemon().start(() -> {
            for (long index = 0; ; index++) {
                long dueMs = startMs + index * 1000 / rate;
                while (System.currentTimeMillis() < dueMs) java.util.concurrent.locks.LockSupport.parkNanos(500_000);
                producer.send(new ProducerRecord<>("events", 0, null, new byte[1000]), (_, failure) -> {
                    (failure == null ? successCount : failureCount).incrementAndGet();
                    maxLatencyMs.accumulateAndGet(System.currentTimeMillis() - dueMs, Math::max);
                });
            }
        });
        List<List<Long>> rows = new ArrayList<>();
        for (int second = 0; second < Integer.parseInt(arguments[2]); second += 5) {
            Thread.sleep(5000);
            rows.add(List.of(successCount.getAndSet(0), failureCount.getAndSet(0), maxLatencyMs.getAndSet(0)));
        }
        System.out.println(rows);
        Runtime.getRuntime().halt(0);
    }
}
