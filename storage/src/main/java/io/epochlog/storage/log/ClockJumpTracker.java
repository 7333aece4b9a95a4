package io.epochlog.storage.log;

/**
 * Compares the append times of one log with the monotonic clock. They are only upper bounds of the true time, so their
 * difference proves an elapsed time only without a forward jump in between. Confined to the state thread.
 */
public final class ClockJumpTracker {
    private static final long MAX_DRIFT_MS = 10_000;

    private long minDifferenceMs;
    private long steadyOffset = Long.MAX_VALUE;

    public void recordAppend(long baseOffset, long appendTimeMs, long monotonicMs) {
        long differenceMs = appendTimeMs - monotonicMs;
        if (baseOffset <= steadyOffset || differenceMs > minDifferenceMs + MAX_DRIFT_MS) {
            steadyOffset = baseOffset;
            minDifferenceMs = differenceMs;
        }
        minDifferenceMs = Math.min(minDifferenceMs, differenceMs);
    }

    /** Returns the offset from which this process has appended all batches without a forward jump. */
    long getSteadyOffset() {
        return steadyOffset;
    }
}
