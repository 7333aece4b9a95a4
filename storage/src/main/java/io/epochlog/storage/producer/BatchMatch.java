package io.epochlog.storage.producer;

import java.nio.ByteBuffer;

/**
 * What a log holds of a received batch's records. Two records are <em>equal</em> if they have the same producer epoch,
 * sequence, key, value and headers, and above epoch 0 the same timestamp unless they are transactional. KafkaJS, which sets new
 * timestamps for each retry, leaves epoch 0 only in transactions. For a client that is known to keep its timestamps, they always count.
 */
public sealed interface BatchMatch {
    /**
     * Every record has an equal one below {@code endOffset}. {@code baseOffset} is -1 if their offsets are not consecutive, which
     * only a retry with new timestamps may be told.
     */
    record Stored(long baseOffset, long endOffset) implements BatchMatch {}

    /**
     * The first records equal the producer's last ones. {@code remainder} is a batch of the others.
     *
     * @param needsOffset whether the client may derive wrong offsets from a base offset of -1
     */
    record StoredPrefix(long baseOffset, long endOffset, boolean needsOffset, ByteBuffer remainder)
            implements BatchMatch {}

    /** Not all records are stored, and the log holds a higher epoch of the producer. */
    record LowerEpoch() implements BatchMatch {}

    /** An acknowledgement could lose records or report wrong offsets, and an append could duplicate or reorder some. */
    record Conflict(boolean sequenceReused) implements BatchMatch {}

    /** The batch at {@code storedOffset} has the same content under the same sequence, but another timestamp. */
    record OtherTimestamp(long storedOffset) implements BatchMatch {}

    /** No record is stored. {@code sequenceReused} means that other records have some of the sequences. */
    record Absent(boolean sequenceReused) implements BatchMatch {}

    /** A concurrent change or a failed read interfered; the caller may retry. */
    record Unreadable() implements BatchMatch {}
}
