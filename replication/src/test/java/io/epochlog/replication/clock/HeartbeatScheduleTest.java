package io.epochlog.replication.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.ActiveClock;
import io.epochlog.runtime.EventLoop;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeartbeatScheduleTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.getNode(1).start().loop();
    private final ActiveClock clock = new ActiveClock(loop, ReplicationSettings.TICK_INTERVAL_MS);
    private final HeartbeatSchedule schedule = new HeartbeatSchedule(loop, clock);

    @Test
    void sessionsShareTheirHeartbeatTick() {
        loop.repeatEveryMs(ReplicationSettings.TICK_INTERVAL_MS, this::handleTick);
        List<Long> firstTimesMs = startSession();
        simulation.runForMs(1_130);
        List<Long> secondTimesMs = startSession();
        simulation.runForMs(3_000);
        assertThat(secondTimesMs).hasSizeBetween(10, 12);
        assertThat(firstTimesMs).containsAll(secondTimesMs.subList(1, secondTimesMs.size()));
    }

    @Test
    void heartbeatsContinueAcrossWallClockJumps() {
        loop.repeatEveryMs(ReplicationSettings.TICK_INTERVAL_MS, this::handleTick);
        List<Long> timesMs = startSession();
        for (long jumpMs : List.of(-3_600_000L, -250L, 250L, 3_600_000L)) {
            simulation.runForMs(1_000);
            simulation.getNode(1).shiftWallClock(jumpMs);
        }
        simulation.runForMs(1_000);
        for (int index = 1; index < timesMs.size(); index++) {
            assertThat(timesMs.get(index) - timesMs.get(index - 1)).isLessThan(700);
        }
        assertThat(timesMs).hasSizeGreaterThan(14);
    }

    private void handleTick() {
        clock.recordTick();
        schedule.handleTick();
    }

    /** Returns the times of the session's start and of its heartbeats. */
    private List<Long> startSession() {
        List<Long> timesMs = new ArrayList<>(List.of(clock.getActiveMs()));
        loop.repeatEveryMs(ReplicationSettings.TICK_INTERVAL_MS, () -> {
            if (schedule.isHeartbeatDue(timesMs.getLast())) {
                timesMs.add(clock.getActiveMs());
            }
        });
        return timesMs;
    }
}
