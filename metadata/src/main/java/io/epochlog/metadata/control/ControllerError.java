package io.epochlog.metadata.control;

/** The outcome of a {@link ControllerRequest}. Ordinals are sent on the wire: append only. */
public enum ControllerError {
    NONE,
    /** No active controller answered in time. The request may or may not take effect. */
    TIMED_OUT,
    UNKNOWN_TOPIC,
    UNKNOWN_PARTITION,
    UNKNOWN_BROKER,
    TOPIC_ALREADY_EXISTS,
    INVALID_TOPIC,
    INVALID_PARTITIONS,
    INVALID_REPLICATION_FACTOR,
    INVALID_REPLICA_ASSIGNMENT,
    INVALID_CONFIG,
    INVALID_REQUEST,
    ELECTION_NOT_NEEDED,
    NO_ELIGIBLE_LEADER,
    NO_REASSIGNMENT_IN_PROGRESS,
    /** The request names a leader epoch that has ended. */
    STALE_EPOCH,
    /** The request may be older than a change that it would undo. Sent only for a request with a {@link RequestOrigin}. */
    CONFLICTING_CHANGE,
    /** A protected group forbids the change. Sent only from feature version 4. */
    PROTECTED
}
