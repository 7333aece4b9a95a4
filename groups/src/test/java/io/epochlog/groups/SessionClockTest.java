package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.common.SessionClock;
import io.epochlog.groups.kafka.GroupScheduler;
import io.epochlog.runtime.EventLoop;
import io.epochlog.testkit.Simulation;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SessionClockTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.getNode(1).start().loop();
    private final SessionClock clock = new SessionClock(loop);
    private final AtomicInteger expiryCount = new AtomicInteger();

    @BeforeEach
    void scheduleTimeout() {
        GroupScheduler scheduler = new GroupScheduler(loop, clock, _ -> expiryCount.incrementAndGet());
        loop.execute(() -> scheduler.schedule("session", 6, TimeUnit.SECONDS, false, () -> null));
    }

    @Test
    void timeoutWaitsForHoldAndForHeartbeatsBehindIt() {
        scheduleHold(2_000, 10_000);

        assertExpiryAt(14_000);
    }

    @Test
    void laterHoldsDoNotPostponeDueTimeout() {
        for (int startMs = 250; startMs < 60_000; startMs += 500) {
            scheduleHold(startMs, 1_000);
        }

        assertExpiryAt(8_750);
    }

    private void scheduleHold(long startMs, long durationMs) {
        loop.scheduleMs(startMs, () -> loop.scheduleMs(durationMs, clock.holdTimeouts()::releaseTimeouts));
    }

    private void assertExpiryAt(long timeMs) {
        simulation.runForMs(timeMs - 100);
        assertThat(expiryCount).hasValue(0);
        simulation.runForMs(400);
        assertThat(expiryCount).hasValue(1);
    }
}
