package io.epochlog.runtime.order;

import java.util.LinkedHashMap;

/**
 * The last changes of the most recently used keys, for all {@link RequestOrder} instances of one thread. Any other key counts
 * as changed when the last evicted one was. Confined to that thread.
 */
public final class StampTable {
    /** The heap of one key. */
    public static final int ENTRY_HEAP_BYTES = 112;

    private final int maxKeyCount;
    private final LinkedHashMap<OrderKey, Stamp> stampsByKey = new LinkedHashMap<>(16, 0.75f, true);
    private long evictedChangeNanos = Long.MIN_VALUE;

    /** The last change of a key, and the last one by any other connection. */
    static final class Stamp {
        private long connectionId = RequestOrder.NO_CONNECTION_ID;
        private long changeNanos;
        private long otherChangeNanos;

        private Stamp(long changeNanos) {
            this.changeNanos = changeNanos;
            otherChangeNanos = changeNanos;
        }

        long getChangeNanosOfOthers(long ownConnectionId) {
            return ownConnectionId == connectionId ? otherChangeNanos : changeNanos;
        }

        void recordChange(long changingConnectionId, long nowNanos) {
            otherChangeNanos = getChangeNanosOfOthers(changingConnectionId);
            connectionId = changingConnectionId;
            changeNanos = nowNanos;
        }
    }

    public StampTable(int maxKeyCount) {
        this.maxKeyCount = Math.max(1, maxKeyCount);
    }

    /** A key that is only checked gets an entry too, so that later evictions do not affect it while it is in use. */
    Stamp getOrCreateStamp(OrderKey key) {
        Stamp stamp = stampsByKey.get(key);
        if (stamp == null) {
            stamp = new Stamp(evictedChangeNanos);
            stampsByKey.put(key, stamp);
            if (stampsByKey.size() > maxKeyCount) {
                evictedChangeNanos = Math.max(
                        evictedChangeNanos, stampsByKey.pollFirstEntry().getValue().changeNanos);
            }
        }
        return stamp;
    }
}
