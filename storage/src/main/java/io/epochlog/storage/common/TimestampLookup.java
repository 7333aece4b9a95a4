package io.epochlog.storage.common;

/** The result of {@code PartitionLog.findOffsetByTimestamp}. */
public sealed interface TimestampLookup {
    /** The search key for the largest timestamp, as in Kafka's ListOffsets. */
    long MAX_TIMESTAMP = -3;

    record Found(long offset, long timestampMs, int epoch) implements TimestampLookup {}

    record NotFound() implements TimestampLookup {}

    /** A concurrent change or damage interfered; the caller may retry. */
    record Interrupted() implements TimestampLookup {}
}
