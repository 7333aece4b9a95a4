package io.epochlog.storage.record;

import io.epochlog.storage.common.FileIo;
import java.nio.ByteBuffer;

/**
 * T22: what replicas with equal passes have in common of one batch, although their codecs may have compressed it differently.
 *
 * @param recordCount the number of the batch's records within the requested offsets
 * @param sizeBytes their size without compression
 * @param checksum covers those records, and the header fields that do not depend on compression
 */
public record BatchChecksum(long endOffset, int recordCount, long sizeBytes, long checksum) {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** {@code batch} fills a heap buffer. */
    public static BatchChecksum computeFor(ByteBuffer batch, long startOffset, long endOffset)
            throws RecordFormatException {
        long checksum = FileIo.computeChecksum(
                BatchHeader.getLeaderEpoch(batch, 0),
                batch.slice(BatchHeader.ATTRIBUTES_POSITION, BatchHeader.SIZE_BYTES - BatchHeader.ATTRIBUTES_POSITION));
        int recordCount = 0;
        long sizeBytes = 0;
        try (RecordCursor cursor = new RecordCursor(batch)) {
            while (cursor.hasRemaining()) {
                cursor.beginRecord();
                long offset = BatchHeader.getBaseOffset(batch, 0) + cursor.getOffsetDelta();
                if (offset >= startOffset && offset < endOffset) {
                    recordCount++;
                    sizeBytes += cursor.getContentBytes();
                    checksum = ((checksum * MULTIPLIER + offset) * MULTIPLIER + cursor.getTimestampMs()) * MULTIPLIER
                            + cursor.computeContentChecksum();
                }
                cursor.skipContent();
            }
        }
        return new BatchChecksum(
                Math.min(endOffset, BatchHeader.getEndOffset(batch, 0)), recordCount, sizeBytes, checksum);
    }
}
