package io.epochlog.simulator.check;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.jspecify.annotations.Nullable;

/**
 * Everything that anyone has seen committed in one partition: acknowledgements, fetched records and replicas' committed
 * prefixes. They must all describe one log (P1, P2) in which each record appears once and in its producer's order (P4).
 *
 * <p>A record's ID is the first eight bytes of its value: the producer's index in the upper half, a counter below.
 * Records that an application sends with equal content and timestamps share one ID.
 */
public final class CommittedLog {
    private final PartitionId partitionId;
    private final boolean hasRecordIds;
    private final NavigableMap<Long, Batch> batchesByOffset = new TreeMap<>();
    private final NavigableMap<Long, Long> recordIdsByOffset = new TreeMap<>();
    private final NavigableMap<Long, Long> offsetsByRecordId = new TreeMap<>();
    private final Map<Long, Integer> equalRecordCounts = new TreeMap<>();
    private final Map<Integer, Long> highWatermarksByEpoch = new TreeMap<>();
    /** The history of the latest leader that committed. Unlike the batches, it has no gaps. */
    private final EpochHistory committedHistory = new EpochHistory();

    private final Map<Long, Long> removedEndOffsetsByStart = new TreeMap<>();
    private final RemovedRecords removedRecords;
    private final CompactionChecker compaction;
    private long endOffset;
    private int forcedEpoch = -1;
    private boolean hasRestoreGap;
    private long highestLogStartOffset;
    private long highestDeletedOffset;
    private long deletedOffset;
    private int deletionEpoch;
    private long undeletableOffset;

    public CommittedLog(PartitionId partitionId, boolean hasRecordIds) {
        this.partitionId = partitionId;
        this.hasRecordIds = hasRecordIds;
        compaction = new CompactionChecker(partitionId);
        removedRecords = new RemovedRecords(partitionId, compaction);
    }

    /** Returns the highest high watermark of any leader. */
    public long getEndOffset() {
        return endOffset;
    }

    /** Returns the offset below which records are deleted in both tiers. */
    public long getHighestDeletedOffset() {
        return highestDeletedOffset;
    }

    /** Returns the highest local start, below which a leader compares retries only by their digests. */
    public long getHighestLogStartOffset() {
        return highestLogStartOffset;
    }

    /** Returns the known offsets in the range whose records no compaction pass may have removed. */
    public Stream<Long> streamLiveOffsets(long startOffset, long limitOffset) {
        return recordIdsByOffset.subMap(startOffset, limitOffset).keySet().stream()
                .filter(offset -> offset >= compaction.getHighestPoint()
                        || !compaction.mayHaveRemoved(committedHistory.findEpochAt(offset), offset));
    }

    public CompactionChecker getCompaction() {
        return compaction;
    }

    public RemovedRecords getRemovedRecords() {
        return removedRecords;
    }

    public boolean hasRecordsBetween(long startOffset, long limitOffset) {
        return !recordIdsByOffset.subMap(startOffset, limitOffset).isEmpty();
    }

    /** Returns the lowest known offset of a committed record, or -1. */
    public long findOffset(long recordId) {
        return offsetsByRecordId.getOrDefault(recordId, -1L);
    }

    /** A record becomes known once a replica's cache, an acknowledgement or a fetch shows it committed. */
    public boolean hasUnknownRecordsBetween(long startOffset, long limitOffset) {
        return countUnknownOffsetsBelow(limitOffset) > countUnknownOffsetsBelow(startOffset);
    }

    /** Returns whether as many offsets hold {@code recordId} as the application has sent records with it. */
    public boolean holdsEverySentRecord(long recordId) {
        return Collections.frequency(recordIdsByOffset.values(), recordId)
                == equalRecordCounts.getOrDefault(recordId, 1);
    }

    /** Returns an upper bound of the timestamps of the batches with deleted records. */
    public long computeMaxDeletedTimestampMs() {
        long knownOffsetCount = batchesByOffset.headMap(highestLogStartOffset).entrySet().stream()
                .mapToLong(entry ->
                        Math.min(highestLogStartOffset, entry.getValue().endOffset()) - entry.getKey())
                .sum();
        return knownOffsetCount < highestLogStartOffset
                ? Long.MAX_VALUE
                : batchesByOffset.headMap(highestLogStartOffset).values().stream()
                        .mapToLong(batch -> BatchHeader.getMaxTimestampMs(batch.bytes(), 0))
                        .reduce(Long.MIN_VALUE, Math::max);
    }

    public boolean hasOneLeaderEpoch() {
        return committedHistory.getEntries().size() == 1;
    }

    /** Notes that the application has sent one more record with this ID, so that one more offset may hold it. */
    public void addEqualRecord(long recordId) {
        equalRecordCounts.put(recordId, equalRecordCounts.getOrDefault(recordId, 1) + 1);
    }

    public int getForcedEpoch() {
        return forcedEpoch;
    }

    /** Returns whether a forced election or a restore gap can have left offsets unused. A restore gap voids no record. */
    public boolean mayHaveGaps() {
        return forcedEpoch >= 0 || hasRestoreGap;
    }

    void recordRestoreGap() {
        hasRestoreGap = true;
    }

    /** Returns whether the promises cover what a replica says in {@code epoch}: no forced election has voided it. */
    public boolean coversEpoch(int epoch) {
        return epoch >= forcedEpoch;
    }

    public void recordDeletedOffset(long offset) {
        highestDeletedOffset = Math.max(highestDeletedOffset, offset);
    }

    public void recordLogStart(long offset) {
        highestLogStartOffset = Math.max(highestLogStartOffset, offset);
    }

    /** Notes an acknowledged deletion of the records below {@code offset}, which was sent in {@code requestEpoch}. */
    public void recordDeletion(long offset, int requestEpoch) {
        if (offset > deletedOffset) {
            deletedOffset = offset;
            // An epoch that had ended before the request precedes the deletion, even if it committed nothing.
            deletionEpoch = Math.max(committedHistory.getLastEpoch(), requestEpoch - 1);
        }
    }

    /** Notes a request, successful or not, to undelete the records of a partition whose visible log start is {@code offset}. */
    public void recordUndeletionRequest(long offset) {
        undeletableOffset = Math.max(undeletableOffset, offset);
    }

    /** Returns the offset below which an acknowledged deletion has removed the records, or 0 if an undeletion may have restored them. */
    public long getAcknowledgedDeletionOffset() {
        return deletedOffset > undeletableOffset ? deletedOffset : 0;
    }

    /** Checks that the leader of an epoch after a deletion exposes no deleted record. */
    public void checkDeletion(int brokerId, PartitionLog log, long visibleStartOffset) {
        if (log.getEndPosition().epoch() > deletionEpoch
                && deletedOffset > undeletableOffset
                && visibleStartOffset < Math.min(deletedOffset, log.getHighWatermark())) {
            throw createViolation(
                    "deletion",
                    "leader=" + brokerId + " has logStartOffset=" + visibleStartOffset + ", below deletedOffset="
                            + deletedOffset);
        }
    }

    public void recordCommit(EpochHistory leaderHistory, long highWatermark) {
        int epoch = leaderHistory.getLastEpoch();
        if (epoch > committedHistory.getLastEpoch()) {
            // Keeps the epochs that the leader has pruned.
            EpochEntry first = leaderHistory.getEntries().getFirst();
            committedHistory.removeEntriesAbove(
                    Math.min(first.epoch() - 1, committedHistory.findEpochAt(first.startOffset() - 1)));
            leaderHistory.getEntries().forEach(committedHistory::addEntry);
            removedRecords.forgetBatchesIn(committedHistory);
        }
        endOffset = Math.max(endOffset, highWatermark);
        highWatermarksByEpoch.merge(epoch, highWatermark, Math::max);
    }

    /** Checks that a replica whose log ended at {@code oldEnd} keeps what that epoch's leader committed of it (P1). */
    public void checkTruncation(String source, LogPosition oldEnd, long newEndOffset) {
        long committedOffset = Math.min(oldEnd.offset(), highWatermarksByEpoch.getOrDefault(oldEnd.epoch(), 0L));
        if (newEndOffset < committedOffset) {
            throw createViolation(
                    "P1",
                    source + " truncated to offset=" + newEndOffset + ", but held committed records up to offset="
                            + committedOffset);
        }
    }

    /** Checks that a leader whose epoch has started holds everything that was committed up to that epoch (P1). */
    public void checkLeader(int brokerId, PartitionLog log) {
        if (log.getEndPosition().epoch() >= committedHistory.getLastEpoch() && !isHeldBy(log)) {
            throw createViolation(
                    "P1",
                    "leader=" + brokerId + " with history="
                            + log.getEpochHistory().getEntries() + " and logEndOffset=" + log.getLogEndOffset()
                            + " lacks records committed up to offset=" + endOffset);
        }
    }

    public boolean isHeldBy(PartitionLog log) {
        return findCommonEndOffset(log) >= endOffset;
    }

    /** Returns whether a forced election has removed the committed {@code offset}. */
    public boolean isRemovedOffset(long offset) {
        return removedEndOffsetsByStart.entrySet().stream()
                .anyMatch(range -> range.getKey() <= offset && offset < range.getValue());
    }

    /** Forgets what the leader of a forced election lacks. The operator has accepted that loss. */
    public void applyForcedElection(int epoch, PartitionLog leaderLog) {
        forcedEpoch = epoch;
        long previousEndOffset = endOffset;
        endOffset = Math.min(endOffset, findCommonEndOffset(leaderLog));
        removedEndOffsetsByStart.merge(endOffset, previousEndOffset, Math::max);
        batchesByOffset.tailMap(endOffset).values().stream()
                .filter(Batch::hasRecords)
                .forEach(batch -> removedRecords.addBatch(batch.bytes(), epoch));
        batchesByOffset.tailMap(endOffset).clear();
        recordIdsByOffset.tailMap(endOffset).forEach((offset, recordId) -> offsetsByRecordId.remove(recordId, offset));
        recordIdsByOffset.tailMap(endOffset).clear();
    }

    /** Adds committed batches that {@code source} holds or served. */
    public void recordBatches(ByteBuffer storedBatches, String source) {
        ByteBuffer batches = compaction.restoreOriginals(storedBatches, source);
        for (int position = batches.position(); position < batches.limit(); ) {
            ByteBuffer bytes = batches.slice(position, BatchHeader.getBatchSize(batches, position));
            position += bytes.limit();
            long baseOffset = BatchHeader.getBaseOffset(bytes, 0);
            Batch batch = new Batch(BatchHeader.getLeaderEpoch(bytes, 0), BatchHeader.getEndOffset(bytes, 0), bytes);
            Map.Entry<Long, Batch> known = batchesByOffset.lowerEntry(batch.endOffset());
            if (known == null || known.getValue().endOffset() <= baseOffset) {
                addBatch(baseOffset, batch, source);
            } else if (!known.getValue().equals(batch)) {
                throw createViolation(
                        "P2",
                        source + " has epoch=" + batch.epoch() + " at offset=" + baseOffset
                                + ", but other bytes of epoch="
                                + known.getValue().epoch() + " were committed there");
            }
        }
    }

    /** Adds a record that {@code source} places at {@code offset}. */
    public void recordValue(long offset, long recordId, String source) {
        Long knownId = recordIdsByOffset.putIfAbsent(offset, recordId);
        if (knownId != null && knownId != recordId) {
            throw createViolation(
                    "P1",
                    source + " puts record=" + recordId + " at offset=" + offset + ", which holds record=" + knownId);
        }
        Long knownOffset = offsetsByRecordId.get(recordId);
        offsetsByRecordId.merge(recordId, offset, Math::min);
        if (knownOffset != null
                && knownOffset != offset
                && Collections.frequency(recordIdsByOffset.values(), recordId)
                        > equalRecordCounts.getOrDefault(recordId, 1)) {
            throw createViolation(
                    "P4",
                    source + " puts record=" + recordId + " at offset=" + offset + ", but it is also at offset="
                            + knownOffset);
        }
        checkOrder(offsetsByRecordId.lowerEntry(recordId), Map.entry(recordId, offset));
        checkOrder(Map.entry(recordId, offset), offsetsByRecordId.higherEntry(recordId));
    }

    public int findCommittedEpochAt(long offset) {
        return committedHistory.findEpochAt(offset);
    }

    /** Returns the epoch that {@code history} has at {@code offset}, or that was committed there if it has pruned that. */
    public int findEpochAt(EpochHistory history, long offset) {
        return (offset < history.getStartOffset() ? committedHistory : history).findEpochAt(offset);
    }

    public PromiseViolation createViolation(String promise, String detail) {
        return new PromiseViolation(promise, partitionId, detail);
    }

    private long countUnknownOffsetsBelow(long offset) {
        return offset - recordIdsByOffset.headMap(offset).size() - countGapOffsetsBelow(offset);
    }

    private long countGapOffsetsBelow(long offset) {
        return batchesByOffset.headMap(offset).entrySet().stream()
                .filter(entry -> !entry.getValue().hasRecords())
                .mapToLong(entry -> Math.min(offset, entry.getValue().endOffset()) - entry.getKey())
                .sum();
    }

    private void addBatch(long baseOffset, Batch batch, String source) {
        if (batch.hasRecords()) {
            removedRecords.checkNoOffsetIsReused(batch.bytes(), source);
        }
        batchesByOffset.put(baseOffset, batch);
        if (hasRecordIds) {
            for (Record record :
                    MemoryRecords.readableRecords(batch.bytes().duplicate()).records()) {
                // TransactionChecker covers transactional records, which an aborted transaction can share with a later
                // one.
                boolean transactional = TransactionBatches.isTransactional(batch.bytes(), 0);
                recordValue(
                        record.offset(),
                        transactional
                                ? Long.MIN_VALUE + record.offset()
                                : (record.hasValue() ? record.value() : ByteBuffer.wrap(record.headers()[0].value()))
                                        .getLong(),
                        source);
            }
        }
    }

    private void checkOrder(Map.@Nullable Entry<Long, Long> earlier, Map.@Nullable Entry<Long, Long> later) {
        if (earlier != null
                && later != null
                && earlier.getKey() >>> 32 == later.getKey() >>> 32
                && earlier.getValue() > later.getValue()) {
            throw createViolation(
                    "P4", "record=offset pairs " + earlier + " and " + later + " of one producer are out of order");
        }
    }

    /** Returns the first committed offset at which {@code log} ends or has another epoch than the committed history. */
    private long findCommonEndOffset(PartitionLog log) {
        long limit = Math.min(endOffset, log.getLogEndOffset());
        EpochHistory history = log.getEpochHistory();
        return Stream.concat(history.getEntries().stream(), committedHistory.getEntries().stream())
                .mapToLong(EpochEntry::startOffset)
                .filter(offset -> findEpochAt(history, offset) != committedHistory.findEpochAt(offset))
                .reduce(limit, Math::min);
    }

    private record Batch(int epoch, long endOffset, ByteBuffer bytes) {
        boolean hasRecords() {
            return bytes.limit() > BatchHeader.SIZE_BYTES;
        }
    }
}
