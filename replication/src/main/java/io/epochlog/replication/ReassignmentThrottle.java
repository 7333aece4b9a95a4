package io.epochlog.replication;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import java.util.function.LongSupplier;

/**
 * The token bucket that limits what one broker sends to the replicas that reassignments add. A read is charged after it
 * has completed, so the balance can be negative, and later reads wait until it is repaid. Confined to the state thread.
 */
final class ReassignmentThrottle {
    /** A read, and the largest burst, are this many seconds at the current rate. */
    private static final double BURST_SECONDS = 0.02;

    private static final long RETRY_INTERVAL_MS = 10;

    private final EventLoop loop;
    private final LongSupplier bytesPerSecond;
    private final Metrics.Counter sentBytes;
    private final Runnable retryTask;
    private double balanceBytes;
    private long refillNanos;
    private boolean retryScheduled;

    /** {@code retryTask} runs some time after a read was refused. */
    ReassignmentThrottle(EventLoop loop, LongSupplier bytesPerSecond, Metrics.Counter sentBytes, Runnable retryTask) {
        this.loop = loop;
        this.bytesPerSecond = bytesPerSecond;
        this.sentBytes = sentBytes;
        this.retryTask = retryTask;
        refillNanos = loop.getMonotonicNanos();
    }

    /** Returns whether a read may start now. */
    boolean requestRead() {
        long nowNanos = loop.getMonotonicNanos();
        double rate = (double) bytesPerSecond.getAsLong();
        balanceBytes = Math.min(balanceBytes + rate * (nowNanos - refillNanos) / 1e9, rate * BURST_SECONDS);
        refillNanos = nowNanos;
        if (balanceBytes <= 0 && !retryScheduled) {
            retryScheduled = true;
            loop.scheduleMs(RETRY_INTERVAL_MS, () -> {
                retryScheduled = false;
                retryTask.run();
            });
        }
        return balanceBytes > 0;
    }

    int limitReadBytes(int maxBytes) {
        return (int) Math.clamp(bytesPerSecond.getAsLong() * BURST_SECONDS, 1, maxBytes);
    }

    void recordSent(int byteCount) {
        balanceBytes -= byteCount;
        sentBytes.add(byteCount);
    }
}
