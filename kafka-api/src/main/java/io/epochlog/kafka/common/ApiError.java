package io.epochlog.kafka.common;

import io.epochlog.metadata.control.ControllerReply;
import org.apache.kafka.common.protocol.Errors;

/** A Kafka error code with a message that names the cause. */
public record ApiError(Errors error, String message) {
    /** A broker can learn of a new topic later than a client. The client's next Metadata request settles it. */
    public static final ApiError UNKNOWN_PRODUCE_PARTITION =
            new ApiError(Errors.NOT_LEADER_OR_FOLLOWER, "this broker knows no such topic or partition");

    public static final ApiError CONTROLLER_UNREACHABLE =
            new ApiError(Errors.REQUEST_TIMED_OUT, "no controller answered in time");

    private static final int MAX_MESSAGE_LENGTH = 1_000;

    public ApiError {
        message = truncateMessage(message);
    }

    public static ApiError convertFailure(ControllerReply.Failure failure) {
        Errors error = switch (failure.error()) {
            case NONE -> Errors.NONE;
            case TIMED_OUT -> Errors.REQUEST_TIMED_OUT;
            case UNKNOWN_TOPIC, UNKNOWN_PARTITION -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case UNKNOWN_BROKER -> Errors.BROKER_ID_NOT_REGISTERED;
            case TOPIC_ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
            case INVALID_TOPIC -> Errors.INVALID_TOPIC_EXCEPTION;
            case INVALID_PARTITIONS -> Errors.INVALID_PARTITIONS;
            case INVALID_REPLICATION_FACTOR -> Errors.INVALID_REPLICATION_FACTOR;
            case INVALID_REPLICA_ASSIGNMENT -> Errors.INVALID_REPLICA_ASSIGNMENT;
            case INVALID_CONFIG -> Errors.INVALID_CONFIG;
            case INVALID_REQUEST -> Errors.INVALID_REQUEST;
            case ELECTION_NOT_NEEDED -> Errors.ELECTION_NOT_NEEDED;
            case NO_ELIGIBLE_LEADER -> Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE;
            case NO_REASSIGNMENT_IN_PROGRESS -> Errors.NO_REASSIGNMENT_IN_PROGRESS;
            case PROTECTED -> Errors.POLICY_VIOLATION;
            case STALE_EPOCH -> Errors.NOT_LEADER_OR_FOLLOWER;
            // The only error after which most admin clients repeat a request.
            case CONFLICTING_CHANGE -> Errors.NOT_CONTROLLER;
        };
        return new ApiError(error, failure.message());
    }

    /** Returns the error for a topic that the image lacks, which proves absence only if the image was refreshed. */
    public static ApiError reportUnknownTopic(String name, boolean imageCurrent) {
        return imageCurrent
                ? new ApiError(Errors.UNKNOWN_TOPIC_OR_PARTITION, "topic=" + name + " does not exist")
                : CONTROLLER_UNREACHABLE;
    }

    public static String truncateMessage(String message) {
        return message.length() <= MAX_MESSAGE_LENGTH ? message : message.substring(0, MAX_MESSAGE_LENGTH) + "...";
    }

    public short getCode() {
        return error.code();
    }
}
