package io.epochlog.broker;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * R16: the epoch starts that this broker has seen in the metadata since each partition last had all replicas in sync. If the
 * controllers and the in-sync replicas are lost, only these show which records of an absent replica were committed. Confined to
 * the state thread.
 */
final class ObservedLineages {
    private static final Codec<Content> CODEC = Codec.deriveFrom(Content.class);
    private static final int MAX_ENTRIES_PER_PARTITION = 1_024;
    private static final int MAX_ENTRY_COUNT = 100_000;

    private final BackgroundFile<Content> file;
    /** Each list is in epoch order, and is replaced instead of modified. */
    private final SortedMap<PartitionId, List<LineageEntry>> entriesByPartition = new TreeMap<>();

    private int entryCount;

    /** Reads the file, which blocks. */
    ObservedLineages(NodeRuntime runtime, EventLoop diskLoop) {
        file = new BackgroundFile<>(
                runtime, diskLoop, "lineages", CODEC, () -> new Content(new TreeMap<>(entriesByPartition)));
        file.readContent(
                content -> entriesByPartition.putAll(content.entriesByPartition()),
                "a metadata recovery will use the other brokers' copies");
        entryCount = entriesByPartition.values().stream().mapToInt(List::size).sum();
    }

    List<PartitionId> listPartitions() {
        return List.copyOf(entriesByPartition.keySet());
    }

    List<LineageEntry> listEntries(PartitionId partitionId) {
        return entriesByPartition.getOrDefault(partitionId, List.of());
    }

    void applyUpdate(MetadataUpdate update) {
        MetadataImage image = update.image();
        if (image.getFeatureVersion() < FeatureVersion.V2) {
            return;
        }
        boolean topicsRemoved = false;
        for (MetadataRecord record : update.records()) {
            if (record instanceof MetadataRecord.PutPartition(PartitionId partitionId, PartitionState state)) {
                if (image.areAllReplicasInSync(state)) {
                    removeEntries(partitionId);
                } else {
                    addLastStart(partitionId, update.previousImage().findPartition(partitionId));
                    addLastStart(partitionId, state);
                }
            }
            topicsRemoved |=
                    record instanceof MetadataRecord.RemoveTopic || record instanceof MetadataRecord.RetireTopicIds;
        }
        if (topicsRemoved) {
            entriesByPartition.keySet().stream()
                    .filter(partitionId -> image.isTopicDeleted(partitionId.topicId()))
                    .toList()
                    .forEach(this::removeEntries);
        }
    }

    private void addLastStart(PartitionId partitionId, @Nullable PartitionState state) {
        LineageEntry start = state == null ? null : state.lastStart();
        List<LineageEntry> previousEntries = listEntries(partitionId);
        if (start == null
                || entryCount >= MAX_ENTRY_COUNT
                || (!previousEntries.isEmpty() && previousEntries.getLast().epoch() >= start.epoch())) {
            return;
        }
        List<LineageEntry> entries = new ArrayList<>(previousEntries);
        entries.add(start);
        if (entries.size() > MAX_ENTRIES_PER_PARTITION) {
            entries.removeFirst();
        }
        entriesByPartition.put(partitionId, List.copyOf(entries));
        entryCount += entries.size() - previousEntries.size();
        file.scheduleWrite();
    }

    private void removeEntries(PartitionId partitionId) {
        List<LineageEntry> removedEntries = entriesByPartition.remove(partitionId);
        if (removedEntries != null) {
            entryCount -= removedEntries.size();
            file.scheduleWrite();
        }
    }

    record Content(Map<PartitionId, List<LineageEntry>> entriesByPartition) {}
}
