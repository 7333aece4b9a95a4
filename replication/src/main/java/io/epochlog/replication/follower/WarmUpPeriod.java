package io.epochlog.replication.follower;

/**
 * The time from the start of an incarnation until the broker first has spare CPU time. Its JVM compiles the replication path
 * meanwhile, with the real traffic, and commits that waited for it would take hundreds of milliseconds.
 */
final class WarmUpPeriod {
    private static final long MIN_UNSATURATED_MS = 1_000;

    /** A broker that never has spare CPU time must not leave its partitions with one replica fewer for good. */
    private static final long MAX_DURATION_MS = 45_000;

    private final long deadlineMs;
    private long lastSaturationMs;
    private boolean saturationSeen;
    private boolean ended;

    WarmUpPeriod(long nowMs) {
        deadlineMs = nowMs + MAX_DURATION_MS;
        lastSaturationMs = nowMs;
    }

    void recordTick(long nowMs, boolean saturated) {
        if (saturated) {
            saturationSeen = true;
            lastSaturationMs = nowMs;
        }
        ended |= nowMs >= Math.min(deadlineMs, lastSaturationMs + MIN_UNSATURATED_MS);
    }

    boolean isInProgress() {
        return saturationSeen && !ended;
    }
}
