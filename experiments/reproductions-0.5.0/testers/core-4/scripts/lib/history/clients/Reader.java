import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A recording consumer: a group member, a consumer without a group, or a series of complete scans. */
record Reader(History history, Specification specification) {
    /** With `lifetime_ms`, the member leaves after that time and a new one joins. */
    void readInGroup() {
        while (!history.hasSignal("stop-reading")) {
            long endMicros = History.getMicros() + 1000L * specification.getInteger("lifetime_ms", Integer.MAX_VALUE);
            try (var consumer = createConsumer(Map.of("group.id", specification.getName(), "auto.offset.reset", "earliest"))) {
                consumer.subscribe(specification.getList("topics"));
                while (!history.hasSignal("stop-reading") && History.getMicros() < endMicros) {
                    pollRecords(consumer, specification.getName());
                }
            }
        }
    }

    void readWithoutGroup() {
        try (var consumer = createConsumer(Map.of("auto.offset.reset", "none"))) {
            assignFromBeginning(consumer);
            for (int pollCount = 0; !history.hasSignal("stop-reading"); pollCount++) {
                pollRecords(consumer, specification.getName());
                if (pollCount % 200 == 0) {
                    long partitionCount = consumer.metrics().values().stream()
                            .filter(metric -> metric.metricName().name().equals("preferred-read-replica") && (Integer) metric.metricValue() >= 0).count();
                    history.recordEvent("REDIRECTED", specification.getName(), "-", -1, -1, "-", partitionCount, "-");
                }
            }
        }
    }

    void scanRepeatedly() throws InterruptedException {
        for (int index = 0; !history.hasSignal("stop-writing"); index++) {
            try {
                scanTopics(specification.getName() + "#" + index);
            } catch (KafkaException failure) {
                history.recordError(specification.getName(), failure);
            }
            Thread.sleep(specification.getInteger("pause_ms", 15_000));
        }
    }

    void scanTopics(String client) {
        try (var consumer = createConsumer(Map.of("auto.offset.reset", "none"))) {
            long startMicros = History.getMicros();
            Map<TopicPartition, Long> endOffsets = new HashMap<>(consumer.endOffsets(assignFromBeginning(consumer)));
            Set<TopicPartition> startedPartitions = new HashSet<>();
            while (!endOffsets.isEmpty()) {
                try {
                    startedPartitions.addAll(pollRecords(consumer, client));
                } catch (OffsetOutOfRangeException failure) {
                    // Retention can pass the earliest offset before the first Fetch. The checker verifies that those records were due.
                    if (!Collections.disjoint(startedPartitions, failure.partitions())) {
                        throw failure;
                    }
                    consumer.seekToBeginning(failure.partitions());
                }
                for (TopicPartition partition : List.copyOf(endOffsets.keySet())) {
                    if (consumer.position(partition) >= endOffsets.get(partition)) {
                        history.recordEvent("SCAN_END", client, partition.topic(), partition.partition(), endOffsets.remove(partition), "-", startMicros, "-");
                        consumer.pause(List.of(partition));
                    }
                }
            }
        }
    }

    private KafkaConsumer<String, byte[]> createConsumer(Map<String, Object> addedSettings) {
        Map<String, Object> settings = new HashMap<>(addedSettings);
        settings.put("isolation.level", "read_committed");
        settings.putAll(specification.createSettings());
        return new KafkaConsumer<>(settings, new StringDeserializer(), new ByteArrayDeserializer());
    }

    private List<TopicPartition> assignFromBeginning(KafkaConsumer<String, byte[]> consumer) {
        List<TopicPartition> partitions = new ArrayList<>();
        for (String topic : specification.getList("topics")) {
            consumer.partitionsFor(topic).forEach(partition -> partitions.add(new TopicPartition(topic, partition.partition())));
        }
        consumer.assign(partitions);
        consumer.seekToBeginning(partitions);
        return partitions;
    }

    private Set<TopicPartition> pollRecords(KafkaConsumer<String, byte[]> consumer, String client) {
        var records = consumer.poll(Duration.ofMillis(200));
        records.forEach(record -> history.recordRead(client, record));
        return records.partitions();
    }
}
