package io.epochlog.kafka.produce;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * P4: the error codes of Produce. Stock clients renumber and resend after most errors, which defeats deduplication. So a
 * transient condition gets only a code that they retry unchanged, and no other code follows an append.
 */
public final class ProduceErrors {
    static final ApiError NOT_LEADER =
            new ApiError(Errors.NOT_LEADER_OR_FOLLOWER, "this broker does not lead the partition");

    static final ApiError DELETED_TOPIC = new ApiError(Errors.UNKNOWN_TOPIC_ID, "the topic was deleted");

    /** No client retries it. */
    static final ApiError DELETED_TOPIC_OF_TRANSACTION =
            new ApiError(Errors.INVALID_TOPIC_EXCEPTION, "the topic was deleted; abort the transaction");

    static final ApiError FOREIGN_PRODUCER_ID = new ApiError(
            Errors.INVALID_PRODUCER_ID_MAPPING,
            "the producer ID was issued to another principal; create a new producer");

    static final ApiError UNBOUND_PRODUCER_ID = new ApiError(
            Errors.INVALID_PRODUCER_ID_MAPPING,
            "the producer ID belongs to no principal, and was unused throughout the grace period; create a new producer");

    static final ApiError RESERVED_PRODUCER_ID = new ApiError(
            Errors.CLUSTER_AUTHORIZATION_FAILED, "a producer ID of 'quarantine restore' needs Alter on the cluster");

    static final ApiError UNCONFIRMED_PRODUCER_ID = new ApiError(
            Errors.NOT_ENOUGH_REPLICAS, "the controller has not confirmed the owner of the producer ID yet");

    static final ApiError UNREPORTED_REFUSAL = new ApiError(
            Errors.NOT_ENOUGH_REPLICAS,
            "the batch was refused, and its transaction coordinator has not noted that yet");

    private ProduceErrors() {}

    /** Returns null for a committed batch. */
    static @Nullable ApiError convertStatus(AppendResult.Status status) {
        return switch (status) {
            case COMMITTED -> null;
            case NOT_LEADER -> NOT_LEADER;
            case NOT_ENOUGH_REPLICAS -> new ApiError(Errors.NOT_ENOUGH_REPLICAS, "too few replicas are in sync");
            case NOT_ENOUGH_REPLICAS_AFTER_APPEND ->
                new ApiError(
                        Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND,
                        "too few replicas are in sync to commit the batch now");
            // H19 and H20: OUT_OF_ORDER_SEQUENCE_NUMBER would make the client renumber. This code means "not appended,
            // retry", and does not trigger a metadata refresh.
            case SEQUENCE_GAP ->
                new ApiError(Errors.NOT_ENOUGH_REPLICAS, "an earlier batch of this producer must be retried first");
            case STALE_PRODUCER_EPOCH -> new ApiError(Errors.INVALID_PRODUCER_EPOCH, "the producer has a later epoch");
            case NO_TRANSACTION ->
                new ApiError(
                        Errors.INVALID_TXN_STATE,
                        "the producer has no ongoing transaction that includes the partition");
            case UNKNOWN_PRODUCER ->
                new ApiError(
                        Errors.INVALID_PRODUCER_ID_MAPPING,
                        "the transactional ID is unknown, or has another producer ID");
            case TOO_LARGE -> new ApiError(Errors.MESSAGE_TOO_LARGE, "the batch exceeds max.message.bytes");
            case UNSPLITTABLE -> new ApiError(Errors.RECORD_LIST_TOO_LARGE, "the batch exceeds max.message.bytes");
            case TIMESTAMP_BEHIND ->
                new ApiError(
                        Errors.INVALID_TIMESTAMP,
                        "a record's timestamp is behind the brokers' time by more than message.timestamp.before.max.ms");
            case RECORD_TOO_LARGE ->
                new ApiError(Errors.INVALID_RECORD, "a record exceeds max.decompressed.message.bytes");
            case MISSING_KEY ->
                new ApiError(
                        Errors.INVALID_RECORD, "a topic with cleanup.policy=compact takes no record without a key");
            case OFFSET_MISMATCH ->
                new ApiError(Errors.OFFSET_OUT_OF_RANGE, "the log does not end at the batch's baseOffset");
            case TIMESTAMP_AHEAD -> new ApiError(Errors.INVALID_TIMESTAMP, "a record's timestamp is too far ahead");
            // OUT_OF_ORDER_SEQUENCE_NUMBER would stop a librdkafka producer for good.
            case CONFLICT ->
                new ApiError(
                        Errors.INVALID_RECORD,
                        "the batch was not appended, because it may repeat or precede stored records of this producer; replace the producer if this repeats");
            // aiokafka does not retry KAFKA_STORAGE_ERROR.
            case DISK_FULL -> new ApiError(Errors.NOT_LEADER_OR_FOLLOWER, "the leader's disk is nearly full");
        };
    }

    /** Only Java retries CORRUPT_MESSAGE. aiokafka commits without the batch, whose damaged header identifies no transaction. */
    static ApiError convertToRetriable(ApiError corruption) {
        return new ApiError(Errors.NOT_ENOUGH_REPLICAS, corruption.message());
    }

    /** Returns the limit and the batch's value if {@code status} reports an exceeded limit, and otherwise null. */
    static @Nullable String describeLimitViolation(
            AppendResult.Status status, Topic topic, int sizeBytes, long maxTimestampMs) {
        return switch (status) {
            case TOO_LARGE, UNSPLITTABLE ->
                (sizeBytes > topic.config().getMaxMessageBytes() ? "" : "the recompressed remainder of ")
                        + "a batch of size=" + sizeBytes + " exceeds max.message.bytes="
                        + topic.config().getMaxMessageBytes();
            case TIMESTAMP_AHEAD ->
                "timestampMs=" + maxTimestampMs
                        + " is ahead of the brokers' time by more than message.timestamp.after.max.ms="
                        + topic.config().getMaxTimestampAheadMs();
            default -> null;
        };
    }

    /** Returns why the topic's settings refuse a well-formed batch, or null. */
    static @Nullable ApiError findPolicyError(Topic topic, ByteBuffer batch, boolean responseExpected) {
        if (topic.isInternal()) {
            return new ApiError(
                    Errors.INVALID_TOPIC_EXCEPTION, "clients cannot write to the internal topic=" + topic.name());
        }
        // With acks=0 a producer never retries, and would not learn of the refusal.
        if (responseExpected
                && BatchHeader.getProducerId(batch, batch.position()) == BatchHeader.NO_PRODUCER_ID
                && topic.config().isIdempotenceRequired()) {
            return new ApiError(
                    Errors.POLICY_VIOLATION,
                    "topic=" + topic.name()
                            + " takes only idempotent writes; set enable.idempotence=true on the producer, or require.idempotence=false on the topic");
        }
        return null;
    }
}
