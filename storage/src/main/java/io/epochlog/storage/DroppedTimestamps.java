package io.epochlog.storage;

/**
 * Upper bounds of the record timestamps below a log's first segment. A renumbered record keeps its timestamp, so a batch
 * above a bound is no retry of those records.
 *
 * @param maxMs covers all of them
 * @param lostProducersMaxMs covers those whose producer entries were lost; {@link Long#MIN_VALUE} if none was
 */
public record DroppedTimestamps(long maxMs, long lostProducersMaxMs) {
    static final DroppedTimestamps NONE = new DroppedTimestamps(Long.MIN_VALUE, Long.MIN_VALUE);

    DroppedTimestamps addTimestamp(long timestampMs) {
        return new DroppedTimestamps(Math.max(maxMs, timestampMs), lostProducersMaxMs);
    }
}
