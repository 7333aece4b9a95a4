package io.epochlog.storage.common;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A set of offsets, as disjoint ranges that do not touch. */
public final class OffsetRangeSet {
    private final NavigableMap<Long, OffsetRange> rangesByEndOffset = new TreeMap<>();

    public int getRangeCount() {
        return rangesByEndOffset.size();
    }

    public List<OffsetRange> listRanges() {
        return List.copyOf(rangesByEndOffset.values());
    }

    /** Returns the first range of the offsets that are at least {@code offset}. */
    public @Nullable OffsetRange findRangeFrom(long offset) {
        Map.Entry<Long, OffsetRange> entry = rangesByEndOffset.higherEntry(offset);
        return entry == null
                ? null
                : new OffsetRange(Math.max(offset, entry.getValue().startOffset()), entry.getKey());
    }

    public boolean containsOffset(long offset) {
        OffsetRange range = findRangeFrom(offset);
        return range != null && range.startOffset() == offset;
    }

    public boolean containsRange(OffsetRange range) {
        OffsetRange found = findRangeFrom(range.startOffset());
        return found != null && found.startOffset() == range.startOffset() && found.endOffset() >= range.endOffset();
    }

    public void addRange(long startOffset, long endOffset) {
        if (startOffset < endOffset) {
            OffsetRange union = removeTouchingRanges(startOffset, endOffset);
            putRange(union.startOffset(), union.endOffset());
        }
    }

    public void removeRange(long startOffset, long endOffset) {
        if (startOffset < endOffset) {
            OffsetRange union = removeTouchingRanges(startOffset, endOffset);
            putRange(union.startOffset(), startOffset);
            putRange(endOffset, union.endOffset());
        }
    }

    /** Removes the ranges that overlap or adjoin the given one, and returns the union of them all. */
    private OffsetRange removeTouchingRanges(long startOffset, long endOffset) {
        OffsetRange union = new OffsetRange(startOffset, endOffset);
        for (Iterator<OffsetRange> ranges =
                        rangesByEndOffset.tailMap(startOffset, true).values().iterator();
                ranges.hasNext(); ) {
            OffsetRange range = ranges.next();
            if (range.startOffset() > endOffset) {
                break;
            }
            ranges.remove();
            union = new OffsetRange(
                    Math.min(union.startOffset(), range.startOffset()), Math.max(endOffset, range.endOffset()));
        }
        return union;
    }

    private void putRange(long startOffset, long endOffset) {
        if (startOffset < endOffset) {
            rangesByEndOffset.put(endOffset, new OffsetRange(startOffset, endOffset));
        }
    }
}
