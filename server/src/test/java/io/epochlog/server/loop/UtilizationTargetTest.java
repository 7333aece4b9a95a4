package io.epochlog.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.BatchingDelay;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UtilizationTargetTest {
    private static final long SAMPLE_NANOS = 50_000_000;
    private static final long MAX_DELAY_MS = 60;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "quiet broker,                 1, 20,  0,  30, false,  0, 100",
        "quiet broker with a scrub,    1, 30, 30, 100, false,  0, 100",
        "one core below its target,    1, 60,  5,  68, false,  0, 100",
        "core shared with a flush,     1, 50,  0, 100, false, 60, 100",
        "two cores below their target, 2, 75,  0, 130, false,  0, 100",
        "saturated loop on four cores, 4, 90,  0, 120, false, 60, 100",
        "cores shared with a process,  3, 37, 46,  77, false, 60, 200",
        "quiet broker on shared cores, 3, 15, 30,  30, false,  0, 100",
        "large requests,               2, 95,  5, 190, true,   0, 100"
    })
    void delayConvergesFromEitherBound(
            String description,
            int coreCount,
            int loopPercent,
            int runQueuePercent,
            int processPercent,
            boolean readsLarge,
            long expectedDelayMs,
            int sampleCount) {
        for (long initialExcessNanos : new long[] {0, 1_000 * SAMPLE_NANOS}) {
            BatchingDelay delay = new BatchingDelay();
            delay.setMaxDelayMs(MAX_DELAY_MS);
            delay.addExcessCpuNanos(initialExcessNanos);
            UtilizationTarget target = new UtilizationTarget(coreCount);
            for (int count = 0; count < sampleCount; count++) {
                delay.addExcessCpuNanos(target.computeExcessNanos(
                        SAMPLE_NANOS,
                        SAMPLE_NANOS * loopPercent / 100,
                        SAMPLE_NANOS * (loopPercent + runQueuePercent) / 100,
                        SAMPLE_NANOS * processPercent / 100,
                        readsLarge));
            }
            assertThat(delay.getFetchDelayMs()).as(description).isEqualTo(expectedDelayMs);
        }
    }
}
