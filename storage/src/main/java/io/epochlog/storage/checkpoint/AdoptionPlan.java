package io.epochlog.storage.checkpoint;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.Search;
import io.epochlog.storage.file.WalFile;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The WAL files that one checkpoint adopts, and the batches that stay in them. Immutable. */
public final class AdoptionPlan {
    public static final AdoptionPlan EMPTY = new AdoptionPlan(List.of(), Map.of(), Integer.MAX_VALUE);

    /**
     * A topic's batches are copied unless they fill this part of a file. The topic that is retained longest keeps the file's
     * small batches and the blocks between large ones, and this bounds that space relative to its own.
     */
    private static final int MIN_TOPIC_SHARE_DIVISOR = 32;

    private final List<Extent> extents;
    private final Map<UUID, List<Extent>> extentsByTopic;
    private final int minBatchBytes;

    /** One log's batches that are in no segment. */
    record LogBatches(UUID topicId, CachedBatches batches) {}

    private AdoptionPlan(List<Extent> extents, Map<UUID, List<Extent>> extentsByTopic, int minBatchBytes) {
        this.extents = extents;
        this.extentsByTopic = extentsByTopic;
        // The index needs the record of a marker, and a reference holds only a header.
        this.minBatchBytes = Math.max(minBatchBytes, TransactionBatches.MARKER_SIZE_BYTES + 1);
    }

    /** Selects among {@code fullFiles}, which are sorted by address, those that mostly hold large batches of {@code logs}. They get consecutive IDs. */
    static AdoptionPlan selectFiles(
            List<WalFile> fullFiles, List<LogBatches> logs, AdoptionSettings settings, long firstExtentId) {
        List<Extent> candidates =
                fullFiles.stream().map(file -> new Extent(0, file)).toList();
        Map<UUID, long[]> bytesByTopic =
                new AdoptionPlan(candidates, Map.of(), settings.minBatchBytes()).sumLargeBatches(logs);
        List<Extent> selected = new ArrayList<>();
        Map<UUID, List<Extent>> extentsByTopic = new HashMap<>();
        for (int index = 0; index < candidates.size(); index++) {
            Extent extent = new Extent(firstExtentId + selected.size(), fullFiles.get(index));
            long capacityBytes = extent.walFile().capacityBytes();
            List<UUID> topicIds = new ArrayList<>();
            long referencedBytes = 0;
            for (Map.Entry<UUID, long[]> topic : bytesByTopic.entrySet()) {
                if (topic.getValue()[index] * MIN_TOPIC_SHARE_DIVISOR >= capacityBytes) {
                    topicIds.add(topic.getKey());
                    referencedBytes += topic.getValue()[index];
                }
            }
            if (referencedBytes * 100 >= capacityBytes * settings.minFilePercent()) {
                selected.add(extent);
                topicIds.forEach(topicId -> extentsByTopic
                        .computeIfAbsent(topicId, _ -> new ArrayList<>())
                        .add(extent));
            }
        }
        return new AdoptionPlan(List.copyOf(selected), extentsByTopic, settings.minBatchBytes());
    }

    /**
     * Returns the logs whose batches must be copied. A segment keeps every extent from its first to its last, so a topic with
     * rare bursts would keep the other topics' files between them. The topic's minimum share therefore also applies to that whole range.
     */
    static Set<PartitionId> findExcludedLogs(List<LogImage> logs, long nextExtentId, long extentBytes) {
        Map<UUID, List<LogImage>> logsByTopic = logs.stream()
                .filter(image -> endsWithExtentRange(image.storedLog().segments()))
                .collect(Collectors.groupingBy(image -> image.partitionId().topicId()));
        Set<PartitionId> excluded = new HashSet<>();
        for (List<LogImage> topicLogs : logsByTopic.values()) {
            for (LogImage image : topicLogs) {
                Segment last = image.storedLog().segments().getLast();
                long coveredBytes = (nextExtentId - last.getFirstExtentId()) * extentBytes;
                if (last.referencedBytes() * topicLogs.size() * MIN_TOPIC_SHARE_DIVISOR < coveredBytes) {
                    excluded.add(image.partitionId());
                }
            }
        }
        return excluded;
    }

    private static boolean endsWithExtentRange(List<Segment> segments) {
        return !segments.isEmpty()
                && segments.getLast().getFormatVersion() > 1
                && segments.getLast().hasExtents();
    }

    /** Returns the part of the plan that applies to the logs of one topic. */
    AdoptionPlan selectForTopic(UUID topicId) {
        return new AdoptionPlan(extentsByTopic.getOrDefault(topicId, List.of()), Map.of(), minBatchBytes);
    }

    List<Extent> getExtents() {
        return extents;
    }

    /** Returns the extent in which the batch stays, or null if it is copied to its segment. */
    public @Nullable Extent findExtent(CachedBatches batches, int index) {
        int extentIndex = findExtentIndex(batches, index);
        return extentIndex < 0 ? null : extents.get(extentIndex);
    }

    /** Returns for each topic the bytes of its large batches in each extent. */
    private Map<UUID, long[]> sumLargeBatches(List<LogBatches> logs) {
        Map<UUID, long[]> bytesByTopic = new LinkedHashMap<>();
        for (LogBatches log : logs) {
            long[] topicBytes = bytesByTopic.computeIfAbsent(log.topicId(), _ -> new long[extents.size()]);
            for (int index = 0; index < log.batches().getCount(); index++) {
                int extentIndex = findExtentIndex(log.batches(), index);
                if (extentIndex >= 0) {
                    topicBytes[extentIndex] += log.batches().getSizeBytes(index);
                }
            }
        }
        return bytesByTopic;
    }

    private int findExtentIndex(CachedBatches batches, int index) {
        if (extents.isEmpty() || batches.getSizeBytes(index) < minBatchBytes) {
            return -1;
        }
        long address = batches.getAddress(index);
        int extentIndex = Search.countPrefix(
                        extents.size(),
                        candidate -> extents.get(candidate).walFile().startAddress() <= address)
                - 1;
        boolean inside = extentIndex >= 0
                && address + batches.getSizeBytes(index)
                        <= extents.get(extentIndex).walFile().getEndAddress();
        return inside ? extentIndex : -1;
    }
}
