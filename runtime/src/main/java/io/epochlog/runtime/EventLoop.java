package io.epochlog.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * One thread with a clock and timers. The server backs it with a real thread and the simulator with its event queue.
 *
 * <p>Only {@link #execute} and the clock methods may be called from another thread. Tasks run in submission order and
 * never inside the call that submits them. An exception that escapes a task stops the process.
 */
public interface EventLoop extends Executor {
    /** Returns monotonic time with an arbitrary non-negative origin, shared by all loops of a node. */
    long getMonotonicNanos();

    /** Returns milliseconds since the Unix epoch. The value can jump in either direction. */
    long getWallClockMs();

    /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
    Timer scheduleNanos(long delayNanos, Runnable task);

    default long getMonotonicMs() {
        return getMonotonicNanos() / 1_000_000;
    }

    default Timer scheduleMs(long delayMs, Runnable task) {
        return scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
    }

    /** Runs {@code task} for the life of the loop, {@code intervalMs} after the end of the previous run. */
    default void repeatEveryMs(long intervalMs, Runnable task) {
        scheduleMs(intervalMs, () -> {
            task.run();
            repeatEveryMs(intervalMs, task);
        });
    }
}
