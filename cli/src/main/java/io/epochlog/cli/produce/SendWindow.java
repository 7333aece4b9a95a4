package io.epochlog.cli.produce;

import java.time.Duration;

/**
 * Limits a producer's unacknowledged bytes to what the cluster acknowledges in about a tenth of the delivery timeout. That timeout
 * runs from the call of {@code send}, so a longer backlog would expire on a healthy cluster. Thread-safe.
 */
final class SendWindow {
    private static final long MIN_LIMIT_BYTES = 4 << 10;
    private static final long MAX_LIMIT_BYTES = 4 << 20;
    /** Bounds the number of short records too. */
    private static final int RECORD_OVERHEAD_BYTES = 64;

    private final long targetLatencyNanos;
    private long limitBytes = MIN_LIMIT_BYTES;
    private long pendingBytes;

    SendWindow(Duration deliveryTimeout, Duration linger) {
        targetLatencyNanos =
                linger.plus(deliveryTimeout.minus(linger).dividedBy(10)).toNanos();
    }

    synchronized void reserveBytes(int recordBytes) throws InterruptedException {
        while (pendingBytes >= limitBytes) {
            wait();
        }
        pendingBytes += recordBytes + RECORD_OVERHEAD_BYTES;
    }

    synchronized void releaseBytes(int recordBytes, long latencyNanos) {
        int sizeBytes = recordBytes + RECORD_OVERHEAD_BYTES;
        pendingBytes -= sizeBytes;
        limitBytes = Math.clamp(
                limitBytes + (latencyNanos < targetLatencyNanos ? sizeBytes : -sizeBytes),
                MIN_LIMIT_BYTES,
                // Slow input shows nothing about the rate that the cluster accepts.
                Math.clamp(4 * pendingBytes, limitBytes, MAX_LIMIT_BYTES));
        notifyAll();
    }
}
