package io.epochlog.storage.transaction;

import java.util.List;

/**
 * A {@link TransactionTable} in the manifest, as of the end of the stored log.
 *
 * @param unstableRanges the transactions without a marker below {@code settledOffset}
 * @param anchors ascending, at least one
 * @param complete false if everything from the last anchor on must be recomputed
 * @param untrackedEndOffset see {@link TransactionTable#getUntrackedEndOffset}
 */
public record TransactionImage(
        List<TransactionRange> unstableRanges,
        long settledOffset,
        List<Anchor> anchors,
        boolean complete,
        long untrackedEndOffset) {
    /** States that every transaction without a marker below {@code offset} began at or after {@code stableOffset}. */
    public record Anchor(long offset, long stableOffset) {}

    /** Returns the image of a log that has no transactional batch below {@code offset}. */
    public static TransactionImage createEmpty(long offset) {
        return new TransactionImage(List.of(), 0, List.of(new Anchor(offset, offset)), true, 0);
    }
}
