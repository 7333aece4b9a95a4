package io.epochlog.server.loop;

/**
 * Spaces the polls of a busy loop. A loop that blocks on its sockets is woken for nearly every request, and the wake-up
 * costs about as much as the request's own system calls. Under load the loop therefore sleeps for the rest of a short
 * interval without watching its sockets, and then handles all that arrived. A quiet loop never sleeps this way.
 */
final class PollPacer {
    private static final long WINDOW_NANOS = 20_000_000;
    /** With fewer events per interval, a sleep would save fewer wake-ups than it adds. */
    private static final int MIN_EVENTS_PER_INTERVAL = 3;

    private final long intervalNanos;
    private long windowStartNanos;
    private long windowEventCount;
    private long lastPollNanos;
    private boolean busy;

    /** An {@code intervalNanos} of 0 disables pacing. */
    PollPacer(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    /** Records an iteration that handled {@code eventCount} events, and returns how long to sleep before the next. */
    long computeSleepNanos(long nowNanos, int eventCount) {
        windowEventCount += eventCount;
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= WINDOW_NANOS) {
            busy = windowEventCount * intervalNanos / MIN_EVENTS_PER_INTERVAL >= windowNanos;
            windowStartNanos = nowNanos;
            windowEventCount = 0;
        }
        long sleepNanos = busy && eventCount > 0 ? Math.max(0, lastPollNanos + intervalNanos - nowNanos) : 0;
        lastPollNanos = nowNanos + sleepNanos;
        return sleepNanos;
    }
}
