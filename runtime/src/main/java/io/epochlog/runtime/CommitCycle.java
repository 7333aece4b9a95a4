package io.epochlog.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The times at which a busy broker replicates and syncs. All leaders send at the same multiples of the wall clock, and all
 * brokers write their WAL just after that, so a batch waits for one tick and not for two in a row. The tick can therefore be
 * twice as long for the same latency. Clocks that disagree only cost a further write and up to half a cycle.
 *
 * <p>Each delay is 0 while the {@link BatchingDelay} is too short for a cycle.
 *
 * @param configuredNanos the cycle is at most twice this
 */
public record CommitCycle(EventLoop loop, BatchingDelay delay, long configuredNanos) {
    private static final int CYCLES_PER_DELAY = 3;
    private static final long MIN_CYCLE_MS = 8;

    /** Covers a leader's poll interval, its sending and the transfer. */
    private static final long WRITE_OFFSET_NANOS = 3_000_000;

    public boolean isActive() {
        return getCycleMs() > 0;
    }

    public long computeSendDelayNanos() {
        return computeDelayNanos(getCycleMs(), 0);
    }

    public long computeWriteDelayNanos() {
        return computeDelayNanos(getCycleMs(), WRITE_OFFSET_NANOS);
    }

    /** Also allows a write in the middle of the cycle, for replicated batches that missed the regular one. */
    public long computeAwaitedWriteDelayNanos() {
        return computeDelayNanos(getCycleMs() / 2, WRITE_OFFSET_NANOS);
    }

    /** Returns a power of two, so that the cycles of brokers with different delays start together, or 0. */
    private long getCycleMs() {
        long cycleMs = Long.highestOneBit(Math.min(
                delay.getFetchDelayMs() / CYCLES_PER_DELAY, TimeUnit.NANOSECONDS.toMillis(2 * configuredNanos)));
        return cycleMs < MIN_CYCLE_MS ? 0 : cycleMs;
    }

    private long computeDelayNanos(long periodMs, long offsetNanos) {
        return periodMs == 0
                ? 0
                : 1
                        + (loop.computeAlignedDelayNanos(periodMs) + offsetNanos - 1)
                                % TimeUnit.MILLISECONDS.toNanos(periodMs);
    }
}
