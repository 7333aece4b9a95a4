package io.epochlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.ActiveClock;
import io.epochlog.runtime.EventLoop;
import org.junit.jupiter.api.Test;

class ActiveClockTest {
    private static final long TICK_INTERVAL_MS = 100;

    @Test
    void countsPauseAsTwoTicks() {
        Simulation simulation = new Simulation(1);
        EventLoop loop = simulation.getNode(1).start().loop();
        ActiveClock clock = new ActiveClock(loop, TICK_INTERVAL_MS);
        simulation.runForMs(TICK_INTERVAL_MS);
        assertThat(clock.recordTick()).isEqualTo(TICK_INTERVAL_MS);
        simulation.runForMs(30);
        assertThat(clock.getActiveMs()).isEqualTo(130);

        simulation.runForMs(4_970);
        assertThat(clock.getActiveMs()).isEqualTo(300);
        assertThat(clock.recordTick()).isEqualTo(5_000);
        simulation.runForMs(30);
        assertThat(clock.getActiveMs()).isEqualTo(330);
    }
}
