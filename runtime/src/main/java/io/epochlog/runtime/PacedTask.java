package io.epochlog.runtime;

/**
 * Coalesces requests to run a task into at most one run per step. After an idle step the task runs as soon as the loop
 * is free; otherwise it runs at multiples of the step, so that tasks with equal intervals share a wake-up. The step
 * follows the request rate in powers of two, from a quarter of the interval when quiet to twice the interval at peak.
 */
public final class PacedTask {
    private static final int MIN_STEPS_PER_INTERVAL = 4;
    private static final int MAX_QUARTERS_PER_STEP = 8;
    private static final int WINDOW_INTERVAL_COUNT = 8;
    /** Each this many requests per interval lengthen the step by a quarter of the interval. */
    private static final int REQUESTS_PER_QUARTER = 14;

    private final EventLoop loop;
    private final Runnable task;
    private final Runnable runner = this::runTask;
    private long intervalNanos;
    private long nextRunNanos;
    private long windowStartNanos;
    private long windowRequestCount;
    private long quartersPerStep = 1;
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
        if (intervalNanos >= MIN_STEPS_PER_INTERVAL) {
            long nowNanos = loop.getMonotonicNanos();
            long windowIntervalCount = (nowNanos - windowStartNanos) / intervalNanos;
            if (windowIntervalCount >= WINDOW_INTERVAL_COUNT) {
                long quarterCount = windowRequestCount / windowIntervalCount / REQUESTS_PER_QUARTER;
                quartersPerStep = Integer.highestOneBit(Math.clamp(quarterCount, 1, MAX_QUARTERS_PER_STEP));
                windowStartNanos = nowNanos;
                windowRequestCount = 0;
            }
            long stepNanos = intervalNanos / MIN_STEPS_PER_INTERVAL * quartersPerStep;
            nextRunNanos = (nowNanos / stepNanos + 1) * stepNanos;
        }
        task.run();
    }
}
