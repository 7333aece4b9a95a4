import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.TimeWindows;

/**
 * Sums the charges of each account and hour with Kafka Streams, and counts each record exactly once.
 *
 * <p>An input value is {@code ACCOUNT,CENTS}, and its timestamp selects the hour. An output record has the key
 * {@code ACCOUNT@HOUR} and that hour's total so far, so the latest record of a key is the amount to bill. A malformed
 * value ends the process with exit code 1.
 *
 * <p>Arguments: BOOTSTRAP_SERVERS INPUT_TOPIC OUTPUT_TOPIC STATE_DIRECTORY
 */
public final class HourlyBilling {
    /** Streams drops a record that is later than this, and counts it in its metric {@code dropped-records-total}. */
    private static final Duration GRACE_PERIOD = Duration.ofDays(35);

    public static void main(String[] arguments) throws IOException {
        Properties settings = new Properties();
        String settingsFile = System.getProperty("client.settings");
        if (settingsFile != null) {
            try (var reader = Files.newBufferedReader(Path.of(settingsFile))) {
                settings.load(reader);
            }
        }
        settings.put(StreamsConfig.APPLICATION_ID_CONFIG, "hourly-billing");
        settings.put(StreamsConfig.BOOTSTRAP_SERVERS_CONFIG, arguments[0]);
        settings.put(StreamsConfig.STATE_DIR_CONFIG, arguments[3]);
        // One transaction covers the input offsets, the state store's changelog and the output.
        settings.put(StreamsConfig.PROCESSING_GUARANTEE_CONFIG, StreamsConfig.EXACTLY_ONCE_V2);

        KafkaStreams streams = new KafkaStreams(createTopology(arguments[1], arguments[2]), settings);
        streams.setStateListener((state, previousState) -> {
            if (state == KafkaStreams.State.ERROR) {
                Runtime.getRuntime().halt(1);
            }
        });
        Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
        // After a restore of the cluster, the local state can contain charges that the committed offsets precede.
        // Streams rebuilds it from the changelog.
        streams.cleanUp();
        streams.start();
    }

    private static Topology createTopology(String inputTopic, String outputTopic) {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(inputTopic, Consumed.with(Serdes.String(), Serdes.String()))
                .map((key, value) -> parseCharge(value))
                .groupByKey(Grouped.with("by-account", Serdes.String(), Serdes.Long()))
                .windowedBy(TimeWindows.ofSizeAndGrace(Duration.ofHours(1), GRACE_PERIOD))
                .reduce(Math::addExact, Materialized.as("totals"))
                .toStream((window, cents) -> window.key() + "@" + window.window().startTime())
                .mapValues(cents -> Long.toString(cents))
                .to(outputTopic, Produced.with(Serdes.String(), Serdes.String()));
        return builder.build();
    }

    private static KeyValue<String, Long> parseCharge(String value) {
        String[] fields = String.valueOf(value).split(",");
        if (fields.length != 2) {
            throw new IllegalArgumentException("value='" + value + "' is not ACCOUNT,CENTS");
        }
        return KeyValue.pair(fields[0].strip(), Long.parseLong(fields[1].strip()));
    }
}
