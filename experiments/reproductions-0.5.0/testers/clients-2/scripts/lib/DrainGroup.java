import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Arguments: BOOTSTRAP_SERVERS GROUP TOPIC. Reads for 4 s after its assignment, commits, and prints the record count and the first offset. */
public class DrainGroup {
    public static void main(String[] arguments) {
        List<Long> offsets = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", arguments[1], "auto.offset.reset", "earliest"),
                new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(arguments[2]));
            for (int pollCount = 0; pollCount < 20; pollCount += consumer.assignment().isEmpty() ? 0 : 1) {
                consumer.poll(Duration.ofMillis(200)).forEach(record -> offsets.add(record.offset()));
            }
            consumer.commitSync();
        }
        System.out.println("record_count=" + offsets.size() + " first_offset=" + (offsets.isEmpty() ? null : offsets.getFirst()));
    }
}
