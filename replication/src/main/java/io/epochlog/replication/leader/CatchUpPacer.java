package io.epochlog.replication.leader;

import io.epochlog.runtime.TokenBucket;
import io.epochlog.runtime.node.NodeRuntime;

/**
 * Limits what a saturated leader sends to one follower that catches up. A follower that returns from a freeze or a slow disk
 * can take hundreds of MB/s, and reading them would stall the clients of a leader with one core. Confined to the state thread.
 */
final class CatchUpPacer {
    /** Partitions complete one after another, so this only has to exceed the write rate of a single one. */
    private static final long INITIAL_BYTES_PER_SECOND = 40_000_000;

    /** The rate grows by its initial value in this time, so that it also overtakes the hottest partition. */
    private static final long GROWTH_INTERVAL_MS = 20_000;

    /** The limit itself can end the saturation, so it stays in force for this long. */
    private static final long SATURATION_EXPIRY_MS = 3_000;

    private final NodeRuntime runtime;
    private final TokenBucket bucket;
    private long limitStartMs;
    private long limitEndMs = Long.MIN_VALUE;

    /** {@code retryTask} runs some time after a transfer was refused. */
    CatchUpPacer(NodeRuntime runtime, Runnable retryTask) {
        this.runtime = runtime;
        bucket = new TokenBucket(runtime.loop(), this::computeBytesPerSecond, retryTask);
    }

    /** Returns whether a transfer may start now. */
    boolean requestTransfer() {
        long nowMs = runtime.loop().getMonotonicMs();
        if (runtime.cpuSaturation().isSaturated() || runtime.batchingDelay().isAtMaximum()) {
            limitStartMs = nowMs < limitEndMs ? limitStartMs : nowMs;
            limitEndMs = nowMs + SATURATION_EXPIRY_MS;
        }
        return nowMs >= limitEndMs || bucket.requestTransfer();
    }

    void recordTransfer(int sizeBytes) {
        if (runtime.loop().getMonotonicMs() < limitEndMs) {
            bucket.chargeBytes(sizeBytes);
        }
    }

    private long computeBytesPerSecond() {
        long limitedMs = runtime.loop().getMonotonicMs() - limitStartMs;
        return INITIAL_BYTES_PER_SECOND + INITIAL_BYTES_PER_SECOND / GROWTH_INTERVAL_MS * limitedMs;
    }
}
