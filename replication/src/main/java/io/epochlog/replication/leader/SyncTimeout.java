package io.epochlog.replication.leader;

import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.runtime.RecentPeak;
import java.util.Collection;

/**
 * How long a lagging follower may acknowledge nothing and still count as syncing. It grows with the delays that this leader's own
 * disk and most of its followers have recently had, since removing one follower for a delay that all share gains nothing. The
 * timeout for silence never grows. Confined to the state thread.
 */
final class SyncTimeout {
    /** The window of the peak delays. */
    static final long WINDOW_MS = 5_000;

    /** Covers the time between two checkpoints of an overloaded store, in which it has room. */
    private static final long OVERLOAD_EXPIRY_MS = 5_000;

    private static final long SLOW_SYNC_MS = 100;
    private static final int OWN_WRITE_FACTOR = 2;
    private static final int FOLLOWER_DELAY_FACTOR = 4;

    private final ReplicationContext context;
    private final RecentPeak ownWriteMs = new RecentPeak(WINDOW_MS);
    private long overloadEndMs = Long.MIN_VALUE;
    private long measuredTimeoutMs;

    SyncTimeout(ReplicationContext context) {
        this.context = context;
    }

    void handleTick(Collection<LeaderSession> sessions) {
        long nowMs = context.clock().getActiveMs();
        long writeMs = context.store().getWalStallMs();
        if (context.store().isBacklogged()
                || writeMs >= SLOW_SYNC_MS
                || context.runtime().batchingDelay().isNetworkCongested()) {
            overloadEndMs = nowMs + OVERLOAD_EXPIRY_MS;
        }
        ownWriteMs.recordSample(writeMs, nowMs);
        long[] delaysMs = sessions.stream()
                .mapToLong(session -> session.getPeakDelayMs(nowMs))
                .sorted()
                .toArray();
        // The lower median, so that no follower extends its own timeout.
        long followerDelayMs = delaysMs.length < 2 ? 0 : delaysMs[(delaysMs.length - 1) / 2];
        measuredTimeoutMs =
                Math.max(OWN_WRITE_FACTOR * ownWriteMs.getPeak(nowMs), FOLLOWER_DELAY_FACTOR * followerDelayMs);
    }

    /** Returns whether this broker's own store was recently backlogged or slow to sync, or its network congested. */
    boolean isLeaderOverloaded() {
        return context.clock().getActiveMs() < overloadEndMs;
    }

    long getTimeoutMs() {
        long stallTimeoutMs = context.settings().stallTimeoutMs();
        return Math.clamp(
                measuredTimeoutMs, stallTimeoutMs, FollowerProgress.BACKPRESSURE_TIMEOUT_FACTOR * stallTimeoutMs);
    }
}
