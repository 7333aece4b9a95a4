package io.epochlog.broker;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.RecordFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R16: the epoch starts that this broker has seen in the metadata since each partition last had all replicas in sync. If the
 * controllers and the in-sync replicas are lost, only these show which records of an absent replica were committed. Confined to
 * the state thread.
 */
final class ObservedLineages {
    private static final Logger LOG = LoggerFactory.getLogger(ObservedLineages.class);
    private static final String DIRECTORY = "metadata";
    private static final String PATH = DIRECTORY + "/lineages";
    private static final Codec<Content> CODEC = Codec.deriveFrom(Content.class);
    private static final long WRITE_DELAY_MS = 1_000;
    private static final int MAX_ENTRIES_PER_PARTITION = 1_024;
    private static final int MAX_ENTRY_COUNT = 100_000;

    private final EventLoop loop;
    private final EventLoop diskLoop;
    private final Disk disk;
    /** Each list is in epoch order, and is replaced instead of modified. */
    private final SortedMap<PartitionId, List<LineageEntry>> entriesByPartition = new TreeMap<>();

    private int entryCount;
    private boolean dirty;
    private boolean writePending;

    /** Reads the file, which blocks. */
    ObservedLineages(NodeRuntime runtime) {
        loop = runtime.loop();
        diskLoop = runtime.threads().startLoop("lineages");
        disk = runtime.disk();
        try {
            if (disk.exists(PATH)
                    && !RecordFile.readRecords(
                            disk, PATH, CODEC, content -> entriesByPartition.putAll(content.entriesByPartition()))) {
                throw new IOException("invalid checksum or length");
            }
        } catch (IOException e) {
            LOG.warn("Cannot read {}; a metadata recovery will use the other brokers' copies: {}", PATH, e.toString());
        }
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
        scheduleWrite();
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
        dirty = true;
    }

    private void removeEntries(PartitionId partitionId) {
        List<LineageEntry> removedEntries = entriesByPartition.remove(partitionId);
        if (removedEntries != null) {
            entryCount -= removedEntries.size();
            dirty = true;
        }
    }

    /** The delay keeps this sync out of a failover. */
    private void scheduleWrite() {
        if (dirty && !writePending) {
            writePending = true;
            loop.scheduleMs(WRITE_DELAY_MS, this::startWrite);
        }
    }

    private void startWrite() {
        Content content = new Content(new TreeMap<>(entriesByPartition));
        dirty = false;
        diskLoop.execute(() -> {
            boolean written = tryWriteFile(content);
            loop.execute(() -> {
                writePending = false;
                dirty |= !written;
                scheduleWrite();
            });
        });
    }

    private boolean tryWriteFile(Content content) {
        try {
            disk.createDirectories(DIRECTORY);
            RecordFile.replaceFile(disk, PATH, CODEC, List.of(content)).close();
            return true;
        } catch (IOException e) {
            LOG.debug("Cannot write {}; retrying in {} ms: {}", PATH, WRITE_DELAY_MS, e.toString());
            return false;
        }
    }

    record Content(Map<PartitionId, List<LineageEntry>> entriesByPartition) {}
}
