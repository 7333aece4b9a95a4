package io.epochlog.storage.checkpoint;

import io.epochlog.runtime.Metrics;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Keeps the device's queue short while the WAL is slow. The writers together can have over 100 requests in flight. If the device then
 * slows down, each WAL write and sync waits for all of them, and the broker looks hung. Thread-safe; blocks the writer threads.
 */
final class QueueDepthLimiter {
    static final int LIMITED_LOG_COUNT = 4;

    /** Syncs become due within milliseconds of each other, so all writers would submit theirs before the WAL counts as slow. */
    private final Semaphore syncPermits = new Semaphore(2);

    private final BooleanSupplier isWalSlow;
    private final Metrics.Counter limitedBatchCounter;

    /** Writes or syncs a range of a checkpoint's logs. */
    interface RangeTask {
        void runRange(int firstIndex, int endIndex) throws IOException;
    }

    QueueDepthLimiter(BooleanSupplier isWalSlow, Metrics.Counter limitedBatchCounter) {
        this.isWalSlow = isWalSlow;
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

    /** Covers the range with one call of {@code task} or, while the WAL is slow, with small calls on one thread at a time. */
    void runTask(int firstIndex, int endIndex, RangeTask task) throws IOException {
        int index = firstIndex;
        for (; index < endIndex && isWalSlow.getAsBoolean(); index += LIMITED_LOG_COUNT) {
            limitedBatchCounter.increment();
            synchronized (this) {
                task.runRange(index, Math.min(endIndex, index + LIMITED_LOG_COUNT));
            }
        }
        if (index < endIndex) {
            task.runRange(index, endIndex);
        }
    }
}
