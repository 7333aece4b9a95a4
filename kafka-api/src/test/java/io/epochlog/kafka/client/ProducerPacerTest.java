package io.epochlog.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** One connection that sends a premature request of 5 KB each millisecond, unless it is throttled. */
class ProducerPacerTest {
    private static final int REQUEST_BYTES = 5_000;
    private static final long WALL_CLOCK_OFFSET_MS = 1_800_000_000_000L;

    private static final LongUnaryOperator EXHAUSTED = pauseMs -> 10 * REQUEST_BYTES * pauseMs;
    private static final LongUnaryOperator WITHOUT_LINGER = pauseMs -> REQUEST_BYTES * pauseMs;
    private static final LongUnaryOperator FULL_BATCHES = _ -> 5 * REQUEST_BYTES;

    private final ProducerPacer pacer = new ProducerPacer("producer-1", 0);
    private long nowMs;
    private long latencyMs = 2;
    private long maxPauseMs;
    private boolean saturated;

    @Test
    void pacesExhaustedProducerWithinAWindowAndNearlyAlways() {
        assertThat(measurePausedShare(200, EXHAUSTED)).isPositive();
        assertThat(measurePausedShare(60_000, EXHAUSTED)).isGreaterThan(0.95);
        assertThat(maxPauseMs).isLessThan(40);
    }

    @Test
    void probesProducerWithoutLingerRarely() {
        measurePausedShare(30_000, WITHOUT_LINGER);
        assertThat(measurePausedShare(600_000, WITHOUT_LINGER)).isBetween(0.0005, 0.005);
    }

    @Test
    void saturatedBrokerPacesProducerWithoutLingerUntilItHasCapacity() {
        saturated = true;
        assertThat(measurePausedShare(60_000, WITHOUT_LINGER)).isGreaterThan(0.95);
        saturated = false;
        measurePausedShare(13_000, WITHOUT_LINGER);
        assertThat(measurePausedShare(60_000, WITHOUT_LINGER)).isLessThan(0.02);
    }

    @Test
    void saturatedBrokerDoesNotPaceBatchesThatCannotGrow() {
        saturated = true;
        assertThat(measurePausedShare(60_000, FULL_BATCHES)).isLessThan(0.02);
    }

    @Test
    void cycleOutlastsSlowCommits() {
        latencyMs = 50;
        assertThat(measurePausedShare(10_000, EXHAUSTED)).isGreaterThan(0.9);
        assertThat(maxPauseMs).isBetween(100L, 136L);
    }

    @Test
    void detectsExhaustionFromFewRequestsPerSlowCommit() {
        for (; nowMs < 400; nowMs += 100) {
            assertThat(pacer.computeThrottleTimeMs(100, nowMs, nowMs)).isZero();
            for (int count = 0; count < 3; count++) {
                assertThat(pacer.recordRequest(REQUEST_BYTES, true, false, nowMs, nowMs))
                        .isTrue();
            }
            if (pacer.isProducerExhausted(nowMs)) {
                break;
            }
        }
        assertThat(nowMs).isEqualTo(200);
        assertThat(pacer.computeThrottleTimeMs(100, nowMs, nowMs)).isPositive();
    }

    @Test
    void pacingEndsOnceCommitsAreFastAndRequestsLinger() {
        latencyMs = 50;
        measurePausedShare(10_000, EXHAUSTED);
        long backlogEndMs = nowMs;
        while (pacer.recordRequest(100 * REQUEST_BYTES, false, false, nowMs, nowMs)) {
            nowMs += Math.max(5, pacer.computeThrottleTimeMs(2, nowMs, nowMs));
            assertThat(nowMs - backlogEndMs).isLessThan(15_000);
        }
        assertThat(pacer.isProducerExhausted(nowMs)).isFalse();
    }

    @Test
    void brokersWithOtherMonotonicClocksEndTheirPausesTogether() {
        measurePausedShare(500, EXHAUSTED);
        ProducerPacer other = new ProducerPacer("producer-1", 70_000);
        for (long timeMs = 70_000; timeMs < 70_150; timeMs++) {
            other.recordRequest(REQUEST_BYTES, true, false, timeMs, WALL_CLOCK_OFFSET_MS);
        }
        long wallClockMs = WALL_CLOCK_OFFSET_MS + nowMs;
        assertThat(other.computeThrottleTimeMs(2, 70_150, wallClockMs))
                .isPositive()
                .isEqualTo(pacer.computeThrottleTimeMs(2, nowMs, wallClockMs));
    }

    @Test
    void burstsThatLingerAreNotPacedAndExpireThePacer() {
        for (; nowMs < 128; nowMs += 4) {
            assertThat(pacer.recordRequest(REQUEST_BYTES, true, true, nowMs, nowMs))
                    .isTrue();
        }
        assertThat(pacer.recordRequest(REQUEST_BYTES, true, true, nowMs, nowMs)).isFalse();
        assertThat(pacer.computeThrottleTimeMs(2, nowMs, nowMs)).isZero();
    }

    @Test
    void onlySeveralSmallBatchesOfOneInstantArePremature() {
        assertThat(ProducerPacer.isPremature(3, 3_000, 1)).isTrue();
        assertThat(ProducerPacer.isPremature(2, 2_000, 0)).isFalse();
        assertThat(ProducerPacer.isPremature(3, 3_000, 2)).isFalse();
        assertThat(ProducerPacer.isPremature(3, 3 * 16_000, 0)).isFalse();
    }

    /** {@code bytesAfterPause} gives the size of the request that follows a pause. */
    private double measurePausedShare(long durationMs, LongUnaryOperator bytesAfterPause) {
        long startMs = nowMs;
        long pausedMs = 0;
        while (nowMs < startMs + durationMs) {
            int pauseMs = pacer.computeThrottleTimeMs(latencyMs, nowMs, WALL_CLOCK_OFFSET_MS + nowMs);
            pausedMs += pauseMs;
            maxPauseMs = Math.max(maxPauseMs, pauseMs);
            nowMs += Math.max(1, pauseMs);
            int sizeBytes = pauseMs == 0 ? REQUEST_BYTES : (int) bytesAfterPause.applyAsLong(pauseMs);
            assertThat(pacer.recordRequest(sizeBytes, pauseMs == 0, saturated, nowMs, WALL_CLOCK_OFFSET_MS + nowMs))
                    .isTrue();
        }
        return (double) pausedMs / (double) (nowMs - startMs);
    }
}
