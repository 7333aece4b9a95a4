package io.epochlog.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.Simulation;
import org.junit.jupiter.api.Test;

class CatchUpPacerTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.getNode(0).start();
    private final CatchUpPacer pacer = new CatchUpPacer(runtime, () -> {});

    @Test
    void limitsOnlyASaturatedLeaderAndRaisesTheLimitOverTime() {
        assertThat(measureMegabytesPerSecond(1)).isEqualTo(1_000);

        runtime.cpuSaturation().recordSample(SECOND_NANOS, SECOND_NANOS);
        assertThat(measureMegabytesPerSecond(1)).isBetween(40, 43);
        assertThat(measureMegabytesPerSecond(38)).isBetween(78, 82);

        runtime.cpuSaturation().recordSample(SECOND_NANOS, 0);
        assertThat(measureMegabytesPerSecond(3)).isBetween(118, 125);
        assertThat(measureMegabytesPerSecond(1)).isEqualTo(1_000);
    }

    /** Offers 1 MB each millisecond. */
    private int measureMegabytesPerSecond(int durationSeconds) {
        int transferCount = 0;
        for (int step = 0; step < 1_000 * durationSeconds; step++) {
            if (pacer.requestTransfer()) {
                pacer.recordTransfer(1_000_000);
                transferCount++;
            }
            simulation.runForMs(1);
        }
        return transferCount / durationSeconds;
    }
}
