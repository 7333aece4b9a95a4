package io.epochlog.replication.leader;

import io.epochlog.replication.common.PrefetchBatch;
import io.epochlog.replication.protocol.ReusableResponse;
import io.epochlog.runtime.TokenBucket;
import io.epochlog.storage.cache.CachedRun;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what one session sends next. Caught-up replicas and those that catch up have separate queues and separate
 * byte limits, so that a rebuild cannot delay a commit. Replicas that a reassignment adds have a third queue,
 * which shares the catch-up limit and also obeys the reassignment throttle.
 * A change of only the high watermark waits for a tick.
 */
final class SendScheduler {
    /** A follower syncs one response while it receives the next, and neither side needs a large buffer. */
    private static final int MAX_RESPONSE_BYTES = 512 * 1024;

    private final LeaderSet leaderSet;
    private final int maxReadBytes;
    private final TokenBucket throttle;
    private final CatchUpPacer catchUpPacer;
    private final Credit liveCredit = new Credit();
    private final Credit catchUpCredit = new Credit();
    private final SendQueue liveQueue = new SendQueue(liveCredit, new ArrayDeque<>());

    /**
     * The replica with the least lag goes first. A rebuild therefore completes a few partitions at a time, and each rejoins
     * its ISR early. After a restart it continues with the same ones, and a replica that is slightly behind never waits for it.
     */
    private final SendQueue catchUpQueue =
            new SendQueue(catchUpCredit, new PriorityQueue<>(Comparator.comparingLong(Subscription::getQueuedLag)));

    /** Partitions move one after another, so that a cancellation or a failure discards little. */
    private final SendQueue throttledQueue = new SendQueue(catchUpCredit, Collections.asLifoQueue(new ArrayDeque<>()));

    private final Deque<Subscription> boundsQueue = new ArrayDeque<>();
    private final Deque<Subscription> retryQueue = new ArrayDeque<>();

    /** The subscriptions that need a snapshot while another's export is running, which holds no credit. */
    private final Deque<Subscription> exportQueue = new ArrayDeque<>();

    private boolean exporting;
    private final ReusableResponse response;
    private final CachedRun cachedRun = new CachedRun();
    private int unsentDataBytes;
    private @Nullable Runnable liveCreditWaiter;

    /** Bytes that were appended for the live queue and are not sent yet. */
    private long queuedLiveBytes;

    SendScheduler(LeaderSet leaderSet, ReusableResponse response) {
        this.response = response;
        this.leaderSet = leaderSet;
        throttle = leaderSet.getReassignmentThrottle();
        catchUpPacer = new CatchUpPacer(leaderSet.getContext().runtime(), leaderSet::requestSend);
        maxReadBytes = leaderSet.getContext().settings().maxReadBytes();
    }

    /** Returns the next response. */
    ReusableResponse getResponse() {
        return response;
    }

    /** Returns an instance that the session's subscriptions share. */
    CachedRun getCachedRun() {
        return cachedRun;
    }

    long getLiveBytes() {
        return liveCredit.sentBytes;
    }

    long getCatchUpBytes() {
        return catchUpCredit.sentBytes;
    }

    void setLimits(long liveLimitBytes, long catchUpLimitBytes) {
        liveCredit.limitBytes = liveLimitBytes;
        catchUpCredit.limitBytes = catchUpLimitBytes;
        if (liveCreditWaiter != null) {
            awaitLiveCredit(liveCreditWaiter);
        }
        if (hasReadyData() || throttledQueue.isReady()) {
            leaderSet.requestSend();
        }
    }

    /** Runs {@code task}, possibly inside this call, once the follower accepts another live batch. Only one task may wait. */
    void awaitLiveCredit(Runnable task) {
        if (liveCredit.sentBytes < liveCredit.limitBytes) {
            liveCreditWaiter = null;
            task.run();
        } else {
            liveCreditWaiter = task;
        }
    }

    void recordLiveAppend(int sizeBytes) {
        queuedLiveBytes += sizeBytes;
    }

    /** Returns whether the appends so far use all live credit, so that more would only put the follower behind. */
    boolean isLiveCreditExhausted() {
        return liveCredit.sentBytes + queuedLiveBytes >= liveCredit.limitBytes;
    }

    /** Returns whether unthrottled records wait for credit. */
    boolean isCatchingUp() {
        return !catchUpQueue.subscriptions.isEmpty() || isLiveCreditExhausted();
    }

    /** Returns whether {@link #fillResponse} would serve another subscription. */
    boolean hasReadyData() {
        return liveQueue.isReady() || catchUpQueue.isReady();
    }

    void enqueueRecords(Subscription subscription) {
        if (subscription.isLive()) {
            liveQueue.subscriptions.add(subscription);
        } else if (subscription.isThrottled()) {
            throttledQueue.subscriptions.add(subscription);
        } else {
            catchUpQueue.subscriptions.add(subscription);
        }
        leaderSet.requestSend();
    }

    void enqueueBounds(Subscription subscription) {
        boundsQueue.add(subscription);
    }

    /** Serves {@code subscription} again after the next tick. */
    void enqueueRetry(Subscription subscription) {
        retryQueue.add(subscription);
    }

    /** Returns false after enqueuing {@code subscription}, which is then served again later. Otherwise {@link #endExport} follows. */
    boolean tryBeginExport(Subscription subscription) {
        if (!exporting) {
            exporting = true;
            return true;
        }
        if (subscription.isLive()) {
            exportQueue.addFirst(subscription);
        } else {
            exportQueue.addLast(subscription);
        }
        return false;
    }

    void endExport() {
        exporting = false;
        releaseExportWaiter();
    }

    /** The waiter passes its send queue again, so no export starts while replicas with less lag use all credit. */
    private void releaseExportWaiter() {
        while (!exporting && !exportQueue.isEmpty()) {
            Subscription subscription = exportQueue.removeFirst();
            if (!subscription.isClosed()) {
                subscription.completeSend();
                return;
            }
        }
    }

    void handleTick() {
        prefetchSubscriptions(boundsQueue, 0);
        // A subscription that enqueues itself again waits for the next tick.
        for (int count = boundsQueue.size(); count > 0; count--) {
            boundsQueue.removeFirst().sendBounds();
        }
        while (!retryQueue.isEmpty()) {
            retryQueue.removeFirst().completeSend();
        }
        releaseExportWaiter();
        releaseUnthrottled();
    }

    /** A waiting replica may have become necessary to accept writes. */
    private void releaseUnthrottled() {
        for (Iterator<Subscription> iterator = throttledQueue.subscriptions.iterator(); iterator.hasNext(); ) {
            Subscription subscription = iterator.next();
            if (!subscription.isThrottled()) {
                iterator.remove();
                enqueueRecords(subscription);
            }
        }
    }

    /** Has the queued subscriptions add to the response while their queue has credit. The caller sends it at once. */
    void fillResponse() {
        if (liveQueue.isReady()) {
            prefetchSubscriptions(liveQueue.subscriptions, 1);
        }
        serveQueue(liveQueue);
        if (liveQueue.subscriptions.isEmpty()) {
            queuedLiveBytes = 0;
        }
        serveQueue(catchUpQueue);
        while (throttledQueue.isReady() && throttle.requestTransfer()) {
            throttledQueue.subscriptions.remove().sendNext(throttledQueue, throttle.limitToBurst(maxReadBytes));
        }
        unsentDataBytes = 0;
    }

    private void serveQueue(SendQueue queue) {
        while (queue.isReady() && unsentDataBytes < MAX_RESPONSE_BYTES) {
            queue.subscriptions.remove().sendNext(queue, maxReadBytes);
        }
    }

    private void prefetchSubscriptions(Queue<Subscription> subscriptions, int depthCount) {
        PrefetchBatch batch = leaderSet.getPrefetchBatch();
        for (Iterator<Subscription> iterator = subscriptions.iterator(); iterator.hasNext() && !batch.isFull(); ) {
            batch.addTarget(iterator.next());
        }
        batch.loadTargets(depthCount);
    }

    /** A byte limit that the follower has granted. One batch may exceed it. */
    private static final class Credit {
        private long sentBytes;
        private long reservedBytes;
        private long limitBytes;
    }

    /** A queue of subscriptions, and the credit that they use. */
    final class SendQueue {
        private final Queue<Subscription> subscriptions;
        private final Credit credit;

        private SendQueue(Credit credit, Queue<Subscription> subscriptions) {
            this.subscriptions = subscriptions;
            this.credit = credit;
        }

        /** Charges batches that were added to the response. */
        void recordSent(int sizeBytes) {
            unsentDataBytes += sizeBytes;
            credit.sentBytes += sizeBytes;
            if (this == catchUpQueue) {
                catchUpPacer.recordTransfer(sizeBytes);
            } else if (this == throttledQueue) {
                throttle.chargeBytes(sizeBytes);
                leaderSet.getContext().metrics().throttledBytes.add(sizeBytes);
            }
            if (this == liveQueue) {
                queuedLiveBytes = Math.max(0, queuedLiveBytes - sizeBytes);
            } else {
                leaderSet.getContext().metrics().catchUpBytes.add(sizeBytes);
            }
        }

        boolean isLive() {
            return this == liveQueue;
        }

        /** Holds credit for a disk read. */
        void beginRead() {
            credit.reservedBytes += maxReadBytes;
        }

        void endRead() {
            credit.reservedBytes -= maxReadBytes;
            leaderSet.requestSend();
        }

        private boolean isReady() {
            return !subscriptions.isEmpty()
                    && credit.sentBytes + credit.reservedBytes < credit.limitBytes
                    && (this != catchUpQueue || catchUpPacer.requestTransfer());
        }
    }
}
