package io.epochlog.storage;

import java.nio.ByteBuffer;

/**
 * What a log holds of a received batch's records. Two records are <em>equal</em> if they have the same producer epoch,
 * sequence, key, value and headers, and above epoch 0 the same timestamp. KafkaJS, which sets new timestamps for each
 * retry, never leaves epoch 0.
 */
public sealed interface BatchMatch {
    /**
     * Every record has an equal one below {@code endOffset}, or retention deleted a batch with exactly these sequences.
     * {@code baseOffset} is -1 if their offsets are not consecutive.
     */
    record Stored(long baseOffset, long endOffset) implements BatchMatch {}

    /** The first records equal the producer's last ones. {@code remainder} is a batch of the others. */
    record StoredPrefix(long baseOffset, long endOffset, ByteBuffer remainder) implements BatchMatch {}

    /** The log held records with these sequences, and retention has deleted them and five later batches. */
    record Deleted() implements BatchMatch {}

    /** Not all records are stored, and the log holds a higher epoch of the producer. */
    record LowerEpoch() implements BatchMatch {}

    /** An acknowledgement could lose records, and an append could duplicate or reorder some. */
    record Conflict(boolean sequenceReused) implements BatchMatch {}

    /** The batch begins with the content and timestamps that a lower producer epoch has from {@code storedOffset}. */
    record Renumbered(long storedOffset) implements BatchMatch {}

    /** The batch at {@code storedOffset} has the same content under the same sequence, but another timestamp. */
    record OtherTimestamp(long storedOffset) implements BatchMatch {}

    /**
     * The batch is old enough to have been sent before in a lower epoch. A batch of that epoch
     * either follows skipped sequences, which may have been this batch's, or has its record count and is deleted.
     */
    record PossiblyRenumbered(long lastBatchOffset) implements BatchMatch {}

    /** No record is stored. {@code sequenceReused} means that other records have some of the sequences. */
    record Absent(boolean sequenceReused) implements BatchMatch {}

    /** A concurrent change or a failed read interfered; the caller may retry. */
    record Unreadable() implements BatchMatch {}
}
