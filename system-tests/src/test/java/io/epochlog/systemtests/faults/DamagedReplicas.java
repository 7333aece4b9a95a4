package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Damages the replicas of one partition on brokers 0 to 2, and checks their repair. Confined to the test's thread. */
final class DamagedReplicas {
    static final List<Integer> BROKER_IDS = List.of(0, 1, 2);
    static final int RECORD_COUNT = 1_000;

    private final ClusterFixture fixture;

    DamagedReplicas(ClusterFixture fixture) {
        this.fixture = fixture;
    }

    /** Returns the name of a new topic whose partition has {@link #RECORD_COUNT} batches of one record. */
    String createFilledTopic() throws Exception {
        String topic = fixture.getClients().createTopic("charges", 1);
        try (KafkaProducer<String, String> producer = fixture.getClients().createProducer(Map.of("linger.ms", 0))) {
            for (int offset = 0; offset < RECORD_COUNT; offset++) {
                producer.send(new ProducerRecord<>(topic, "key", formatValue(offset)))
                        .get();
            }
        }
        return topic;
    }

    private static String formatValue(int offset) {
        return "charge-%04d".formatted(offset);
    }

    List<Long> readMetrics(String name) {
        return BROKER_IDS.stream()
                .map(brokerId -> fixture.readMetric(brokerId, name))
                .toList();
    }

    void assertAllRecordsReadable(String topic) {
        assertThat(fixture.getClients().readTopic(topic))
                .extracting(LogRecord::value)
                .isEqualTo(IntStream.range(0, RECORD_COUNT)
                        .mapToObj(DamagedReplicas::formatValue)
                        .toList());
    }

    void awaitRepairsAfter(List<Long> repairCounts) {
        ClusterControl.waitUntil(
                "every broker has repaired its replica",
                () -> BROKER_IDS.stream()
                        .allMatch(brokerId ->
                                fixture.readMetric(brokerId, "storage_repairs_total") > repairCounts.get(brokerId)
                                        && fixture.readMetric(brokerId, "storage_damaged_ranges") == 0));
    }

    /** Flips a bit in the value of the record at {@code offsets.get(brokerId)}, in the files that end in {@code suffix}. */
    void flipBits(String suffix, List<Integer> offsets) throws IOException {
        for (int brokerId : BROKER_IDS) {
            int flipCount = 0;
            try (Stream<Path> paths =
                    Files.walk(fixture.getCluster().getDirectory().getDataDirectory(brokerId))) {
                for (Path path :
                        paths.filter(file -> file.toString().endsWith(suffix)).toList()) {
                    int position = Files.readString(path, StandardCharsets.ISO_8859_1)
                            .indexOf(formatValue(offsets.get(brokerId)));
                    if (position >= 0) {
                        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rws")) {
                            file.seek(position);
                            file.write('c' ^ 1);
                        }
                        flipCount++;
                    }
                }
            }
            assertThat(flipCount).as("flipped bits on brokerId=%d", brokerId).isPositive();
        }
    }
}
