package io.epochlog.storage.transaction;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a log that have a batch but no marker below some offset. A replica that is rebuilt at that offset gets
 * none of those batches.
 *
 * @param untrackedEndOffset see {@link TransactionTable#getUntrackedEndOffset}
 */
public record OpenTransactions(List<TransactionRange> ranges, long untrackedEndOffset) {
    /** Bounds the size of a snapshot's message. */
    static final int MAX_RANGE_COUNT = 4_096;

    /** Returns the transactions of {@code image} that are open at the committed {@code offset}, or null if there is provably none. */
    public static @Nullable OpenTransactions selectAt(TransactionImage image, long offset) {
        List<TransactionRange> ranges = image.unstableRanges().stream()
                .filter(range -> range.firstOffset() < offset && offset <= range.markerOffset())
                .map(range -> range.withMarker(TransactionRange.OPEN, false))
                .toList();
        if (!image.complete() || ranges.size() > MAX_RANGE_COUNT) {
            return new OpenTransactions(List.of(), offset);
        }
        return ranges.isEmpty() && image.untrackedEndOffset() == 0
                ? null
                : new OpenTransactions(ranges, Math.min(offset, image.untrackedEndOffset()));
    }

    /** Returns the image of a log that starts and ends at {@code offset}. */
    public TransactionImage createImage(long offset) {
        long stableOffset =
                ranges.stream().mapToLong(TransactionRange::firstOffset).reduce(offset, Math::min);
        return new TransactionImage(
                ranges, 0, List.of(new TransactionImage.Anchor(offset, stableOffset)), true, untrackedEndOffset);
    }

    /** Returns whether these can be the open transactions at {@code offset}. */
    public boolean isWellFormed(long offset) {
        long previousOffset = -1;
        for (TransactionRange range : ranges) {
            if (range.firstOffset() <= previousOffset
                    || range.markerOffset() != TransactionRange.OPEN
                    || range.aborted()) {
                return false;
            }
            previousOffset = range.firstOffset();
        }
        long producerCount = ranges.stream()
                .mapToLong(TransactionRange::producerId)
                .distinct()
                .count();
        return previousOffset < offset
                && producerCount == ranges.size()
                && 0 <= untrackedEndOffset
                && untrackedEndOffset <= offset;
    }
}
