package io.epochlog.bench.verify;

import io.epochlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The offsets of one partition that one group received, one bit each. Not thread-safe. */
final class GroupCoverage {
    private final BitSet offsets = new BitSet(0);

    /** Returns whether this is the first delivery of {@code offset}. */
    boolean addOffset(int offset) {
        boolean isFirst = !offsets.get(offset);
        offsets.set(offset);
        return isFirst;
    }

    /** Adds ranges in the format of {@link #getRanges} and returns how many of their offsets were present. */
    int addRanges(List<Integer> ranges) {
        int overlapCount = 0;
        for (int index = 0; index < ranges.size(); index += 2) {
            overlapCount +=
                    offsets.get(ranges.get(index), ranges.get(index + 1)).cardinality();
            offsets.set(ranges.get(index), ranges.get(index + 1));
        }
        return overlapCount;
    }

    /** Returns the half-open ranges as start, end, start, end, ... */
    List<Integer> getRanges() {
        List<Integer> ranges = new ArrayList<>();
        for (int start = offsets.nextSetBit(0); start >= 0; start = offsets.nextSetBit(ranges.getLast())) {
            ranges.add(start);
            ranges.add(offsets.nextClearBit(start));
        }
        return ranges;
    }

    void truncateTo(int endOffset) {
        offsets.clear(endOffset, Integer.MAX_VALUE);
    }

    int getEndOffset() {
        return offsets.length();
    }

    /** Reports each undelivered range below {@code endOffset}. Retention excuses the replay group from a prefix. */
    void checkComplete(Workload workload, int groupIndex, int partitionIndex, int endOffset, ViolationLog violations) {
        boolean mayStartLate =
                workload.hasRetention() && groupIndex == workload.topology().groupCount();
        int missingStart = offsets.nextClearBit(mayStartLate ? Math.max(0, offsets.nextSetBit(0)) : 0);
        while (missingStart < endOffset) {
            int nextDelivered = offsets.nextSetBit(missingStart);
            int missingEnd = nextDelivered < 0 ? endOffset : nextDelivered;
            violations.report(
                    ViolationKind.MISSING,
                    partitionIndex,
                    "group " + groupIndex + " did not receive offsets " + missingStart + " to " + (missingEnd - 1));
            missingStart = offsets.nextClearBit(missingEnd);
        }
    }
}
