package io.epochlog.replication;

import io.epochlog.replication.protocol.LeaderMessage.PartitionData;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Chooses what one session sends next. Caught-up replicas and those that catch up have separate queues and separate
 * byte limits, so that a rebuild cannot delay a commit. A change of only the high watermark waits for the next tick.
 */
final class SendScheduler {
    private final LeaderSet leaderSet;
    private final int maxReadBytes;
    private final Lane liveLane = new Lane();
    private final Lane catchUpLane = new Lane();
    private List<Subscription> boundsQueue = new ArrayList<>();
    private List<Subscription> retryQueue = new ArrayList<>();
    private List<PartitionData> unsentData = new ArrayList<>();

    SendScheduler(LeaderSet leaderSet) {
        this.leaderSet = leaderSet;
        maxReadBytes = leaderSet.getContext().settings().maxReadBytes();
    }

    long getLiveBytes() {
        return liveLane.sentBytes;
    }

    long getCatchUpBytes() {
        return catchUpLane.sentBytes;
    }

    void setLimits(long liveLimitBytes, long catchUpLimitBytes) {
        liveLane.limitBytes = liveLimitBytes;
        catchUpLane.limitBytes = catchUpLimitBytes;
        if (liveLane.isReady() || catchUpLane.isReady()) {
            leaderSet.requestSend();
        }
    }

    void enqueueRecords(Subscription subscription, boolean live) {
        (live ? liveLane : catchUpLane).queue.add(subscription);
        leaderSet.requestSend();
    }

    void enqueueBounds(Subscription subscription) {
        boundsQueue.add(subscription);
    }

    /** Gives {@code subscription} its next turn after the next tick. */
    void enqueueRetry(Subscription subscription) {
        retryQueue.add(subscription);
    }

    void handleTick() {
        List<Subscription> boundsDue = boundsQueue;
        List<Subscription> retriesDue = retryQueue;
        boundsQueue = new ArrayList<>();
        retryQueue = new ArrayList<>();
        boundsDue.forEach(subscription -> subscription.sendBounds(unsentData::add));
        retriesDue.forEach(Subscription::endTurn);
    }

    /** Gives turns to the queued subscriptions while their lane has credit, and returns what is ready to send. */
    List<PartitionData> collectData() {
        serveLane(liveLane);
        serveLane(catchUpLane);
        if (unsentData.isEmpty()) {
            return List.of();
        }
        List<PartitionData> data = unsentData;
        unsentData = new ArrayList<>();
        return data;
    }

    private void serveLane(Lane lane) {
        while (lane.isReady()) {
            lane.queue.removeFirst().takeTurn(lane, maxReadBytes);
        }
    }

    /** A queue of subscriptions and the byte limit that the follower has granted it. One batch may exceed the limit. */
    final class Lane {
        private final Deque<Subscription> queue = new ArrayDeque<>();
        private long sentBytes;
        private long reservedBytes;
        private long limitBytes;

        void sendData(PartitionData data) {
            unsentData.add(data);
            sentBytes += data.batches().remaining();
            if (this == catchUpLane) {
                leaderSet.getContext().metrics().catchUpBytes.add(data.batches().remaining());
            }
        }

        /** Holds credit for a disk read. */
        void beginRead() {
            reservedBytes += maxReadBytes;
        }

        void endRead() {
            reservedBytes -= maxReadBytes;
            leaderSet.requestSend();
        }

        private boolean isReady() {
            return !queue.isEmpty() && sentBytes + reservedBytes < limitBytes;
        }
    }
}
