package io.epochlog.storage.scrub;

import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.SegmentInspector;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.snapshot.ProducerBlocks;
import io.epochlog.storage.snapshot.ProducerRun;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * One running check of the {@link VerificationQueue}, and the steps that it can take. It has one read in progress. Each step runs as
 * a read, so that no cleanup deletes a file meanwhile. Confined to the state thread.
 */
record LogCheck(
        StoreContext context, StoreJournal journal, LogState log, VerificationPriority priority, Runnable onComplete) {
    /** Each read is bounded, because the other reads of its thread wait for it. */
    private static final int BLOCKS_PER_READ = SegmentInspector.READ_BYTES / ProducerBlocks.BLOCK_BYTES;

    /** Runs on a reader thread. */
    interface Inspection<T> {
        T inspectLog(LogInspector inspector) throws DamagedDataException;
    }

    /** Decides how {@link #verifyRanges} goes on. It either runs {@code continuation}, now or later, or completes the check. */
    interface RangeListener {
        /** {@code damage} has a range, and belongs to the log's current generation. */
        void handleDamage(DamagedDataException damage, Runnable continuation);

        default void handleIntactChunks(SegmentInspector.IntactChunks chunks, Runnable continuation) {
            continuation.run();
        }

        /** Does not occur at a priority that blocks a replica. {@code continuation} repeats the read. */
        default void handleTransientFailure(Runnable continuation) {
            continuation.run();
        }
    }

    void completeCheck() {
        onComplete.run();
    }

    void reportDamage(DamagedDataException damage) {
        journal.reportDamage(log, damage);
    }

    /** A transient failure completes a check that blocks no replica, without a callback. */
    <T> void inspectLog(Inspection<T> inspection, Consumer<T> onResult, Runnable onDamage) {
        startRead(inspection, onResult, _ -> onDamage.run(), onComplete);
    }

    /** Reads the stored batches in {@code ranges}, which are sorted by start offset and can overlap, and then runs {@code onEnd}. */
    void verifyRanges(List<OffsetRange> ranges, RangeListener listener, Runnable onEnd) {
        verifyChunks(new ArrayDeque<>(ranges), 0, listener, onEnd);
    }

    /** Reads the producer files, reports their first damage, and completes the check. */
    void verifyProducerFiles(RangeListener listener) {
        verifyBlocks(new ArrayDeque<>(log.getStoredLog().listProducerFiles()), 0, listener);
    }

    private void verifyChunks(Deque<OffsetRange> ranges, long minOffset, RangeListener listener, Runnable onEnd) {
        long startOffset = Math.max(minOffset, log.getStoredLog().start().offset());
        while (!ranges.isEmpty() && ranges.getFirst().endOffset() <= startOffset) {
            ranges.removeFirst();
        }
        long offset = ranges.isEmpty()
                ? Long.MAX_VALUE
                : Math.max(startOffset, ranges.getFirst().startOffset());
        if (log.isDeleted() || offset >= log.getStoredLog().getEndOffset()) {
            onEnd.run();
            return;
        }
        long generation = log.getGeneration();
        Runnable retry = () -> verifyChunks(ranges, offset, listener, onEnd);
        startRead(
                inspector -> inspector.verifyChunks(offset),
                intact -> listener.handleIntactChunks(
                        intact, () -> verifyChunks(ranges, intact.endOffset(), listener, onEnd)),
                damage -> {
                    if (generation != log.getGeneration()) {
                        retry.run();
                        return;
                    }
                    long nextOffset = Objects.requireNonNull(damage.getRange()).endOffset();
                    listener.handleDamage(damage, () -> verifyChunks(ranges, nextOffset, listener, onEnd));
                },
                () -> listener.handleTransientFailure(retry));
    }

    private void verifyBlocks(Deque<ProducerRun> runs, int firstIndex, RangeListener listener) {
        ProducerRun run = runs.peekFirst();
        if (run == null || log.isDeleted()) {
            completeCheck();
            return;
        }
        if (firstIndex >= run.blockCount()
                || !log.getStoredLog().listProducerFiles().contains(run)) {
            runs.removeFirst();
            verifyBlocks(runs, 0, listener);
            return;
        }
        long generation = log.getGeneration();
        startRead(
                inspector -> run.readVerifiedBlocks(
                        inspector.reader().getDisk(), inspector.partitionId(), firstIndex, BLOCKS_PER_READ),
                _ -> verifyBlocks(runs, firstIndex + BLOCKS_PER_READ, listener),
                damage -> {
                    if (generation == log.getGeneration()) {
                        reportDamage(damage);
                    }
                    completeCheck();
                },
                () -> listener.handleTransientFailure(() -> verifyBlocks(runs, firstIndex, listener)));
    }

    private <T> void startRead(
            Inspection<T> inspection,
            Consumer<T> onResult,
            Consumer<DamagedDataException> onDamage,
            Runnable onTransientFailure) {
        StoredLog storedLog = log.getStoredLog();
        context.readInBackground(
                log.getPartitionId(),
                priority.readPriority,
                reader -> inspection.inspectLog(new LogInspector(reader, log.getPartitionId(), storedLog)),
                onResult,
                onDamage,
                priority.blocksReplica ? null : onTransientFailure);
    }
}
