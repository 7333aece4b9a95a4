package io.epochlog.kafka.session;

import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.Metrics;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The rate limit of each heavy connection. It halves while other producers are delayed, and otherwise grows until it has no
 * effect, so a heavy client gets the capacity that the others leave (journal/client-isolation.md). A heavy connection delays the shards of its
 * partitions too, so the shards share their {@link Signals}. Confined to one shard.
 */
final class FloodControl {
    /** With its replication, this takes about 3% of a core. */
    static final long MIN_BYTES_PER_SECOND = 5_000_000;

    /** More than one connection can carry. */
    static final long MAX_BYTES_PER_SECOND = 2_000_000_000;

    private static final long WINDOW_MS = 50;

    /** The limit ends once it protects nobody, as when all producers have become heavy together. */
    private static final long LIGHT_PRODUCER_TIMEOUT_MS = 1_000;

    /** At equilibrium, one window in 35 is congested. */
    private static final double GROWTH_PER_WINDOW = 1.02;

    private static final double MIN_DECREASE_FACTOR = 0.125;
    private static final double MAX_QUEUEING_MS = 30;

    /** Leaves the p99 of consumers room below 100 ms. */
    private static final long MAX_FETCH_DELAY_MS = 40;

    /** Lets the baseline follow a disk or network that has become slower, at 1 ms per second. */
    private static final double BASELINE_DRIFT = 0.001;

    private final BatchingDelay delay;
    private final Signals signals;
    private final Metrics.Counter pauses;
    private double bytesPerSecond = MAX_BYTES_PER_SECOND;

    /** The lowest recent mean latency, which no limit could improve. */
    private double baselineMs = Double.MAX_VALUE;

    private long windowStartMs;
    private long lightRequestMs;
    private long latencySumMs;
    private int latencyCount;
    private long heavyBytes;

    /** When any shard last had a congested window, and a light request. Each writes them once per window. Thread-safe. */
    static final class Signals {
        private final AtomicLong congestionMs = new AtomicLong(Long.MIN_VALUE);
        private final AtomicLong lightRequestMs = new AtomicLong(Long.MIN_VALUE);
    }

    FloodControl(BatchingDelay delay, Signals signals, Metrics metrics, long nowMs) {
        this.signals = signals;
        pauses = metrics.createCounter(
                "kafka_flood_pauses_total",
                "Times that a heavy connection was paused because other clients were delayed");
        this.delay = delay;
        windowStartMs = nowMs;
        lightRequestMs = nowMs;
    }

    /** Takes the duration of a Produce request of a {@link FloodThrottle#isLight light} connection. */
    void recordLatency(long latencyMs, long nowMs) {
        updateLimit(nowMs);
        latencySumMs += latencyMs;
        latencyCount++;
        lightRequestMs = nowMs;
    }

    /** Counts the load of a heavy connection, and returns the limit in bytes per second. */
    long chargeBytes(long costBytes, long nowMs) {
        updateLimit(nowMs);
        heavyBytes += costBytes;
        return (long) bytesPerSecond;
    }

    void countPause() {
        pauses.increment();
    }

    private void updateLimit(long nowMs) {
        long elapsedMs = nowMs - windowStartMs;
        if (elapsedMs < WINDOW_MS) {
            return;
        }
        bytesPerSecond = Math.min(
                MAX_BYTES_PER_SECOND, bytesPerSecond * Math.pow(GROWTH_PER_WINDOW, (double) elapsedMs / WINDOW_MS));
        if (latencyCount > 0) {
            double meanMs = (double) latencySumMs / latencyCount;
            baselineMs = Math.min(meanMs, baselineMs + BASELINE_DRIFT * (double) elapsedMs);
            if (meanMs > baselineMs + MAX_QUEUEING_MS || delay.getFetchDelayMs() > MAX_FETCH_DELAY_MS) {
                signals.congestionMs.accumulateAndGet(nowMs, Math::max);
            }
        }
        if (signals.congestionMs.get() > windowStartMs) {
            // Halving a limit that is far above the actual rate would have no effect for several windows.
            double factor = heavyBytes == 0
                    ? 0.5
                    : Math.clamp(
                            1e3 * (double) heavyBytes / (double) elapsedMs / bytesPerSecond, MIN_DECREASE_FACTOR, 0.5);
            bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond * factor);
        }
        if (nowMs - signals.lightRequestMs.accumulateAndGet(lightRequestMs, Math::max) > LIGHT_PRODUCER_TIMEOUT_MS) {
            bytesPerSecond = MAX_BYTES_PER_SECOND;
        }
        windowStartMs = nowMs;
        latencySumMs = 0;
        latencyCount = 0;
        heavyBytes = 0;
    }
}
