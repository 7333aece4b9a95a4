package io.epochlog.metadata;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Offset arithmetic over a partition's gaps. They are in epoch order, and can overlap or be adjacent. */
public record OffsetGaps(List<OffsetGap> gaps) {
    public static final OffsetGaps NONE = new OffsetGaps(List.of());

    /** Applications seek a little past the log end, or to a maximum value, to get OFFSET_OUT_OF_RANGE. They also seek a little before it. */
    private static final long MIN_ABANDONED_DISTANCE = 1_000_000;

    /** More records than one partition is expected to get between a backup and its restore. */
    private static final long MAX_REMOVED_RECORD_COUNT = 10_000_000_000L;

    private static final long MAX_REACHABLE_OFFSET = (1L << 53) - 1;

    public boolean isEmpty() {
        return gaps.isEmpty();
    }

    /** Returns the lowest offset that a new record may have. */
    public long getMinRecordOffset() {
        return gaps.isEmpty() ? 0 : gaps.getLast().endOffset();
    }

    /** Returns the gaps of forced elections, and the initial one. */
    public List<OffsetGap> listWithoutRestores() {
        return gaps.stream().filter(gap -> !gap.restore()).toList();
    }

    /** Returns the epoch of the last restore gap, or -1. */
    public int findLastRestoreEpoch() {
        OffsetGap gap = findLastRestoreGap();
        return gap == null ? -1 : gap.epoch();
    }

    public @Nullable OffsetGap findLastRestoreGap() {
        for (int index = gaps.size() - 1; index >= 0; index--) {
            if (gaps.get(index).restore()) {
                return gaps.get(index);
            }
        }
        return null;
    }

    /**
     * R16: returns whether {@code position} presumably follows a gap of a history that a restore has abandoned. That history can lack records
     * of this log, and no node knows which.
     */
    public boolean isAbandonedPosition(long position, long logStartOffset, long logEndOffset) {
        OffsetGap restoreGap = findLastRestoreGap();
        if (restoreGap == null || position < OffsetGap.OFFSET_INCREMENT || position >= MAX_REACHABLE_OFFSET) {
            return false;
        }
        if (position >= Math.max(logEndOffset, getMinRecordOffset()) + MIN_ABANDONED_DISTANCE) {
            return true;
        }
        return position < restoreGap.endOffset()
                && !isPredecessorPosition(position)
                && skipBackward(position) > Math.max(logStartOffset, getFirstOffset())
                && skipForward(position) - position >= MIN_ABANDONED_DISTANCE
                && position - findLastBoundary(position) >= MAX_REMOVED_RECORD_COUNT;
    }

    /** Returns the highest start or end of a gap that is at most {@code position}. */
    private long findLastBoundary(long position) {
        return gaps.stream()
                .flatMapToLong(gap -> LongStream.of(gap.startOffset(), gap.endOffset()))
                .filter(offset -> offset <= position)
                .max()
                .orElse(0);
    }

    /**
     * R16: returns the offset from which the abandoned history of {@code epoch} can differ from a backup that lacks this epoch; or
     * {@code Long.MAX_VALUE}.
     */
    public long findUnsettledOffset(int epoch) {
        long offset = Long.MAX_VALUE;
        for (OffsetGap gap : gaps) {
            UnsettledTail tail = gap.tail();
            if (tail != null && epoch < gap.epoch() && epoch > tail.lastEpoch()) {
                offset = Math.min(offset, tail.stableOffset());
            }
        }
        return offset;
    }

    /** Returns the offset at which the partition began. Lower offsets belong to deleted topics of the same name. */
    public long getFirstOffset() {
        return !gaps.isEmpty() && gaps.getFirst().isInitial() ? gaps.getFirst().endOffset() : 0;
    }

    /** Returns whether {@code position} belongs to a deleted topic, and so stands for this partition's earliest record. */
    public boolean isPredecessorPosition(long position) {
        return position >= 0 && position < getFirstOffset();
    }

    /** Returns whether {@code epoch} precedes the initial gap, and so belongs to a deleted topic. */
    public boolean isPredecessorEpoch(int epoch) {
        return getFirstOffset() > 0 && epoch < gaps.getFirst().epoch();
    }

    public boolean containsOffset(long offset) {
        return skipForward(offset) > offset;
    }

    /** Returns the first offset from {@code offset} on that is in no gap. */
    public long skipForward(long offset) {
        long result = offset;
        for (int index = 0; index < gaps.size(); index++) {
            OffsetGap gap = gaps.get(index);
            if (gap.startOffset() <= result && result < gap.endOffset()) {
                result = gap.endOffset();
            }
        }
        return result;
    }

    /** Returns the lowest position from the first offset on that has the same records before it as {@code offset}. */
    public long skipBackward(long offset) {
        long result = offset;
        for (int index = gaps.size() - 1; index >= 0; index--) {
            OffsetGap gap = gaps.get(index);
            if (gap.startOffset() < result && result <= gap.endOffset()) {
                result = gap.startOffset();
            }
        }
        return gaps.isEmpty() ? result : Math.max(result, getFirstOffset());
    }

    /** Returns whether {@code position} is past the start of a gap, where only a removed record can have led a consumer. */
    public boolean isDiverged(long position) {
        return skipForward(position) > position && skipBackward(position) < position;
    }

    /** Returns whether a consumer at {@code position} has read records that were removed at a gap, or records of a deleted topic. */
    public boolean followsRemovedRecords(long position) {
        return isDiverged(position) || (position > 0 && isPredecessorPosition(position));
    }

    /** Returns the offset from which forced elections removed the records of {@code epoch}, or {@code Long.MAX_VALUE}. */
    public long findRemovalOffset(int epoch) {
        return gaps.stream()
                .filter(gap -> gap.epoch() > epoch)
                .mapToLong(OffsetGap::startOffset)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns {@code endOffset - startOffset} without the offsets in gaps. */
    public long countRecords(long startOffset, long endOffset) {
        return countRecordsBelow(endOffset) - countRecordsBelow(startOffset);
    }

    /** The inverse of {@link #countRecordsBelow}: returns the offset of the record that {@code recordCount} others precede. */
    public long findRecordOffset(long recordCount) {
        long offset = recordCount;
        for (OffsetGap gap : gaps) {
            if (countRecordsBelow(gap.endOffset()) <= recordCount) {
                offset = gap.endOffset() + recordCount - countRecordsBelow(gap.endOffset());
            }
        }
        return offset;
    }

    /** Returns {@code offset} without the offsets in gaps below it. */
    public long countRecordsBelow(long offset) {
        long recordCount = offset;
        long previousEndOffset = 0;
        for (OffsetGap gap : gaps) {
            recordCount -=
                    Math.max(0, Math.min(offset, gap.endOffset()) - Math.max(gap.startOffset(), previousEndOffset));
            previousEndOffset = gap.startOffset() < gap.endOffset() ? gap.endOffset() : previousEndOffset;
        }
        return recordCount;
    }
}
