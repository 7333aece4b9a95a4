package io.epochlog.broker;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PackedPartitions;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionView;
import io.epochlog.metadata.PersistentByteArrays;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.VarintList;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.node.NodeRuntime;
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
    private static final int VALUES_PER_ENTRY = 3;
    private static final int PARTITIONS_PER_BATCH = 1_000;
    private static final long WARNING_INTERVAL_MS = 60_000;
    private static final Logger LOG = LoggerFactory.getLogger(ObservedLineages.class);
    private static final Codec<Content> CODEC = Codec.deriveFrom(Content.class);

    private final EventLoop stateLoop;
    private final EventLoop decoderLoop;
    private final int maxEntryCount;
    private final Metrics.Counter dropCounter;
    private final BackgroundFile<List<EncodedEntries>> file;
    /** Each element is empty, or one partition's encoded entries in epoch order. */
    private final SortedMap<UUID, PersistentByteArrays.Builder> entriesByTopicId = new TreeMap<>();

    /** The entries of the partition that is being updated. */
    private final VarintList values = new VarintList();

    private final PartitionView previousState = new PartitionView();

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
        file = new BackgroundFile<>(runtime, decoderLoop, "lineages", new BatchCodec(), this::captureContent);
        file.readContent(
                batch -> batch.forEach(this::restoreEntries), "a metadata recovery will use the other brokers' copies");
    }

    /** Call on the state thread, where {@code callback} receives the entries after all updates published so far. */
    void requestEntries(Consumer<Map<PartitionId, List<LineageEntry>>> callback) {
        decoderLoop.execute(() -> {
            Map<PartitionId, List<LineageEntry>> entries = new TreeMap<>();
            for (List<EncodedEntries> batch : captureContent()) {
                entries.putAll(CODEC.decode(new BatchCodec().encode(batch)).entriesByPartition());
            }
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
        for (MetadataRecord record : PackedPartitions.packRecords(update.records())) {
            if (record instanceof MetadataRecord.PutPartitions put) {
                applyPartitions(update, put);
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

    private void applyPartitions(MetadataUpdate update, MetadataRecord.PutPartitions put) {
        Topic previousTopic = update.previousImage().findTopic(put.topicId());
        PersistentByteArrays.Builder topicEntries = getTopicEntries(put.topicId());
        for (PackedPartitions cursor = PackedPartitions.openCursor(put); cursor.advanceCursor(); ) {
            int index = cursor.getPartitionIndex();
            PartitionView state = cursor.decodeView();
            byte[] previousBytes = topicEntries.getElement(index);
            values.decodeBytes(previousBytes, 0, previousBytes.length);
            int previousCount = countEntries();
            boolean changed;
            if (state.areAllReplicasInSync(update.image())) {
                changed = previousCount > 0;
                values.removeRange(0, values.getSize());
            } else {
                changed = previousState.wrapPartition(previousTopic, index)
                        && addLastStart(put.topicId(), index, previousState);
                changed |= addLastStart(put.topicId(), index, state);
            }
            if (changed) {
                topicEntries.setElement(index, values.encodeBytes());
                entryCount += countEntries() - previousCount;
                file.scheduleWrite();
            }
        }
    }

    /** Returns whether {@link #values} changed. At a limit, the new entry replaces the oldest one that is not guaranteed. */
    private boolean addLastStart(UUID topicId, int partitionIndex, PartitionView state) {
        LineageEntry start = state.findLastStart();
        if (start == null
                || (values.getSize() > 0 && values.getInt(values.getSize() - VALUES_PER_ENTRY) >= start.epoch())) {
            return false;
        }
        values.addValue(start.epoch()).addValue(start.startOffset()).addValue(start.parentEpoch());
        if (countEntries() > MAX_ENTRIES_PER_PARTITION
                || (countEntries() > GUARANTEED_ENTRIES_PER_PARTITION + 1 && entryCount >= maxEntryCount)) {
            int droppedIndex = GUARANTEED_ENTRIES_PER_PARTITION * VALUES_PER_ENTRY;
            reportDrop(new PartitionId(topicId, partitionIndex), values.getInt(droppedIndex));
            values.removeRange(droppedIndex, droppedIndex + VALUES_PER_ENTRY);
        }
        return true;
    }

    private int countEntries() {
        return values.getSize() / VALUES_PER_ENTRY;
    }

    private void reportDrop(PartitionId partitionId, int epoch) {
        dropCounter.increment();
        if (decoderLoop.getMonotonicMs() >= nextWarningMs) {
            nextWarningMs = decoderLoop.getMonotonicMs() + WARNING_INTERVAL_MS;
            LOG.warn(
                    "Dropping the start of epoch={} of partition={} at entryCount={}; the limits are {} for each partition"
                            + " and {} in all. After a loss of all controllers, a forced election could quarantine committed"
                            + " records; restore or reassign the replicas that are out of sync",
                    epoch,
                    partitionId,
                    entryCount,
                    MAX_ENTRIES_PER_PARTITION,
                    maxEntryCount);
        }
    }

    private PersistentByteArrays.Builder getTopicEntries(UUID topicId) {
        return entriesByTopicId.computeIfAbsent(
                topicId, _ -> new PersistentByteArrays.Builder(PersistentByteArrays.EMPTY));
    }

    private void restoreEntries(EncodedEntries entries) {
        getTopicEntries(entries.partitionId().topicId())
                .setElement(entries.partitionId().index(), entries.bytes());
        entryCount += countEncodedEntries(entries.bytes());
    }

    private void removeTopic(UUID topicId) {
        PersistentByteArrays.Builder topicEntries = Objects.requireNonNull(entriesByTopicId.remove(topicId));
        for (int index = 0; index < topicEntries.getLength(); index++) {
            entryCount -= countEncodedEntries(topicEntries.getElement(index));
        }
        file.scheduleWrite();
    }

    /** Any thread may iterate over the result, which holds one batch of partitions at a time. */
    private Iterable<List<EncodedEntries>> captureContent() {
        SortedMap<UUID, PersistentByteArrays> topics = new TreeMap<>();
        entriesByTopicId.forEach((topicId, entries) -> topics.put(topicId, entries.createArrays()));
        return () -> topics.entrySet().stream()
                .flatMap(topic -> IntStream.range(0, topic.getValue().getLength())
                        .filter(index -> topic.getValue().getElement(index).length > 0)
                        .mapToObj(index -> new EncodedEntries(
                                new PartitionId(topic.getKey(), index),
                                topic.getValue().getElement(index))))
                .gather(Gatherers.windowFixed(PARTITIONS_PER_BATCH))
                .iterator();
    }

    private static int countEncodedEntries(byte[] bytes) {
        return VarintList.countValues(bytes) / VALUES_PER_ENTRY;
    }

    /** The format of one record of the file. */
    record Content(Map<PartitionId, List<LineageEntry>> entriesByPartition) {}

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record EncodedEntries(PartitionId partitionId, byte[] bytes) {}

    /** Reads and writes {@link Content} without objects for the entries. After a rack's failure, all partitions are written each second. */
    private static final class BatchCodec implements Codec<List<EncodedEntries>> {
        @Override
        public void write(WireWriter writer, List<EncodedEntries> batch) {
            writer.writeLong(batch.size());
            UUID topicId = null;
            byte[] encodedId = {};
            for (EncodedEntries entries : batch) {
                if (!entries.partitionId().topicId().equals(topicId)) {
                    topicId = entries.partitionId().topicId();
                    encodedId = new VarintList()
                            .addValue(topicId.getMostSignificantBits())
                            .addValue(topicId.getLeastSignificantBits())
                            .encodeBytes();
                }
                writer.writeEncoded(encodedId)
                        .writeLong(entries.partitionId().index())
                        .writeLong(countEncodedEntries(entries.bytes()))
                        .writeEncoded(entries.bytes());
            }
        }

        @Override
        public List<EncodedEntries> read(WireReader reader) {
            List<EncodedEntries> batch = new ArrayList<>();
            for (int partitionCount = reader.readCount(); partitionCount > 0; partitionCount--) {
                PartitionId partitionId =
                        new PartitionId(new UUID(reader.readLong(), reader.readLong()), reader.readInt());
                VarintList entryValues = new VarintList();
                for (int valueCount = VALUES_PER_ENTRY * reader.readCount(); valueCount > 0; valueCount--) {
                    entryValues.addValue(reader.readLong());
                }
                batch.add(new EncodedEntries(partitionId, entryValues.encodeBytes()));
            }
            return batch;
        }
    }
}
