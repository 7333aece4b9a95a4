import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Exits with 0 only if MirrorMaker has copied the last committed record of every partition on Kafka. Stop the producers first.
 *
 * <p>It reads each partition from the position that MirrorMaker has committed together with the copies. It cannot see records that
 * Kafka has deleted, nor a recreation of a topic that has since passed that position.
 *
 * <p>Arguments: MirrorMaker's copy of config/clients/mirror-maker.properties, and optionally a regular expression for the topics.
 */
public final class MigrationCheck {
    private static final String POSITIONS_TOPIC = "mm2-offsets.kafka.internal";

    /** By default MirrorMaker also omits the topics whose names end in ".replica", which this check reports. */
    private static final String EXCLUDED_TOPICS = "mm2.*\\.internal|__.*";

    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private MigrationCheck() {}

    public static void main(String[] arguments) throws IOException {
        Properties settings = new Properties();
        try (var reader = Files.newBufferedReader(Path.of(arguments[0]))) {
            settings.load(reader);
        }
        Map<TopicPartition, Long> nextOffsets = readPositions(settings);
        String includedTopics = arguments.length > 1 ? arguments[1] : ".*";
        Map<String, Long> missingOffsets = new TreeMap<>();
        try (var consumer = createConsumer(settings, "kafka", "read_committed")) {
            List<TopicPartition> partitions = consumer.listTopics().values().stream()
                    .flatMap(List::stream)
                    .filter(info -> info.topic().matches(includedTopics) && !info.topic().matches(EXCLUDED_TOPICS))
                    .map(info -> new TopicPartition(info.topic(), info.partition()))
                    .toList();
            if (partitions.isEmpty()) {
                throw new IllegalArgumentException("no topic on Kafka matches pattern=" + includedTopics);
            }
            consumer.assign(partitions);
            Map<TopicPartition, Long> endOffsets = fetchSourceEndOffsets(settings, partitions);
            consumer.beginningOffsets(partitions).forEach((partition, startOffset) -> {
                // A position above the end belongs to a deleted topic of the same name.
                long nextOffset = nextOffsets.getOrDefault(partition, 0L);
                consumer.seek(partition, nextOffset > endOffsets.get(partition) ? startOffset : Math.max(startOffset, nextOffset));
            });
            readToEnd(consumer, endOffsets, record -> {
                TopicPartition partition = new TopicPartition(record.topic(), record.partition());
                missingOffsets.putIfAbsent(partition.toString(), record.offset());
                consumer.pause(List.of(partition));
            });
            missingOffsets.forEach((partition, offset) ->
                    System.out.printf("partition=%s is not copied from offset=%d on%n", partition, offset));
            System.out.printf("%d of %d partitions are copied%n", partitions.size() - missingOffsets.size(), partitions.size());
        }
        System.exit(missingOffsets.isEmpty() ? 0 : 1);
    }

    /** A key is the connector's name and the source partition, and its value has the last copied offset. */
    private static Map<TopicPartition, Long> readPositions(Properties settings) throws IOException {
        Map<String, byte[]> valuesByKey = new HashMap<>();
        try (var consumer = createConsumer(settings, "epochlog", "read_committed")) {
            List<TopicPartition> partitions = consumer.partitionsFor(POSITIONS_TOPIC).stream()
                    .map(info -> new TopicPartition(info.topic(), info.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            readToEnd(
                    consumer,
                    consumer.endOffsets(partitions),
                    record -> valuesByKey.put(new String(record.key(), StandardCharsets.UTF_8), record.value()));
        }
        ObjectMapper json = new ObjectMapper();
        Map<TopicPartition, Long> nextOffsets = new HashMap<>();
        for (Map.Entry<String, byte[]> entry : valuesByKey.entrySet()) {
            JsonNode key = json.readTree(entry.getKey());
            if (entry.getValue() != null && key.get(0).asText().equals("MirrorSourceConnector")) {
                nextOffsets.put(
                        new TopicPartition(key.get(1).get("topic").asText(), key.get(1).get("partition").asInt()),
                        json.readTree(entry.getValue()).get("offset").asLong() + 1);
            }
        }
        return nextOffsets;
    }

    /** Includes the records behind an open transaction. */
    private static Map<TopicPartition, Long> fetchSourceEndOffsets(Properties settings, List<TopicPartition> partitions) {
        try (var consumer = createConsumer(settings, "kafka", "read_uncommitted")) {
            return consumer.endOffsets(partitions);
        }
    }

    /** Also ends a partition that {@code handler} pauses. */
    private static void readToEnd(
            KafkaConsumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> endOffsets,
            Consumer<ConsumerRecord<byte[], byte[]>> handler) {
        Instant deadline = Instant.now().plus(TIMEOUT);
        Map<TopicPartition, Long> remainingOffsets = new HashMap<>(endOffsets);
        while (true) {
            remainingOffsets.keySet().removeAll(consumer.paused());
            remainingOffsets.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
            if (remainingOffsets.isEmpty()) {
                return;
            }
            if (Instant.now().isAfter(deadline)) {
                throw new IllegalStateException("cannot read up to endOffsets=" + remainingOffsets + "; is a transaction open?");
            }
            consumer.poll(Duration.ofMillis(200)).forEach(handler);
        }
    }

    private static KafkaConsumer<byte[], byte[]> createConsumer(Properties settings, String cluster, String isolationLevel) {
        Map<String, Object> values = new HashMap<>();
        settings.stringPropertyNames().stream()
                .filter(name -> name.startsWith(cluster + "."))
                .forEach(name -> values.put(name.substring(cluster.length() + 1), settings.getProperty(name)));
        values.putAll(Map.of("isolation.level", isolationLevel, "auto.offset.reset", "none", "allow.auto.create.topics", false));
        return new KafkaConsumer<>(values, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }
}
