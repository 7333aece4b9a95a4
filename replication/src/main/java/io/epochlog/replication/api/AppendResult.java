package io.epochlog.replication.api;

/**
 * The outcome of {@link PartitionLeader#append}.
 *
 * @param baseOffset -1 unless the status is {@code COMMITTED} and the records have consecutive offsets
 * @param sequenceReused whether the log holds other records under the batch's sequences, which is a client's bug
 */
public record AppendResult(Status status, long baseOffset, boolean sequenceReused) {
    public AppendResult(Status status, long baseOffset) {
        this(status, baseOffset, false);
    }

    /** What happened to the batch. */
    public enum Status {
        /** The batch, or the original that it repeats, is committed. */
        COMMITTED,
        /** The batch may or may not be appended and commit later. */
        NOT_LEADER,
        /** Refused before appending (R4). */
        NOT_ENOUGH_REPLICAS,
        /** Appended, but too few replicas remain to commit it now; it may commit later. */
        NOT_ENOUGH_REPLICAS_AFTER_APPEND,
        /** Refused before appending: an earlier batch of the producer is missing. */
        SEQUENCE_GAP,
        /** Refused before appending: the producer has a higher epoch. */
        STALE_PRODUCER_EPOCH,
        /** Refused before appending: the batch repeats no earlier one, and exceeds the topic's size limit. */
        TOO_LARGE,
        /** Like {@code TOO_LARGE}, after the client has twice sent the batch again without splitting it. */
        UNSPLITTABLE,
        /** Refused before appending: the batch repeats no earlier one, and has a timestamp too far in the future. */
        TIMESTAMP_AHEAD,
        /** Refused before appending: the batch repeats no earlier one, and has a record without a key in a compacted topic. */
        MISSING_KEY,
        /** Like {@code TIMESTAMP_AHEAD}, for a timestamp too far in the past. */
        TIMESTAMP_BEHIND,
        /** Like {@code TOO_LARGE}, for the decompressed size of one record. */
        RECORD_TOO_LARGE,
        /** Refused before appending: the batch repeats no earlier one, and has a base offset other than 0 and the next one. */
        OFFSET_MISMATCH,
        /** Refused before appending: the log may or may not hold the batch's records. */
        CONFLICT,
        /** Refused before appending: the producer has no ongoing transaction that includes the partition. */
        NO_TRANSACTION,
        /** Refused before appending: the transactional ID is unknown, or has another producer ID. */
        UNKNOWN_PRODUCER,
        /** Refused before appending. */
        DISK_FULL
    }
}
