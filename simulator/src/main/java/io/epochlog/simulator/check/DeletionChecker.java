package io.epochlog.simulator.check;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.epoch.EpochEntry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Checks that no log start passes a record unless an operator asked for that, or the record was due, by the true time,
 * under the settings that were committed at that moment (P1, R11). It uses none of the product's stamps or sizes.
 */
public final class DeletionChecker {
    private final LongSupplier trueTimeMs;

    /** For each topic, the settings that it has had, and the last time at which each was the committed one. */
    private final Map<UUID, Map<TopicConfig, Long>> settingsEndTimes = new HashMap<>();

    private final Map<PartitionId, ObservedLog> logs = new HashMap<>();
    private final Set<Integer> brokerIdsWithWrongClock = new HashSet<>();
    private long metadataIndex = -1;
    private boolean retentionTimeUsed;

    DeletionChecker(LongSupplier trueTimeMs) {
        this.trueTimeMs = trueTimeMs;
    }

    /** Notes that an operator has asked, successfully or not, to delete the records below {@code offset}. */
    public void recordDeletionRequest(PartitionId partitionId, long offset) {
        ObservedLog observed = getLog(partitionId);
        observed.requestedOffset = Math.max(observed.requestedOffset, offset);
    }

    /** The retention time begins by the wall clocks, of which one may be wrong. After more, ages are checked only until it is in use. */
    public void recordWrongClock(int brokerId) {
        brokerIdsWithWrongClock.add(brokerId);
    }

    void recordImage(MetadataImage image) {
        if (image.getIndex() <= metadataIndex) {
            return;
        }
        metadataIndex = image.getIndex();
        retentionTimeUsed |= image.getRetentionCheckpoint().inUse();
        for (Topic topic : image.getTopics()) {
            if (!topic.isInternal()) {
                Map<TopicConfig, Long> endTimes = settingsEndTimes.computeIfAbsent(topic.id(), _ -> new HashMap<>());
                endTimes.replaceAll((_, endMs) -> Math.min(endMs, trueTimeMs.getAsLong()));
                endTimes.put(topic.config(), Long.MAX_VALUE);
            }
        }
    }

    /** Notes batches that a leader has just appended. */
    void recordAppends(PartitionLog log, ByteBuffer batches) {
        for (RecordBatch batch : MemoryRecords.readableRecords(batches).batches()) {
            getLog(log.getPartitionId())
                    .getBatches(batch.partitionLeaderEpoch())
                    .putIfAbsent(
                            batch.baseOffset(),
                            new Batch(
                                    batch.nextOffset(),
                                    batch.iterator().hasNext(),
                                    batch.sizeInBytes(),
                                    Objects.requireNonNull(batch.countOrNull()),
                                    trueTimeMs.getAsLong()));
        }
    }

    /** Notes that a leader has committed its log up to the high watermark. */
    void recordCommit(PartitionLog log) {
        ObservedLog observed = getLog(log.getPartitionId());
        for (EpochEntry entry : log.getEpochHistory().getEntries().reversed()) {
            long endOffset = log.getEpochHistory()
                    .findEpochEnd(entry.epoch(), log.getLogEndOffset())
                    .offset();
            boolean earlierEpochsRecorded = observed.committedEndsByEpoch.containsKey(entry.epoch());
            observed.committedEndsByEpoch.merge(entry.epoch(), Math.min(endOffset, log.getHighWatermark()), Math::max);
            if (earlierEpochsRecorded) {
                return;
            }
        }
    }

    /** {@code epoch} is that of the record before {@code startOffset}. */
    void checkLogStart(String source, PartitionId partitionId, long startOffset, int epoch) {
        ObservedLog observed = getLog(partitionId);
        Map<TopicConfig, Long> endTimes = settingsEndTimes.get(partitionId.topicId());
        Map.Entry<Long, Batch> lastDeleted = observed.getBatches(epoch).lowerEntry(startOffset);
        if (endTimes == null || lastDeleted == null || startOffset <= observed.requestedOffset) {
            return;
        }
        Batch batch = lastDeleted.getValue();
        if (batch.hasRecords()
                && endTimes.entrySet().stream()
                        .noneMatch(settings -> isDue(
                                observed,
                                batch,
                                settings.getKey(),
                                Math.min(settings.getValue(), trueTimeMs.getAsLong())))) {
            throw new PromiseViolation(
                    "P1",
                    partitionId,
                    source + " deleted the records below offset=" + startOffset + ", but " + batch
                            + " was never due under settingsEndTimes=" + endTimes);
        }
    }

    private boolean isDue(ObservedLog observed, Batch batch, TopicConfig config, long timeMs) {
        long ageMs = timeMs - batch.appendTimeMs();
        if (ageMs < 0) {
            return false;
        }
        if (config.getRetentionMs() >= 0
                && (ageMs >= config.getRetentionMs() || (retentionTimeUsed && brokerIdsWithWrongClock.size() > 1))) {
            return true;
        }
        long laterBytes = observed.committedEndsByEpoch.entrySet().stream()
                .flatMap(end -> observed.getBatches(end.getKey()).tailMap(batch.endOffset()).values().stream()
                        .filter(later -> later.endOffset() <= end.getValue()))
                .filter(later -> later.hasRecords() && later.appendTimeMs() <= timeMs)
                .mapToLong(later -> config.isCompacted() ? later.getMaxCompactedBytes() : later.sizeBytes())
                .sum();
        return config.getRetentionBytes() >= 0 && laterBytes >= Math.max(1, config.getRetentionBytes());
    }

    private ObservedLog getLog(PartitionId partitionId) {
        return logs.computeIfAbsent(partitionId, _ -> new ObservedLog());
    }

    private record Batch(long endOffset, boolean hasRecords, int sizeBytes, int recordCount, long appendTimeMs) {
        /** Compaction can replace a small record by the digests of all the batch's records, which are larger. */
        long getMaxCompactedBytes() {
            return sizeBytes + 20L + 18L * recordCount;
        }
    }

    private static final class ObservedLog {
        final Map<Integer, NavigableMap<Long, Batch>> batchesByEpoch = new HashMap<>();
        final Map<Integer, Long> committedEndsByEpoch = new HashMap<>();
        long requestedOffset;

        /** Returns the batches of {@code epoch}, by base offset. */
        NavigableMap<Long, Batch> getBatches(int epoch) {
            return batchesByEpoch.computeIfAbsent(epoch, _ -> new TreeMap<>());
        }
    }
}
