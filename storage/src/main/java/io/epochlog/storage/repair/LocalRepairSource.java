package io.epochlog.storage.repair;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.api.ProducerBlocksRequest;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.api.SnapshotCopy;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.SegmentInspector;
import io.epochlog.storage.reader.SegmentSalvage;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.FillerBatches;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads what is intact of this store's logs, for its own repairs and those of other replicas. State thread only. */
public record LocalRepairSource(
        StoreContext context, StoreJournal journal, RepairScheduler repairs, SnapshotExports exports)
        implements RepairSource {
    @Override
    public void readRange(RangeRequest request, Consumer<@Nullable RangeCopy> callback) {
        LogState log = journal.getState().findLog(request.partitionId());

        long startOffset = request.range().startOffset();
        long requestedEndOffset = request.range().endOffset();
        if (log == null || !holdsSameBatch(log, request)) {
            // The history of deleted records can be pruned, and then is no evidence that the log never had the batch.
            boolean deleted = log != null && startOffset < log.getLogStartOffset();
            deliverResult(new RangeCopy(deleted, requestedEndOffset, List.of()), callback);
            return;
        }
        long epochEndOffset = log.getHistory()
                .findEpochEnd(request.epoch(), log.getLogEndOffset())
                .offset();
        long endOffset = Math.min(
                Math.min(requestedEndOffset, epochEndOffset),
                request.committed() ? log.getHighWatermark() : Long.MAX_VALUE);
        StoredLog storedLog = log.getStoredLog();
        if (startOffset >= endOffset || startOffset < storedLog.start().offset()) {
            long examinedEndOffset = startOffset >= endOffset
                    ? requestedEndOffset
                    : storedLog.start().offset();
            long deletedEndOffset = Math.min(
                    Math.min(requestedEndOffset, epochEndOffset),
                    storedLog.start().offset());
            deliverResult(new RangeCopy(true, examinedEndOffset, List.of(), deletedEndOffset, null), callback);
            return;
        }
        CompactionState compaction = log.getCompaction();
        // Passes skip the batches below the log start, so the state does not describe them.
        if (startOffset < Math.min(compaction.point(), log.getLogStartOffset())) {
            deliverResult(new RangeCopy(true, requestedEndOffset, List.of()), callback);
            return;
        }
        ByteBuffer cached =
                log.readCached(journal.getCache().getView(), startOffset, endOffset, SegmentInspector.READ_BYTES);
        if (cached != null) {

            List<AppendTime> appendTimes =
                    log.getCachedBatches().listAppendTimes(startOffset, BatchHeader.findEndOffset(cached));
            FillerBatches.clipFillers(cached, 0, endOffset);
            deliverResult(
                    new RangeCopy(
                            true,
                            BatchHeader.findEndOffset(cached),
                            BatchCopy.splitVerifiedBatches(cached, appendTimes),
                            0,
                            compaction),
                    callback);
        } else {
            readStoredRange(log, new OffsetRange(startOffset, endOffset), callback);
        }
    }

    @Override
    public void readSnapshot(PartitionId partitionId, long logStartOffset, Consumer<@Nullable SnapshotCopy> callback) {
        LogState log = journal.getState().findLog(partitionId);
        if (log == null || log.getLogEndOffset() < logStartOffset) {
            deliverResult(SnapshotCopy.LOST, callback);
            return;
        }
        long offset = Math.max(logStartOffset, log.getStoredLog().start().offset());
        if (offset > log.getHighWatermark()) {
            deliverResult(SnapshotCopy.UNAVAILABLE, callback);
            return;
        }
        exports.exportSnapshot(log, offset, copy -> callback.accept(copy), damage -> {
            if (damage == null) {
                callback.accept(null);
                return;
            }
            repairs.recordDamage(log, damage);
            OffsetRange range = damage.getRange();
            SnapshotCopy lostCopy = repairs.isPrefixUncorrectable(log) ? SnapshotCopy.UNCORRECTABLE : SnapshotCopy.LOST;
            // Batches from the log start on can still be repaired.
            callback.accept(range == null || range.endOffset() <= offset ? lostCopy : SnapshotCopy.UNAVAILABLE);
        });
    }

    @Override
    public void readProducerBlocks(ProducerBlocksRequest request, Consumer<@Nullable ByteBuffer> callback) {
        exports.readBlocks(request, callback);
    }

    private static boolean holdsSameBatch(LogState log, RangeRequest request) {
        long offset = request.range().startOffset();
        return offset < log.getLogEndOffset() && log.getHistory().findEpochAt(offset) == request.epoch();
    }

    private void readStoredRange(LogState log, OffsetRange range, Consumer<@Nullable RangeCopy> callback) {
        long generation = log.getGeneration();
        CompactionState compaction = log.getCompaction();
        StoredLog storedLog = log.getStoredLog();
        context.readInBackground(
                log.getPartitionId(),
                ReadPriority.REBUILD,
                reader -> new SegmentSalvage(reader, log.getPartitionId(), storedLog, range).readBatches(),
                result -> {
                    if (generation != log.getGeneration()) {
                        callback.accept(null);
                        return;
                    }
                    result.damage().forEach(damage -> repairs.recordDamage(log, damage));
                    callback.accept(new RangeCopy(
                            true,
                            result.copy().examinedEndOffset(),
                            result.copy().batches(),
                            0,
                            compaction));
                },
                _ -> callback.accept(null),
                () -> callback.accept(null));
    }

    private <T> void deliverResult(T result, Consumer<? super T> callback) {
        context.loop().execute(() -> callback.accept(result));
    }
}
