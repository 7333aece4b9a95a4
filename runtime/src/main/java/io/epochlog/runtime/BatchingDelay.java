package io.epochlog.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The one delay with which a busy broker trades latency for CPU time. Every batching interval is a fraction of it. An
 * integral controller keeps it at zero until the busiest loop thread exceeds its target utilization or the network has queues,
 * so a quiet broker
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

    /** From this delay on, the poll interval is constant, and divides the {@link CommitCycle}. */
    private static final long MIN_CYCLIC_DELAY_MS = 24;

    private static final long CYCLIC_POLL_INTERVAL_NANOS = 2_000_000;

    /** The minimum commit interval grows by 1 ms for each this many sparse reads a second. */
    private static final long SPARSE_READ_RATE_PER_MS = 2000;

    private static final long MAX_SPARSE_COMMIT_INTERVAL_MS = 2;

    /** From this delay on, background transfers get only their minimum rate. It leaves the p99 room for their cost. */
    private static final long BACKGROUND_YIELD_DELAY_MS = 20;

    private volatile long delayNanos;
    private volatile long minCommitIntervalNanos;
    private long cpuDelayNanos;
    private long networkDelayNanos;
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

    /** Returns for how long other responses may overtake those to a producer that does not wait for them. */
    public long getMaxLowPriorityWaitMs() {
        return 4 * getFetchDelayMs();
    }

    /** Returns the period of WAL writes and of sends to followers. With 0, they start at once. */
    public long getCommitIntervalNanos() {
        return Math.max(minCommitIntervalNanos, POLL_INTERVALS_PER_COMMIT * computeProportionalPollNanos());
    }

    /** Returns the commit interval, but at most twice {@code configuredNanos}, as the keys that configure it specify. */
    public long getCommitIntervalNanos(long configuredNanos) {
        return Math.min(getCommitIntervalNanos(), 2 * configuredNanos);
    }

    /** Returns the period at which a loop without work polls its sockets. With 0, each event wakes it. */
    public long getPollIntervalNanos() {
        return getFetchDelayMs() >= MIN_CYCLIC_DELAY_MS ? CYCLIC_POLL_INTERVAL_NANOS : computeProportionalPollNanos();
    }

    /**
     * Returns the rate limit of a transfer that no live client waits for. It is inversely proportional to the delay, so the
     * transfer gets the CPU time below the target utilization, but at least {@code minBytesPerSecond}.
     */
    public long scaleBackgroundRate(long minBytesPerSecond) {
        return minBytesPerSecond
                * BACKGROUND_YIELD_DELAY_MS
                / Math.clamp(getFetchDelayMs(), 1, BACKGROUND_YIELD_DELAY_MS);
    }

    /** Returns whether even the longest delay leaves the utilization above its target. */
    public boolean isAtMaximum() {
        return maxDelayNanos > 0 && cpuDelayNanos == maxDelayNanos;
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

    public boolean isNetworkCongested() {
        return networkCongested;
    }

    /** Changes the delay that queues in the network call for. It applies also while the broker has CPU time to spare. */
    public void addNetworkDelayMs(long deltaMs) {
        networkDelayNanos = Math.clamp(networkDelayNanos + TimeUnit.MILLISECONDS.toNanos(deltaMs), 0, maxDelayNanos);
        delayNanos = Math.max(cpuDelayNanos, networkDelayNanos);
    }

    /**
     * Takes the rate of reads from connections that had been silent for several commit intervals. With many such clients,
     * a sync and a replication round trip for each request would take a third of the broker's CPU time. Producers that wait
     * for each response send more often, so they keep their immediate commits while they are the only load.
     */
    public void setSparseReadRate(long readsPerSecond) {
        minCommitIntervalNanos = TimeUnit.MILLISECONDS.toNanos(
                Math.min(readsPerSecond / SPARSE_READ_RATE_PER_MS, MAX_SPARSE_COMMIT_INTERVAL_MS));
    }

    /** Integrates the CPU time that the busiest thread has used above its target (negative: below) since the last call. */
    public void addExcessCpuNanos(long excessCpuNanos) {
        if (excessCpuNanos > 0 || !networkCongested) {
            cpuDelayNanos = Math.clamp(cpuDelayNanos + (long) (INTEGRAL_GAIN * excessCpuNanos), 0, maxDelayNanos);
            delayNanos = Math.max(cpuDelayNanos, networkDelayNanos);
        }
    }

    private long computeProportionalPollNanos() {
        return delayNanos / POLL_INTERVALS_PER_DELAY / INTERVAL_STEP_NANOS * INTERVAL_STEP_NANOS;
    }
}
