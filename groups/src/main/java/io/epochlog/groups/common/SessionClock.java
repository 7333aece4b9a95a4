package io.epochlog.groups.common;

import io.epochlog.runtime.EventLoop;

/**
 * Time during which the group thread could process heartbeats. A pause of the process or a long task counts as two ticks
 * at most, so that it expires no live member. Confined to the group thread.
 */
public final class SessionClock {
    private static final long TICK_INTERVAL_NANOS = 200_000_000;

    private final EventLoop loop;
    private long activeNanosAtTick;
    private long monotonicNanosAtTick;
    private long latestDeadlineNanos;
    private boolean ticking;

    public SessionClock(EventLoop loop) {
        this.loop = loop;
    }

    public long getActiveNanos() {
        return activeNanosAtTick
                + (ticking ? Math.min(loop.getMonotonicNanos() - monotonicNanosAtTick, 2 * TICK_INTERVAL_NANOS) : 0);
    }

    /** Returns the active time after {@code delayNanos}. The clock stops once all such deadlines have passed. */
    public long registerDeadline(long delayNanos) {
        long deadlineNanos = getActiveNanos() + delayNanos;
        latestDeadlineNanos = Math.max(latestDeadlineNanos, deadlineNanos);
        if (!ticking) {
            handleTick();
        }
        return deadlineNanos;
    }

    private void handleTick() {
        activeNanosAtTick = getActiveNanos();
        monotonicNanosAtTick = loop.getMonotonicNanos();
        ticking = activeNanosAtTick < latestDeadlineNanos;
        if (ticking) {
            loop.scheduleNanos(TICK_INTERVAL_NANOS, this::handleTick);
        }
    }
}
