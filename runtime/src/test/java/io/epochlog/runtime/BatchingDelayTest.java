package io.epochlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchingDelayTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final BatchingDelay delay = new BatchingDelay();

    @BeforeEach
    void saturateThread() {
        delay.setMaxDelayMs(48);
        delay.addExcessCpuNanos(60 * SECOND_NANOS);
    }

    @Test
    void staysWithinMaximumAndReturnsToZeroWithoutWindup() {
        assertThat(delay.getFetchDelayMs()).isEqualTo(48);
        assertThat(delay.getCommitIntervalNanos()).isPositive();
        delay.addExcessCpuNanos(-SECOND_NANOS / 2);
        assertThat(List.of(
                        delay.getFetchDelayMs(),
                        delay.getAcknowledgementDelayMs(),
                        delay.getCommitIntervalNanos(),
                        delay.getPollIntervalNanos()))
                .containsOnly(0L);
    }

    @Test
    void manySparseClientsShareCommitsButNoResponseIsDelayed() {
        delay.addExcessCpuNanos(-SECOND_NANOS);
        delay.setSparseReadRate(50_000);
        assertThat(delay.getCommitIntervalNanos()).isEqualTo(2_000_000);
        assertThat(List.of(delay.getFetchDelayMs(), delay.getPollIntervalNanos(), delay.getCommitIntervalNanos(0)))
                .containsOnly(0L);
        delay.setSparseReadRate(1_000);
        assertThat(delay.getCommitIntervalNanos()).isZero();
    }

    @Test
    void slowCommitUsesUpTheDelayUnlessNetworkIsCongested() {
        assertThat(delay.computeRemainingFetchDelayMs(8)).isEqualTo(40);
        assertThat(delay.computeRemainingFetchDelayMs(100)).isZero();
        delay.setNetworkCongested(true);
        assertThat(delay.computeRemainingFetchDelayMs(100)).isEqualTo(24);
    }

    @Test
    void doesNotShrinkWhileNetworkIsCongested() {
        delay.setNetworkCongested(true);
        delay.addExcessCpuNanos(-SECOND_NANOS);
        assertThat(delay.getFetchDelayMs()).isEqualTo(48);
        delay.setNetworkCongested(false);
        delay.addExcessCpuNanos(-SECOND_NANOS);
        assertThat(delay.getFetchDelayMs()).isZero();
    }

    @Test
    void pollIntervalDividesTheCommitCycle() {
        for (int delayMs = 24; delayMs <= 200; delayMs++) {
            delay.setMaxDelayMs(delayMs);
            delay.addExcessCpuNanos(SECOND_NANOS);
            assertThat(8_000_000 % delay.getPollIntervalNanos()).isZero();
        }
    }
}
