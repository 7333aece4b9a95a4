package io.epochlog.storage.wal;

/**
 * Measures for how long a store has been backlogged without taking a batch. That covers every cause that stops checkpoints,
 * known or not, and it does not count overload, under which appends continue. Confined to the state thread.
 */
public final class AppendStallTracker {
    /** The last step of a checkpoint is several syncs, so it may take longer than one WAL write. */
    private static final long TOLERANCE_MS = 1_500;

    private boolean stalled;
    private long stallStartMs;
    private long lastAppendCount;

    /** Takes a sample, as each heartbeat does, and returns the duration of the stall beyond the tolerance, or 0. */
    public long measureStallMs(long nowMs, boolean backlogged, long appendCount) {
        if (!stalled || !backlogged || appendCount != lastAppendCount) {
            stallStartMs = nowMs;
        }
        stalled = backlogged;
        lastAppendCount = appendCount;
        return Math.max(0, nowMs - stallStartMs - TOLERANCE_MS);
    }
}
