package io.epochlog.storage.producer;

import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;

/** The producer epoch, sequences and offsets of one batch. Sequences wrap from {@link Integer#MAX_VALUE} to 0. */
public record ProducerBatch(short epoch, int firstSequence, int recordCount, long baseOffset) {
    /** Reads the header at the position of {@code batch}. */
    public static ProducerBatch readFrom(ByteBuffer batch) {
        int position = batch.position();
        return new ProducerBatch(
                BatchHeader.getProducerEpoch(batch, position),
                BatchHeader.getFirstSequence(batch, position),
                BatchHeader.getOffsetCount(batch, position),
                BatchHeader.getBaseOffset(batch, position));
    }

    /** Orders batches by epoch and first sequence; the result is negative if this one is earlier. */
    public int compareStart(ProducerBatch other) {
        return epoch != other.epoch ? Short.compare(epoch, other.epoch) : other.getIndex(firstSequence);
    }

    public int getLastSequence() {
        return ProducerEntry.addToSequence(firstSequence, recordCount - 1);
    }

    public long getEndOffset() {
        return baseOffset + recordCount;
    }

    /** Returns the distance from the first sequence to {@code sequence}, negative for the preceding 2^30 sequences. */
    public int getIndex(int sequence) {
        return ((sequence - firstSequence) << 1) >> 1;
    }

    /** Returns the number of sequences that both batches have, whatever their epochs. */
    public int countSharedSequences(ProducerBatch other) {
        long otherIndex = getIndex(other.firstSequence);
        return (int) Math.max(0, Math.min(recordCount, otherIndex + other.recordCount) - Math.max(0, otherIndex));
    }
}
