package io.epochlog.replication;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.PartitionLog;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one follower incarnation. Times are on the {@link ActiveClock}. */
final class FollowerProgress {
    /** A follower that makes the log end durable within this time keeps up. */
    private static final long KEEPING_UP_MS = 250;

    private static final int BACKPRESSURE_TIMEOUT_FACTOR = 3;

    private final BrokerIncarnation identity;
    private @Nullable Subscription subscription;
    private long detachedContactMs;
    private LogPosition durablePosition = LogPosition.EMPTY;

    /** The leader's log end at {@link #lagTargetMs}, if the follower has not reached it yet. */
    private @Nullable LogPosition lagTarget;

    private long lagTargetMs;
    private boolean keepingUp;
    private long rejoinMs;

    /** Whether the metadata lists it in the ISR. */
    boolean recorded;

    /** Whether the pending proposal lists it. */
    boolean proposed;

    /** Whether the high watermark waits for it, so that it can reach the high watermark of a busy partition. */
    boolean joining;

    /** Whether it was live and not stalled at the last review. */
    boolean healthy;

    FollowerProgress(BrokerIncarnation identity, long nowMs) {
        this.identity = identity;
        detachedContactMs = nowMs;
    }

    BrokerIncarnation getIdentity() {
        return identity;
    }

    @Nullable
    Subscription getSubscription() {
        return subscription;
    }

    LogPosition getDurablePosition() {
        return durablePosition;
    }

    boolean isHealthyMember() {
        return recorded && healthy;
    }

    /** R5: whether a commit needs this follower. */
    boolean isRequired() {
        return recorded || proposed || joining;
    }

    boolean isBehind() {
        return lagTarget != null;
    }

    /**
     * Returns whether appends should wait for this member's credit. One that holds the whole log always gets the next
     * batch, so that it times out if it never grants more.
     */
    boolean isBacklogged() {
        return lagTarget != null
                && isHealthyMember()
                && subscription != null
                && subscription.getSession().getScheduler().isLiveCreditExhausted();
    }

    boolean isKeepingUp() {
        return keepingUp;
    }

    void attachSubscription(Subscription newSubscription) {
        subscription = newSubscription;
    }

    void detachSubscription(Subscription oldSubscription) {
        if (oldSubscription.equals(subscription)) {
            detachedContactMs = oldSubscription.getSession().getLastContactMs();
            subscription = null;
        }
    }

    void recordLeaderEnd(PartitionLog log, long nowMs) {
        if (lagTarget == null) {
            lagTarget = log.getEndPosition();
            lagTargetMs = nowMs;
        }
    }

    void recordDurablePosition(LogPosition position, LogPosition leaderEnd, long nowMs) {
        if (position.compareTo(durablePosition) > 0) {
            durablePosition = position;
        }
        if (lagTarget != null && durablePosition.compareTo(lagTarget) >= 0) {
            keepingUp = nowMs - lagTargetMs <= KEEPING_UP_MS;
            lagTarget = durablePosition.equals(leaderEnd) ? null : leaderEnd;
            lagTargetMs = nowMs;
        }
    }

    long getSilenceMs(long nowMs) {
        return nowMs
                - (subscription == null
                        ? detachedContactMs
                        : subscription.getSession().getLastContactMs());
    }

    /**
     * Returns whether the follower is silent or too far behind. One that promptly syncs what it receives is only limiting
     * the rate, as under overload, and gets longer: without it the leader would accept still more. If {@code
     * leaderOverloaded}, any sync within {@code timeoutMs} counts as prompt, because the leader's own disk is saturated too.
     */
    boolean isStalled(long nowMs, long timeoutMs, boolean leaderOverloaded) {
        long lagMs = lagTarget == null ? 0 : nowMs - lagTargetMs;
        boolean syncing = subscription != null
                && subscription.getSession().getUnacknowledgedMs(nowMs)
                        <= (leaderOverloaded ? timeoutMs : timeoutMs / 2);
        return getSilenceMs(nowMs) > timeoutMs
                || lagMs > (syncing ? BACKPRESSURE_TIMEOUT_FACTOR * timeoutMs : timeoutMs);
    }

    /** Keeps a follower that stalled as a member out of the ISR for a while, because each stall delays commits. */
    void delayRejoin(long untilMs) {
        rejoinMs = untilMs;
        keepingUp = false;
    }

    boolean mayRejoin(long nowMs) {
        return nowMs >= rejoinMs
                && subscription != null
                && subscription.getSession().isReadyToJoin(nowMs);
    }

    boolean isDiskFull() {
        return subscription != null && subscription.isBlockedByFullDisk();
    }
}
