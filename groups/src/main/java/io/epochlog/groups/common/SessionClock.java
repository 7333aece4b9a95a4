package io.epochlog.groups.common;

import io.epochlog.runtime.ActiveClock;
import io.epochlog.runtime.EventLoop;

/** The {@link ActiveClock} of the group thread, which ticks only while a member has a deadline. Confined to that thread. */
public final class SessionClock {
    private static final long TICK_INTERVAL_MS = 200;

    private final EventLoop loop;
    private final ActiveClock clock;
    private long latestDeadlineNanos;
    private boolean ticking;

    public SessionClock(EventLoop loop) {
        this.loop = loop;
        clock = new ActiveClock(loop, TICK_INTERVAL_MS);
    }

    public long getActiveNanos() {
        return clock.getActiveNanos();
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
        clock.recordTick();
        ticking = getActiveNanos() < latestDeadlineNanos;
        if (ticking) {
            loop.scheduleMs(TICK_INTERVAL_MS, this::handleTick);
        }
    }
}
