package io.epochlog.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollPacerTest {
    private static final long INTERVAL_NANOS = 500_000;

    private long nowNanos;

    /** Returns the longest sleep in the second half of a second with {@code eventsPerSecond}. */
    private long simulateSecond(PollPacer pacer, int eventsPerSecond) {
        long gapNanos = 1_000_000_000L / eventsPerSecond;
        long endNanos = nowNanos + 1_000_000_000;
        long longestSleepNanos = 0;
        for (long sleepNanos = 0; nowNanos < endNanos; ) {
            nowNanos += sleepNanos + gapNanos;
            sleepNanos = pacer.computeSleepNanos(nowNanos, (int) (1 + sleepNanos / gapNanos));
            longestSleepNanos = endNanos - nowNanos < 500_000_000 ? Math.max(longestSleepNanos, sleepNanos) : 0;
        }
        return longestSleepNanos;
    }

    @Test
    void sleepsOnlyUnderLoad() {
        PollPacer pacer = new PollPacer(INTERVAL_NANOS);

        assertThat(simulateSecond(pacer, 2_000)).isZero();
        assertThat(simulateSecond(pacer, 50_000)).isBetween(INTERVAL_NANOS / 2, INTERVAL_NANOS);
        assertThat(simulateSecond(pacer, 2_000)).isZero();
        assertThat(simulateSecond(new PollPacer(0), 50_000)).isZero();
    }
}
