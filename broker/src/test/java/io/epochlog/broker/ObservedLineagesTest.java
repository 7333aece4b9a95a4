package io.epochlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObservedLineagesTest {
    private static final UUID TOPIC_ID = new UUID(1, 1);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.getNode(1);
    private MetadataImage image = MetadataImage.EMPTY.applyRecords(
            1,
            List.of(
                    new MetadataRecord.SetFeatureVersion(FeatureVersion.LATEST),
                    new MetadataRecord.PutTopic(TOPIC_ID, "events", TopicConfig.DEFAULTS, 0)));

    @Test
    void keepsEveryPartitionOfALargeFailureThroughARestart() {
        ObservedLineages lineages = startProcess(ObservedLineages.MAX_ENTRY_COUNT);
        startEpoch(lineages, 60_000, 0);
        startEpoch(lineages, 60_000, 1);
        simulation.runForMs(2_000);
        node.kill();

        Map<PartitionId, List<LineageEntry>> entries = readEntries(startProcess(ObservedLineages.MAX_ENTRY_COUNT));
        assertThat(entries).hasSize(60_000);
        assertThat(entries.values()).containsOnly(List.of(createStart(0), createStart(1)));
        assertThat(countDrops()).isZero();
    }

    @Test
    void countsDropsAtTotalLimitAndKeepsFirstAndNewestEntries() {
        ObservedLineages lineages = startProcess(1);
        IntStream.range(0, 5).forEach(epoch -> startEpoch(lineages, 2, epoch));

        assertThat(readEntries(lineages).values())
                .hasSize(2)
                .containsOnly(List.of(createStart(0), createStart(1), createStart(4)));
        assertThat(countDrops()).isEqualTo(4);
    }

    @Test
    void countsDropAtLimitOfPartition() {
        ObservedLineages lineages = startProcess(ObservedLineages.MAX_ENTRY_COUNT);
        IntStream.rangeClosed(0, ObservedLineages.MAX_ENTRIES_PER_PARTITION)
                .forEach(epoch -> startEpoch(lineages, 1, epoch));

        assertThat(readEntries(lineages).get(new PartitionId(TOPIC_ID, 0)))
                .hasSize(ObservedLineages.MAX_ENTRIES_PER_PARTITION)
                .startsWith(createStart(0), createStart(1), createStart(3));
        assertThat(countDrops()).isEqualTo(1);
    }

    @Test
    void removesEntriesOfDeletedTopic() {
        ObservedLineages lineages = startProcess(ObservedLineages.MAX_ENTRY_COUNT);
        startEpoch(lineages, 2, 0);
        applyRecords(lineages, List.of(new MetadataRecord.RemoveTopic(TOPIC_ID)));

        assertThat(readEntries(lineages)).isEmpty();
    }

    private ObservedLineages startProcess(int maxEntryCount) {
        NodeRuntime runtime = node.start();
        return new ObservedLineages(runtime, runtime.threads().startLoop("decoder"), maxEntryCount);
    }

    private long countDrops() {
        return node.getMetrics().getCount("metadata_lineage_drops_total");
    }

    private Map<PartitionId, List<LineageEntry>> readEntries(ObservedLineages lineages) {
        AtomicReference<Map<PartitionId, List<LineageEntry>>> result = new AtomicReference<>();
        lineages.requestEntries(result::set);
        simulation.runUntil(() -> result.get() != null, 1_000);
        return Objects.requireNonNull(result.get());
    }

    private void startEpoch(ObservedLineages lineages, int partitionCount, int epoch) {
        PartitionState state = new PartitionState(
                List.of(1, 2), List.of(), null, epoch, epoch, List.of(), createStart(epoch), -1, -1, 0, List.of());
        applyRecords(
                lineages,
                IntStream.range(0, partitionCount)
                        .<MetadataRecord>mapToObj(
                                index -> new MetadataRecord.PutPartition(new PartitionId(TOPIC_ID, index), state))
                        .toList());
    }

    private void applyRecords(ObservedLineages lineages, List<MetadataRecord> records) {
        MetadataImage previousImage = image;
        image = image.applyRecords(image.getIndex() + 1, records);
        lineages.applyUpdate(new MetadataUpdate(previousImage, image, records));
    }

    private static LineageEntry createStart(int epoch) {
        return new LineageEntry(epoch, 10L * epoch, epoch - 1);
    }
}
