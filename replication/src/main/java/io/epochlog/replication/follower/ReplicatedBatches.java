package io.epochlog.replication.follower;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Checks batches from a leader before they enter the log. */
final class ReplicatedBatches {
    private static final int MAGIC_POSITION = 16;
    private static final byte MAGIC = 2;

    private ReplicatedBatches() {}

    /** Throws {@link MalformedDataException} unless {@code batches} are intact and continue a log at {@code endEpoch} and {@code endOffset}. */
    static void validateBatches(ByteBuffer batches, int endEpoch, long endOffset, CRC32C checksum) {
        long expectedOffset = endOffset;
        for (int position = batches.position(); position < batches.limit(); ) {
            int remainingBytes = batches.limit() - position;
            int size = remainingBytes < BatchHeader.SIZE_BYTES ? 0 : BatchHeader.getBatchSize(batches, position);
            if (size < BatchHeader.SIZE_BYTES || size > remainingBytes) {
                throw new MalformedDataException("batch at offset=" + expectedOffset + " has size=" + size
                        + " with remainingBytes=" + remainingBytes);
            }
            // Like the offset and the epoch, the magic byte lies outside the CRC.
            if (batches.get(position + MAGIC_POSITION) != MAGIC) {
                throw new MalformedDataException(
                        "batch at offset=" + expectedOffset + " has magic=" + batches.get(position + MAGIC_POSITION));
            }
            if (BatchHeader.computeChecksumDifference(batches, position, size, checksum) != 0) {
                throw new MalformedDataException("batch at offset=" + expectedOffset + " fails its CRC");
            }
            int epoch = BatchHeader.getLeaderEpoch(batches, position);
            long baseOffset = BatchHeader.getBaseOffset(batches, position);
            if (epoch < 0
                    || epoch != endEpoch
                    || baseOffset != expectedOffset
                    || BatchHeader.getOffsetCount(batches, position) < 1) {
                throw new MalformedDataException("batch at " + new LogPosition(epoch, baseOffset)
                        + " does not continue the log at " + new LogPosition(endEpoch, expectedOffset));
            }
            expectedOffset = BatchHeader.getEndOffset(batches, position);
            position += size;
        }
    }
}
