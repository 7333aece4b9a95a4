package io.epochlog.storage.compaction;

import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.producer.RecordDigests;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.FillerBatches;
import io.epochlog.storage.record.GapBatches;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.transaction.TransactionRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one pass keeps. It first indexes the batches above the cleaned offset, as many as its memory allows, and then
 * filters any batch below their end. Confined to the producer worker.
 */
final class BatchFilter implements AutoCloseable {
    /** A producer takes up to 3 KB of the heap. */
    private static final int KEYS_PER_PRODUCER = 256;

    private static final int MIN_PRODUCER_COUNT = 4;

    private final KeyHasher key = new KeyHasher();
    private final RecordCursor cursor = new RecordCursor(new byte[RecordCursor.BUFFER_BYTES], Integer.MAX_VALUE);
    private final RetriableBatches retriableBatches;
    private final int maxKeyCount;
    private final int maxProducerCount;
    private final long horizon;
    private @Nullable KeyOffsetMap latestOffsets;

    BatchFilter(CompactionState state, int keyLimit, RetriableBatches retriableBatches) {
        this.retriableBatches = retriableBatches;
        maxKeyCount = (int) Math.min(keyLimit, state.point() - state.cleanedOffset());
        maxProducerCount = Math.max(MIN_PRODUCER_COUNT, keyLimit / KEYS_PER_PRODUCER);
        horizon = state.horizon();
    }

    RetriableBatches getRetriableBatches() {
        return retriableBatches;
    }

    /** Returns false if {@code batch} does not fit. The first one always does. */
    boolean indexBatch(ByteBuffer batch, List<TransactionRange> aborts) throws RecordFormatException {
        int recordCount = BatchHeader.getRecordCount(batch, 0);
        if (latestOffsets == null) {
            latestOffsets = new KeyOffsetMap(Math.max(maxKeyCount, recordCount));
        }
        if (recordCount > latestOffsets.getFreeCount() || retriableBatches.getProducerCount() >= maxProducerCount) {
            return false;
        }
        if (TransactionBatches.isMarker(batch, 0)) {
            return true;
        }
        long baseOffset = BatchHeader.getBaseOffset(batch, 0);
        retriableBatches.addNewBatch(batch);
        if (!isAborted(batch, aborts)) {
            cursor.openBatch(batch);
            try (cursor) {
                for (int index = 0; index < recordCount; index++) {
                    cursor.beginRecord();
                    if (key.readKey(cursor)) {
                        latestOffsets.putOffset(key, baseOffset + cursor.getOffsetDelta());
                    }
                    cursor.skipContent();
                }
            }
        }
        return true;
    }

    /** Returns what replaces {@code batch}, with the same offsets: the batch itself, a part of it, or a filler. */
    ByteBuffer filterBatch(ByteBuffer batch, List<TransactionRange> aborts) throws IOException {
        long baseOffset = BatchHeader.getBaseOffset(batch, 0);
        if (GapBatches.isGapBatch(batch, 0)) {
            return batch;
        }
        if (TransactionBatches.isMarker(batch, 0)) {
            return isExpired(baseOffset) ? createFiller(batch) : batch;
        }
        BitSet keptIndexes = isAborted(batch, aborts) ? new BitSet() : selectRecords(batch);
        boolean retriable = retriableBatches.containsBatch(batch);
        if (keptIndexes.isEmpty() && !retriable) {
            return createFiller(batch);
        }
        if (keptIndexes.cardinality() == BatchHeader.getRecordCount(batch, 0)
                && !TransactionBatches.isTransactional(batch, 0)
                && retriable == RetryEvidence.isRetriable(batch, 0)) {
            return batch;
        }
        ByteBuffer plainBatch = PartialBatches.copyRecords(batch, keptIndexes);
        return retriable ? RetryEvidence.toRetriableBatch(plainBatch, RecordDigests.encodeDigests(batch)) : plainBatch;
    }

    @Override
    public void close() {
        if (latestOffsets != null) {
            latestOffsets.close();
            latestOffsets = null;
        }
    }

    /** Keeps records without a key, which date from before the topic was compacted. */
    private BitSet selectRecords(ByteBuffer batch) throws RecordFormatException {
        BitSet keptIndexes = new BitSet();
        cursor.openBatch(batch);
        try (cursor) {
            for (int index = 0; index < BatchHeader.getRecordCount(batch, 0); index++) {
                cursor.beginRecord();
                boolean hasKey = key.readKey(cursor);
                long offset = BatchHeader.getBaseOffset(batch, 0) + cursor.getOffsetDelta();
                boolean hasValue = cursor.skipNullableField();
                keptIndexes.set(index, !hasKey || (!isSuperseded(offset) && (hasValue || !isExpired(offset))));
                cursor.skipContent();
            }
        }
        return keptIndexes;
    }

    private boolean isSuperseded(long offset) {
        return latestOffsets != null && latestOffsets.getOffset(key) > offset;
    }

    /** T20: the last record below the horizon can be the last of the log. Some clients reach the log end only through a record. */
    private boolean isExpired(long offset) {
        return offset < horizon - 1;
    }

    private static boolean isAborted(ByteBuffer batch, List<TransactionRange> aborts) {
        return TransactionBatches.isTransactional(batch, 0)
                && aborts.stream()
                        .anyMatch(range -> range.producerId() == BatchHeader.getProducerId(batch, 0)
                                && range.containsOffset(BatchHeader.getBaseOffset(batch, 0)));
    }

    private static ByteBuffer createFiller(ByteBuffer batch) {
        return FillerBatches.createFiller(
                BatchHeader.getBaseOffset(batch, 0),
                BatchHeader.getEndOffset(batch, 0),
                BatchHeader.getLeaderEpoch(batch, 0));
    }
}
