import java.time.Duration;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Runs two KIP-848 members in each of four groups on topics orders and volatile. Members of odd groups pause up to 4 s between polls. */
public class ChurnMembers {
    public static void main(String[] arguments) {
        for (int index = 0; index < 8; index++) {
            String groupId = "java-" + index / 2;
            boolean isBusy = index / 2 % 2 == 1;
            new Thread(() -> {
                KafkaConsumer<String, String> consumer = new KafkaConsumer<>(Map.of("bootstrap.servers", arguments[0], "group.id", groupId,
                        "enable.auto.commit", System.getenv().getOrDefault("AUTO_COMMIT", "true"), "group.protocol", "consumer", "auto.offset.reset", "earliest"), new StringDeserializer(), new StringDeserializer());
                consumer.subscribe(List.of("orders", "volatile"));
                while (true) {
                    try {
                        consumer.poll(Duration.ofMillis(500)).forEach(record -> System.out.println(groupId + " " + record.value()));
                        if (isBusy) Thread.sleep(ThreadLocalRandom.current().nextInt(4000));
                    } catch (Exception exception) {
                        System.err.println(groupId + " " + exception);
                    }
                }
            }).start();
        }
    }
}
