import java.time.Duration;
import java.util.*;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.*;

/** Arguments: servers, consumer count. Starts default consumers one by one; each subscribes to a pattern that matches the topic "billing". */
public class PatternConsumers {
    public static void main(String[] arguments) throws Exception {
        for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
            var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", "group-" + index), new StringDeserializer(), new StringDeserializer());
            consumer.subscribe(Pattern.compile("billing"));
            Thread.ofPlatform().start(() -> { while (true) consumer.poll(Duration.ofSeconds(5)); });
            Thread.sleep(150);
        }
        System.out.println("STARTED");
    }
}
