import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Arguments: bootstrap servers, library, mode, group ID, topics, partition count. */
public class TopicConsumer {
    public static void main(String[] arguments) {
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", arguments[0], "group.id", arguments[3],
                "group.protocol", arguments[1].equals("java-848") ? "consumer" : "classic", "isolation.level", "read_committed"));
        if (arguments[1].equals("java-rack")) settings.put("client.rack", "rack-2");
        if (arguments[2].equals("static")) settings.put("group.instance.id", "first");
        if (arguments[1].equals("java-cooperative")) settings.put("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        List<String> topics = List.of(arguments[4].split(","));
        if (arguments[2].equals("assign")) {
            List<TopicPartition> partitions = new ArrayList<>();
            for (String topic : topics)
                for (int index = 0; index < Integer.parseInt(arguments[5]); index++) partitions.add(new TopicPartition(topic, index));
            consumer.assign(partitions);
        } else {
            consumer.subscribe(topics);
        }
        System.out.println("started");
        while (true) {
            try {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(500))) {
                    System.out.println(record.topic() + " " + record.partition() + " " + record.offset() + " " + record.value().split(" ")[0]);
                }
            } catch (RuntimeException exception) {
                System.err.println("poll() threw " + exception);
            }
        }
    }
}
