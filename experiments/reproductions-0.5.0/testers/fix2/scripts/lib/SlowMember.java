import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Runs one KIP-848 member on topics orders and volatile for each group ID START-END. It does not poll from START to END seconds after the record "start". */
public class SlowMember {
    public static void main(String[] arguments) {
        for (String groupId : List.of(arguments).subList(1, arguments.length)) {
            new Thread(() -> runMember(arguments[0], groupId)).start();
        }
    }

    static void runMember(String bootstrapServers, String groupId) {
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(Map.of("bootstrap.servers", bootstrapServers, "group.id", groupId, "client.id", groupId,
                "group.protocol", "consumer", "auto.offset.reset", "earliest"), new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of("orders", "volatile"));
        long startMs = Long.MAX_VALUE, endMs = 0;
        while (true) {
            for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                System.out.println(groupId + " " + record.value());
                if (record.value().equals("start")) {
                    startMs = System.currentTimeMillis() + 1000 * Long.parseLong(groupId.split("-")[0]);
                    endMs = System.currentTimeMillis() + 1000 * Long.parseLong(groupId.split("-")[1]);
                }
            }
            while (System.currentTimeMillis() >= startMs && System.currentTimeMillis() < endMs) {
                java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
            }
        }
    }
}
