package io.epochlog.storage.log;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Invariants;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.common.Search;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.transaction.OpenTransactions;
import io.epochlog.storage.transaction.TransactionEvent;
import io.epochlog.storage.transaction.TransactionImage;
import io.epochlog.storage.transaction.TransactionTable;
import io.epochlog.storage.wal.WalEntry;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The content of one log: what the last checkpoint stored, plus the batches in the tail cache. Live changes and WAL
 * replay go through the same methods, none of which does I/O. Confined to the state thread.
 */
public final class LogState {
    private final PartitionId partitionId;
    private final ClockJumpTracker clockJumps = new ClockJumpTracker();
    private final EpochHistory history = new EpochHistory();
    private StoredLog storedLog;

    /** A copy of {@link StoredLog#hasLostProducers}, which would cost each append three dependent cache misses. */
    private boolean producersLost;

    private final CachedBatches batches;
    private long logStartOffset;
    private long highWatermark;
    private long maxTimestampAheadMs;
    private CompactionState compaction;
    private @Nullable Runnable compactionListener;
    private long generation;
    private int residentProducerCount;
    private boolean deleted;

    /** Null until the log has a transactional batch. */
    private @Nullable TransactionTable transactions;

    /** Whether the log has changed since the last checkpoint began. */
    private boolean dirty;

    /** The lowest truncation since the last checkpoint began, which applies to that checkpoint's result too. */
    private @Nullable RetentionMark lowestTruncation;

    private boolean replacedSinceCheckpoint;

    private @Nullable LogReplacement replacement;
    private long replacementGeneration;
    private long replacementCount;
    private boolean repairingProducers;
    private @Nullable PreparedDrop preparedDrop;

    /** The merged runs that the next checkpoint adopts, by their inputs. */
    private final Map<List<ProducerRun>, ProducerRun> producerMerges = new LinkedHashMap<>();

    LogState(LogImage image) {
        partitionId = image.partitionId();
        history.replaceEntries(image.history());
        setStoredLog(image.storedLog());
        batches = new CachedBatches(storedLog.getEnd());
        logStartOffset = image.logStartOffset();
        highWatermark = image.highWatermark();
        compaction = Objects.requireNonNullElse(image.compaction(), CompactionState.NONE);
        transactions = image.transactions() == null ? null : new TransactionTable(image.transactions());
    }

    public long getMaxTimestampAheadMs() {
        return maxTimestampAheadMs;
    }

    public void setMaxTimestampAheadMs(long aheadMs) {
        maxTimestampAheadMs = aheadMs;
    }

    public ClockJumpTracker getClockJumps() {
        return clockJumps;
    }

    public PartitionId getPartitionId() {
        return partitionId;
    }

    public EpochHistory getHistory() {
        return history;
    }

    public StoredLog getStoredLog() {
        return storedLog;
    }

    public CachedBatches getCachedBatches() {
        return batches;
    }

    public CompactionState getCompaction() {
        return compaction;
    }

    void setCompaction(CompactionState state) {
        if (state.baseEpoch() != compaction.baseEpoch() && compaction.point() > 0) {
            // The copy of a forced leader's prefix can restore compacted batches whose marker the election removed.
            long startOffset = storedLog.start().offset();
            getOrCreateTransactions(startOffset).invalidateReplacedRange(startOffset);
        }
        if (transactions != null && getLogEndOffset() == logStartOffset) {
            // An empty log adopts its leader's state, and the leader can remove these markers before they are fetched.
            transactions.removeOpenRangesBelow(state.point());
        }
        compaction = state;
    }

    public void setCompactionListener(@Nullable Runnable listener) {
        compactionListener = listener;
    }

    public @Nullable Runnable findCompactionListener() {
        return compactionListener;
    }

    public @Nullable TransactionTable findTransactions() {
        return transactions;
    }

    /** Returns the table for a batch at {@code offset} that is or may be transactional. */
    public TransactionTable getOrCreateTransactions(long offset) {
        if (transactions == null) {
            transactions = new TransactionTable(TransactionImage.createEmpty(offset));
        }
        return transactions;
    }

    /** Follows the addition of each batch to the cached ones. {@code source} holds its header, or the whole of a marker. */
    public void trackTransaction(ByteBuffer source, int position) {
        if (TransactionBatches.isTransactional(source, position)) {
            TransactionEvent event = TransactionEvent.readFrom(source, position);
            getOrCreateTransactions(event.offset()).applyEvent(event);
            pruneTransactions();
        }
    }

    /** Frees the transactions whose markers have left the tail cache. */
    public void pruneTransactions() {
        if (transactions != null) {
            transactions.pruneRanges(highWatermark, batches.getBaseOffset(0));
        }
    }

    public long getLogStartOffset() {
        return logStartOffset;
    }

    public long getHighWatermark() {
        return highWatermark;
    }

    public long getLogEndOffset() {
        return batches.getEndOffset();
    }

    public LogPosition getEndPosition() {
        return new LogPosition(history.getLastEpoch(), getLogEndOffset());
    }

    /** Returns a number that changes whenever records are removed from the end, which invalidates reads in progress. */
    public long getGeneration() {
        return generation;
    }

    boolean hasLostProducers() {
        return producersLost;
    }

    private void setStoredLog(StoredLog newStoredLog) {
        storedLog = newStoredLog;
        producersLost = newStoredLog.hasLostProducers();
    }

    public boolean hasStoredSegments() {
        return !isDeleted() && !getStoredLog().segments().isEmpty();
    }

    public boolean isDeleted() {
        return deleted;
    }

    public void checkNotDeleted() {
        if (deleted) {
            throw new IllegalStateException("the log of partition=" + partitionId + " is deleted");
        }
    }

    /** Returns whether the log was clean. */
    boolean markDirty() {
        boolean wasClean = !dirty;
        dirty = true;
        return wasClean;
    }

    /** Returns the previous count. */
    int replaceResidentProducerCount(int count) {
        int previousCount = residentProducerCount;
        residentProducerCount = count;
        return previousCount;
    }

    void markDeleted() {
        deleted = true;
        generation++;
    }

    public void advanceHighWatermark(long offset) {
        highWatermark = Math.max(highWatermark, offset);
    }

    /** Applies a {@link WalEntry.AdvanceLogStart}. */
    void advanceLogStart(long offset, long newHighWatermark) {
        highWatermark = offset > logStartOffset && newHighWatermark == offset
                ? offset
                : Math.max(highWatermark, newHighWatermark);
        logStartOffset = Math.max(logStartOffset, offset);
    }

    void truncateTo(LogPosition position) {
        history.removeEntriesAbove(position.epoch());

        if (position.offset() >= getLogEndOffset()) {
            return;
        }
        RetentionMark end = findBoundary(position.offset());
        setStoredLog(storedLog.truncateTo(end));
        batches.truncateTo(end);
        if (transactions != null) {
            transactions.truncateTo(end.offset());
        }
        highWatermark = Math.min(highWatermark, end.offset());
        if (lowestTruncation == null || end.offset() < lowestTruncation.offset()) {
            lowestTruncation = end;
        }
        generation++;
    }

    void installSnapshot(LogSnapshot snapshot) {
        history.replaceEntries(snapshot.history());
        setStoredLog(StoredLog.createFrom(snapshot));
        batches.resetTo(storedLog.getEnd());
        logStartOffset = snapshot.offset();
        highWatermark = snapshot.offset();
        OpenTransactions open = snapshot.openTransactions();
        transactions = open == null ? null : new TransactionTable(open.createImage(snapshot.offset()));
        compaction = CompactionState.NONE;
        replacedSinceCheckpoint = true;
        generation++;
    }

    /** Implements {@link PartitionLog#readCached}. */
    public @Nullable ByteBuffer readCached(CacheView view, long offset, long endOffset, int maxBytes) {
        int sizeBytes = batches.measureBatches(view, offset, endOffset, maxBytes);
        if (sizeBytes < 0) {
            return null;
        }
        ByteBuffer copy = ByteBuffer.allocate(sizeBytes);
        batches.transferBatches(view, offset, sizeBytes, copy);
        return copy.flip();
    }

    /** Returns the size of the batches from the last known boundary at or below the log start. */
    public long getSizeBytes() {
        return getEndBytes() - estimateBytesBelow(logStartOffset);
    }

    /** Returns the cumulative size at the last known boundary at or below {@code offset}. Only differences have a meaning. */
    public long estimateBytesBelow(long offset) {
        return findLastMark(mark -> mark.offset() <= offset).cumulativeBytes();
    }

    /** Returns the size of the batches from the last known boundary at or below {@code offset}. */
    public long estimateBytesFrom(long offset) {
        return getEndBytes() - findLastMark(mark -> mark.offset() <= offset).cumulativeBytes();
    }

    /** R11: retention never passes the high watermark. It keeps at least {@code retentionBytes} of committed batches unless they expired. */
    public long findRetentionOffset(long nowMs, long retentionMs, long retentionBytes) {
        // Below the cached batches, the size up to the high watermark is only an estimate.
        boolean sizeLimited = retentionBytes >= 0 && highWatermark >= batches.getBaseOffset(0);
        long committedBytes = batches.getCumulativeBytes(batches.findIndex(highWatermark));
        RetentionMark limit = findLastMark(mark -> (retentionMs >= 0 && nowMs - mark.appendTimeMs() >= retentionMs)
                || (sizeLimited && committedBytes - mark.cumulativeBytes() >= retentionBytes));
        return Math.clamp(limit.offset(), logStartOffset, highWatermark);
    }

    public long findLastAppendTimeMs(long maxTimeMs) {
        return findLastMark(mark -> mark.appendTimeMs() <= maxTimeMs).appendTimeMs();
    }

    /** Returns whether the first segment ends at or below the log start. */
    public boolean hasExpiredSegment() {
        return !storedLog.segments().isEmpty()
                && storedLog.segments().getFirst().endOffset() <= logStartOffset;
    }

    /** Returns the end of the last segment that ends at or below the log start, or else the start of the first. */
    public RetentionMark getExpiredEnd() {
        int count = storedLog.segments().size()
                - storedLog.listSegmentsFrom(logStartOffset).size();
        return count == 0
                ? storedLog.start()
                : storedLog.segments().get(count - 1).marks().getLast();
    }

    /** Returns the size of the batches that are in no segment. */
    public long getUnflushedBytes() {
        return getEndBytes() - batches.getCumulativeBytes(batches.findIndex(storedLog.getEndOffset()));
    }

    /** Returns the size of the batches in the segments up to {@link #getExpiredEnd}. */
    public long getExpiredBytes() {
        return getExpiredEnd().cumulativeBytes() - storedLog.start().cumulativeBytes();
    }

    /** Captures the log for a checkpoint. The image does not include the batches that are only cached. */
    public LogImage beginCheckpoint() {
        setStoredLog(applyProducerMerges());
        if (preparedDrop != null) {
            for (Map.Entry<List<ProducerRun>, ProducerRun> merge : producerMerges.entrySet()) {
                preparedDrop = preparedDrop.replaceProducerRuns(merge.getKey(), merge.getValue());
            }
        }
        producerMerges.clear();
        dirty = false;
        lowestTruncation = null;
        replacedSinceCheckpoint = false;

        return new LogImage(
                partitionId,
                logStartOffset,
                highWatermark,
                history.getEntries(),
                storedLog,
                transactions == null ? null : transactions.createImage(highWatermark),
                compaction.equals(CompactionState.NONE) ? null : compaction);
    }

    /** Offers {@code drop} to the next checkpoint. */
    public void setPreparedDrop(PreparedDrop drop) {
        preparedDrop = drop;
    }

    /** Call after {@link #beginCheckpoint}. Returns null if there is no drop, or if a later change has invalidated it. */
    public @Nullable PreparedDrop takePreparedDrop(int featureVersion) {
        PreparedDrop drop = preparedDrop;
        preparedDrop = null;
        return drop != null
                        && !repairingProducers
                        && drop.generation() == generation
                        && drop.featureVersion() == featureVersion
                        && drop.isApplicableTo(storedLog)
                ? drop
                : null;
    }

    public void addProducerMerge(List<ProducerRun> inputs, ProducerRun merged) {
        producerMerges.put(inputs, merged);
    }

    /** Returns the stored log with the merged runs that no checkpoint has adopted yet. */
    public StoredLog applyProducerMerges() {
        StoredLog result = storedLog;
        for (Map.Entry<List<ProducerRun>, ProducerRun> merge : producerMerges.entrySet()) {
            result = result.replaceProducerRuns(merge.getKey(), merge.getValue());
        }
        return result;
    }

    /** Returns whether expired segments must stay, because a repair is fetching the producer state that precedes them. */
    public boolean isRepairingProducers() {
        return repairingProducers;
    }

    public void setRepairingProducers(boolean repairing) {
        repairingProducers = repairing;
    }

    /** Has the next checkpoint apply {@code newReplacement}, unless the log is truncated first. */
    public void requestReplacement(LogReplacement newReplacement) {
        replacement = newReplacement;
        replacementGeneration = generation;
        replacementCount++;
    }

    /** Returns how many replacements were requested. Each cancels the previous one unless a checkpoint has taken that. */
    public long getReplacementCount() {
        return replacementCount;
    }

    public @Nullable LogReplacement takeReplacement() {
        LogReplacement result = replacementGeneration == generation ? replacement : null;
        replacement = null;
        if (result != null) {
            result.onAccepted().run();
        }
        return result;
    }

    /** Adopts the files that a checkpoint wrote, as far as they are still part of the log; returns whether all are. */
    public boolean completeCheckpoint(LogImage image) {
        if (deleted || replacedSinceCheckpoint) {
            return false;
        }

        StoredLog result = image.storedLog();
        setStoredLog(lowestTruncation == null ? result : result.truncateTo(lowestTruncation));
        return lowestTruncation == null;
    }

    private long getEndBytes() {
        return batches.getCumulativeBytes(batches.getCount());
    }

    private RetentionMark findLastMark(Predicate<RetentionMark> condition) {
        int count = Search.countPrefix(batches.getCount(), index -> condition.test(batches.getEndMark(index)));
        return count > 0 ? batches.getEndMark(count - 1) : storedLog.findLastMark(condition);
    }

    /** Returns a mark at {@code offset}. Its time may be too late, and below the cached batches its size too small. */
    private RetentionMark findBoundary(long offset) {
        if (offset < batches.getBaseOffset(0)) {
            long cumulativeBytes = storedLog.findLastExactMark(offset).cumulativeBytes();
            return new RetentionMark(offset, cumulativeBytes, storedLog.getEnd().appendTimeMs());
        }
        int index = batches.findIndex(offset);
        Invariants.checkState(
                batches.getBaseOffset(index) == offset,
                "offset=%s of partition=%s is inside a batch",
                offset,
                partitionId);
        return new RetentionMark(
                offset,
                batches.getCumulativeBytes(index),
                batches.getEndMark(index).appendTimeMs());
    }
}
