package io.epochlog.replication;

/** The outcome of {@link PartitionLeader#append}. {@code baseOffset} is -1 unless the status is {@code COMMITTED}. */
public record AppendResult(Status status, long baseOffset) {
    /** What happened to the batch. */
    public enum Status {
        /** The batch, or the original that it repeats, is committed. */
        COMMITTED,
        /** The batch repeats a committed one whose offset is no longer recorded. */
        OLD_DUPLICATE,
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
        /** Refused before appending. */
        DISK_FULL
    }
}
