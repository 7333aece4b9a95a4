import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Runs transactions until the deadline, and prints each outcome. Some have a refused record, and some a batch that must be split. */
public class LoadClient {
    @SuppressWarnings("removal")
    public static void main(String[] arguments) throws Exception {
        String name = arguments[1];
        Properties settings = new Properties();
        if (arguments.length > 3) {
            settings.load(new java.io.FileReader(arguments[3]));
        }
        settings.putAll(Map.of("bootstrap.servers", arguments[0], "transactional.id", name, "batch.size", 60000, "linger.ms", 20));
        Random random = new Random(name.hashCode());
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        for (int index = 0; System.currentTimeMillis() < Double.parseDouble(arguments[2]) * 1000; index++) {
            String mode = List.of("commit", "commit", "abort", "refused", "split").get(random.nextInt(5));
            int recordCount = mode.equals("split") ? 60 : 6;
            long startMs = System.currentTimeMillis();
            String outcome = "committed";
            try {
                producer.beginTransaction();
                for (int record = 0; record < recordCount; record++) {
                    int paddingSize = mode.equals("refused") && record == 1 ? 70000 : mode.equals("split") ? 2000 : 0;
                    producer.send(new ProducerRecord<>("events", record % 3, name + ":" + index + ":" + record, "x".repeat(paddingSize)));
                }
                producer.sendOffsetsToTransaction(Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(index)), new ConsumerGroupMetadata(name));
                if (mode.equals("abort")) {
                    producer.abortTransaction();
                    outcome = "aborted";
                } else {
                    producer.commitTransaction();
                }
            } catch (Exception exception) {
                outcome = "aborted " + (exception + " " + exception.getCause()).replace('\n', ' ');
                producer.abortTransaction();
            }
            System.out.println("TX " + index + " " + mode + " " + recordCount + " " + (System.currentTimeMillis() - startMs) / 1000.0 + " " + outcome);
            Thread.sleep(100);
        }
        System.out.println("END");
        System.exit(0);
    }
}
