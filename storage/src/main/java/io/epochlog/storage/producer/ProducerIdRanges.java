package io.epochlog.storage.producer;

import io.epochlog.storage.common.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A superset of some producer IDs, as a bounded number of ranges. Each broker allocates ascending IDs from a block of its
 * own, so a new producer's ID lies in a wide gap between the ranges, however many IDs they cover.
 *
 * @param ranges ascending and disjoint
 */
public record ProducerIdRanges(List<Range> ranges) {
    public static final int MAX_RANGE_COUNT = 256;
    public static final ProducerIdRanges EMPTY = new ProducerIdRanges(List.of());

    /** Wider gaps count as equal, so that the remainders of abandoned blocks do not displace those of current blocks. */
    private static final long WIDE_GAP = 1 << 16;

    /** Includes both bounds. */
    public record Range(long firstId, long lastId) {}

    public boolean containsId(long producerId) {
        int index = Search.countPrefix(
                ranges.size(), candidate -> ranges.get(candidate).lastId() < producerId);
        return index < ranges.size() && ranges.get(index).firstId() <= producerId;
    }

    public long countIds() {
        return ranges.stream()
                .mapToLong(range -> range.lastId() - range.firstId() + 1)
                .sum();
    }

    public ProducerIdRanges closeAllGaps() {
        return ranges.isEmpty()
                ? this
                : new ProducerIdRanges(List.of(
                        new Range(ranges.getFirst().firstId(), ranges.getLast().lastId())));
    }

    /** Returns the sorted IDs of the narrowest ranges, as many ranges as have at most {@code maxIdCount} IDs together. */
    public long[] listIds(long maxIdCount) {
        LongStream.Builder ids = LongStream.builder();
        long remainingCount = maxIdCount;
        for (Range range : ranges.stream()
                .sorted(Comparator.comparingLong(range -> range.lastId() - range.firstId()))
                .toList()) {
            if (range.lastId() - range.firstId() < remainingCount) {
                remainingCount -= range.lastId() - range.firstId() + 1;
                LongStream.rangeClosed(range.firstId(), range.lastId()).forEach(ids);
            }
        }
        return ids.build().sorted().toArray();
    }

    public ProducerIdRanges addIds(long[] sortedIds) {
        Builder builder = new Builder();
        int index = 0;
        for (Range range : ranges) {
            for (; index < sortedIds.length && sortedIds[index] < range.firstId(); index++) {
                builder.addRange(sortedIds[index], sortedIds[index]);
            }
            builder.addRange(range.firstId(), range.lastId());
        }
        Arrays.stream(sortedIds, index, sortedIds.length).forEach(id -> builder.addRange(id, id));
        return builder.buildRanges(MAX_RANGE_COUNT);
    }

    /** Collects ranges in ascending order of their first IDs. */
    public static final class Builder {
        private List<Range> closedRanges = new ArrayList<>();
        private long openFirstId = -1;
        private long openLastId;

        /** A narrower gap would be among the next that {@link #coalesceRanges} closes. */
        private long minGap = 2;

        public void addRange(long firstId, long lastId) {
            if (openFirstId >= 0 && firstId - openLastId < minGap) {
                openLastId = Math.max(openLastId, lastId);
                return;
            }
            closeRange();
            openFirstId = firstId;
            openLastId = lastId;
            if (closedRanges.size() == 4 * MAX_RANGE_COUNT) {
                coalesceRanges(MAX_RANGE_COUNT);
            }
        }

        public ProducerIdRanges buildRanges(int maxCount) {
            closeRange();
            if (closedRanges.size() > maxCount) {
                coalesceRanges(maxCount);
            }
            return new ProducerIdRanges(List.copyOf(closedRanges));
        }

        private void closeRange() {
            if (openFirstId >= 0) {
                closedRanges.add(new Range(openFirstId, openLastId));
                openFirstId = -1;
            }
        }

        /** Closes the narrowest gaps, and of equal ones those with the lowest IDs. */
        private void coalesceRanges(int maxCount) {
            BitSet closedGaps = new BitSet();
            IntStream.range(1, closedRanges.size())
                    .boxed()
                    .sorted(Comparator.comparingLong(this::measureGapBefore))
                    .limit(closedRanges.size() - maxCount)
                    .forEachOrdered(index -> {
                        closedGaps.set(index);
                        minGap = measureGapBefore(index);
                    });
            List<Range> coalesced = new ArrayList<>();
            for (int index = 0; index < closedRanges.size(); ) {
                int endIndex = closedGaps.nextClearBit(index + 1);
                coalesced.add(new Range(
                        closedRanges.get(index).firstId(),
                        closedRanges.get(endIndex - 1).lastId()));
                index = endIndex;
            }
            closedRanges = coalesced;
        }

        private long measureGapBefore(int index) {
            return Math.min(
                    WIDE_GAP,
                    closedRanges.get(index).firstId()
                            - closedRanges.get(index - 1).lastId());
        }
    }
}
