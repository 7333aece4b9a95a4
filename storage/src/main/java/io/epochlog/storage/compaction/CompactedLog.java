package io.epochlog.storage.compaction;

import io.epochlog.storage.api.LogCompaction;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.record.BatchChecksum;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.BatchRewriter;
import io.epochlog.storage.record.GapBatches;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.storage.repair.RepairScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link LogCompaction} of {@code partitionLog}, whose content is {@code log}. Confined to the state thread. */
public record CompactedLog(
        StoreContext context, StoreJournal journal, RepairScheduler repairs, LogState log, PartitionLog partitionLog)
        implements LogCompaction {
    private static final Logger LOG = LoggerFactory.getLogger(CompactedLog.class);

    @Override
    public CompactionState getState() {
        return log.getCompaction();
    }

    @Override
    public void setState(CompactionState state) {
        journal.setCompaction(log, state);
    }

    @Override
    public void setListener(@Nullable Runnable listener) {
        log.setCompactionListener(listener);
    }

    @Override
    public long estimateBytes(long startOffset, long endOffset) {
        return log.estimateBytesBelow(endOffset) - log.estimateBytesBelow(startOffset);
    }

    @Override
    public void copyPrefix(int baseEpoch, long endOffset) {
        repairs.copyPrefix(log, baseEpoch, endOffset);
    }

    @Override
    public void readRecords(long offset, long endOffset, int maxBytes, Consumer<ReadResult> callback) {
        // The point can pass offset during the read.
        Consumer<ReadResult> plainCallback =
                result -> callback.accept(offset < getState().point() ? toPlainResult(result) : result);
        if (offset >= getState().point()) {
            partitionLog.read(offset, endOffset, maxBytes, ReadPriority.CONSUMER, plainCallback);
        } else {
            searchRecords(offset, endOffset, maxBytes, null, plainCallback);
        }
    }

    private static ReadResult toPlainResult(ReadResult result) {
        if (!(result instanceof ReadResult.Batches read)) {
            return result;
        }
        ByteBuffer batches = RetryEvidence.toPlainBatches(read.batches());
        read.releaseBuffer();
        return new ReadResult.Batches(batches, read.appendTimes());
    }

    @Override
    public void removeRecordsBelow(ByteBuffer batches, long offset, Consumer<ReadResult> callback) {
        if (BatchHeader.getBaseOffset(batches, batches.position()) >= offset) {
            callback.accept(new ReadResult.Batches(batches, List.of()));
            return;
        }
        ByteBuffer batch = batches.slice(batches.position(), BatchHeader.getBatchSize(batches, batches.position()));
        long generation = log.getGeneration();
        context.readInBackground(
                log.getPartitionId(),
                ReadPriority.CONSUMER,
                _ -> copyRecordsFrom(batch, offset),
                remainder -> callback.accept(
                        generation == log.getGeneration()
                                ? new ReadResult.Batches(remainder, List.of())
                                : ReadResult.Failure.TRUNCATED),
                damage -> {
                    LOG.warn("Cannot read partition={}: {}", log.getPartitionId(), damage.getMessage());
                    callback.accept(ReadResult.Failure.DAMAGED);
                },
                () -> callback.accept(ReadResult.Failure.TRANSIENT));
    }

    private static ByteBuffer copyRecordsFrom(ByteBuffer batch, long offset) throws DamagedDataException {
        long minOffsetDelta = offset - BatchHeader.getBaseOffset(batch, 0);
        try {
            return BatchRewriter.copyRecords(
                    batch,
                    BatchHeader.getBaseTimestampMs(batch, 0),
                    (_, offsetDelta) -> offsetDelta < minOffsetDelta ? BatchRewriter.Selection.OMITTED : offsetDelta);
        } catch (RecordFormatException e) {
            throw createDecodingError(offset, e);
        }
    }

    @Override
    public void readChecksums(long offset, long endOffset, int maxBytes, Consumer<List<BatchChecksum>> callback) {
        Runnable onFailure = () -> callback.accept(List.of());
        partitionLog.read(
                offset,
                partitionLog.getHighWatermark(),
                maxBytes,
                ReadPriority.CONSUMER,
                result -> context.readInBackground(
                        log.getPartitionId(),
                        ReadPriority.CONSUMER,
                        _ -> computeChecksums(
                                RetryEvidence.toPlainBatches(result.getBatchesOrEmpty()), offset, endOffset),
                        callback,
                        _ -> onFailure.run(),
                        onFailure));
    }

    private static List<BatchChecksum> computeChecksums(ByteBuffer batches, long offset, long endOffset)
            throws DamagedDataException {
        List<BatchChecksum> checksums = new ArrayList<>();
        try {
            for (int position = batches.position();
                    position < batches.limit();
                    position += BatchHeader.getBatchSize(batches, position)) {
                checksums.add(BatchChecksum.computeFor(
                        batches.slice(position, BatchHeader.getBatchSize(batches, position)), offset, endOffset));
            }
        } catch (RecordFormatException e) {
            throw createDecodingError(offset, e);
        }
        return checksums;
    }

    private static DamagedDataException createDecodingError(long offset, RecordFormatException cause) {
        return new DamagedDataException(
                "a batch from offset=" + offset + " on cannot be decoded: " + cause.getMessage());
    }

    /** {@code skipped} is the last result without records, which moves the consumer to the end if no record follows. */
    private void searchRecords(
            long offset, long endOffset, int maxBytes, @Nullable ReadResult skipped, Consumer<ReadResult> callback) {
        long generation = log.getGeneration();
        partitionLog.read(offset, endOffset, maxBytes, ReadPriority.CONSUMER, result -> {
            if (!(result instanceof ReadResult.Batches read)) {
                callback.accept(result);
                return;
            }
            ByteBuffer batches = read.batches();
            Runnable onFailure = () -> callback.accept(ReadResult.Failure.TRANSIENT);
            context.readInBackground(
                    log.getPartitionId(),
                    ReadPriority.CONSUMER,
                    _ -> findBatchWithRecord(batches, offset),
                    position -> {
                        long nextOffset = BatchHeader.findEndOffset(batches);
                        // A client never receives a gap batch, or what follows it in the same read.
                        ReadResult fallback =
                                skipped != null && GapBatches.isGapBatch(batches, batches.position()) ? skipped : read;
                        if (generation != log.getGeneration() || offset < log.getLogStartOffset()) {
                            onFailure.run();
                        } else if (position < batches.limit()) {
                            batches.position(position);
                            callback.accept(read);
                        } else if (nextOffset < endOffset) {
                            searchRecords(nextOffset, endOffset, maxBytes, fallback, callback);
                        } else {
                            callback.accept(fallback);
                        }
                    },
                    _ -> onFailure.run(),
                    onFailure);
        });
    }

    /** Returns the position of the first batch with a record from {@code offset} on, or the limit. It may decompress one batch. */
    private static int findBatchWithRecord(ByteBuffer batches, long offset) throws DamagedDataException {
        int position = batches.position();
        while (position < batches.limit()
                && !hasRecordFrom(batches.slice(position, BatchHeader.getBatchSize(batches, position)), offset)) {
            position += BatchHeader.getBatchSize(batches, position);
        }
        return position;
    }

    private static boolean hasRecordFrom(ByteBuffer batch, long offset) throws DamagedDataException {
        long minOffsetDelta = offset - BatchHeader.getBaseOffset(batch, 0);
        int recordCount = BatchHeader.getRecordCount(batch, 0);
        if (recordCount == 0 || recordCount > minOffsetDelta) {
            return recordCount > 0;
        }
        try (RecordCursor cursor = new RecordCursor(batch)) {
            cursor.skipRecords(recordCount);
            return cursor.getOffsetDelta() >= minOffsetDelta;
        } catch (RecordFormatException e) {
            throw createDecodingError(offset, e);
        }
    }
}
