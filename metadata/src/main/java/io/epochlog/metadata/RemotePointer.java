package io.epochlog.metadata;

import io.epochlog.runtime.codec.Since;
import java.util.List;
import java.util.Map;

/**
 * S5: names the root of a partition's index in the bucket, which holds the committed batches from {@code startOffset} to
 * {@code endOffset}. The records below {@code startOffset} are deleted.
 *
 * @param attemptId the uploader's leader epoch in the upper half, and a sequence in the lower; increases with every commit
 * @param nonce distinguishes the keys of leaders whose epochs a rollback of the metadata has made equal
 * @param lastEpoch the leader epoch of the last batch
 * @param abortMarkerOffsets by producer ID, the aborted transactions that have uploaded records and a marker from {@code endOffset} on
 * @param rootEndOffset S19: 0, or the end of the root if the pointer is <i>limited</i> to a prefix of it. A limited pointer only serves dropped
 *     records: it is never durable, and lacks {@code abortMarkerOffsets} and a state
 * @param timestampBounds S13: a few, in offset order; they spare lookups among local records the bucket
 */
public record RemotePointer(
        long attemptId,
        int nonce,
        int rootLength,
        int rootChecksum,
        long startOffset,
        long endOffset,
        int lastEpoch,
        long maxTimestampMs,
        Map<Long, Long> abortMarkerOffsets,
        @Since(5) long rootEndOffset,
        @Since(5) List<TimestampBound> timestampBounds) {
    /** The pointer of a partition that has uploaded nothing. It names no root. */
    public static final RemotePointer NONE =
            new RemotePointer(0, 0, 0, 0, 0, 0, -1, Long.MIN_VALUE, Map.of(), 0, List.of());

    /** No uploaded record below {@code endOffset} has a timestamp above {@code maxTimestampMs}. */
    public record TimestampBound(long endOffset, long maxTimestampMs) {}

    /** Returns the leader epoch in an {@code attemptId}. */
    public static int extractEpoch(long attemptId) {
        return (int) (attemptId >> Integer.SIZE);
    }

    public boolean isLimited() {
        return rootEndOffset > 0;
    }

    /** Returns the offset in the names of the root and its commit marker. */
    public long getRootEndOffset() {
        return isLimited() ? rootEndOffset : endOffset;
    }

    /** Returns a limited pointer. If {@code newEndOffset} is below the start, the result is empty and starts there. */
    public RemotePointer limitTo(long newEndOffset, int newLastEpoch) {
        return new RemotePointer(
                attemptId,
                nonce,
                rootLength,
                rootChecksum,
                Math.min(startOffset, newEndOffset),
                newEndOffset,
                newLastEpoch,
                maxTimestampMs,
                Map.of(),
                getRootEndOffset(),
                List.of());
    }

    public RemotePointer withTimestampBounds(List<TimestampBound> bounds) {
        return new RemotePointer(
                attemptId,
                nonce,
                rootLength,
                rootChecksum,
                startOffset,
                endOffset,
                lastEpoch,
                maxTimestampMs,
                abortMarkerOffsets,
                rootEndOffset,
                bounds);
    }

    /** Returns an upper bound of the timestamps of the uploaded records below {@code offset}. */
    public long findMaxTimestampMsBelow(long offset) {
        return timestampBounds.stream()
                .filter(bound -> bound.endOffset() >= offset)
                .mapToLong(TimestampBound::maxTimestampMs)
                .findFirst()
                .orElse(maxTimestampMs);
    }

    public boolean isEmpty() {
        return startOffset == endOffset;
    }

    public boolean containsOffset(long offset) {
        return startOffset <= offset && offset < endOffset;
    }
}
