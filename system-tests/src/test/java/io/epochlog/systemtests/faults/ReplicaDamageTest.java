package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every replica of a partition has a flipped bit, each in a different record. */
@Tag("long")
class ReplicaDamageTest {
    private static final List<Integer> BROKER_IDS = List.of(0, 1, 2);
    private static final int RECORD_COUNT = 1_000;

    @RegisterExtension
    final ClusterFixture fixture =
            new ClusterFixture(ClusterSpec.DEFAULTS.withSettings(Map.of("storage.scrub.interval.ms", "10000")));

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void losesNoRecord() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        String topic = fixture.getClients().createTopic("charges", 1);
        try (KafkaProducer<String, String> producer = fixture.getClients().createProducer(Map.of("linger.ms", 0))) {
            for (int offset = 0; offset < RECORD_COUNT; offset++) {
                producer.send(new ProducerRecord<>(topic, "key", formatValue(offset)))
                        .get();
            }
        }

        // In WAL frames, which the next start replays.
        control.killTogether(BROKER_IDS);
        flipBits(".wal", List.of(288, 500, 999));
        cluster.startCluster();
        assertAllRecordsReadable(topic);
        awaitRepairsAfter(List.of(0L, 0L, 0L));

        // In one chunk of a segment, while the brokers are down.
        control.killTogether(BROKER_IDS);
        flipBits(".segment", List.of(100, 101, 102));
        cluster.startCluster();
        assertAllRecordsReadable(topic);
        awaitRepairsAfter(List.of(0L, 0L, 0L));

        // On running brokers, where only the scrub finds them.
        control.waitForPreferredLeaders(topic);
        List<Long> epochStarts = readMetrics("epoch_starts_total");
        List<Long> repairCounts = readMetrics("storage_repairs_total");
        flipBits(".segment", List.of(600, 700, 800));
        awaitRepairsAfter(repairCounts);
        assertAllRecordsReadable(topic);
        assertThat(readMetrics("epoch_starts_total")).isEqualTo(epochStarts);
        assertThat(control.sumControllerMetric("controller_disk_losses_total")).isZero();
        assertThat(fixture.getClients().produceRecords(topic, 1).getFirst().offset())
                .isEqualTo(RECORD_COUNT);
    }

    private static String formatValue(int offset) {
        return "charge-%04d".formatted(offset);
    }

    private List<Long> readMetrics(String name) {
        return BROKER_IDS.stream()
                .map(brokerId -> fixture.readMetric(brokerId, name))
                .toList();
    }

    private void assertAllRecordsReadable(String topic) {
        assertThat(fixture.getClients().readTopic(topic))
                .extracting(LogRecord::value)
                .isEqualTo(IntStream.range(0, RECORD_COUNT)
                        .mapToObj(ReplicaDamageTest::formatValue)
                        .toList());
    }

    private void awaitRepairsAfter(List<Long> repairCounts) {
        ClusterControl.waitUntil(
                "every broker has repaired its replica",
                () -> BROKER_IDS.stream()
                        .allMatch(brokerId ->
                                fixture.readMetric(brokerId, "storage_repairs_total") > repairCounts.get(brokerId)
                                        && fixture.readMetric(brokerId, "storage_damaged_ranges") == 0));
        assertThat(control.verifyReplicas()).isEqualTo(RECORD_COUNT);
    }

    /** Flips a bit in the value of the record at {@code offsets.get(brokerId)}, in the files that end in {@code suffix}. */
    private void flipBits(String suffix, List<Integer> offsets) throws IOException {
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
