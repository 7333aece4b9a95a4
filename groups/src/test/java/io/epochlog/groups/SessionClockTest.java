package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.common.SessionClock;
import io.epochlog.groups.kafka.GroupScheduler;
import io.epochlog.runtime.EventLoop;
import io.epochlog.testkit.Simulation;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SessionClockTest {
    @Test
    void pausePostponesTimeoutByItsDuration() {
        Simulation simulation = new Simulation(1);
        EventLoop loop = simulation.getNode(1).start().loop();
        SessionClock clock = new SessionClock(loop);
        AtomicInteger expiryCount = new AtomicInteger();
        GroupScheduler scheduler = new GroupScheduler(loop, clock, _ -> expiryCount.incrementAndGet());
        loop.execute(() -> scheduler.schedule("session", 6, TimeUnit.SECONDS, false, () -> null));
        loop.scheduleMs(2_000, () -> clock.setPaused(true));
        loop.scheduleMs(12_000, () -> clock.setPaused(false));

        simulation.runForMs(15_900);
        assertThat(expiryCount).hasValue(0);
        simulation.runForMs(400);
        assertThat(expiryCount).hasValue(1);
    }
}
