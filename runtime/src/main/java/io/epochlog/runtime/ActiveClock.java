package io.epochlog.runtime;

/**
 * The time during which a loop was running. A pause of the process or a long task counts as two ticks at most, so that no
 * timeout blames a peer for messages that the loop has not read yet. Confined to the thread of its loop.
 */
public final class ActiveClock {
    private static final long NANOS_PER_MS = 1_000_000;

    private final EventLoop loop;
    private final long maxStepNanos;
    private long activeNanosAtTick;
    private long monotonicNanosAtTick;

    /** Starts at 0. The owner calls {@link #recordTick} every {@code tickIntervalMs}. */
    public ActiveClock(EventLoop loop, long tickIntervalMs) {
        this.loop = loop;
        maxStepNanos = 2 * tickIntervalMs * NANOS_PER_MS;
        // Timers are aligned to milliseconds of the monotonic clock, so their intervals are whole milliseconds here
        // too.
        monotonicNanosAtTick = loop.getMonotonicMs() * NANOS_PER_MS;
    }

    public long getActiveNanos() {
        return computeActiveNanos(loop.getMonotonicNanos());
    }

    public long getActiveMs() {
        return getActiveNanos() / NANOS_PER_MS;
    }

    /** Returns the monotonic time since the previous tick in milliseconds, including pauses. */
    public long recordTick() {
        long nowNanos = loop.getMonotonicNanos();
        long elapsedMs = nowNanos / NANOS_PER_MS - monotonicNanosAtTick / NANOS_PER_MS;
        activeNanosAtTick = computeActiveNanos(nowNanos);
        monotonicNanosAtTick = nowNanos;
        return elapsedMs;
    }

    private long computeActiveNanos(long nowNanos) {
        return activeNanosAtTick + Math.min(nowNanos - monotonicNanosAtTick, maxStepNanos);
    }
}
