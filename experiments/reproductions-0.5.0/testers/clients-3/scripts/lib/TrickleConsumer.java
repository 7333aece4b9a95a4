import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.*;

/** Reads the topics backlog and trickle with default settings, and prints the delay of each record of trickle. Arguments: BOOTSTRAP_SERVERS */
public final class TrickleConsumer {
    public static void main(String[] arguments) {
        var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", "java", "client.id", "java", "auto.offset.reset", "earliest"), new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.subscribe(List.of("backlog", "trickle"));
        while (true) {
            for (var record : consumer.poll(Duration.ofSeconds(1)).records("trickle")) System.out.println(System.currentTimeMillis() + " DELAY " + (System.currentTimeMillis() - record.timestamp()));
        }
    }
}
