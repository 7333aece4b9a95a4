package io.epochlog.storage.record;

import io.epochlog.storage.common.FileIo;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * P4: what a batch of a compacted log carries, beyond Kafka's format, so that a leader can compare a retry with it. Being a part
 * of the batch, it reaches other replicas with every fetch and repair.
 *
 * <p>A <em>retriable</em> batch is one that its producer may still send again. If it lacks records, it ends with their digests and
 * the size of those, within its length and CRC. Each buffer is exactly one batch, unless a position is given.
 */
public final class RetryEvidence {
    /** The attribute flags are among those that Kafka leaves unused, and that a producer cannot set. */
    static final int RETRIABLE_FLAG = 0x4000;

    public static final int SEQUENCE_GAP_FLAG = 0x2000;

    private RetryEvidence() {}

    public static boolean isRetriable(ByteBuffer buffer, int position) {
        return (BatchHeader.getAttributes(buffer, position) & RETRIABLE_FLAG) != 0;
    }

    /** Returns whether the leader skipped sequences before {@code batch}. Compaction leaves sequence gaps without this flag. */
    public static boolean followsSequenceGap(ByteBuffer batch) {
        return (BatchHeader.getAttributes(batch, 0) & SEQUENCE_GAP_FLAG) != 0;
    }

    public static void markSequenceGap(ByteBuffer batch) {
        BatchHeader.setAttributes(batch, BatchHeader.getAttributes(batch, 0) | SEQUENCE_GAP_FLAG);
    }

    /** Returns the number of bytes that follow the records. */
    public static int getTrailerBytes(ByteBuffer buffer, int position) {
        return isRetriable(buffer, position) && BatchHeader.lacksRecords(buffer, position)
                ? Integer.BYTES + buffer.getInt(position + BatchHeader.getBatchSize(buffer, position) - Integer.BYTES)
                : 0;
    }

    /** Returns an empty buffer if {@code batch} has no digests. */
    public static ByteBuffer getDigests(ByteBuffer batch) {
        int trailerBytes = getTrailerBytes(batch, 0);
        return batch.slice(batch.limit() - trailerBytes, Math.max(0, trailerBytes - Integer.BYTES));
    }

    /** Returns a retriable copy of {@code plainBatch}. It includes {@code digests} only if it lacks records. */
    public static ByteBuffer toRetriableBatch(ByteBuffer plainBatch, ByteBuffer digests) {
        ByteBuffer digestSize = ByteBuffer.allocate(Integer.BYTES).putInt(0, digests.remaining());
        ByteBuffer batch = FileIo.concatenateBuffers(
                BatchHeader.lacksRecords(plainBatch, 0)
                        ? List.of(plainBatch, digests, digestSize)
                        : List.of(plainBatch));
        BatchHeader.setAttributes(batch, BatchHeader.getAttributes(batch, 0) | RETRIABLE_FLAG);
        return batch;
    }

    /** Returns a copy of the batches that remain in {@code batches}, in the format that Kafka's clients decode. */
    public static ByteBuffer toPlainBatches(ByteBuffer batches) {
        ByteBuffer result = ByteBuffer.allocate(batches.remaining());
        for (int position = batches.position();
                position < batches.limit();
                position += BatchHeader.getBatchSize(batches, position)) {
            int sizeBytes = BatchHeader.getBatchSize(batches, position) - getTrailerBytes(batches, position);
            ByteBuffer batch = result.slice(result.position(), sizeBytes);
            result.put(batches.slice(position, sizeBytes));
            if (isRetriable(batch, 0)) {
                BatchHeader.setAttributes(batch, BatchHeader.getAttributes(batch, 0) & ~RETRIABLE_FLAG);
            }
        }
        return result.flip();
    }
}
