package io.epochlog.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes to the stored part of a log that its next checkpoint applies together, through {@link RangeReplacer}.
 *
 * @param ranges ascending and disjoint
 * @param prefix if not null, replaces the producer snapshots and everything below its offset, at most the log start
 */
record LogReplacement(List<Range> ranges, @Nullable LogSnapshot prefix) {
    /**
     * The new content of {@code offsets}, whose bounds are batch boundaries. Without batches, the range is marked missing.
     *
     * @param confirmed if false, the batches are stored as damaged, so that only a repair can read them
     */
    record Range(OffsetRange offsets, List<BatchCopy> batches, boolean confirmed) {}

    /** Returns the replacement of each run of consecutive batches. */
    static LogReplacement createFrom(List<BatchCopy> batches, @Nullable LogSnapshot prefix) {
        List<Range> ranges = new ArrayList<>();
        int firstIndex = 0;
        for (int index = 1; index <= batches.size(); index++) {
            long endOffset = batches.get(index - 1).getEndOffset();
            if (index == batches.size() || batches.get(index).getBaseOffset() != endOffset) {
                ranges.add(new Range(
                        new OffsetRange(batches.get(firstIndex).getBaseOffset(), endOffset),
                        List.copyOf(batches.subList(firstIndex, index)),
                        true));
                firstIndex = index;
            }
        }
        return new LogReplacement(ranges, prefix);
    }
}
