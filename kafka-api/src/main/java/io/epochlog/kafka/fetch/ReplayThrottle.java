package io.epochlog.kafka.fetch;

import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.TokenBucket;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits the disk reads of all consumers of a busy broker. Without it a replay takes all CPU time, and live consumers wait
 * for the longest {@link BatchingDelay} (journal/background-transfers.md). Confined to the state thread.
 */
final class ReplayThrottle {
    /** Thirteen times the main job's write rate, which takes about half a core. */
    static final long MIN_BYTES_PER_SECOND = 220_000_000;

    private final TokenBucket bucket;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();

    ReplayThrottle(EventLoop loop, BatchingDelay delay) {
        bucket = new TokenBucket(loop, () -> delay.scaleBackgroundRate(MIN_BYTES_PER_SECOND), this::runWaitingTasks);
    }

    /** Runs {@code task} in call order, possibly inside the call. It charges the reads that it starts. */
    void executeWhenAllowed(Runnable task) {
        waitingTasks.add(task);
        runWaitingTasks();
    }

    /** See {@link TokenBucket#chargeBytes}. */
    void chargeBytes(long byteCount) {
        bucket.chargeBytes(byteCount);
    }

    private void runWaitingTasks() {
        while (!waitingTasks.isEmpty() && bucket.requestTransfer()) {
            waitingTasks.remove().run();
        }
    }
}
