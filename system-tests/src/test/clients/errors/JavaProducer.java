import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** The Java client. ProducerErrorTest describes the interface. */
class JavaProducer {
    public static void main(String[] arguments) {
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", arguments[0]));
        if (arguments[2].equals("expiring")) {
            settings.putAll(Map.of("request.timeout.ms", 1_000, "delivery.timeout.ms", 1_500));
        }
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines().forEach(line -> {
                String[] fields = line.split(":");
                producer.send(
                        new ProducerRecord<>(arguments[1], fields[0], fields[1]),
                        (metadata, error) -> System.out.println(
                                error == null
                                        ? "acknowledged " + fields[0] + " " + metadata.partition() + " " + metadata.offset()
                                        : "failed " + fields[0] + " " + error.getClass().getSimpleName()));
            });
        }
    }
}
