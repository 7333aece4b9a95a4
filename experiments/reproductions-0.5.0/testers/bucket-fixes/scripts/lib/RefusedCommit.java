import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** Commits offsets of new groups in transactions until some are refused, and checks each outcome. */
public class RefusedCommit {
    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", "127.0.0.1:19000"));
        Admin admin = Admin.create(settings);
        settings.putAll(Map.of("transactional.id", "writer", "transaction.timeout.ms", 4000, "max.block.ms", 20000));
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        Map<TopicPartition, OffsetAndMetadata> large = new HashMap<>();
        for (int index = 0; index < 10; index++) large.put(new TopicPartition("events", index), new OffsetAndMetadata(1, "x".repeat(4000)));
        for (int step = 0, refusalCount = 0; step < 100 && refusalCount < 14; step++) {
            boolean isLate = step == 2 || step == 4, isCommitted = true;
            String group = refusalCount > 2 && step % 3 == 0 ? "group-0" : "group-" + step;
            var offsets = group.equals("group-0") ? Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(step)) : large;
            var before = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
            producer.beginTransaction();
            try {
                if (step % 2 == 0) producer.send(new ProducerRecord<>("events", 0, null, "" + step)).get();
                if (isLate) Thread.sleep(8000);
                producer.sendOffsetsToTransaction(offsets, new ConsumerGroupMetadata(group));
                producer.commitTransaction();
            } catch (Exception error) {
                isCommitted = false;
                refusalCount++;
                System.out.println(step + " " + error + " / " + error.getCause());
                try {
                    producer.abortTransaction();
                } catch (Exception abortError) {
                    System.out.println((isLate ? "late" : "VIOLATION") + " abort " + abortError);
                    producer.close(java.time.Duration.ZERO);
                    producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                    producer.initTransactions();
                }
            }
            var after = admin.listConsumerGroupOffsets(group, new ListConsumerGroupOffsetsOptions().requireStable(true)).partitionsToOffsetAndMetadata().get();
            if (!after.equals(isCommitted ? offsets : before)) System.out.println("VIOLATION step=" + step + " isCommitted=" + isCommitted);
            else System.out.println(step + " " + group + " isCommitted=" + isCommitted);
        }
        System.exit(0);
    }
}
