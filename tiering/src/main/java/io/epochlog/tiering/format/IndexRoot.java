package io.epochlog.tiering.format;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.util.List;
import java.util.Map;

/**
 * What a {@link RemotePointer} names. It repeats the pointer's fields except its timestamp bounds, so that the bucket alone can restore a lost one.
 *
 * @param entries of any level from {@link IndexEntry#OBJECT_LEVEL} on, in offset order and without a gap; the first can begin below {@code startOffset}
 * @param state S3: the {@link LogSnapshot} as of {@code endOffset}, followed by the parts of its producer file; empty without entries
 */
public record IndexRoot(
        long startOffset,
        long endOffset,
        int lastEpoch,
        Map<Long, Long> abortMarkerOffsets,
        List<IndexEntry> entries,
        List<ObjectRange> state) {
    public static final ObjectFormat<IndexRoot> FORMAT = new ObjectFormat<>(IndexRoot.class);
    public static final ObjectFormat<LogSnapshot> STATE_FORMAT = new ObjectFormat<>(LogSnapshot.class);

    public static IndexRoot createEmpty(long offset) {
        return new IndexRoot(offset, offset, -1, Map.of(), List.of(), List.of());
    }

    /** {@code newEntries} is not empty. If they end elsewhere, the caller replaces the components that describe the end. */
    public IndexRoot withEntries(long newStartOffset, List<IndexEntry> newEntries) {
        return new IndexRoot(
                newStartOffset, newEntries.getLast().endOffset(), lastEpoch, abortMarkerOffsets, newEntries, state);
    }

    public RemotePointer createPointer(AttemptId attempt, ObjectRange range) {
        return new RemotePointer(
                attempt.number(),
                attempt.nonce(),
                range.length(),
                range.checksum(),
                startOffset,
                endOffset,
                lastEpoch,
                IndexEntry.findMaxTimestampMs(entries),
                abortMarkerOffsets,
                0,
                List.of());
    }
}
