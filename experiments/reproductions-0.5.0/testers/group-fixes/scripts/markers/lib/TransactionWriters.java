import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Arguments: servers, directory, producer count, partition count. Runs transactions until the file "stop" exists; records are large while the file "burst" exists. */
public class TransactionWriters {
    public static void main(String[] arguments) throws Exception {
        List<Thread> threads = new ArrayList<>();
        for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
            String name = "java" + index;
            threads.add(Thread.ofPlatform().start(() -> runTransactions(arguments, name)));
        }
        for (Thread thread : threads) thread.join();
        System.exit(0);
    }

    static void runTransactions(String[] arguments, String name) {
        Random random = new Random();
        KafkaProducer<String, byte[]> producer = null;
        int partitionCount = Integer.parseInt(arguments[3]);
        for (int number = 1; !Files.exists(Path.of(arguments[1], "stop")); number++) {
            try {
                if (producer == null) {
                    producer = new KafkaProducer<>(Map.of("bootstrap.servers", arguments[0], "transactional.id", name, "linger.ms", "0", "request.timeout.ms", name.hashCode() % 2 == 0 ? "1200" : "30000",
                            "batch.size", "2048", "retry.backoff.max.ms", "100"), new StringSerializer(), new ByteArraySerializer());
                    producer.initTransactions();
                }
                boolean isBurst = Files.exists(Path.of(arguments[1], "burst")), isWide = !isBurst && random.nextInt(2) == 0;
                int recordCount = isWide ? partitionCount : 8, firstPartition = random.nextInt(partitionCount);
                System.out.printf("OUTCOME %s %d %d unknown%n", name, number, recordCount);
                boolean avoidsCredits = Files.exists(Path.of(arguments[1], "avoid"));
                producer.beginTransaction();
                for (int index = 0; index < recordCount; index++) {
                    producer.send(new ProducerRecord<>(index % 2 == 0 || avoidsCredits ? "debits" : "credits", (firstPartition + (isWide ? index : index / 4)) % partitionCount, name + " " + number + " " + index,
                            new byte[isBurst && index < 2 ? 10 : 10]), (_, error) -> { if (error != null) System.out.println("SEND_ERROR " + error.getClass().getSimpleName()); });
                    if (!isWide && random.nextInt(3) == 0) Thread.sleep(random.nextInt(150));
                }
                producer.sendOffsetsToTransaction(Map.of(new TopicPartition("input", 0), new OffsetAndMetadata(number)), new ConsumerGroupMetadata("group-" + name));
                producer.flush();
                while (Files.exists(Path.of(arguments[1], "hold"))) Thread.sleep(20);
                boolean isCommit = random.nextInt(4) > 0;
                if (isCommit) producer.commitTransaction(); else producer.abortTransaction();
                System.out.printf("OUTCOME %s %d %d %s%n", name, number, recordCount, isCommit ? "committed" : "aborted");
                Thread.sleep(random.nextInt(500));
            } catch (Exception exception) {
                System.out.println("FATAL " + exception + " cause=" + exception.getCause());
                if (producer != null) producer.close(Duration.ZERO);
                producer = null;
            }
        }
        var successor = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "transactional.id", name), new StringSerializer(), new ByteArraySerializer());
        successor.initTransactions();
    }
}
