package io.epochlog.storage.transaction;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of long transactions that searches in the indexes of one store have found, so that a replay searches for each only
 * once. The oldest entry is evicted first. Confined to the state thread.
 */
public final class OutcomeCache {
    /** About 16 MB of heap. */
    public static final int DEFAULT_CAPACITY = 131_072;

    private final int capacity;
    private final NavigableMap<Key, TransactionRange> rangesByKey = new TreeMap<>(Comparator.comparingLong(Key::scopeId)
            .thenComparingLong(Key::producerId)
            .thenComparingLong(Key::markerOffset));
    private final Queue<Key> evictionOrder = new ArrayDeque<>();
    private long nextScopeId;

    private record Key(long scopeId, long producerId, long markerOffset) {}

    public OutcomeCache(int capacity) {
        this.capacity = capacity;
    }

    /** Returns an ID without entries. A log needs a new one after each truncation. */
    public long createScope() {
        return nextScopeId++;
    }

    /** Finds the transaction of {@code producerId} that contains {@code offset}. */
    public @Nullable TransactionRange findTransaction(long scopeId, long producerId, long offset) {
        Map.Entry<Key, TransactionRange> next = rangesByKey.higherEntry(new Key(scopeId, producerId, offset));
        return next != null
                        && next.getKey().scopeId() == scopeId
                        && next.getKey().producerId() == producerId
                        && next.getValue().containsOffset(offset)
                ? next.getValue()
                : null;
    }

    /** {@code range} can begin after the transaction's first batch. */
    public void addTransaction(long scopeId, TransactionRange range) {
        Key key = new Key(scopeId, range.producerId(), range.markerOffset());
        if (!rangesByKey.containsKey(key)) {
            evictionOrder.add(key);
        }
        rangesByKey.merge(key, range, (known, added) -> known.firstOffset() < added.firstOffset() ? known : added);
        if (evictionOrder.size() > capacity) {
            rangesByKey.remove(evictionOrder.remove());
        }
    }
}
