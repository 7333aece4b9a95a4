package io.epochlog.bench.verify;

import org.jspecify.annotations.Nullable;

/**
 * The declared offset gaps of one partition, newest first. A record's <i>index</i> is its offset minus the gaps before
 * it; the ledger works on indexes. Immutable.
 *
 * @param startOffset where a forced election truncated the log
 * @param endOffset the offset of the first record after that election
 */
record OffsetGaps(
        long startOffset, long endOffset, @Nullable OffsetGaps earlier) {
    static final OffsetGaps NONE = new OffsetGaps(0, 0, null);

    OffsetGaps addGap(long gapStartOffset, long gapEndOffset) {
        if (gapStartOffset < 0 || gapEndOffset <= Math.max(gapStartOffset, endOffset)) {
            throw new IllegalArgumentException("startOffset=%d endOffset=%d is not a gap that ends after offset %d"
                    .formatted(gapStartOffset, gapEndOffset, endOffset));
        }
        return new OffsetGaps(gapStartOffset, gapEndOffset, this);
    }

    boolean containsOffset(long offset) {
        return earlier != null && (offset >= startOffset ? offset < endOffset : earlier.containsOffset(offset));
    }

    /** An offset in a gap has the index of the first record after it. */
    long computeIndex(long offset) {
        if (earlier == null) {
            return offset;
        }
        return earlier.computeIndex(Math.min(offset, startOffset)) + Math.max(0, offset - endOffset);
    }
}
