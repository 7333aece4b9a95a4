package io.epochlog.kafka.connection;

import io.epochlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the time at which a connection that is accepted now was established. That is the current time, except after a pause of
 * the process, when the accept queue holds old connections. Only {@link #getEarliestConnectNanos} may run outside the state thread.
 */
public final class AcceptClock {
    private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long ACCEPT_QUEUE_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private volatile Tick lastTick;

    /** Until {@code drainEndNanos}, accepted connections can be as old as {@code pauseStartNanos}. */
    private record Tick(long timeNanos, long pauseStartNanos, long drainEndNanos) {
        Tick advanceTo(long nowNanos) {
            if (nowNanos - timeNanos < MIN_PAUSE_NANOS) {
                return new Tick(nowNanos, pauseStartNanos, drainEndNanos);
            }
            return new Tick(nowNanos, getEarliestConnectNanos(), nowNanos + ACCEPT_QUEUE_DRAIN_NANOS);
        }

        long getEarliestConnectNanos() {
            return timeNanos < drainEndNanos ? pauseStartNanos : timeNanos;
        }
    }

    public AcceptClock(EventLoop loop) {
        this.loop = loop;
        lastTick = new Tick(loop.getMonotonicNanos(), 0, 0);
    }

    public long getEarliestConnectNanos() {
        return lastTick.advanceTo(loop.getMonotonicNanos()).getEarliestConnectNanos();
    }

    /** Call several times a second. */
    public void recordTick() {
        lastTick = lastTick.advanceTo(loop.getMonotonicNanos());
    }
}
