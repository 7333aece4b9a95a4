package io.epochlog.kafka.fetch;

import io.epochlog.kafka.common.TimerWheel;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.replication.api.ReadableReplica;
import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.Prefetchable;
import java.util.List;

/**
 * The wait of one connection's Fetch requests, within their maximum wait: first for {@code minBytes}, and then for
 * further records until the first has spent the {@link BatchingDelay} on this broker. Confined to the state thread.
 */
final class LongPoll implements Prefetchable {
    /** Expiries are multiples of this, so that idle consumers share their wake-ups. */
    private static final long EXPIRY_STEP_MS = 16;

    private static final long MIN_ROUNDED_WAIT_MS = 100;
    private static final long NO_COMMIT = -1;

    /** A response of this size is worth its socket calls, so the next one is not delayed. */
    private static final int LARGE_RESPONSE_BYTES = 256 * 1024;

    private final TimerWheel timers;
    private final BatchingDelay delay;
    private final Runnable onEnd;
    private final TimerWheel.Entry expiryTimer;
    private final TimerWheel.Entry delayTimer;
    private boolean waiting;
    private int minBytes;
    private long readableBytes;
    private long expiryMs;

    /** When the first commit since the previous response has to be sent. */
    private long dueMs;

    LongPoll(BrokerContext context, Runnable onEnd) {
        this.onEnd = onEnd;
        timers = context.timers();
        delay = context.runtime().batchingDelay();
        Runnable endTask = this::endWait;
        expiryTimer = timers.createTimer(endTask);
        delayTimer = timers.createTimer(endTask);
    }

    @Override
    public int prefetchState() {
        return minBytes + (expiryTimer.isRunning() ? 1 : 0);
    }

    /** Can end inside the call. Cursors other than {@code pendingCursors} have no records. */
    void startWait(List<FetchCursor> pendingCursors, int requestMinBytes, long nowMs, long maxWaitMs) {
        waiting = true;
        minBytes = requestMinBytes;
        readableBytes = 0;
        boolean resultFinal = maxWaitMs <= 0 || minBytes <= 0;
        for (int index = 0; index < pendingCursors.size() && !resultFinal; index++) {
            FetchCursor cursor = pendingCursors.get(index);
            long sizeBytes = cursor.countReadableBytes(minBytes);
            readableBytes += sizeBytes;
            if (sizeBytes > 0 && cursor.isLagging()) {
                dueMs = nowMs;
            }
            resultFinal = cursor.findServingReplica() == null;
        }
        expiryMs = nowMs + maxWaitMs;
        expiryMs -= maxWaitMs < MIN_ROUNDED_WAIT_MS ? 0 : expiryMs % EXPIRY_STEP_MS;
        if (resultFinal) {
            endWait();
        } else if (readableBytes >= minBytes) {
            awaitDueTime(nowMs);
        } else {
            expiryTimer.startTimer(nowMs, expiryMs);
        }
    }

    /** Takes constant time, and is also called between requests. */
    void handleCommit(FetchCursor cursor, ReadableReplica replica) {
        if (dueMs == NO_COMMIT) {
            dueMs = timers.getNowMs() + delay.computeRemainingFetchDelayMs(replica.getCommitLatencyMs());
        }
        if (waiting && readableBytes < minBytes) {
            readableBytes -= cursor.getCountedBytes();
            readableBytes += cursor.countReadableBytes(minBytes);
            if (readableBytes >= minBytes) {
                awaitDueTime(timers.getNowMs());
            }
        }
    }

    /** A consumer that was idle costs few responses, so its next one is not delayed either. */
    void recordResponse(long recordBytes) {
        dueMs = recordBytes > 0 && recordBytes < LARGE_RESPONSE_BYTES ? NO_COMMIT : 0;
    }

    /** Returns the bytes that the current wait has counted, as long as they are below its {@code minBytes}. */
    long getReadableBytes() {
        return readableBytes;
    }

    boolean isWaiting() {
        return waiting;
    }

    /** Ends the wait, if any. */
    void endWait() {
        if (waiting) {
            cancelWait();
            onEnd.run();
        }
    }

    void cancelWait() {
        waiting = false;
        expiryTimer.stopTimer();
        delayTimer.stopTimer();
    }

    private void awaitDueTime(long nowMs) {
        long endMs = Math.min(dueMs, expiryMs);
        if (endMs > nowMs) {
            delayTimer.startTimer(nowMs, endMs);
        } else {
            endWait();
        }
    }
}
