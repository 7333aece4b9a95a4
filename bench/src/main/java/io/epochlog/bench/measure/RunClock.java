package io.epochlog.bench.measure;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Time from the start of the load, which is set once. Thread-safe. */
public final class RunClock {
    /** Far in the future until {@link #setStartTime}, so that nothing is due. */
    private volatile long startNanos = System.nanoTime() + Duration.ofDays(365).toNanos();

    /** Converts a wall-clock time, which shards share, to this process's monotonic clock. */
    public void setStartTime(Instant startTime) {
        startNanos =
                System.nanoTime() + Duration.between(Instant.now(), startTime).toNanos();
    }

    /** Negative before the load starts. */
    public long getTimeUs() {
        return (System.nanoTime() - startNanos) / 1000;
    }

    public void sleepUntil(long timeUs) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(timeUs - getTimeUs());
    }
}
