package io.epochlog.storage.segment;

import io.epochlog.storage.common.RetentionMark;
import java.util.ArrayList;
import java.util.List;

/** Selects the {@link RetentionMark}s that a segment keeps. More marks make retention more exact, and take heap. */
public final class RetentionMarks {
    private static final int MAX_MARK_COUNT = 16;

    /** Full segments thus add at most two marks a day to a log, besides their ends. */
    private static final long FULL_SEGMENT_INTERVAL_MS = 12 * 3_600_000L;

    private RetentionMarks() {}

    /** Returns {@code marks} followed by {@code mark}, without the least useful one if they are too many. */
    public static List<RetentionMark> addMark(List<RetentionMark> marks, RetentionMark mark) {
        List<RetentionMark> result = new ArrayList<>(marks.size() + 1);
        marks.forEach(result::add);
        result.add(mark);
        if (result.size() > MAX_MARK_COUNT) {
            result.remove(findDensestMark(result));
        }
        return result;
    }

    /** Returns the marks that a full segment keeps: the last, and earlier ones only if it took long to fill. */
    public static List<RetentionMark> selectForFullSegment(List<RetentionMark> marks) {
        List<RetentionMark> descending = new ArrayList<>();
        for (RetentionMark mark : marks.reversed()) {
            if (descending.isEmpty()
                    || descending.getLast().appendTimeMs() - mark.appendTimeMs() >= FULL_SEGMENT_INTERVAL_MS) {
                descending.add(mark);
            }
        }
        return descending.reversed();
    }

    /** Returns the index of the inner mark whose neighbors are closest to each other. */
    private static int findDensestMark(List<RetentionMark> marks) {
        int densestIndex = 1;
        long smallestSpan = Long.MAX_VALUE;
        for (int index = 1; index < marks.size() - 1; index++) {
            long span = marks.get(index + 1).cumulativeBytes()
                    - marks.get(index - 1).cumulativeBytes();
            if (span < smallestSpan) {
                smallestSpan = span;
                densestIndex = index;
            }
        }
        return densestIndex;
    }
}
