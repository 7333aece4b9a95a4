package io.epochlog.storage.partition;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Invariants;
import io.epochlog.storage.api.LogAccess;
import io.epochlog.storage.api.LogCompaction;
import io.epochlog.storage.api.LogTransactions;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.cache.CachedRun;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.Prefetch;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.compaction.CompactedLog;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.DurabilityTracker;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.ProducerTracker;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.quarantine.QuarantineWriter;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.repair.SnapshotDownload;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.transaction.TransactionTable;
import io.epochlog.storage.wal.WalEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link PartitionLog} of a {@code WalLogStore}: appends and cached reads. It delegates the calls that need a disk thread. State thread only. */
public final class WalPartitionLog implements PartitionLog {

    private final StoreContext context;
    private final StoreJournal journal;
    private final PartitionContext shared;
    private final LogState log;
    private final PartitionId partitionId;
    private final ProducerTracker producers;
    private final DurabilityTracker durability;
    private final TransactionIndex transactions;
    private final BackgroundReads reads;
    private final LogRewriter rewriter;

    public WalPartitionLog(PartitionContext shared, LogState log) {
        this.shared = shared;
        context = shared.store();
        journal = shared.journal();
        this.log = log;
        partitionId = log.getPartitionId();
        transactions = new TransactionIndex(context, journal, log);
        producers = new ProducerTracker(context, journal.getState(), log, damage -> journal.reportDamage(log, damage));
        durability = new DurabilityTracker(journal.getWal(), log);
        reads = new BackgroundReads(shared, log);
        rewriter = new LogRewriter(shared, log, producers, durability);
    }

    @Override
    public PartitionId getPartitionId() {
        return partitionId;
    }

    @Override
    public long getLogStartOffset() {
        return log.getLogStartOffset();
    }

    @Override
    public long getHighWatermark() {
        return log.getHighWatermark();
    }

    @Override
    public long getLogEndOffset() {
        return log.getLogEndOffset();
    }

    @Override
    public long getStableOffset() {
        TransactionTable table = log.findTransactions();
        return table == null ? log.getHighWatermark() : transactions.getStableOffset(table);
    }

    @Override
    public LogTransactions getTransactions() {
        return transactions;
    }

    @Override
    public LogCompaction getCompaction() {
        return new CompactedLog(context, journal, shared.repairs(), log, this);
    }

    @Override
    public LogPosition getEndPosition() {
        return log.getEndPosition();
    }

    @Override
    public LogPosition getDurablePosition() {
        return durability.getDurablePosition();
    }

    @Override
    public void setDurabilityListener(@Nullable Runnable listener) {
        durability.setListener(listener);
    }

    @Override
    public EpochHistory getEpochHistory() {
        return log.getHistory();
    }

    @Override
    public void pruneEpochHistory(int keptCount) {
        log.getHistory()
                .pruneEntriesBelow(
                        Math.min(getLogStartOffset(), log.getStoredLog().start().offset()), keptCount);
    }

    @Override
    public long getSizeBytes() {
        return log.getSizeBytes();
    }

    @Override
    public void startEpoch(int epoch) {
        applyEntry(new WalEntry.StartEpoch(partitionId, epoch, getHighWatermark()));
        durability.recordEndPosition();
    }

    @Override
    public SequenceCheck checkSequence(long producerId, short producerEpoch, int firstSequence, int recordCount) {
        return producerId < 0
                ? ProducerEntry.NEXT
                : producers.checkSequence(producerId, producerEpoch, firstSequence, recordCount);
    }

    @Override
    public void loadProducer(long producerId, Runnable onLoaded) {
        producers.loadProducer(producerId, onLoaded);
    }

    @Override
    public void setMaxTimestampAheadMs(long aheadMs) {
        log.setMaxTimestampAheadMs(aheadMs);
    }

    @Override
    public void matchBatch(
            ByteBuffer batch, RetryBehavior retryBehavior, GapEvidence gapEvidence, Consumer<BatchMatch> callback) {
        reads.matchBatch(batch, retryBehavior, gapEvidence, callback);
    }

    @Override
    public void append(ByteBuffer batches, long appendTimeMs) {
        log.checkNotDeleted();
        if (!batches.hasRemaining()) {
            return;
        }
        checkBatchesContinueLog(batches);
        if (log.getCachedBatches().isAtCapacity()) {
            log.getCachedBatches()
                    .removeEvicted(journal.getCheckpointer().getSchedule().getIndexStartAddress());
        }
        int firstIndex = log.getCachedBatches().getCount();
        journal.appendBatches(log, batches, appendTimeMs);
        producers.handleAppend(firstIndex);
        durability.recordEndPosition();
    }

    @Override
    public List<Object> listWorkingSet(LogAccess access) {
        List<Object> objects = new ArrayList<>(List.of(this, log, log.getCachedBatches()));
        if (access != LogAccess.CACHED_READ) {
            Collections.addAll(objects, durability, durability.getPendingPositions());
        }
        if (access == LogAccess.APPEND) {
            Collections.addAll(
                    objects, log.getHistory(), producers, producers.getTable(), partitionId, partitionId.topicId());
        }
        return objects;
    }

    @Override
    public void prefetchTail() {
        Prefetch.consumeValue(log.getCachedBatches().readLastSlot());
    }

    @Override
    public void prefetchAppend(long producerId) {
        Prefetch.consumeValue(
                log.getCachedBatches().readNextSlot() + producers.getTable().readFirstSlot(producerId));
    }

    @Override
    public void truncate(LogPosition position, boolean quarantine, Runnable onApplied) {
        rewriter.truncateLog(position, quarantine, onApplied);
    }

    @Override
    public void abandonWaitingRewrite(Runnable onAbandoned) {
        rewriter.abandonWaitingRewrite(onAbandoned);
    }

    @Override
    public void quarantineSuffix(long offset, Runnable onSaved) {
        rewriter.quarantineSuffix(offset, onSaved);
    }

    @Override
    public void advanceHighWatermark(long offset) {
        if (offset > getHighWatermark()) {
            if (offset > getLogEndOffset()) {
                throw new IllegalStateException("highWatermark=" + offset + " exceeds logEndOffset=" + getLogEndOffset()
                        + " of partition=" + partitionId);
            }
            log.advanceHighWatermark(offset);
            if (!log.isDeleted()) {
                journal.getState().markDirty(log);
            }
        }
    }

    @Override
    public void persistHighWatermark() {
        applyEntry(new WalEntry.AdvanceLogStart(partitionId, getLogStartOffset(), getHighWatermark()));
    }

    @Override
    public void advanceLogStart(long offset) {
        if (offset <= getLogStartOffset()) {
            return;
        }
        Invariants.checkState(
                offset <= getHighWatermark(),
                "logStartOffset=%s exceeds highWatermark=%s of partition=%s",
                offset,
                getHighWatermark(),
                partitionId);
        applyEntry(new WalEntry.AdvanceLogStart(partitionId, offset, getHighWatermark()));
        shared.expiry().reviewLog(log);
    }

    @Override
    public long findRetentionOffset(long nowMs, long retentionMs, long retentionBytes) {
        return log.findRetentionOffset(nowMs, retentionMs, retentionBytes);
    }

    @Override
    public boolean isLogStartInUse() {
        return shared.exports().isLogStartInUse(log);
    }

    @Override
    public long findLastAppendTimeMs(long maxTimeMs) {
        return log.findLastAppendTimeMs(maxTimeMs);
    }

    @Override
    public boolean findCachedRun(long offset, long endOffset, int maxBytes, CachedRun run) {
        checkReadRange(offset, endOffset);
        return log.getCachedBatches().findRun(journal.getCache().getView(), offset, endOffset, maxBytes, run);
    }

    @Override
    public @Nullable ByteBuffer readCached(long offset, long endOffset, int maxBytes) {
        checkReadRange(offset, endOffset);
        return log.readCached(journal.getCache().getView(), offset, endOffset, maxBytes);
    }

    @Override
    public int measureCached(long offset, long endOffset, int maxBytes) {
        checkReadRange(offset, endOffset);
        return offset < log.getCompaction().point()
                ? -1
                : log.getCachedBatches().measureBatches(journal.getCache().getView(), offset, endOffset, maxBytes);
    }

    @Override
    public long copyCached(long offset, int sizeBytes, ByteBuffer target) {
        return log.getCachedBatches().transferBatches(journal.getCache().getView(), offset, sizeBytes, target);
    }

    @Override
    public long countCommittedBytes(long offset) {
        CachedBatches batches = log.getCachedBatches();
        return offset < batches.getBaseOffset(0)
                ? -1
                : batches.getCumulativeBytes(batches.findIndex(getHighWatermark()))
                        - batches.getCumulativeBytes(batches.findIndex(offset));
    }

    private void checkReadRange(long offset, long endOffset) {
        if (offset < getLogStartOffset() || offset >= endOffset || endOffset > getLogEndOffset()) {
            throw new IllegalStateException("offset=" + offset + " and endOffset=" + endOffset
                    + " are not within logStartOffset=" + getLogStartOffset() + " and logEndOffset=" + getLogEndOffset()
                    + " of partition=" + partitionId);
        }
    }

    @Override
    public void read(long offset, long endOffset, int maxBytes, ReadPriority priority, Consumer<ReadResult> callback) {
        checkReadRange(offset, endOffset);
        reads.readBatches(offset, endOffset, maxBytes, priority, callback);
    }

    @Override
    public void readStored(
            long offset, long endOffset, int maxBytes, ReadPriority priority, Consumer<ReadResult> callback) {
        checkReadRange(offset, endOffset);
        reads.readStoredBatches(offset, endOffset, maxBytes, priority, callback);
    }

    @Override
    public void findOffsetByTimestamp(
            long timestampMs, long maxValidTimestampMs, long minOffset, Consumer<TimestampLookup> callback) {
        reads.findOffsetByTimestamp(timestampMs, maxValidTimestampMs, minOffset, callback);
    }

    @Override
    public void createSnapshot(Consumer<@Nullable LogSnapshot> callback) {
        // An export would read the whole backlog in one task, during which no file can be deleted.
        if (log.isDeleted() || shared.expiry().hasBacklog(log)) {
            shared.exports().holdLogStart(log);
            context.loop().execute(() -> callback.accept(null));
            return;
        }
        shared.exports().exportSnapshot(log, getLogStartOffset(), copy -> callback.accept(copy.snapshot()), damage -> {
            if (damage != null) {
                journal.reportDamage(log, damage);
            }
            callback.accept(null);
        });
    }

    @Override
    public void createSnapshotBelowStart(
            long offset, BooleanSupplier canceled, Consumer<@Nullable LogSnapshot> callback) {
        rewriter.createSnapshotBelowStart(offset, canceled, callback);
    }

    @Override
    public void downloadSnapshot(
            LogSnapshot snapshot,
            RepairSource source,
            BooleanSupplier canceled,
            Consumer<@Nullable LogSnapshot> callback) {
        new SnapshotDownload(context, shared.producerFiles(), shared.diskSpace(), log, source, canceled)
                .downloadFile(snapshot, callback);
    }

    @Override
    public void installSnapshot(LogSnapshot snapshot, boolean quarantine, Runnable onApplied) {
        rewriter.installSnapshot(snapshot, quarantine, "", onApplied);
    }

    @Override
    public void replaceWithUploads(LogSnapshot snapshot, Runnable onApplied) {
        rewriter.installSnapshot(snapshot, true, QuarantineWriter.REPLACED_LABEL_SUFFIX, onApplied);
    }

    /** See {@link LogRewriter#discardDamagedSuffix}. */
    public void discardDamagedSuffix(Runnable onApplied) {
        rewriter.discardDamagedSuffix(onApplied);
    }

    private void applyEntry(WalEntry entry) {
        log.checkNotDeleted();
        journal.applyEntry(entry);
    }

    private void checkBatchesContinueLog(ByteBuffer batches) {
        long expectedOffset = getLogEndOffset();
        for (int position = batches.position(); position < batches.limit(); ) {
            int sizeBytes = BatchHeader.getBatchSize(batches, position);
            long baseOffset = BatchHeader.getBaseOffset(batches, position);
            int epoch = BatchHeader.getLeaderEpoch(batches, position);
            if (sizeBytes < BatchHeader.SIZE_BYTES
                    || sizeBytes > batches.limit() - position
                    || BatchHeader.getOffsetCount(batches, position) <= 0
                    || baseOffset != expectedOffset
                    || epoch < 0
                    || epoch != log.getHistory().getLastEpoch()) {
                throw new IllegalStateException(
                        "a batch with baseOffset=" + baseOffset + ", epoch=" + epoch + " and sizeBytes="
                                + sizeBytes + " does not continue partition=" + partitionId + " at expectedOffset="
                                + expectedOffset
                                + " and lastEpoch=" + log.getHistory().getLastEpoch());
            }
            expectedOffset = BatchHeader.getEndOffset(batches, position);
            position += sizeBytes;
        }
    }
}
