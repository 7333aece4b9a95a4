package io.epochlog.storage.record;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The batches that cover the offsets of batches that compaction removed, so that stored offsets stay contiguous. A filler has no
 * record and no producer, and lies within one epoch. Replicas divide the same offsets into different fillers, so a filler is clipped
 * wherever two logs or two segments meet.
 */
public final class FillerBatches {
    /** Distinguishes a filler from a gap batch, which has -1. */
    private static final long BASE_TIMESTAMP_MS = 0;

    private FillerBatches() {}

    /** Requires that the number of offsets fits an {@code int}. */
    public static ByteBuffer createFiller(long baseOffset, long endOffset, int leaderEpoch) {
        ByteBuffer batch = GapBatches.createBatches(baseOffset, endOffset, leaderEpoch);
        BatchHeader.describeRecords(batch, 0, BASE_TIMESTAMP_MS, RecordBatch.NO_TIMESTAMP, 0);
        return batch;
    }

    public static boolean isFiller(ByteBuffer buffer, int position) {
        return BatchHeader.getRecordCount(buffer, position) == 0
                && BatchHeader.getProducerId(buffer, position) == BatchHeader.NO_PRODUCER_ID
                && BatchHeader.getBaseTimestampMs(buffer, position) == BASE_TIMESTAMP_MS;
    }

    /**
     * Narrows the batch at {@code position} in place, if it is a filler that overlaps the range and exceeds it. Both bounds must be
     * batch boundaries on some replica, or no other replica could continue there.
     */
    public static void clipFiller(ByteBuffer buffer, int position, long startOffset, long endOffset) {
        if (!isFiller(buffer, position)) {
            return;
        }
        long baseOffset = Math.max(startOffset, BatchHeader.getBaseOffset(buffer, position));
        long offsetCount = Math.min(endOffset, BatchHeader.getEndOffset(buffer, position)) - baseOffset;
        if (offsetCount > 0 && offsetCount < BatchHeader.getOffsetCount(buffer, position)) {
            ByteBuffer filler =
                    createFiller(baseOffset, baseOffset + offsetCount, BatchHeader.getLeaderEpoch(buffer, position));
            buffer.put(position, filler, 0, BatchHeader.SIZE_BYTES);
        }
    }

    /** Applies {@link #clipFiller} to each of {@code batches}. */
    public static void clipFillers(ByteBuffer batches, long startOffset, long endOffset) {
        for (int position = batches.position();
                position < batches.limit();
                position += BatchHeader.getBatchSize(batches, position)) {
            clipFiller(batches, position, startOffset, endOffset);
        }
    }
}
