package io.epochlog.runtime;

import java.util.function.LongSupplier;

/**
 * Coalesces requests to run a task into at most one run per interval. After an idle interval the task runs as soon as the
 * loop is free; otherwise it runs at multiples of the interval, so that tasks with equal intervals share a wake-up.
 */
public final class PacedTask {
    private final EventLoop loop;
    private final LongSupplier intervalNanos;
    private final LongSupplier slotDelayNanos;
    private final Runnable task;
    private final Runnable runner = this::runTask;
    private long nextRunNanos;
    private boolean scheduled;

    public PacedTask(EventLoop loop, long intervalNanos, Runnable task) {
        this(loop, () -> intervalNanos, task);
    }

    /** Reads {@code intervalNanos} at each run. */
    public PacedTask(EventLoop loop, LongSupplier intervalNanos, Runnable task) {
        this(loop, intervalNanos, () -> 0, task);
    }

    /** If {@code slotDelayNanos} is positive at a request, the run waits for that long, whatever the interval. */
    public PacedTask(EventLoop loop, LongSupplier intervalNanos, LongSupplier slotDelayNanos, Runnable task) {
        this.loop = loop;
        this.slotDelayNanos = slotDelayNanos;
        this.intervalNanos = intervalNanos;
        this.task = task;
    }

    public void requestRun() {
        if (scheduled) {
            return;
        }
        scheduled = true;
        long slotNanos = slotDelayNanos.getAsLong();
        long delayNanos = slotNanos > 0 ? slotNanos : nextRunNanos - loop.getMonotonicNanos();
        if (delayNanos <= 0) {
            loop.execute(runner);
        } else {
            loop.scheduleNanos(delayNanos, runner);
        }
    }

    private void runTask() {
        scheduled = false;
        long stepNanos = intervalNanos.getAsLong();
        if (stepNanos > 0) {
            nextRunNanos = (loop.getMonotonicNanos() / stepNanos + 1) * stepNanos;
        }
        task.run();
    }
}
