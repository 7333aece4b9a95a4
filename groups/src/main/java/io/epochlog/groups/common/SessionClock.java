package io.epochlog.groups.common;

import io.epochlog.runtime.ActiveClock;
import io.epochlog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/** The {@link ActiveClock} of the group thread, which ticks only while a member has a deadline. Confined to that thread. */
public final class SessionClock {
    private static final long TICK_INTERVAL_MS = 200;

    /** Allows for the commit that precedes the held requests' responses, and for the heartbeats behind those. */
    private static final long RELEASE_DELAY_MS = 2_000;

    private final EventLoop loop;
    private final ActiveClock clock;
    private long latestDeadlineNanos;
    private boolean ticking;

    /** In the order of their starts. */
    private final SequencedSet<Hold> holds = new LinkedHashSet<>();

    /** A period in which heartbeats can wait behind held requests on their connections. */
    public final class Hold {
        private final long startNanos = getActiveNanos();

        private Hold() {}

        /** Call it when the held requests run. */
        public void releaseTimeouts() {
            loop.scheduleMs(RELEASE_DELAY_MS, () -> holds.remove(this));
        }
    }

    public SessionClock(EventLoop loop) {
        this.loop = loop;
        clock = new ActiveClock(loop, TICK_INTERVAL_MS);
    }

    public long getActiveNanos() {
        return clock.getActiveNanos();
    }

    /** Postpones the timeouts that are not yet due. A due one waits for no later hold, which bounds its delay. */
    public Hold holdTimeouts() {
        Hold hold = new Hold();
        holds.add(hold);
        return hold;
    }

    /** Returns the delay until the next check of {@code deadlineNanos}, which is not positive if it has expired. */
    public long computeCheckDelayNanos(long deadlineNanos) {
        long remainingNanos = deadlineNanos - getActiveNanos();
        return remainingNanos <= 0 && !holds.isEmpty() && holds.getFirst().startNanos < deadlineNanos
                ? TimeUnit.MILLISECONDS.toNanos(TICK_INTERVAL_MS)
                : remainingNanos;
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
