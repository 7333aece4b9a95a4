package io.epochlog.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The one delay with which a busy broker trades latency for CPU time. Every batching interval is a fraction of it. An
 * integral controller keeps it at zero until the busiest loop thread exceeds its target utilization, so a quiet broker
 * waits for nothing. Updated on the state thread; any thread may read the intervals.
 */
public final class BatchingDelay {
    /** Nanoseconds of delay per nanosecond of CPU time above the target. */
    private static final double INTEGRAL_GAIN = 0.25;

    private static final int POLL_INTERVALS_PER_DELAY = 24;

    /** A commit costs a broker about 0.5 ms of CPU time whatever its size, as much as a dozen Fetch responses. */
    private static final int POLL_INTERVALS_PER_COMMIT = 4;

    /** Intervals are multiples of this, so that timers which are aligned to them keep sharing their wake-ups. */
    private static final long INTERVAL_STEP_NANOS = 250_000;

    private volatile long delayNanos;
    private long maxDelayNanos;
    private boolean networkCongested;

    /** Returns how long after its arrival a record may wait for others to share a Fetch response. */
    public long getFetchDelayMs() {
        return delayNanos / 1_000_000;
    }

    /**
     * Returns how long a record may still wait after a commit that took {@code commitLatencyMs}. On a congested network
     * commits are slow, and must not cancel the whole delay.
     */
    public long computeRemainingFetchDelayMs(long commitLatencyMs) {
        long delayMs = getFetchDelayMs();
        return Math.max(delayMs - commitLatencyMs, networkCongested ? delayMs / 2 : 0);
    }

    /** Returns how long after its arrival a Produce request may wait for others to share a socket write. */
    public long getAcknowledgementDelayMs() {
        return getFetchDelayMs() * 3 / 4;
    }

    /** Returns the period of WAL writes and of sends to followers. With 0, they start at once. */
    public long getCommitIntervalNanos() {
        return POLL_INTERVALS_PER_COMMIT * getPollIntervalNanos();
    }

    /** Returns the commit interval, but at most twice {@code configuredNanos}, as the keys that configure it specify. */
    public long getCommitIntervalNanos(long configuredNanos) {
        return Math.min(getCommitIntervalNanos(), 2 * configuredNanos);
    }

    /** Returns the period at which a loop without work polls its sockets. With 0, each event wakes it. */
    public long getPollIntervalNanos() {
        return delayNanos / POLL_INTERVALS_PER_DELAY / INTERVAL_STEP_NANOS * INTERVAL_STEP_NANOS;
    }

    /** Returns whether even the longest delay leaves the utilization above its target. */
    public boolean isAtMaximum() {
        return maxDelayNanos > 0 && delayNanos == maxDelayNanos;
    }

    /** Sets the upper bound, which is 0 until then. */
    public void setMaxDelayMs(long maxDelayMs) {
        maxDelayNanos = TimeUnit.MILLISECONDS.toNanos(maxDelayMs);
    }

    /**
     * Queues in the network lower the request rate and with it the utilization. A shorter delay would then add packets to
     * those queues, so the delay does not shrink while {@code congested}.
     */
    public void setNetworkCongested(boolean congested) {
        networkCongested = congested;
    }

    /** Integrates the CPU time that the busiest thread has used above its target (negative: below) since the last call. */
    public void addExcessCpuNanos(long excessCpuNanos) {
        if (excessCpuNanos > 0 || !networkCongested) {
            delayNanos = Math.clamp(delayNanos + (long) (INTEGRAL_GAIN * excessCpuNanos), 0, maxDelayNanos);
        }
    }
}
