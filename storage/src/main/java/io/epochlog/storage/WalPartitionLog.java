package io.epochlog.storage;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Invariants;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link PartitionLog} of a {@link WalLogStore}: checks each call, and runs its reads. State thread only. */
final class WalPartitionLog implements PartitionLog {
    private static final Logger LOG = LoggerFactory.getLogger(WalPartitionLog.class);

    private final StoreContext context;
    private final StoreJournal journal;
    private final LogState log;
    private final PartitionId partitionId;
    private final ProducerTracker producers;
    private final DurabilityTracker durability;

    WalPartitionLog(StoreContext context, StoreJournal journal, LogState log) {
        this.context = context;
        this.journal = journal;
        this.log = log;
        partitionId = log.getPartitionId();
        producers = new ProducerTracker(context, journal.getState(), log, damage -> journal.reportDamage(log, damage));
        durability = new DurabilityTracker(journal.getWal(), log);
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
            ByteBuffer batch,
            int requestTimeoutMs,
            TimestampEvidence timestampEvidence,
            Consumer<BatchMatch> callback) {
        if (log.isDeleted()) {
            context.loop().execute(() -> callback.accept(new BatchMatch.Unreadable()));
        } else {
            new ProducerBatchSearch(
                            log,
                            journal.getCache(),
                            this::readFiles,
                            log.getStoredLog().findProducerLoss(context.loop()),
                            requestTimeoutMs,
                            timestampEvidence,
                            batch,
                            callback)
                    .continueSearch();
        }
    }

    @Override
    public void append(ByteBuffer batches, long appendTimeMs) {
        checkNotDeleted();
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
    public void prefetchAppend(long producerId) {
        Prefetch.consumeValue(log.getCachedBatches().readNextSlot()
                + producers.readTableSlot(producerId)
                + durability.readFirstField()
                + log.getHistory().getLastEpoch()
                + partitionId.topicId().getLeastSignificantBits());
    }

    @Override
    public void truncate(LogPosition position, boolean quarantine, Runnable onApplied) {
        checkNotDeleted();
        LogPosition epochEnd = log.getHistory().findEpochEnd(position.epoch(), getLogEndOffset());
        Invariants.checkState(
                epochEnd.epoch() == position.epoch()
                        && position.offset() <= epochEnd.offset()
                        && position.offset() >= getLogStartOffset()
                        && log.getHistory().findEpochAt(position.offset()) >= position.epoch(),
                "position=%s is not in partition=%s with logStartOffset=%s, logEndOffset=%s and history=%s",
                position,
                partitionId,
                getLogStartOffset(),
                getLogEndOffset(),
                log.getHistory().getEntries());
        removeSuffix(position.offset(), quarantine, () -> applyTruncation(position), onApplied);
    }

    @Override
    public void quarantineSuffix(long offset, Runnable onSaved) {
        checkNotDeleted();
        removeSuffix(offset, true, () -> {}, onSaved);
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
        if (log.hasExpiredSegment()) {
            journal.getCheckpointer().requestCleanup();
        }
    }

    @Override
    public long findRetentionOffset(long nowMs, long retentionMs, long retentionBytes) {
        return journal.getExports().isLogStartInUse(log)
                ? getLogStartOffset()
                : log.findRetentionOffset(nowMs, retentionMs, retentionBytes);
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
        return log.getCachedBatches().measureBatches(journal.getCache().getView(), offset, endOffset, maxBytes);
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
        startRead(readCached(offset, endOffset, maxBytes), offset, endOffset, maxBytes, priority, callback);
    }

    @Override
    public void readStored(
            long offset, long endOffset, int maxBytes, ReadPriority priority, Consumer<ReadResult> callback) {
        checkReadRange(offset, endOffset);
        ByteBuffer cached = offset < log.getStoredLog().getEndOffset() ? null : readCached(offset, endOffset, maxBytes);
        Consumer<ReadResult> completion = cached == null
                ? callback
                : result -> journal.getWalVerifier()
                        .verifyFrames(partitionId, failure -> callback.accept(failure == null ? result : failure));
        startRead(cached, offset, endOffset, maxBytes, priority, completion);
    }

    private void startRead(
            @Nullable ByteBuffer cached,
            long offset,
            long endOffset,
            int maxBytes,
            ReadPriority priority,
            Consumer<ReadResult> callback) {
        long generation = log.getGeneration();
        Consumer<ReadResult> completion = result -> callback.accept(validateResult(result, offset, generation));
        if (cached != null || log.isDeleted()) {
            ReadResult result = cached == null
                    ? ReadResult.Failure.DELETED
                    : new ReadResult.Batches(
                            cached, log.getCachedBatches().listAppendTimes(offset, BatchHeader.findEndOffset(cached)));
            context.loop().execute(() -> completion.accept(result));
            return;
        }
        if (journal.getRepairs().isMarked(log, offset)) {
            context.loop().execute(() -> completion.accept(ReadResult.Failure.DAMAGED));
            return;
        }
        if (PendingRead.isDiskStalled(context)) {
            context.loop().execute(() -> completion.accept(ReadResult.Failure.TRANSIENT));
            return;
        }
        PendingRead<ReadResult> read = new PendingRead<>(context, ReadResult.Failure.TRANSIENT, completion);
        context.metrics().segmentReads.increment();
        StoredLog storedLog = log.getStoredLog();
        context.readInBackground(
                partitionId,
                priority,
                reader -> reader.readStampedBatches(partitionId, storedLog, offset, endOffset, maxBytes),
                read::completeRead,
                damage -> {
                    if (generation == log.getGeneration()) {
                        journal.reportDamage(log, damage);
                    }
                    read.completeRead(ReadResult.Failure.DAMAGED);
                },
                () -> read.completeRead(ReadResult.Failure.TRANSIENT));
    }

    /** Replaces the result of a read that began in {@code generation} if its batches may have left the log since. */
    private ReadResult validateResult(ReadResult result, long offset, long generation) {
        if (log.isDeleted() || offset < getLogStartOffset()) {
            return ReadResult.Failure.DELETED;
        }
        return generation == log.getGeneration() ? result : ReadResult.Failure.TRUNCATED;
    }

    @Override
    public void findOffsetByTimestamp(long timestampMs, long maxValidTimestampMs, Consumer<TimestampLookup> callback) {
        TimestampLookup interrupted = new TimestampLookup.Interrupted();
        if (log.isDeleted() || PendingRead.isDiskStalled(context)) {
            context.loop().execute(() -> callback.accept(interrupted));
            return;
        }
        PendingRead<TimestampLookup> read = new PendingRead<>(context, interrupted, callback);
        TimestampSearch search =
                new TimestampSearch(log, journal.getCache().getView(), timestampMs, maxValidTimestampMs);
        readFiles(
                reader -> {
                    try {
                        return search.findRecord(reader);
                    } catch (RecordFormatException e) {
                        LOG.warn("Cannot decode a batch of partition={}: {}", partitionId, e.toString());
                        return interrupted;
                    }
                },
                result -> read.completeRead(
                        result instanceof TimestampLookup.Found found && found.offset() < getLogStartOffset()
                                ? interrupted
                                : result),
                () -> read.completeRead(interrupted));
    }

    @Override
    public void createSnapshot(Consumer<@Nullable LogSnapshot> callback) {
        if (log.isDeleted()) {
            context.loop().execute(() -> callback.accept(null));
            return;
        }
        journal.getExports().exportSnapshot(log, getLogStartOffset(), snapshot -> callback.accept(snapshot), damage -> {
            if (damage != null) {
                journal.reportDamage(log, damage);
            }
            callback.accept(null);
        });
    }

    @Override
    public void createSnapshotBelowStart(
            long offset, BooleanSupplier canceled, Consumer<@Nullable LogSnapshot> callback) {
        checkNotDeleted();
        SnapshotCapture capture = new SnapshotCapture(log);
        long generation = log.getGeneration();
        Consumer<LogSnapshot> onSuccess = snapshot -> {
            if (canceled.getAsBoolean() || generation != log.getGeneration()) {
                journal.getProducerFiles().deleteFile(partitionId, snapshot.producerFile());
                callback.accept(null);
            } else {
                callback.accept(snapshot);
            }
        };
        journal.getProducerFiles()
                .writeInBackground(
                        partitionId,
                        (reader, writer) -> capture.createSnapshotBelowStart(reader, writer, offset),
                        LogSnapshot::producerFile,
                        onSuccess,
                        damage -> {
                            if (damage == null) {
                                callback.accept(null);
                            } else {
                                context.metrics().producerStateLosses.increment();
                                onSuccess.accept(capture.createSnapshotWithoutProducers(offset)
                                        .markProducersLost(context.loop().getWallClockMs()));
                            }
                        });
    }

    @Override
    public void downloadSnapshot(
            LogSnapshot snapshot,
            RepairSource source,
            BooleanSupplier canceled,
            Consumer<@Nullable LogSnapshot> callback) {
        new SnapshotDownload(context, journal, log, source, canceled).downloadFile(snapshot, callback);
    }

    @Override
    public void installSnapshot(LogSnapshot snapshot, boolean quarantine, Runnable onApplied) {
        checkNotDeleted();
        ByteBuffer source = snapshot.producerState();
        Invariants.checkState(
                source.remaining() % ProducerBlocks.BLOCK_BYTES == 0,
                "the producer state for partition=%s has sizeBytes=%s",
                partitionId,
                source.remaining());
        ByteBuffer content =
                ByteBuffer.allocate(source.remaining()).put(source.duplicate()).flip();
        LogSnapshot copy = new LogSnapshot(
                snapshot.offset(),
                List.copyOf(snapshot.history()),
                content,
                snapshot.producerFile(),
                snapshot.droppedTimestamps());
        removeSuffix(getLogStartOffset(), quarantine, () -> applySnapshot(copy), () -> {
            journal.getProducerFiles().deleteFileIfUnused(partitionId, copy.producerFile());
            onApplied.run();
        });
    }

    /**
     * R2: cuts the log before the damage that cannot be repaired, and moves the rest to quarantine. Deletion evidence: a
     * committed registration names this log, so no election relies on its end.
     */
    void discardDamagedSuffix(Runnable onApplied) {
        if (!journal.isRangeRepairEnabled()) {
            discardUnverifiedSuffix(onApplied);
            return;
        }
        LogPosition batch = journal.getRepairs().findDiscardedBatch(log);
        if (batch == null) {
            context.loop().execute(onApplied);
        } else {
            removeSuffix(batch.offset(), true, null, () -> applyTruncation(batch), onApplied);
        }
    }

    private void discardUnverifiedSuffix(Runnable onApplied) {
        StoredLog storedLog = log.getStoredLog();
        DiskThreads.Worker worker = context.threads().getMaintenanceWorker();
        context.writeWithRetry(
                worker.thread(),
                () -> PrefixVerifier.findVerifiedEnd(worker.segmentReader(), partitionId, storedLog),
                offset -> {
                    if (offset == storedLog.getEndOffset() || log.isDeleted()) {
                        onApplied.run();
                        return;
                    }
                    Runnable change = offset < getLogStartOffset()
                            ? () -> applySnapshot(LogSnapshot.EMPTY)
                            : () -> applyTruncation(
                                    new LogPosition(log.getHistory().findEpochAt(offset - 1), offset));
                    createQuarantineWriter(null, change, onApplied).saveDamagedSuffix(offset);
                });
    }

    private void removeSuffix(long offset, boolean quarantine, Runnable change, Runnable onApplied) {
        removeSuffix(offset, quarantine, journal.getQuarantineSpace(), change, onApplied);
    }

    private void removeSuffix(
            long offset, boolean quarantine, @Nullable QuarantineSpace space, Runnable change, Runnable onApplied) {
        if (quarantine && offset < getLogEndOffset()) {
            createQuarantineWriter(space, change, onApplied).saveSuffix(offset);
        } else {
            change.run();
            context.loop().execute(onApplied);
        }
    }

    private QuarantineWriter createQuarantineWriter(
            @Nullable QuarantineSpace space, Runnable change, Runnable onApplied) {
        return new QuarantineWriter(context, log, journal.getCache(), journal.getWal(), space, () -> {
            if (!log.isDeleted()) {
                change.run();
            }
            onApplied.run();
        });
    }

    private void applyTruncation(LogPosition position) {
        if (position.offset() < log.getStoredLog().getEndOffset()) {
            context.metrics().segmentTruncations.increment();
            journal.getCheckpointer().requestCleanup();
        }
        producers.prepareTruncation(position.offset());
        applyEntry(new WalEntry.Truncate(partitionId, position));
        durability.limitPositions(position);
        durability.recordEndPosition();
    }

    private void applySnapshot(LogSnapshot snapshot) {
        applyEntry(new WalEntry.InstallSnapshot(partitionId, snapshot));
        producers.resetTable();
        durability.limitPositions(LogPosition.EMPTY);
        durability.recordEndPosition();
        journal.getCheckpointer().requestCleanup();
    }

    private void applyEntry(WalEntry entry) {
        checkNotDeleted();
        journal.applyEntry(entry);
    }

    private <T> void readFiles(StoreContext.ReadTask<T> task, Consumer<? super T> onSuccess, Runnable onFailure) {
        if (log.isDeleted()) {
            context.loop().execute(onFailure);
            return;
        }
        context.readInBackground(
                partitionId,
                ReadPriority.CONSUMER,
                task,
                discardIfStale(onSuccess, onFailure),
                discardIfStale(
                        damage -> {
                            journal.reportDamage(log, damage);
                            onFailure.run();
                        },
                        onFailure),
                onFailure);
    }

    /** R1: returns a completion that runs {@code onStale} instead if the log is truncated or deleted meanwhile. */
    private <T> Consumer<T> discardIfStale(Consumer<? super T> onCurrent, Runnable onStale) {
        long generation = log.getGeneration();
        return result -> {
            if (generation == log.getGeneration() && !log.isDeleted()) {
                onCurrent.accept(result);
            } else {
                onStale.run();
            }
        };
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

    private void checkNotDeleted() {
        if (log.isDeleted()) {
            throw new IllegalStateException("the log of partition=" + partitionId + " is deleted");
        }
    }
}
