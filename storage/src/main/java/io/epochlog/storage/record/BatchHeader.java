package io.epochlog.storage.record;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Reads and stamps the header of the record batch (magic 2) that starts at an absolute {@code position} of a buffer. */
public final class BatchHeader {
    public static final int SIZE_BYTES = 61;
    public static final long NO_PRODUCER_ID = -1;

    private static final int LENGTH_POSITION = 8;
    private static final int LEADER_EPOCH_POSITION = 12;
    private static final int MAGIC_POSITION = 16;
    private static final int CHECKSUM_POSITION = 17;
    public static final int ATTRIBUTES_POSITION = 21;
    private static final int LAST_OFFSET_DELTA_POSITION = 23;
    private static final int BASE_TIMESTAMP_POSITION = 27;
    private static final int MAX_TIMESTAMP_POSITION = 35;
    private static final int PRODUCER_ID_POSITION = 43;
    private static final int PRODUCER_EPOCH_POSITION = 51;
    private static final int FIRST_SEQUENCE_POSITION = 53;
    static final int COMPRESSION_MASK = 0x07;
    private static final int RECORD_COUNT_POSITION = 57;

    private BatchHeader() {}

    public static long getBaseOffset(ByteBuffer buffer, int position) {
        return buffer.getLong(position);
    }

    /** Returns the size of the whole batch. */
    public static int getBatchSize(ByteBuffer buffer, int position) {
        return buffer.getInt(position + LENGTH_POSITION) + LEADER_EPOCH_POSITION;
    }

    public static int getLeaderEpoch(ByteBuffer buffer, int position) {
        return buffer.getInt(position + LEADER_EPOCH_POSITION);
    }

    /** Returns the number of offsets that the batch occupies. */
    public static int getOffsetCount(ByteBuffer buffer, int position) {
        return buffer.getInt(position + LAST_OFFSET_DELTA_POSITION) + 1;
    }

    /** Returns the offset after the batch. */
    public static long getEndOffset(ByteBuffer buffer, int position) {
        return getBaseOffset(buffer, position) + getOffsetCount(buffer, position);
    }

    public static int getAttributes(ByteBuffer buffer, int position) {
        return buffer.getShort(position + ATTRIBUTES_POSITION);
    }

    public static int getCompressionId(ByteBuffer buffer, int position) {
        return buffer.getShort(position + ATTRIBUTES_POSITION) & COMPRESSION_MASK;
    }

    public static long getBaseTimestampMs(ByteBuffer buffer, int position) {
        return buffer.getLong(position + BASE_TIMESTAMP_POSITION);
    }

    public static int getRecordCount(ByteBuffer buffer, int position) {
        return buffer.getInt(position + RECORD_COUNT_POSITION);
    }

    public static long getMaxTimestampMs(ByteBuffer buffer, int position) {
        return buffer.getLong(position + MAX_TIMESTAMP_POSITION);
    }

    public static long getProducerId(ByteBuffer buffer, int position) {
        return buffer.getLong(position + PRODUCER_ID_POSITION);
    }

    public static short getProducerEpoch(ByteBuffer buffer, int position) {
        return buffer.getShort(position + PRODUCER_EPOCH_POSITION);
    }

    public static int getFirstSequence(ByteBuffer buffer, int position) {
        return buffer.getInt(position + FIRST_SEQUENCE_POSITION);
    }

    /** Returns the CRC field of the batch at the buffer's position. */
    public static int getChecksum(ByteBuffer batch) {
        return batch.getInt(batch.position() + CHECKSUM_POSITION);
    }

    /** Returns whether {@code batch}, which is exactly one batch, matches its CRC. */
    public static boolean hasValidChecksum(ByteBuffer batch) {
        return computeChecksumDifference(batch) == 0;
    }

    /** Returns the XOR of the stored and the actual CRC of {@code batch}, which is exactly one batch. */
    public static int computeChecksumDifference(ByteBuffer batch) {
        return computeChecksumDifference(batch.duplicate(), 0, batch.limit(), new CRC32C());
    }

    /** The same for the batch at {@code position}. To avoid a slice, it moves and then restores the bounds of {@code buffer}. */
    public static int computeChecksumDifference(ByteBuffer buffer, int position, int sizeBytes, CRC32C checksum) {
        int savedPosition = buffer.position();
        int savedLimit = buffer.limit();
        checksum.reset();
        checksum.update(buffer.limit(position + sizeBytes).position(position + ATTRIBUTES_POSITION));
        buffer.limit(savedLimit).position(savedPosition);
        return (int) checksum.getValue() ^ buffer.getInt(position + CHECKSUM_POSITION);
    }

    /** Returns whether arbitrary bytes at {@code position} are a whole batch that matches its CRC. */
    public static boolean isIntactBatch(ByteBuffer buffer, int position) {
        int remainingBytes = buffer.limit() - position;
        if (remainingBytes < SIZE_BYTES || buffer.get(position + MAGIC_POSITION) != 2) {
            return false;
        }
        int sizeBytes = getBatchSize(buffer, position);
        return sizeBytes >= SIZE_BYTES
                && sizeBytes <= remainingBytes
                && getOffsetCount(buffer, position) > 0
                && hasValidChecksum(buffer.slice(position, sizeBytes));
    }

    /** Returns whether two batches, each filling its buffer, differ at most in the fields that the leader assigns. */
    public static boolean hasSameContent(ByteBuffer left, ByteBuffer right) {
        return left.duplicate()
                .position(CHECKSUM_POSITION)
                .equals(right.duplicate().position(CHECKSUM_POSITION));
    }

    /** Returns whether compaction has removed records of the batch, or it never had any. */
    public static boolean lacksRecords(ByteBuffer buffer, int position) {
        return getRecordCount(buffer, position) < getOffsetCount(buffer, position);
    }

    /** P4: returns the largest timestamp that the producer sent. Compaction moves it to the base timestamp when it removes a record. */
    public static long getOriginalMaxTimestampMs(ByteBuffer buffer, int position) {
        return lacksRecords(buffer, position)
                ? getBaseTimestampMs(buffer, position)
                : getMaxTimestampMs(buffer, position);
    }

    /** Sets the fields that depend on the records of {@code batch}, which fills its buffer, including its length and CRC. */
    public static void describeRecords(
            ByteBuffer batch, int attributes, long baseTimestampMs, long maxTimestampMs, int recordCount) {
        batch.putLong(BASE_TIMESTAMP_POSITION, baseTimestampMs)
                .putLong(MAX_TIMESTAMP_POSITION, maxTimestampMs)
                .putInt(RECORD_COUNT_POSITION, recordCount);
        setAttributes(batch, attributes);
    }

    /** Sets the attributes of {@code batch}, which fills its buffer, and updates its length and CRC. */
    public static void setAttributes(ByteBuffer batch, int attributes) {
        batch.putInt(LENGTH_POSITION, batch.limit() - LEADER_EPOCH_POSITION)
                .putShort(ATTRIBUTES_POSITION, (short) attributes);
        batch.putInt(CHECKSUM_POSITION, batch.getInt(CHECKSUM_POSITION) ^ computeChecksumDifference(batch));
    }

    /** Sets the two fields that the leader assigns, which the batch CRC does not cover. */
    public static void assignPosition(ByteBuffer buffer, int position, long baseOffset, int leaderEpoch) {
        buffer.putLong(position, baseOffset).putInt(position + LEADER_EPOCH_POSITION, leaderEpoch);
    }

    /** Returns the offset after the last of the whole batches that remain in {@code batches}, at least one. */
    public static long findEndOffset(ByteBuffer batches) {
        int position = batches.position();
        while (position + getBatchSize(batches, position) < batches.limit()) {
            position += getBatchSize(batches, position);
        }
        return getEndOffset(batches, position);
    }
}
