package io.epochlog.storage.file;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.TransientReadException;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The reads that wait for one reader thread, ordered by {@link ReadPriority} and age. Thread-safe. */
public final class ReadQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ReadQueue.class);
    private static final int FAILURES_PER_WARNING = 100;

    private final EventLoop thread;
    private final long retryDelayMs;
    private final Metrics.Counter transientFailures;
    private final PriorityQueue<WaitingRead> waitingReads = new PriorityQueue<>(
            Comparator.comparingLong(WaitingRead::deadlineMs).thenComparingLong(WaitingRead::sequence));
    private long nextSequence;

    // Confined to the reader thread.
    private int retryingReadCount;
    private long failureCount;

    private record WaitingRead(long deadlineMs, long sequence, Runnable task) {}

    public ReadQueue(EventLoop thread, long retryDelayMs, Metrics.Counter transientFailures) {
        this.thread = thread;
        this.retryDelayMs = retryDelayMs;
        this.transientFailures = transientFailures;
    }

    /**
     * Runs {@code read} on the reader thread. If it throws {@link TransientReadException}, {@code onTransientFailure} runs
     * there, or without one the read is repeated until it completes.
     */
    public void submitRead(ReadPriority priority, Runnable read, @Nullable Runnable onTransientFailure) {
        enqueueTask(priority, () -> attemptRead(read, onTransientFailure));
    }

    /** Runs {@code task} on the reader thread once all reads submitted so far have completed. */
    public void executeAfterReads(Runnable task) {
        // No earlier read has a later deadline than a new one of the lowest priority.
        enqueueTask(ReadPriority.SCRUB, () -> executeAfterRetries(task));
    }

    private synchronized void enqueueTask(ReadPriority priority, Runnable task) {
        waitingReads.add(new WaitingRead(thread.getMonotonicMs() + priority.getMaxYieldMs(), nextSequence++, task));
        thread.execute(() -> removeNextTask().run());
    }

    private synchronized Runnable removeNextTask() {
        return waitingReads.remove().task();
    }

    private void attemptRead(Runnable read, @Nullable Runnable onTransientFailure) {
        try {
            read.run();
        } catch (TransientReadException e) {
            transientFailures.increment();
            if (failureCount++ % FAILURES_PER_WARNING == 0) {
                LOG.warn("A read from the data directory failed and will be repeated: {}", e.getMessage());
            }
            if (onTransientFailure != null) {
                onTransientFailure.run();
                return;
            }
            retryingReadCount++;
            thread.scheduleMs(retryDelayMs, () -> {
                retryingReadCount--;
                attemptRead(read, null);
            });
        }
    }

    private void executeAfterRetries(Runnable task) {
        if (retryingReadCount == 0) {
            task.run();
        } else {
            thread.scheduleMs(retryDelayMs, () -> executeAfterRetries(task));
        }
    }
}
