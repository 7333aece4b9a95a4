package io.epochlog.replication.leader;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.ActiveClock;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one follower incarnation. Times are on the {@link ActiveClock}. */
final class FollowerProgress {
    /** A follower that makes the log end durable within this time keeps up. */
    private static final long KEEPING_UP_MS = 250;

    /** A slower follower keeps up once it has been as fast as a member must be for this long. */
    private static final long STEADY_PERIOD_MS = 5_000;

    static final int BACKPRESSURE_TIMEOUT_FACTOR = 3;
    private static final long NO_LAG_TARGET = -1;

    private final BrokerIncarnation identity;
    private final int leaderEpoch;
    private final long stallTimeoutMs;
    private @Nullable Subscription subscription;
    private long detachedContactMs;
    private int durableEpoch = LogPosition.EMPTY.epoch();
    private long durableOffset;

    /** The leader's log end at {@link #lagTargetMs}, if the follower has not reached it yet. */
    private long lagTargetOffset = NO_LAG_TARGET;

    private long lagTargetMs;
    private long lastProgressMs;
    private boolean keepingUp;
    private long steadySinceMs = Long.MAX_VALUE;
    private long rejoinMs;

    /** Whether the metadata lists it in the ISR. */
    boolean recorded;

    /** Whether the pending proposal lists it. */
    boolean proposed;

    /** Whether the high watermark waits for it, so that it can reach the high watermark of a busy partition. */
    boolean joining;

    /** Whether it was live and not stalled at the last review. */
    boolean healthy;

    /** Whether the last review kept it out of the ISR because it is slow. It keeps replicating. */
    boolean excluded;

    /** Whether its disk is full, and has taken a transaction marker. Being caught up then admits no further batches into its reserve. */
    boolean usesDiskReserve;

    FollowerProgress(BrokerIncarnation identity, int leaderEpoch, long stallTimeoutMs, long nowMs) {
        this.stallTimeoutMs = stallTimeoutMs;
        this.leaderEpoch = leaderEpoch;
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
        return new LogPosition(durableEpoch, durableOffset);
    }

    boolean isHealthyMember() {
        return recorded && healthy;
    }

    /** R5: whether a commit needs this follower. */
    boolean isRequired() {
        return recorded || proposed || joining;
    }

    boolean isBehind() {
        return lagTargetOffset != NO_LAG_TARGET;
    }

    /** Returns for how long the follower has been behind one log end. */
    long getLagMs(long nowMs) {
        return isBehind() ? nowMs - lagTargetMs : 0;
    }

    /** Returns for how long the follower has been behind without making anything durable, or 0 while a transfer or its full disk explains that. */
    long getUnexplainedStallMs(long nowMs) {
        return !isBehind() || isReceiving(nowMs) || isDiskFull() ? 0 : nowMs - Math.max(lagTargetMs, lastProgressMs);
    }

    /**
     * Returns whether appends should wait for this member's credit. One that holds the whole log always gets the next
     * batch, so that it times out if it never grants more.
     */
    boolean isBacklogged() {
        return isBehind()
                && isHealthyMember()
                && subscription != null
                && subscription.getSession().getScheduler().isLiveCreditExhausted();
    }

    boolean isKeepingUp(long nowMs) {
        return keepingUp || (nowMs - STEADY_PERIOD_MS >= steadySinceMs && getLagMs(nowMs) <= stallTimeoutMs);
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

    /** Requires that the leader's epoch has started. */
    void recordLeaderEnd(long leaderEndOffset, long nowMs) {
        if (!isBehind()) {
            lagTargetOffset = leaderEndOffset;
            lagTargetMs = nowMs;
        }
    }

    void recordDurablePosition(int epoch, long offset, long leaderEndOffset, long nowMs) {
        if (epoch > durableEpoch || (epoch == durableEpoch && offset > durableOffset)) {
            durableEpoch = epoch;
            durableOffset = offset;
            lastProgressMs = nowMs;
        }
        if (isBehind() && durableEpoch == leaderEpoch && durableOffset >= lagTargetOffset) {
            keepingUp = nowMs - lagTargetMs <= KEEPING_UP_MS;
            steadySinceMs = nowMs - lagTargetMs <= stallTimeoutMs ? Math.min(steadySinceMs, nowMs) : Long.MAX_VALUE;
            lagTargetOffset = durableOffset == leaderEndOffset ? NO_LAG_TARGET : leaderEndOffset;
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
     * the rate, as under overload, and gets longer: without it the leader would accept still more. A sync within
     * {@code syncTimeoutMs} counts as prompt.
     */
    boolean isStalled(long nowMs, long timeoutMs, long syncTimeoutMs) {
        long lagMs = getLagMs(nowMs);
        boolean syncing = subscription != null && subscription.getSession().getUnacknowledgedMs(nowMs) <= syncTimeoutMs;
        return getSilenceMs(nowMs) > timeoutMs
                || lagMs > (syncing ? BACKPRESSURE_TIMEOUT_FACTOR * timeoutMs : timeoutMs);
    }

    /** Returns whether the link is still delivering something large to the follower. */
    boolean isReceiving(long nowMs) {
        return subscription != null && subscription.getSession().isReceiving(nowMs);
    }

    boolean isSaturated(long nowMs) {
        return subscription != null && subscription.getSession().isSaturated(nowMs);
    }

    /** Keeps a follower that stalled as a member out of the ISR for a while, because each stall delays commits. */
    void delayRejoin(long untilMs) {
        rejoinMs = untilMs;
        keepingUp = false;
        steadySinceMs = Long.MAX_VALUE;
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
