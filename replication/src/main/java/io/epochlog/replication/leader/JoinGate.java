package io.epochlog.replication.leader;

/**
 * Keeps the follower of a new session out of all ISRs until it keeps up with the whole session. A restarted broker has
 * some partitions complete at once, while its disk and its cold JVM are busy with the others. Commits that waited for it
 * then would delay every producer, because responses leave a connection in order.
 */
final class JoinGate {
    private static final long MAX_ACKNOWLEDGEMENT_MS = 50;
    private static final long STEADY_PERIOD_MS = 500;

    /** A long rebuild or a slow follower must not leave complete replicas outside the ISR. */
    private static final long MAX_CLOSED_MS = 10_000;

    /** A report comes on each tick, but a cold follower's ticks can be late by almost the stall timeout. */
    private static final long WARM_UP_REPORT_EXPIRY_MS = 1_000;

    private long deadlineMs;
    private long openMs;

    JoinGate(long nowMs) {
        deadlineMs = nowMs + MAX_CLOSED_MS;
        openMs = nowMs + STEADY_PERIOD_MS;
    }

    void recordTick(long nowMs, long unacknowledgedMs, boolean catchingUp) {
        if (!isOpen(nowMs) && (catchingUp || unacknowledgedMs > MAX_ACKNOWLEDGEMENT_MS)) {
            openMs = Math.clamp(nowMs + STEADY_PERIOD_MS, openMs, deadlineMs);
        }
    }

    /** Notes that the follower is in its {@code WarmUpPeriod}, which has its own limit. */
    void recordWarmUp(long nowMs) {
        openMs = Math.max(openMs, nowMs + WARM_UP_REPORT_EXPIRY_MS);
        deadlineMs = Math.max(deadlineMs, openMs);
    }

    boolean isOpen(long nowMs) {
        return nowMs >= openMs;
    }
}
