import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Any version of kafka-clients, with the settings of docs/using/clients.md. ClientProgram describes the interface. */
public final class JavaClient {
    public static void main(String[] arguments) throws IOException {
        Properties release = new Properties();
        release.load(KafkaProducer.class.getResourceAsStream("/kafka/kafka-version.properties"));
        if (!release.getProperty("version").startsWith(System.getProperty("expected.version"))) {
            throw new IllegalStateException("the class path has kafka-clients " + release);
        }
        Map<String, Object> settings = new HashMap<>(Map.of(
                "bootstrap.servers", arguments[1],
                "request.timeout.ms", 2_000,
                "socket.connection.setup.timeout.ms", 2_000));
        if (arguments[0].equals("produce")) {
            produceLines(settings, arguments[2]);
        } else {
            consumeTopic(settings, arguments[2]);
        }
    }

    private static void produceLines(Map<String, Object> settings, String topic) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (String line; (line = input.readLine()) != null; ) {
                String[] fields = line.split(":");
                producer.send(new ProducerRecord<>(topic, fields[0], fields[1]), (metadata, failure) -> {
                    if (failure != null) {
                        failure.printStackTrace();
                        Runtime.getRuntime().halt(1);
                    }
                    printRecord(metadata.partition(), metadata.offset(), fields[0], fields[1]);
                });
            }
        }
    }

    private static void consumeTopic(Map<String, Object> settings, String topic) {
        settings.putAll(Map.of(
                "group.id", topic,
                "group.protocol", System.getProperty("group.protocol"),
                "auto.offset.reset", "none",
                "auto.commit.interval.ms", 200));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            while (true) {
                for (var record : consumer.poll(Duration.ofMillis(200))) {
                    printRecord(record.partition(), record.offset(), record.key(), record.value());
                }
            }
        }
    }

    private static void printRecord(int partition, long offset, String key, String value) {
        System.out.println(partition + " " + offset + " " + key + " " + value);
    }
}
