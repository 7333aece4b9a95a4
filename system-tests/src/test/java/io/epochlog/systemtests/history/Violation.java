package io.epochlog.systemtests.history;

/** A kind of promise violation that a history can show. docs/using/guarantees.md states the promises. */
enum Violation {
    /** P1: an acknowledged record is not in the final log. */
    LOST_RECORD,
    /** P1: an acknowledged record is at another offset than its acknowledgement named. */
    MOVED_RECORD,
    /** P1: the final log holds a record that was not sent to that partition with that content. */
    CHANGED_RECORD,
    /** P2, P3: a consumer received a record or leader epoch that the final log does not have at that offset. */
    DIVERGENT_FETCH,
    /** P2: an end offset is above the final log's end. */
    UNCOMMITTED_END_OFFSET,
    /** P2: an end offset is below one that a client knew to be committed before the query. */
    STALE_END_OFFSET,
    /** P3: a reader did not continue at its next offset, or a group resumed after a record that it had not read. */
    OFFSET_DISCONTINUITY,
    /** P3: leader epochs decrease along the final log. */
    EPOCH_REGRESSION,
    /** P4: the final log holds a record twice. */
    DUPLICATE_RECORD,
    /** The final log does not have a producer's records in their send order. */
    REORDERED_RECORD,
    /** A group resumed, or its committed offset was reported, below an acknowledged commit. */
    LOST_COMMIT,
    /** A committed offset was reported that no member had sent. */
    UNKNOWN_COMMIT,
    /** A consumer or a group did not read the whole final log. */
    UNDELIVERED_RECORD,
    /** P5: a partition made no progress for a client for longer than the limit. */
    STALL,
    /** A group received nothing new from a partition that kept acknowledging records. */
    DELIVERY_STALL,
    /** A group's committed offset stayed behind its deliveries while the partition kept acknowledging records. */
    COMMIT_STALL,
    /** A record was acknowledged twice, or for another partition or content than it was sent with. */
    UNEXPECTED_ACKNOWLEDGEMENT,
    /** The final log holds a record in a declared offset gap. */
    RECORD_IN_GAP,
    /** A client got an error that a retry does not resolve. */
    CLIENT_ERROR,
    /** The recording did not end normally, acknowledged nothing or left a send without an outcome. */
    INCOMPLETE_HISTORY
}
