package io.epochlog.storage.compaction;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.api.LogTransactions;
import io.epochlog.storage.checkpoint.FileIdAllocator;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.QuarantineSpace;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a log. It indexes the keys from the cleaned offset towards the point, rewrites the segments in which something
 * changes, and then raises the cleaned offset. Every record that it removes is superseded, aborted or an expired tombstone
 * regardless of the other segments, so the pass can end after any of them. Confined to the state thread.
 */
final class CompactionPass {
    /** Segments below this part of the full size are merged, even if none of their records changes. */
    private static final int SMALL_SEGMENT_DIVISOR = 64;

    /** A pass that cannot succeed would otherwise take most of the worker's time from other logs. */
    private static final int PERSISTENT_FAILURE_DELAY_FACTOR = 60;

    private final StoreContext context;
    private final StoreJournal journal;
    private final FileIdAllocator fileIds;
    private final QuarantineSpace quarantineSpace;
    private final LogState log;
    private final Listener listener;
    private final CompactionState state;
    private final PassExecutor executor;

    /** Null once the work has ended: thousands of passes can wait for one checkpoint. */
    private @Nullable BatchFilter filter;

    /** The outputs that no checkpoint has taken, by ascending offset. */
    private final List<SegmentOutput> outputs = new ArrayList<>();

    private long endOffset;

    /** The methods run in this order, each once. */
    interface Listener {
        /** The pass has freed its memory, and at most waits for a checkpoint. */
        void handleWorkEnd();

        /** The log's next pass may start after {@code delayMs}. */
        void handlePassEnd(long delayMs);
    }

    /** The result of a step that stops early if it finds what it looks for. */
    private record ScanResult(long endOffset, boolean stopped) {}

    CompactionPass(
            StoreContext context,
            StoreJournal journal,
            FileIdAllocator fileIds,
            QuarantineSpace quarantineSpace,
            LogState log,
            LogTransactions transactions,
            Listener listener) {
        this.context = context;
        this.journal = journal;
        this.fileIds = fileIds;
        this.quarantineSpace = quarantineSpace;
        this.log = log;
        this.listener = listener;
        state = log.getCompaction();
        executor = new PassExecutor(context, journal, log, transactions, this::cancelPass);
        filter = new BatchFilter(
                state,
                context.settings().maxCompactionKeys(),
                new RetriableBatches(log.getHistory().getEntries()));
    }

    void start() {
        if (state.cleanedOffset() < state.point()) {
            indexKeys(state.cleanedOffset());
        } else {
            // Whole segments, because a slice would keep its file.
            StoredLog storedLog = log.getStoredLog();
            List<Segment> segments = storedLog.listSegmentsFrom(state.purgedOffset() - 1).stream()
                    .takeWhile(segment -> segment.baseOffset() < state.horizon())
                    .toList();
            endOffset = segments.isEmpty() ? 0 : Math.min(segments.getLast().endOffset(), state.cleanedOffset());
            visitSegment(segments.isEmpty() ? 0 : segments.getFirst().baseOffset());
        }
    }

    private void indexKeys(long startOffset) {
        long offset = skipDeletedOffsets(startOffset);
        if (offset >= state.point()) {
            indexEarlierBatches(state.point());
            return;
        }
        executor.processBatches(
                offset,
                state.point(),
                (batches, aborts) -> {
                    for (BatchCopy batch : batches) {
                        if (!getFilter().indexBatch(batch.bytes(), aborts)) {
                            return new ScanResult(batch.getBaseOffset(), true);
                        }
                    }
                    return new ScanResult(batches.getLast().getEndOffset(), false);
                },
                result -> {
                    if (result.stopped()) {
                        indexEarlierBatches(result.endOffset());
                    } else {
                        indexKeys(result.endOffset());
                    }
                });
    }

    /** A producer's last batches can begin below the cleaned offset. The segment indexes list them. */
    private void indexEarlierBatches(long indexedEndOffset) {
        endOffset = indexedEndOffset;
        long startOffset = log.getLogStartOffset();
        List<Segment> segments = log.getStoredLog().listSegmentsFrom(startOffset);
        RetriableBatches retriableBatches = getFilter().getRetriableBatches();
        executor.runStep(
                reader -> {
                    for (Segment segment : segments) {
                        reader.getIndexReader()
                                .visitProducerBatches(
                                        log.getPartitionId(),
                                        segment,
                                        startOffset,
                                        state.cleanedOffset(),
                                        (producerId, _, _, _, baseOffset) ->
                                                retriableBatches.addCleanedBatch(producerId, baseOffset));
                    }
                    return startOffset;
                },
                this::visitSegment);
    }

    private void visitSegment(long startOffset) {
        long offset = skipDeletedOffsets(startOffset);
        if (offset >= endOffset) {
            commitOutputs(true, this::completePass);
        } else if (outputs.stream().mapToLong(SegmentOutput::getWrittenBytes).sum()
                >= context.settings().segmentBytes() / 2) {
            // Frees the replaced segments, which bounds the disk space that a pass needs.
            commitOutputs(false, () -> selectSegment(offset));
        } else {
            selectSegment(offset);
        }
    }

    private void selectSegment(long offset) {
        if (offset < log.getLogStartOffset()) {
            visitSegment(offset);
            return;
        }
        Segment segment = log.getStoredLog().listSegmentsFrom(offset).getFirst();
        OffsetRange range = new OffsetRange(offset, Math.min(segment.endOffset(), endOffset));
        if (mayKeepFile(segment)) {
            searchForChange(range, offset);
        } else {
            rewriteBatches(offset, range.endOffset());
        }
    }

    /** The slice that an earlier pass left of a checkpoint's segment would keep that whole file, with the removed records. */
    private boolean mayKeepFile(Segment segment) {
        boolean slice = segment.truncated() && segment.fileId() < FileIdAllocator.MIN_FILE_ID;
        return !slice
                && segment.isFull(
                        Math.max(context.settings().segmentBytes() / SMALL_SEGMENT_DIVISOR, 2 * Disk.BLOCK_SIZE));
    }

    private void searchForChange(OffsetRange range, long startOffset) {
        long offset = skipDeletedOffsets(startOffset);
        if (offset >= range.endOffset()) {
            // An open output holds a buffer, so a pass has only one.
            commitOutputs(false, () -> visitSegment(offset));
            return;
        }
        executor.processBatches(
                offset,
                range.endOffset(),
                (batches, aborts) -> {
                    for (BatchCopy batch : batches) {
                        if (!getFilter().filterBatch(batch.bytes(), aborts).equals(batch.bytes())) {
                            return new ScanResult(batch.getBaseOffset(), true);
                        }
                    }
                    return new ScanResult(batches.getLast().getEndOffset(), false);
                },
                result -> {
                    if (result.stopped()) {
                        rewriteBatches(range.startOffset(), range.endOffset());
                    } else {
                        searchForChange(range, result.endOffset());
                    }
                });
    }

    private void rewriteBatches(long startOffset, long limitOffset) {
        long offset = skipDeletedOffsets(startOffset);
        if (offset >= limitOffset) {
            visitSegment(offset);
            return;
        }
        if (outputs.isEmpty() || outputs.getLast().getEndOffset() != offset) {
            outputs.add(new SegmentOutput(context, log.getPartitionId(), fileIds::allocateFileId, quarantineSpace));
        }
        SegmentOutput output = outputs.getLast();
        executor.processBatches(
                offset,
                limitOffset,
                (batches, aborts) -> {
                    for (BatchCopy batch : batches) {
                        output.addBatch(batch, getFilter().filterBatch(batch.bytes(), aborts));
                    }
                    return output.getEndOffset();
                },
                nextOffset -> rewriteBatches(nextOffset, limitOffset));
    }

    private void commitOutputs(boolean last, Runnable continuation) {
        List<SegmentOutput> completed = List.copyOf(outputs);
        StoredLog storedLog = log.getStoredLog();
        executor.runStep(
                reader -> {
                    List<LogReplacement.Rewrite> rewrites = new ArrayList<>();
                    for (SegmentOutput output : completed) {
                        rewrites.add(output.completeSegments(reader, storedLog));
                    }
                    return rewrites;
                },
                rewrites -> {
                    if (last) {
                        endWork();
                    }
                    if (rewrites.isEmpty()) {
                        continuation.run();
                    } else {
                        executor.replaceRanges(
                                rewrites,
                                !last,
                                () -> {
                                    outputs.clear();
                                    rewrites.forEach(rewrite -> context.metrics()
                                            .compactedBytes
                                            .add(Math.max(0, rewrite.sourceBytes() - rewrite.getSizeBytes())));
                                },
                                continuation);
                    }
                });
    }

    private void completePass() {
        context.metrics().compactionPasses.increment();
        journal.setCompaction(
                log,
                log.getCompaction()
                        .withCleanedOffset(Math.max(state.cleanedOffset(), endOffset))
                        .withPurgedOffset(
                                Math.min(state.horizon(), log.getCompaction().horizon())));
        // A restart takes the progress only from a checkpoint. Losing it would restart delete.retention.ms.
        journal.getCheckpointer().requestCleanup();
        listener.handlePassEnd(0);
    }

    private void cancelPass() {
        List<SegmentOutput> unused = List.copyOf(outputs);
        context.threads().getProducerWorker().thread().execute(() -> unused.forEach(SegmentOutput::deleteFiles));
        endWork();
        listener.handlePassEnd(context.settings().checkpointDelayMs()
                * (executor.isFailurePersistent() ? PERSISTENT_FAILURE_DELAY_FACTOR : 1L));
    }

    private void endWork() {
        if (filter != null) {
            context.threads().getProducerWorker().thread().execute(filter::close);
            filter = null;
            listener.handleWorkEnd();
        }
    }

    /** A step may call it too, since the work ends only between steps. */
    private BatchFilter getFilter() {
        return Objects.requireNonNull(filter);
    }

    /** Retention continues during a pass. */
    private long skipDeletedOffsets(long offset) {
        return Math.max(offset, log.getLogStartOffset());
    }
}
