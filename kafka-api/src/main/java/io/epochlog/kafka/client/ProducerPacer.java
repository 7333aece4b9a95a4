package io.epochlog.kafka.client;

import org.jspecify.annotations.Nullable;

/**
 * Restores the batches of a Java producer that has exhausted {@code buffer.memory}. Such a producer sends each batch with its first
 * records, so it stays exhausted, at a fraction of its throughput. A {@code throttle_time_ms} lets all its buffers return and fill.
 *
 * <p>A producer without linger sends the same requests, so pacing starts as a probe. It continues only if it raises the byte rate, or
 * relieves a saturated broker. Pauses end at multiples of the wall clock, so that all brokers pace a producer together
 * (journal/backlog-collapse.md). Confined to the connection's thread.
 *
 * <p>Off unless {@code produce.pacing.enable} is set, because the probes pause healthy producers with {@code linger.ms=0}. Under
 * overload it served a tenth more from exhausted stock producers, and twice as much from light ones. Turn it on where all Java
 * producers linger and their {@code buffer.memory} cannot be raised (the same journal entry).
 */
public final class ProducerPacer {
    /** A request with fewer batches shows nothing about linger. */
    private static final int MIN_BATCH_COUNT = 3;

    private static final long MAX_TIMESTAMP_RANGE_MS = 1;

    /** Half the default {@code batch.size}. Larger batches may be full, and then cannot grow. */
    private static final int MAX_MEAN_BATCH_BYTES = 8 * 1024;

    private static final int MIN_PREMATURE_COUNT = 6;
    private static final int MAX_REQUESTS_PER_PREMATURE = 16;

    /** Less than the default {@code linger.ms}. An application that sends in bursts also fills a request within 1 ms. */
    private static final long MAX_REQUEST_GAP_MS = 3;

    /** The producer is blocked while its buffers are in flight, so a cycle lasts at least twice the commit latency. */
    private static final long MIN_CYCLE_MS = 32;

    private static final long MAX_CYCLE_MS = 256;

    /** The time that the producer needs to fill its buffers after the last response. */
    private static final long MIN_PAUSE_MS = 8;

    /** The length of a window and of a probe. An exhausted producer sends only a few requests per commit. */
    private static final int CYCLES_PER_WINDOW = 4;

    /** From this cycle on, commits are slow, so the producer would be exhausted again at once. Pacing then continues while it gains. */
    private static final long BACKLOG_CYCLE_MS = 128;

    private static final double MIN_RATE_RATIO = 1.25;
    private static final double MIN_SATURATED_RATE_RATIO = 0.6;
    private static final long MIN_PACING_MS = 2_048;
    private static final long MAX_PACING_MS = 8_192;
    private static final long MIN_BACKOFF_MS = 256;
    private static final long MAX_BACKOFF_MS = 65_536;
    private static final int BACKOFF_FACTOR = 4;

    /** A pacer is discarded, and its backoff with it, this long after the last window of premature requests or the last pause. */
    private static final long IDLE_TIMEOUT_MS = 2_000;

    private enum Phase {
        OBSERVING,
        PROBING,
        PACING
    }

    /** Spreads the cycles of different producers. */
    private final int clockOffsetMs;

    private Phase phase = Phase.OBSERVING;
    private long phaseStartMs;
    private long pacingEndMs;
    private long phaseBytes;
    private int requestCount;
    private int prematureCount;
    private long lastRequestMs;
    private long expiryMs;
    private long nextProbeMs;
    private double unpacedBytesPerMs;
    private long cycleMs = MIN_CYCLE_MS;
    private long cycleConfirmationMs;
    private long pacingMs = MIN_PACING_MS;
    private long backoffMs = MIN_BACKOFF_MS;

    public ProducerPacer(@Nullable String clientId, long nowMs) {
        clockOffsetMs = Long.hashCode(String.valueOf(clientId).hashCode() * 0x9E3779B97F4A7C15L);
        startPhase(Phase.OBSERVING, nowMs);
        expiryMs = nowMs;
        nextProbeMs = nowMs;
        lastRequestMs = nowMs;
    }

    /** Returns whether a request's batches were sent without linger. {@code timestampRangeMs} spans their maximum timestamps. */
    public static boolean isPremature(int batchCount, int sizeBytes, long timestampRangeMs) {
        return batchCount >= MIN_BATCH_COUNT
                && timestampRangeMs <= MAX_TIMESTAMP_RANGE_MS
                && sizeBytes / batchCount < MAX_MEAN_BATCH_BYTES;
    }

    /** Takes each Produce request. Returns false once this pacer can be discarded. */
    public boolean recordRequest(int sizeBytes, boolean premature, boolean saturated, long nowMs, long wallClockMs) {
        long elapsedMs = nowMs - phaseStartMs;
        boolean windowEnded = elapsedMs >= CYCLES_PER_WINDOW * cycleMs;
        if (phase == Phase.OBSERVING) {
            boolean exhausted = prematureCount >= MIN_PREMATURE_COUNT
                    && prematureCount * MAX_REQUESTS_PER_PREMATURE >= requestCount
                    && elapsedMs >= CYCLES_PER_WINDOW * MIN_CYCLE_MS;
            if (exhausted) {
                expiryMs = nowMs + IDLE_TIMEOUT_MS;
                unpacedBytesPerMs = computeBytesPerMs(nowMs);
                startPhase(nowMs >= nextProbeMs ? Phase.PROBING : Phase.OBSERVING, nowMs);
            } else if (windowEnded) {
                if (nowMs >= expiryMs) {
                    return false;
                }
                startPhase(Phase.OBSERVING, nowMs);
            }
        } else if (phase == Phase.PROBING ? windowEnded : nowMs >= pacingEndMs) {
            if (phase == Phase.PROBING || cycleMs >= BACKLOG_CYCLE_MS) {
                completeProbe(saturated, nowMs, wallClockMs);
            } else {
                startPhase(Phase.OBSERVING, nowMs);
            }
            expiryMs = nowMs + IDLE_TIMEOUT_MS;
        }
        if (premature
                && nowMs - lastRequestMs <= MAX_REQUEST_GAP_MS
                && ++prematureCount == 1
                && phase == Phase.OBSERVING) {
            // The large requests that follow the last pause are no part of the unpaced rate.
            phaseStartMs = nowMs;
            phaseBytes = 0;
        }
        phaseBytes += sizeBytes;
        requestCount++;
        lastRequestMs = nowMs;
        return true;
    }

    /** Returns the {@code throttle_time_ms} of a response that is sent {@code latencyMs} after its request arrived. */
    public int computeThrottleTimeMs(long latencyMs, long nowMs, long wallClockMs) {
        long requiredMs = Math.clamp(Long.highestOneBit(4 * latencyMs), MIN_CYCLE_MS, MAX_CYCLE_MS);
        if (requiredMs >= cycleMs || nowMs - cycleConfirmationMs >= 2 * cycleMs) {
            cycleMs = Math.max(requiredMs, cycleMs / 2);
            cycleConfirmationMs = nowMs;
        }
        return phase == Phase.OBSERVING ? 0 : (int) computeAlignedDelayMs(wallClockMs, cycleMs, MIN_PAUSE_MS);
    }

    /** Returns whether the producer is paced, or has recently sent a window of premature requests. */
    public boolean isProducerExhausted(long nowMs) {
        return phase != Phase.OBSERVING || nowMs < expiryMs;
    }

    private void completeProbe(boolean saturated, long nowMs, long wallClockMs) {
        if (computeBytesPerMs(nowMs) >= (saturated ? MIN_SATURATED_RATE_RATIO : MIN_RATE_RATIO) * unpacedBytesPerMs) {
            startPhase(Phase.PACING, nowMs);
            pacingEndMs = nowMs + computeAlignedDelayMs(wallClockMs, pacingMs, pacingMs / 2);
            pacingMs = Math.min(2 * pacingMs, MAX_PACING_MS);
            backoffMs = MIN_BACKOFF_MS;
        } else {
            startPhase(Phase.OBSERVING, nowMs);
            nextProbeMs = nowMs + computeAlignedDelayMs(wallClockMs, backoffMs, backoffMs / 2);
            backoffMs = Math.min(BACKOFF_FACTOR * backoffMs, MAX_BACKOFF_MS);
            pacingMs = MIN_PACING_MS;
        }
    }

    private double computeBytesPerMs(long nowMs) {
        return (double) phaseBytes / (double) (nowMs - phaseStartMs);
    }

    private void startPhase(Phase nextPhase, long nowMs) {
        phase = nextPhase;
        phaseStartMs = nowMs;

        phaseBytes = 0;
        requestCount = 0;
        prematureCount = 0;
    }

    /** Returns the time until the first multiple of {@code periodMs} that is at least {@code minDelayMs} away. */
    private long computeAlignedDelayMs(long wallClockMs, long periodMs, long minDelayMs) {
        return minDelayMs + Math.floorMod(-(wallClockMs + clockOffsetMs + minDelayMs), periodMs);
    }
}
