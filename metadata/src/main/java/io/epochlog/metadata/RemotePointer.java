package io.epochlog.metadata;

import java.util.Map;

/**
 * S5: names the root of a partition's index in the bucket, which holds the committed batches from {@code startOffset} to
 * {@code endOffset}. The records below {@code startOffset} are deleted.
 *
 * @param attemptId the uploader's leader epoch in the upper half, and a sequence in the lower; increases with every commit
 * @param nonce distinguishes the keys of leaders whose epochs a rollback of the metadata has made equal
 * @param lastEpoch the leader epoch of the last batch
 * @param abortMarkerOffsets by producer ID, the aborted transactions that have uploaded records and a marker from {@code endOffset} on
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
        Map<Long, Long> abortMarkerOffsets) {
    /** The pointer of a partition that has uploaded nothing. It names no root. */
    public static final RemotePointer NONE = new RemotePointer(0, 0, 0, 0, 0, 0, -1, Long.MIN_VALUE, Map.of());

    public boolean isEmpty() {
        return startOffset == endOffset;
    }

    public boolean containsOffset(long offset) {
        return startOffset <= offset && offset < endOffset;
    }
}
