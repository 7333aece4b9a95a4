package io.epochlog.storage.partition;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Invariants;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.executor.DiskThreads;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.QuarantineSpace;
import io.epochlog.storage.log.DurabilityTracker;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.ProducerTracker;
import io.epochlog.storage.log.SnapshotCapture;
import io.epochlog.storage.producer.DroppedTimestamps;
import io.epochlog.storage.quarantine.QuarantineWriter;
import io.epochlog.storage.reader.PrefixVerifier;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerBlocks;
import io.epochlog.storage.wal.WalEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls of one {@link PartitionLog} that remove a suffix or replace the whole log. Confined to the state thread. */
final class LogRewriter {
    private final StoreContext context;
    private final StoreJournal journal;
    private final PartitionContext shared;
    private final LogState log;
    private final PartitionId partitionId;
    private final ProducerTracker producers;
    private final DurabilityTracker durability;
    private @Nullable Runnable abandonCallback;

    LogRewriter(PartitionContext shared, LogState log, ProducerTracker producers, DurabilityTracker durability) {
        this.producers = producers;
        this.durability = durability;
        this.shared = shared;
        context = shared.store();
        journal = shared.journal();
        this.log = log;
        partitionId = log.getPartitionId();
    }

    void abandonWaitingRewrite(Runnable onAbandoned) {
        abandonCallback = onAbandoned;
    }

    private void beginRewrite() {
        log.checkNotDeleted();
        abandonCallback = null;
    }

    private boolean tryAbandon(Runnable cleanup) {
        Runnable callback = abandonCallback;
        if (callback != null) {
            abandonCallback = null;
            cleanup.run();
            callback.run();
        }
        return callback != null;
    }

    void truncateLog(LogPosition position, boolean quarantine, Runnable onApplied) {
        beginRewrite();
        Invariants.checkState(
                position.offset() >= log.getLogStartOffset()
                        && log.getHistory().containsPosition(position, log.getLogEndOffset()),
                "position=%s is not in partition=%s with logStartOffset=%s, logEndOffset=%s and history=%s",
                position,
                partitionId,
                log.getLogStartOffset(),
                log.getLogEndOffset(),
                log.getHistory().getEntries());
        Runnable truncation = () ->
                removeSuffix(position.offset(), quarantine, "", () -> applyTruncation(position), () -> {}, onApplied);
        CachedBatches batches = log.getCachedBatches();
        if (batches.getBaseOffset(batches.findIndex(position.offset())) >= position.offset()
                || position.offset() >= log.getCompaction().point()) {
            truncation.run();
            return;
        }
        // A forced election can cut a filler, which is possible only in a segment.
        journal.getCheckpointer().requestCheckpoint(() -> {
            batches.removeBelow(position.offset());
            (log.isDeleted() ? onApplied : truncation).run();
        });
    }

    void quarantineSuffix(long offset, Runnable onSaved) {
        beginRewrite();
        removeSuffix(offset, true, "", () -> {}, () -> {}, onSaved);
    }

    void createSnapshotBelowStart(long offset, BooleanSupplier canceled, Consumer<@Nullable LogSnapshot> callback) {
        log.checkNotDeleted();
        SnapshotCapture capture = new SnapshotCapture(log);
        long generation = log.getGeneration();
        Consumer<LogSnapshot> onSuccess = snapshot -> {
            if (canceled.getAsBoolean() || generation != log.getGeneration()) {
                shared.producerFiles().deleteFile(partitionId, snapshot.producerFile());
                callback.accept(null);
            } else {
                callback.accept(snapshot);
            }
        };

        shared.producerFiles()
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
                                        .markProducersLost(context.loop().getWallClockMs(), false));
                            }
                        });
    }

    void installSnapshot(LogSnapshot snapshot, boolean quarantine, String labelSuffix, Runnable onApplied) {
        beginRewrite();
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
                snapshot.offset() == 0
                        ? snapshot.droppedTimestamps()
                        : DroppedTimestamps.estimateIfUnknown(
                                snapshot.droppedTimestamps(),
                                journal.getState().getFeatureVersion(),
                                context.loop().getWallClockMs()),
                snapshot.openTransactions());
        removeSuffix(
                log.getLogStartOffset(),
                quarantine,
                labelSuffix,
                () -> applySnapshot(copy),
                () -> shared.producerFiles().deleteFileIfUnused(partitionId, copy.producerFile()),
                onApplied);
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
        LogPosition batch = shared.repairs().findDiscardedBatch(log);
        if (batch == null) {
            context.loop().execute(onApplied);
        } else {
            removeSuffix(batch.offset(), true, "", null, () -> false, () -> applyTruncation(batch), onApplied);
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
                    Runnable change = offset < log.getLogStartOffset()
                            ? () -> applySnapshot(LogSnapshot.EMPTY)
                            : () -> applyTruncation(
                                    new LogPosition(log.getHistory().findEpochAt(offset - 1), offset));
                    createQuarantineWriter("", null, () -> false, change, onApplied)
                            .saveDamagedSuffix(offset);
                });
    }

    /** {@code cleanup} also runs if the rewrite is abandoned. */
    private void removeSuffix(
            long offset,
            boolean quarantine,
            String labelSuffix,
            Runnable change,
            Runnable cleanup,
            Runnable onApplied) {
        removeSuffix(
                offset, quarantine, labelSuffix, shared.quarantineSpace(), () -> tryAbandon(cleanup), change, () -> {
                    cleanup.run();
                    onApplied.run();
                });
    }

    private void removeSuffix(
            long offset,
            boolean quarantine,
            String labelSuffix,
            @Nullable QuarantineSpace space,
            BooleanSupplier tryAbandon,
            Runnable change,
            Runnable onApplied) {
        if (quarantine && offset < log.getLogEndOffset()) {
            createQuarantineWriter(labelSuffix, space, tryAbandon, change, onApplied)
                    .saveSuffix(offset);
        } else {
            change.run();
            context.loop().execute(onApplied);
        }
    }

    private QuarantineWriter createQuarantineWriter(
            String labelSuffix,
            @Nullable QuarantineSpace space,
            BooleanSupplier tryAbandon,
            Runnable change,
            Runnable onApplied) {
        return new QuarantineWriter(
                context, log, journal.getCache(), journal.getWal(), labelSuffix, space, tryAbandon, () -> {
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
        log.checkNotDeleted();
        journal.applyEntry(entry);
    }
}
