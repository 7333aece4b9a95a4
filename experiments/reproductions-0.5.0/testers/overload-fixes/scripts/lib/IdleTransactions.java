import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** A transactional producer that is idle for 6.5 s before each step. Argument: BOOTSTRAP_SERVERS. */
public class IdleTransactions {
    public static void main(String[] arguments) throws Exception {
        var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "transactional.id", "java"), new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        for (int index = 0; ; index++) {
            producer.beginTransaction();
            for (String name : List.of("send", "offsets", "commit")) {
                Thread.sleep(index == 0 ? 0 : 6500);
                long startMs = System.currentTimeMillis();
                switch (name) {
                    case "send" -> producer.send(new ProducerRecord<>("events", 0, null, "java-" + index)).get();
                    case "offsets" -> producer.sendOffsetsToTransaction(Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(index)), new ConsumerGroupMetadata("java"));
                    default -> producer.commitTransaction();
                }
                System.out.println(name + " java-" + index + " " + (System.currentTimeMillis() - startMs) / 1000.0);
            }
        }
    }
}
