package io.epochlog.storage.segment;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of extent IDs, held as ranges. A month of large batches has two million extents, but few ranges. */
public final class ExtentSet {
    /** From the first to the last ID of each range. Ranges neither overlap nor touch. */
    private final NavigableMap<Long, Long> ranges = new TreeMap<>();

    public boolean isEmpty() {
        return ranges.isEmpty();
    }

    public long getLastId() {
        return ranges.lastEntry().getValue();
    }

    public void addRange(long firstId, long lastId) {
        Map.Entry<Long, Long> previous = ranges.floorEntry(firstId);
        long mergedFirstId = previous != null && previous.getValue() + 1 >= firstId ? previous.getKey() : firstId;
        NavigableMap<Long, Long> merged = ranges.subMap(mergedFirstId, true, lastId + 1, true);
        long mergedLastId =
                merged.isEmpty() ? lastId : Math.max(lastId, merged.lastEntry().getValue());
        merged.clear();
        ranges.put(mergedFirstId, mergedLastId);
    }

    public boolean containsId(long extentId) {
        return overlapsRange(extentId, extentId);
    }

    public boolean overlapsSet(ExtentSet other) {
        return other.ranges.entrySet().stream().anyMatch(range -> overlapsRange(range.getKey(), range.getValue()));
    }

    /** Returns the lowest ID from {@code minId} on that is in this set and not in {@code excluded}, or -1. */
    public long findNextId(long minId, ExtentSet excluded) {
        long candidateId = minId;
        while (!isEmpty() && candidateId <= getLastId()) {
            if (!containsId(candidateId)) {
                candidateId = ranges.ceilingKey(candidateId);
            }
            if (!excluded.containsId(candidateId)) {
                return candidateId;
            }
            candidateId = excluded.ranges.floorEntry(candidateId).getValue() + 1;
        }
        return -1;
    }

    private boolean overlapsRange(long firstId, long lastId) {
        Map.Entry<Long, Long> range = ranges.floorEntry(lastId);
        return range != null && range.getValue() >= firstId;
    }
}
