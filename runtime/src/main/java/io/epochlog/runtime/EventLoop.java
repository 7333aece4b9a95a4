package io.epochlog.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * One thread with a clock and timers. The server backs it with a real thread and the simulator with its event queue.
 *
 * <p>Only {@link #execute}, {@link #endPollInterval} and the clock methods may be called from another thread. Tasks run in submission order and
 * never inside the call that submits them. An exception that escapes a task stops the process.
 */
public interface EventLoop extends Executor {
    /** Returns monotonic time with an arbitrary non-negative origin, shared by all loops of a node. */
    long getMonotonicNanos();

    /** Returns milliseconds since the Unix epoch. The value can jump in either direction. */
    long getWallClockMs();

    /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
    Timer scheduleNanos(long delayNanos, Runnable task);

    /** Queues a short task behind the socket events, timers and tasks that are ready. Call on this loop. */
    default void executeAtLowPriority(Runnable task) {
        execute(task);
    }

    /** Runs {@code task} at the end of the current phase, which consists of the current task at least. Call on this loop. */
    default void executeAtFlush(Runnable task) {
        execute(task);
    }

    /** Is told, on any thread, of an exception that a {@link FailureGuard} has contained. A simulation fails on it like on any other. */
    default void handleContainedFailure(RuntimeException failure) {}

    /** Wakes a loop that sleeps between two polls, because another thread waits for it. */
    default void endPollInterval() {}

    /**
     * Returns a monotonic time from the current phase of the loop, which costs less than {@link #getMonotonicNanos}. It is
     * usually less than 1 ms old, and can be as old as a pause of the process. Call on this loop.
     */
    default long getEventNanos() {
        return getMonotonicNanos();
    }

    default long getEventMs() {
        return getEventNanos() / 1_000_000;
    }

    default long getMonotonicMs() {
        return getMonotonicNanos() / 1_000_000;
    }

    default Timer scheduleMs(long delayMs, Runnable task) {
        return scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
    }

    /** Returns the time until the next multiple of {@code intervalMs}. Timers that use it share their wake-ups. */
    default long computeAlignedDelayNanos(long intervalMs) {
        long intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMs);
        return intervalNanos - getMonotonicNanos() % intervalNanos;
    }

    /** Runs {@code task} for the life of the loop at multiples of {@code intervalMs}. A late run skips those it missed. */
    default void repeatEveryMs(long intervalMs, Runnable task) {
        scheduleNanos(computeAlignedDelayNanos(intervalMs), () -> {
            task.run();
            repeatEveryMs(intervalMs, task);
        });
    }
}
