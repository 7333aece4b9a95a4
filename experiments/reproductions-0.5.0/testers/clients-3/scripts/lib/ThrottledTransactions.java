import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Arguments: BOOTSTRAP_SERVERS SETTINGS_FILE END_MS NAME... Each name runs transactions of random size, and aborts a third. A name with "short" has delivery.timeout.ms=3000. */
public final class ThrottledTransactions {
    public static void main(String[] arguments) throws Exception {
        for (String name : List.of(arguments).subList(3, arguments.length)) {
            Properties settings = new Properties();
            settings.load(new java.io.FileReader(arguments[1]));
            settings.putAll(Map.of("bootstrap.servers", arguments[0], "transactional.id", name, "client.id", name.replaceAll("-\\d+$", "")));
            if (name.contains("short")) settings.putAll(Map.of("delivery.timeout.ms", "3000", "batch.size", "200000"));
            new Thread(() -> runTransactions(name, settings, Long.parseLong(arguments[2]))).start();
        }
    }

    static void logEvent(String event) {
        System.out.println(System.currentTimeMillis() + " " + event);
    }

    static void runTransactions(String name, Properties settings, long endMs) {
        Random random = new Random();
        KafkaProducer<String, byte[]> producer = null;
        for (int number = 1; System.currentTimeMillis() < endMs || producer == null; number++) {
            int recordCount = 1 + random.nextInt(random.nextInt(4) == 0 ? 300 : 12);
            String outcome = "aborted";
            try {
                if (producer == null) {
                    producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
                    producer.initTransactions();
                }
                producer.beginTransaction();
                try {
                    for (int index = 0; index < recordCount; index++) producer.send(new ProducerRecord<>("events", random.nextInt(3), name + ":" + number + ":" + index, new byte[1000]));
                    producer.sendOffsetsToTransaction(Map.of(new TopicPartition("positions", number % 32), new OffsetAndMetadata(number)), new ConsumerGroupMetadata(name));
                    if (random.nextInt(3) == 0) {
                        producer.abortTransaction();
                    } else {
                        producer.flush();
                        outcome = "unknown";
                        producer.commitTransaction();
                        outcome = "committed";
                    }
                } catch (KafkaException failure) {
                    logEvent("ERROR " + name + " abortable " + failure.getClass().getSimpleName() + " " + failure.getCause());
                    producer.abortTransaction();
                    outcome = "aborted";
                }
            } catch (RuntimeException failure) {
                logEvent("ERROR " + name + " fatal " + failure.getClass().getSimpleName() + " " + failure.getMessage() + " " + failure.getCause());
                producer.close(Duration.ZERO);
                producer = null;
            }
            logEvent("TRANSACTION " + name + " " + number + " " + recordCount + " " + outcome);
        }
        producer.close();
    }
}
