package io.epochlog.storage.log;

import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes to the stored part of a log that its next checkpoint applies together, through {@code RangeReplacer}.
 *
 * @param ranges ascending and disjoint
 * @param prefix if not null, replaces the producer snapshots and everything below its offset, at most the log start
 * @param rewrites the results of a compaction pass
 * @param compaction if not null, the state that the checkpoint records
 * @param onAccepted runs on the state thread when a checkpoint takes the replacement, and with it the files of {@code rewrites}
 */
public record LogReplacement(
        List<Range> ranges,
        @Nullable LogSnapshot prefix,
        List<Rewrite> rewrites,
        @Nullable CompactionState compaction,
        Runnable onAccepted) {
    public LogReplacement(List<Range> ranges, @Nullable LogSnapshot prefix) {
        this(ranges, prefix, List.of(), null, () -> {});
    }

    /**
     * Consecutive, durable segments that replace batches of {@code sourceBytes}. The sizes in their marks count from the first.
     *
     * @param maxEndBytes an upper bound of the log's cumulative size at their end
     */
    public record Rewrite(List<Segment> segments, long sourceBytes, long maxEndBytes) {
        public RetentionMark getEnd() {
            return segments.getLast().marks().getLast();
        }

        public long getSizeBytes() {
            return getEnd().cumulativeBytes();
        }
    }

    /** Returns the offset below which the tail cache can differ from the result, in a log with {@code compactionPoint}. */
    public long getChangedEndOffset(long compactionPoint) {
        if (!ranges.isEmpty()) {
            return Math.min(
                    ranges.getLast().offsets().endOffset(), compaction == null ? compactionPoint : compaction.point());
        }
        return rewrites.isEmpty() ? 0 : rewrites.getLast().getEnd().offset();
    }

    /**
     * The new content of {@code offsets}, whose bounds are batch boundaries. Without batches, the range is marked missing.
     *
     * @param confirmed if false, the batches are stored as damaged, so that only a repair can read them
     */
    public record Range(OffsetRange offsets, List<BatchCopy> batches, boolean confirmed) {}

    /** Returns the replacement of each run of consecutive batches. */
    public static LogReplacement createFrom(List<BatchCopy> batches, @Nullable LogSnapshot prefix) {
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
