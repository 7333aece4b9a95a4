import java.time.Duration;
import java.util.Properties;
import java.util.TreeSet;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.QueryableStoreTypes;

/** Arguments: BOOTSTRAP_SERVERS TOPIC STATE_DIRECTORY. Prints the keys of a global store after 5 s, or the failure. */
public final class GlobalStoreReader {
    public static void main(String[] arguments) {
        Properties settings = new Properties();
        settings.put("application.id", "global-store-reader");
        settings.put("bootstrap.servers", arguments[0]);
        settings.put("state.dir", arguments[2]);
        StreamsBuilder builder = new StreamsBuilder();
        builder.globalTable(arguments[1], Consumed.with(Serdes.String(), Serdes.String()), Materialized.as("store"));
        KafkaStreams streams = new KafkaStreams(builder.build(), settings);
        try {
            streams.start();
            Thread.sleep(5_000);
            TreeSet<Object> keys = new TreeSet<>();
            try (var entries = streams.store(StoreQueryParameters.fromNameAndType("store", QueryableStoreTypes.keyValueStore())).all()) {
                entries.forEachRemaining(entry -> keys.add(entry.key));
            }
            System.out.println("keys=" + keys);
        } catch (RuntimeException | InterruptedException e) {
            System.out.println("failure=" + e);
        }
        streams.close(Duration.ofSeconds(20));
    }
}
