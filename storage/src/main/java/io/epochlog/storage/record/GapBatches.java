package io.epochlog.storage.record;

import io.epochlog.metadata.OffsetGaps;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The batches that fill a forced election's offset gap, so that stored offsets stay contiguous. They have no records. */
public final class GapBatches {

    private GapBatches() {}

    /** Returns batches of {@code leaderEpoch} that span the offsets from {@code startOffset} to {@code endOffset}. */
    public static ByteBuffer createBatches(long startOffset, long endOffset, int leaderEpoch) {
        ByteBuffer batches = ByteBuffer.allocate(computeSizeBytes(endOffset - startOffset));
        for (long offset = startOffset; offset < endOffset; offset += Integer.MAX_VALUE) {
            DefaultRecordBatch.writeEmptyHeader(
                    batches,
                    RecordBatch.MAGIC_VALUE_V2,
                    RecordBatch.NO_PRODUCER_ID,
                    RecordBatch.NO_PRODUCER_EPOCH,
                    RecordBatch.NO_SEQUENCE,
                    offset,
                    Math.min(offset + Integer.MAX_VALUE, endOffset) - 1,
                    leaderEpoch,
                    TimestampType.CREATE_TIME,
                    RecordBatch.NO_TIMESTAMP,
                    false,
                    false);
        }
        return batches.flip();
    }

    /** Returns the size of the batches that span {@code offsetCount} offsets. */
    public static int computeSizeBytes(long offsetCount) {
        return Math.toIntExact(Math.ceilDiv(offsetCount, Integer.MAX_VALUE) * BatchHeader.SIZE_BYTES);
    }

    /** No producer can append a batch without records, and those that compaction leaves have a producer or are fillers. */
    public static boolean isGapBatch(ByteBuffer buffer, int position) {
        return BatchHeader.getRecordCount(buffer, position) == 0
                && BatchHeader.getProducerId(buffer, position) == BatchHeader.NO_PRODUCER_ID
                && !FillerBatches.isFiller(buffer, position);
    }

    /**
     * Returns the part of {@code batches} before the first gap batch that ends in one of {@code gaps}. The uploads of an abandoned history can hold other gap
     * batches, which a reader cannot skip.
     */
    public static ByteBuffer sliceBeforeGap(ByteBuffer batches, OffsetGaps gaps) {
        int position = batches.position();
        while (position < batches.limit()
                && !(isGapBatch(batches, position)
                        && gaps.containsOffset(BatchHeader.getEndOffset(batches, position) - 1))) {
            position += BatchHeader.getBatchSize(batches, position);
        }
        return batches.slice(batches.position(), position - batches.position());
    }
}
