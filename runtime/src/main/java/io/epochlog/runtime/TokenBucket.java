package io.epochlog.runtime;

import java.util.function.LongSupplier;

/**
 * Limits a byte rate. A transfer may start while the balance is positive, whatever its size, so the balance can be
 * negative, and later transfers wait until it is repaid. Confined to the thread of its loop.
 */
public final class TokenBucket {
    /** The largest balance, in seconds at the current rate. */
    private static final double BURST_SECONDS = 0.02;

    /** Bounds the time until a higher rate takes effect. */
    private static final long MAX_RETRY_DELAY_MS = 10;

    private final EventLoop loop;
    private final LongSupplier bytesPerSecond;
    private final Runnable retryTask;
    private double balanceBytes;
    private long refillNanos;
    private boolean retryScheduled;

    /** {@code retryTask} runs some time after a transfer was refused. */
    public TokenBucket(EventLoop loop, LongSupplier bytesPerSecond, Runnable retryTask) {
        this.loop = loop;
        this.bytesPerSecond = bytesPerSecond;
        this.retryTask = retryTask;
        refillNanos = loop.getMonotonicNanos();
    }

    /** Returns whether a transfer may start now. */
    public boolean requestTransfer() {
        long nowNanos = loop.getMonotonicNanos();
        double rate = (double) bytesPerSecond.getAsLong();
        balanceBytes = Math.min(balanceBytes + rate * (nowNanos - refillNanos) / 1e9, rate * BURST_SECONDS);
        refillNanos = nowNanos;
        if (balanceBytes <= 0 && !retryScheduled) {
            retryScheduled = true;
            loop.scheduleMs(Math.clamp((long) Math.ceil(-1e3 * balanceBytes / rate), 1, MAX_RETRY_DELAY_MS), () -> {
                retryScheduled = false;
                retryTask.run();
            });
        }
        return balanceBytes > 0;
    }

    /** A negative {@code byteCount} refunds part of an earlier charge. */
    public void chargeBytes(long byteCount) {
        balanceBytes -= (double) byteCount;
    }

    /** Returns {@code maxBytes}, or the largest balance if that is less, but at least 1. */
    public int limitToBurst(int maxBytes) {
        return (int) Math.clamp(bytesPerSecond.getAsLong() * BURST_SECONDS, 1, maxBytes);
    }
}
