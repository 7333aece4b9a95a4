import java.io.FileReader;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;

/** Arguments: a properties file. Writes to "events". The input line "copy" starts an exactly-once copy to "copies", and "stop" ends the writes. */
public class UpgradeClients {
    static volatile boolean writing = true;
    static final Properties SETTINGS = new Properties();

    public static void main(String[] arguments) throws Exception {
        SETTINGS.load(new FileReader(arguments[0]));
        Thread.ofPlatform().start(UpgradeClients::writeRecords);
        for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
            if (input.nextLine().equals("copy")) Thread.ofPlatform().start(UpgradeClients::copyRecords);
            else writing = false;
        }
        System.exit(0);
    }

    static Properties buildSettings(Map<String, String> overrides) {
        Properties settings = new Properties();
        settings.putAll(SETTINGS);
        settings.putAll(overrides);
        return settings;
    }

    static void writeRecords() {
        try (var producer = new KafkaProducer<>(buildSettings(Map.of("compression.type", "lz4", "linger.ms", "20")), new StringSerializer(), new StringSerializer())) {
            for (int number = 0; writing; number++) {
                String value = "java:" + number + ":";
                producer.send(new ProducerRecord<>("events", number % 4, null, value), (metadata, error) -> System.out.println(
                        error == null ? "ack " + metadata.partition() + " " + metadata.offset() + " " + value : "error produce " + error));
                Thread.sleep(10);
            }
        } catch (Exception error) {
            System.out.println("fatal " + error);
        }
        System.out.println("stopped");
    }

    static void copyRecords() {
        while (true) {
            try (var producer = new KafkaProducer<>(buildSettings(Map.of("transactional.id", "copier")), new StringSerializer(), new StringSerializer());
                    var consumer = new KafkaConsumer<>(buildSettings(Map.of("group.id", "copier", "group.protocol", "consumer", "enable.auto.commit", "false",
                            "isolation.level", "read_committed", "auto.offset.reset", "earliest", "max.poll.records", "2000")), new StringDeserializer(), new StringDeserializer())) {
                producer.initTransactions();
                consumer.subscribe(List.of("events"));
                while (true) {
                    var records = consumer.poll(Duration.ofMillis(200));
                    if (records.isEmpty()) continue;
                    producer.beginTransaction();
                    records.forEach(record -> producer.send(new ProducerRecord<>("copies", record.partition(), null, "copy:" + record.offset())));
                    producer.sendOffsetsToTransaction(records.nextOffsets(), consumer.groupMetadata());
                    producer.flush();
                    producer.commitTransaction();
                    Thread.sleep(100);
                }
            } catch (Exception error) {
                System.out.println("error copy " + error);
            }
        }
    }
}
