package io.epochlog.storage.checkpoint;

import io.epochlog.runtime.Metrics;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps the device's queue short while the WAL is slow. The writers together can have over 100 requests in flight. If the device then
 * slows down, each WAL write and sync waits for all of them, and the broker looks hung. Thread-safe; blocks the writer threads.
 */
final class QueueDepthLimiter {
    private static final int LIMITED_LOG_COUNT = 4;

    /** A limited batch that is this fast shows that the WAL lacks CPU time instead, and a single writer would fall behind. */
    private static final long FAST_BATCH_NANOS = 10_000_000;

    /** Syncs become due within milliseconds of each other, so all writers would submit theirs before the WAL counts as slow. */
    private final Semaphore syncPermits = new Semaphore(2);

    private final BooleanSupplier isWalSlow;
    private final LongSupplier clockNanos;
    private final Metrics.Counter limitedBatchCounter;

    /** Writes or syncs a range of a checkpoint's logs. */
    interface RangeTask {
        void runRange(int firstIndex, int endIndex) throws IOException;
    }

    QueueDepthLimiter(BooleanSupplier isWalSlow, LongSupplier clockNanos, Metrics.Counter limitedBatchCounter) {
        this.isWalSlow = isWalSlow;
        this.clockNanos = clockNanos;
        this.limitedBatchCounter = limitedBatchCounter;
    }

    /** Like {@link #runTask}, on at most two threads at a time. */
    void runSyncTask(int firstIndex, int endIndex, RangeTask task) throws IOException {
        syncPermits.acquireUninterruptibly();
        try {
            runTask(firstIndex, endIndex, task);
        } finally {
            syncPermits.release();
        }
    }

    /** Covers the range with one call of {@code task} or, while the WAL and the device are slow, with small calls on one thread at a time. */
    void runTask(int firstIndex, int endIndex, RangeTask task) throws IOException {
        int index = firstIndex;
        for (boolean deviceSlow = true;
                deviceSlow && index < endIndex && isWalSlow.getAsBoolean();
                index += LIMITED_LOG_COUNT) {
            limitedBatchCounter.increment();
            synchronized (this) {
                long startNanos = clockNanos.getAsLong();
                task.runRange(index, Math.min(endIndex, index + LIMITED_LOG_COUNT));
                deviceSlow = clockNanos.getAsLong() - startNanos > FAST_BATCH_NANOS;
            }
        }
        if (index < endIndex) {
            task.runRange(index, endIndex);
        }
    }
}
