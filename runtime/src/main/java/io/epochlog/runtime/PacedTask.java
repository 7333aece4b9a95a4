package io.epochlog.runtime;

/**
 * Coalesces requests to run a task into at most one run per interval. After an idle interval the task runs as soon as
 * the loop is free; otherwise it runs at multiples of the interval, so that tasks with equal intervals share a wake-up.
 * While a run would serve only a few requests the interval is a quarter as long, so that a quiet system waits less.
 */
public final class PacedTask {
    private static final int QUIET_DIVISOR = 4;
    private static final int WINDOW_INTERVAL_COUNT = 8;
    private static final int BUSY_REQUESTS_PER_INTERVAL = 16;

    private final EventLoop loop;
    private final Runnable task;
    private final Runnable runner = this::runTask;
    private long intervalNanos;
    private long nextRunNanos;
    private long windowStartNanos;
    private long windowRequestCount;
    private boolean busy;
    private boolean scheduled;

    public PacedTask(EventLoop loop, long intervalNanos, Runnable task) {
        this.loop = loop;
        this.intervalNanos = intervalNanos;
        this.task = task;
    }

    public void setIntervalNanos(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    public void requestRun() {
        windowRequestCount++;
        if (scheduled) {
            return;
        }
        scheduled = true;
        long delayNanos = nextRunNanos - loop.getMonotonicNanos();
        if (delayNanos <= 0) {
            loop.execute(runner);
        } else {
            loop.scheduleNanos(delayNanos, runner);
        }
    }

    private void runTask() {
        scheduled = false;
        if (intervalNanos >= QUIET_DIVISOR) {
            long nowNanos = loop.getMonotonicNanos();
            long windowIntervalCount = (nowNanos - windowStartNanos) / intervalNanos;
            if (windowIntervalCount >= WINDOW_INTERVAL_COUNT) {
                busy = windowRequestCount >= windowIntervalCount * BUSY_REQUESTS_PER_INTERVAL;
                windowStartNanos = nowNanos;
                windowRequestCount = 0;
            }
            long stepNanos = busy ? intervalNanos : intervalNanos / QUIET_DIVISOR;
            nextRunNanos = (nowNanos / stepNanos + 1) * stepNanos;
        }
        task.run();
    }
}
