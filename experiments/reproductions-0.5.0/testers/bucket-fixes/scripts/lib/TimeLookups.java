import java.io.FileReader;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Arguments: properties file, partition count, and one timestamp for each concurrent consumer. */
public class TimeLookups {
    public static void main(String[] arguments) throws Exception {
        Properties settings = new Properties();
        settings.load(new FileReader(arguments[0]));
        settings.put("bootstrap.servers", "127.0.0.1:19000");
        List<Thread> threads = new ArrayList<>();
        for (String timestamp : Arrays.copyOfRange(arguments, 2, arguments.length)) {
            var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
            Map<TopicPartition, Long> query = new HashMap<>();
            for (int index = 0; index < Integer.parseInt(arguments[1]); index++) query.put(new TopicPartition("events", index), Long.parseLong(timestamp));
            threads.add(Thread.ofPlatform().start(() -> {
                long startMs = System.currentTimeMillis();
                for (int attemptCount = 1; ; attemptCount++) try {
                    var offsets = consumer.offsetsForTimes(query, Duration.ofSeconds(60)).values().stream().map(result -> result.offset()).distinct().toList();
                    System.out.println("timestamp=" + timestamp + " offsets=" + offsets + " durationMs=" + (System.currentTimeMillis() - startMs) + " attemptCount=" + attemptCount);
                    return;
                } catch (org.apache.kafka.common.errors.RetriableException error) {
                    if (System.currentTimeMillis() - startMs < 60_000) continue;
                    System.out.println("timestamp=" + timestamp + " FAILED after attemptCount=" + attemptCount + ": " + error);
                    return;
                }
            }));
        }
        for (Thread thread : threads) thread.join();
        System.exit(0);
    }
}
