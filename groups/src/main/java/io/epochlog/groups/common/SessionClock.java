package io.epochlog.groups.common;

import io.epochlog.runtime.ActiveClock;
import io.epochlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** The {@link ActiveClock} of the group thread, which ticks only while a member has a deadline. Confined to that thread. */
public final class SessionClock {
    private static final long TICK_INTERVAL_MS = 200;

    private final EventLoop loop;
    private final ActiveClock clock;
    private long latestDeadlineNanos;
    private boolean ticking;
    private boolean paused;
    private long pauseStartNanos;

    /** The duration of the pauses that have ended. */
    private long pausedNanos;

    public SessionClock(EventLoop loop) {
        this.loop = loop;
        clock = new ActiveClock(loop, TICK_INTERVAL_MS);
    }

    public long getActiveNanos() {
        return (paused ? pauseStartNanos : clock.getActiveNanos()) - pausedNanos;
    }

    /** No active time passes while {@code newPaused} is true. */
    public void setPaused(boolean newPaused) {
        if (newPaused && !paused) {
            pauseStartNanos = clock.getActiveNanos();
        } else if (paused && !newPaused) {
            pausedNanos += clock.getActiveNanos() - pauseStartNanos;
        }
        paused = newPaused;
    }

    /** Returns the delay after which a timer with {@code remainingNanos} of active time is checked again. */
    public long computeCheckDelayNanos(long remainingNanos) {
        return paused ? Math.max(remainingNanos, TimeUnit.MILLISECONDS.toNanos(TICK_INTERVAL_MS)) : remainingNanos;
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
