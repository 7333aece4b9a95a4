package io.epochlog.storage.producer;

import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * Upper bounds of the record timestamps below a log's first segment. A renumbered record keeps its timestamp, so a batch
 * above a bound is no retry of those records.
 *
 * @param maxMs covers all of them
 * @param lostProducersMaxMs covers those whose producer entries were lost, or omitted when a snapshot was rewound
 * @param lostProducersExpiryMs the wall clock time until which a batch counts as a possible retry of those; 0 without a loss
 * @param estimated whether {@code maxMs} follows from an append time, and is no timestamp of a record
 * @param firstBatchExpiryMs like {@code lostProducersExpiryMs}, for a first batch with new timestamps; 0 if the lost producers' IDs are known
 */
public record DroppedTimestamps(
        long maxMs,
        long lostProducersMaxMs,
        long lostProducersExpiryMs,
        boolean estimated,
        @Since(5) long firstBatchExpiryMs) {
    public static final DroppedTimestamps NONE = new DroppedTimestamps(Long.MIN_VALUE, Long.MIN_VALUE, 0, false, 0);

    /**
     * Twelve times librdkafka's delivery timeout, the longest finite default. Without an end, no new producer could ever write
     * old timestamps again.
     */
    private static final long LOST_PRODUCERS_TIMEOUT_MS = 3_600_000;

    /** Twice the request timeout and the longest backoff of KafkaJS. New producers of such clients are refused as long. */
    private static final long FIRST_BATCH_TIMEOUT_MS = 120_000;

    /** Returns the bounds that follow from the default limit on the timestamps of batches appended up to {@code appendTimeMs}. */
    public static DroppedTimestamps deriveFromAppendTime(long appendTimeMs) {
        long maxMs = appendTimeMs + TopicConfig.DEFAULTS.getMaxTimestampAheadMs();
        return new DroppedTimestamps(maxMs, maxMs, 0, true, 0);
    }

    /** From feature version 4, stamps can be far behind the wall clock, so an unknown bound cannot be derived from them later. */
    public static @Nullable DroppedTimestamps estimateIfUnknown(
            @Nullable DroppedTimestamps timestamps, int featureVersion, long wallClockMs) {
        return timestamps == null && featureVersion >= FeatureVersion.V4
                ? deriveFromAppendTime(wallClockMs)
                : timestamps;
    }

    /** Returns {@code maxMs} for a topic whose limit on timestamps is {@code maxAheadMs}. An estimate assumes the default. */
    public long computeMaxMs(long maxAheadMs) {
        long excessMs = maxAheadMs - TopicConfig.DEFAULTS.getMaxTimestampAheadMs();
        return estimated && excessMs > 0 ? Math.min(maxMs, Long.MAX_VALUE - excessMs) + excessMs : maxMs;
    }

    /** Returns whether these bounds reflect an estimate or a loss of producer entries that {@code other} does not. */
    public boolean hasLessEvidenceThan(DroppedTimestamps other) {
        return (estimated && !other.estimated)
                || lostProducersMaxMs > other.lostProducersMaxMs
                || lostProducersExpiryMs > other.lostProducersExpiryMs;
    }

    public DroppedTimestamps addTimestamp(long timestampMs) {
        return new DroppedTimestamps(
                Math.max(maxMs, timestampMs),
                lostProducersMaxMs,
                lostProducersExpiryMs,
                estimated && timestampMs < maxMs,
                firstBatchExpiryMs);
    }

    public DroppedTimestamps markEntriesOmitted() {
        return new DroppedTimestamps(maxMs, maxMs, lostProducersExpiryMs, estimated, firstBatchExpiryMs);
    }

    /** An estimate in the future would refuse every new producer, so it is at most {@code wallClockMs}. */
    public DroppedTimestamps markProducersLost(long wallClockMs, boolean idsKnown) {
        return new DroppedTimestamps(
                maxMs,
                estimated ? Math.min(maxMs, wallClockMs) : maxMs,
                wallClockMs + LOST_PRODUCERS_TIMEOUT_MS,
                estimated,
                idsKnown ? firstBatchExpiryMs : wallClockMs + FIRST_BATCH_TIMEOUT_MS);
    }
}
