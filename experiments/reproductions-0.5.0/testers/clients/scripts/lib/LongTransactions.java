import java.io.FileReader;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: SETTINGS_FILE DURATION_S. Eight producers run transactions of up to 14 s, and print "RESULT NAME INDEX RECORD_COUNT" for each. */
public class LongTransactions {
    @SuppressWarnings("removal")
    public static void main(String[] arguments) throws Exception {
        long deadlineMs = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[1]);
        for (int index = 0; index < 8; index++) {
            String name = "java" + index;
            Properties settings = new Properties();
            settings.load(new FileReader(arguments[0]));
            settings.putAll(Map.of("transactional.id", name, "linger.ms", 0, "compression.type", List.of("none", "lz4", "zstd", "gzip").get(index % 4)));
            Random random = new Random(index);
            new Thread(() -> {
                try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
                    producer.initTransactions();
                    for (int number = 0; System.currentTimeMillis() < deadlineMs; number++) {
                        long endMs = System.currentTimeMillis() + (random.nextBoolean() ? 11_000 + random.nextInt(3000) : random.nextInt(300));
                        boolean commit = random.nextInt(3) > 0;
                        int count = 0;
                        try {
                            producer.beginTransaction();
                            do {
                                producer.send(new ProducerRecord<>("data", random.nextInt(12), null, name + " " + number + " " + count++ + " " + "x".repeat(random.nextInt(50) == 0 ? 40_000 : 100)));
                                Thread.sleep(random.nextInt(40));
                            } while (System.currentTimeMillis() < endMs);
                            producer.sendOffsetsToTransaction(Map.of(new TopicPartition("data", 0), new OffsetAndMetadata(number)), new ConsumerGroupMetadata(name));
                            if (commit) { producer.flush(); producer.commitTransaction(); } else producer.abortTransaction();
                            System.out.println((commit ? "committed " : "aborted ") + name + " " + number + " " + count);
                        } catch (Exception exception) {
                            System.out.println("error " + name + " " + number + " " + count + " " + exception + " " + exception.getCause());
                            producer.abortTransaction();
                        }
                    }
                }
            }).start();
        }
    }
}
