package io.epochlog.broker;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.PersistentByteArrays;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R16: the epoch starts that this broker has seen in the metadata since each partition last had all replicas in sync. If the
 * controllers and the in-sync replicas are lost, only these show which records of an absent replica were committed. Confined to
 * the decoder thread.
 */
final class ObservedLineages {
    static final int MAX_ENTRIES_PER_PARTITION = 1_024;
    /** About 100 MB. A partition's first two entries do not depend on it, since they decide about the replica that left first. */
    static final int MAX_ENTRY_COUNT = 10_000_000;

    private static final int GUARANTEED_ENTRIES_PER_PARTITION = 2;
    private static final int PARTITIONS_PER_BATCH = 1_000;
    private static final long WARNING_INTERVAL_MS = 60_000;
    private static final Logger LOG = LoggerFactory.getLogger(ObservedLineages.class);
    private static final Codec<Content> CODEC = Codec.deriveFrom(Content.class);
    private static final Codec<LineageEntry> ENTRY_CODEC = Codec.deriveFrom(LineageEntry.class);

    private final EventLoop stateLoop;
    private final EventLoop decoderLoop;
    private final int maxEntryCount;
    private final Metrics.Counter dropCounter;
    private final BackgroundFile<Content> file;
    /** Each element is empty, or one partition's encoded entries in epoch order. */
    private final SortedMap<UUID, PersistentByteArrays> entriesByTopicId = new TreeMap<>();

    private int entryCount;
    private long nextWarningMs = Long.MIN_VALUE;

    /** Reads the file, which blocks. Call on the state thread. */
    ObservedLineages(NodeRuntime runtime, EventLoop decoderLoop, int maxEntryCount) {
        stateLoop = runtime.loop();
        this.decoderLoop = decoderLoop;
        this.maxEntryCount = maxEntryCount;
        dropCounter = runtime.metrics()
                .createCounter(
                        "metadata_lineage_drops_total",
                        "Epoch starts that this broker did not keep for a recovery of the metadata.");
        file = new BackgroundFile<>(runtime, decoderLoop, "lineages", CODEC, this::captureContent);
        file.readContent(
                content -> content.entriesByPartition()
                        .forEach((partitionId, entries) -> putEntries(partitionId, 0, entries)),
                "a metadata recovery will use the other brokers' copies");
    }

    /** Call on the state thread, where {@code callback} receives the entries after all updates published so far. */
    void requestEntries(Consumer<Map<PartitionId, List<LineageEntry>>> callback) {
        decoderLoop.execute(() -> {
            Map<PartitionId, List<LineageEntry>> entries = new TreeMap<>();
            captureContent().forEach(content -> entries.putAll(content.entriesByPartition()));
            stateLoop.execute(() -> callback.accept(entries));
        });
    }

    /** {@code update} has the records of all partitions. */
    void applyUpdate(MetadataUpdate update) {
        MetadataImage image = update.image();
        if (image.getFeatureVersion() < FeatureVersion.V2) {
            return;
        }
        boolean topicsRemoved = false;
        for (MetadataRecord record : update.records()) {
            if (record instanceof MetadataRecord.PutPartition(PartitionId partitionId, PartitionState state)) {
                applyPartition(update, partitionId, state);
            }
            topicsRemoved |=
                    record instanceof MetadataRecord.RemoveTopic || record instanceof MetadataRecord.RetireTopicIds;
        }
        if (topicsRemoved) {
            entriesByTopicId.keySet().stream()
                    .filter(image::isTopicDeleted)
                    .toList()
                    .forEach(this::removeTopic);
        }
    }

    private void applyPartition(MetadataUpdate update, PartitionId partitionId, PartitionState state) {
        List<LineageEntry> previousEntries = decodeEntries(getTopicEntries(partitionId), partitionId.index());
        List<LineageEntry> entries = new ArrayList<>();
        if (!update.image().areAllReplicasInSync(state)) {
            entries.addAll(previousEntries);
            addLastStart(entries, partitionId, update.previousImage().findPartition(partitionId));
            addLastStart(entries, partitionId, state);
        }
        if (!entries.equals(previousEntries)) {
            putEntries(partitionId, previousEntries.size(), entries);
            file.scheduleWrite();
        }
    }

    /** At a limit, the new entry replaces the oldest one that is not guaranteed. */
    private void addLastStart(List<LineageEntry> entries, PartitionId partitionId, @Nullable PartitionState state) {
        LineageEntry start = state == null ? null : state.lastStart();
        if (start == null || (!entries.isEmpty() && entries.getLast().epoch() >= start.epoch())) {
            return;
        }
        entries.add(start);
        if (entries.size() > MAX_ENTRIES_PER_PARTITION
                || (entries.size() > GUARANTEED_ENTRIES_PER_PARTITION + 1 && entryCount >= maxEntryCount)) {
            reportDrop(partitionId, entries.remove(GUARANTEED_ENTRIES_PER_PARTITION));
        }
    }

    private void reportDrop(PartitionId partitionId, LineageEntry entry) {
        dropCounter.increment();
        if (decoderLoop.getMonotonicMs() >= nextWarningMs) {
            nextWarningMs = decoderLoop.getMonotonicMs() + WARNING_INTERVAL_MS;
            LOG.warn(
                    "Dropping the start of epoch={} of partition={} at entryCount={}; the limits are {} for each partition"
                            + " and {} in all. After a loss of all controllers, a forced election could quarantine committed"
                            + " records; restore or reassign the replicas that are out of sync",
                    entry.epoch(),
                    partitionId,
                    entryCount,
                    MAX_ENTRIES_PER_PARTITION,
                    maxEntryCount);
        }
    }

    private PersistentByteArrays getTopicEntries(PartitionId partitionId) {
        return entriesByTopicId.getOrDefault(partitionId.topicId(), PersistentByteArrays.EMPTY);
    }

    private void putEntries(PartitionId partitionId, int previousCount, List<LineageEntry> entries) {
        WireWriter writer = new WireWriter(32);
        entries.forEach(entry -> ENTRY_CODEC.write(writer, entry));
        byte[] bytes = new byte[writer.getSize()];
        writer.toBuffer().get(bytes);
        entriesByTopicId.put(
                partitionId.topicId(), getTopicEntries(partitionId).withElement(partitionId.index(), bytes));
        entryCount += entries.size() - previousCount;
    }

    private void removeTopic(UUID topicId) {
        entryCount -= streamPartitions(topicId, Objects.requireNonNull(entriesByTopicId.remove(topicId)))
                .mapToInt(partition -> partition.getValue().size())
                .sum();
        file.scheduleWrite();
    }

    /** Any thread may iterate over the result, which decodes one batch of partitions at a time. */
    private Iterable<Content> captureContent() {
        SortedMap<UUID, PersistentByteArrays> topics = new TreeMap<>(entriesByTopicId);
        return () -> topics.entrySet().stream()
                .flatMap(topic -> streamPartitions(topic.getKey(), topic.getValue()))
                .gather(Gatherers.windowFixed(PARTITIONS_PER_BATCH))
                .map(ObservedLineages::createContent)
                .iterator();
    }

    private static Content createContent(List<Map.Entry<PartitionId, List<LineageEntry>>> partitions) {
        Map<PartitionId, List<LineageEntry>> entries = new TreeMap<>();
        partitions.forEach(partition -> entries.put(partition.getKey(), partition.getValue()));
        return new Content(entries);
    }

    private static Stream<Map.Entry<PartitionId, List<LineageEntry>>> streamPartitions(
            UUID topicId, PersistentByteArrays topicEntries) {
        return IntStream.range(0, topicEntries.getLength())
                .filter(index -> topicEntries.getElement(index).length > 0)
                .mapToObj(index -> Map.entry(new PartitionId(topicId, index), decodeEntries(topicEntries, index)));
    }

    private static List<LineageEntry> decodeEntries(PersistentByteArrays topicEntries, int partitionIndex) {
        WireReader reader = new WireReader(ByteBuffer.wrap(topicEntries.getElement(partitionIndex)));
        List<LineageEntry> entries = new ArrayList<>();
        while (reader.hasRemaining()) {
            entries.add(ENTRY_CODEC.read(reader));
        }
        return entries;
    }

    /** One record of the file. */
    record Content(Map<PartitionId, List<LineageEntry>> entriesByPartition) {}
}
