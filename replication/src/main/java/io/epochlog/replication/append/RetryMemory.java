package io.epochlog.replication.append;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** R15: bounds what all leaders of a broker hold for retries. Confined to the state thread. */
public final class RetryMemory {
    static final int MAX_STATE_COUNT = 16_384;

    /** Twice librdkafka's delivery timeout, the longest finite default. */
    static final long STATE_EXPIRY_MS = 600_000;

    static final long MAX_COMPARISON_BYTES = 64 << 20;

    /** Accounts for a comparison's buffers and lists. */
    private static final int COMPARISON_OVERHEAD_BYTES = 16 << 10;

    private record Use(long timeMs, Runnable onExpiry) {}

    /** Least recently used first. */
    private final SequencedMap<RetryState, Use> lastUses = new LinkedHashMap<>();

    private long comparisonBytes;

    public void recordUse(RetryState state, long nowMs, Runnable onExpiry) {
        lastUses.putLast(state, new Use(nowMs, onExpiry));
        expireStates(nowMs);
    }

    public void expireStates(long nowMs) {
        while (lastUses.size() > MAX_STATE_COUNT
                || (!lastUses.isEmpty()
                        && nowMs - lastUses.firstEntry().getValue().timeMs() > STATE_EXPIRY_MS)) {
            lastUses.pollFirstEntry().getValue().onExpiry().run();
        }
    }

    /** Returns false if the comparisons in progress hold too much already. */
    boolean reserveComparison(int batchBytes) {
        if (comparisonBytes >= MAX_COMPARISON_BYTES) {
            return false;
        }
        comparisonBytes += (long) batchBytes + COMPARISON_OVERHEAD_BYTES;
        return true;
    }

    void releaseComparison(int batchBytes) {
        comparisonBytes -= (long) batchBytes + COMPARISON_OVERHEAD_BYTES;
    }
}
