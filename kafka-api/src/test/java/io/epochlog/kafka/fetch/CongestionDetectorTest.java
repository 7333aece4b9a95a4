package io.epochlog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.BatchingDelay;
import io.epochlog.testkit.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CongestionDetectorTest {
    private final Simulation simulation = new Simulation(1);
    private final BatchingDelay delay = new BatchingDelay();
    private final CongestionDetector detector =
            new CongestionDetector(simulation.getNode(1).start().loop(), delay);

    @ParameterizedTest
    @CsvSource({
        // responses per second, percentage that is queued, their queueing delay, expected batching delay
        "20000, 100, 8, 36",
        "20000, 100, 100, 60",
        "20000, 100, 4, 0",
        "20000, 40, 100, 0",
        "3000, 100, 20, 0",
        "2000, 100, 70, 60",
        "600, 100, 200, 60",
        "400, 100, 5000, 0"
    })
    void queuesInTheNetworkRaiseTheDelayOfABrokerWithSpareCpuTime(
            int responseRate, int queuedPercent, long queueingDelayMs, long expectedDelayMs) {
        delay.setMaxDelayMs(60);
        runTraffic(responseRate, queuedPercent, queueingDelayMs);
        assertThat(delay.getFetchDelayMs()).isEqualTo(expectedDelayMs);
        assertThat(delay.isAtMaximum()).isFalse();

        runTraffic(responseRate, 0, 0);
        assertThat(delay.getFetchDelayMs()).isZero();
    }

    private void runTraffic(int responseRate, int queuedPercent, long queueingDelayMs) {
        for (int window = 0; window < 100; window++) {
            for (int index = 0; index < responseRate / 10; index++) {
                detector.recordQueueingDelay(index % 100 < queuedPercent ? queueingDelayMs : 0);
            }
            delay.addExcessCpuNanos(-30_000_000);
            simulation.runForMs(100);
        }
    }
}
