package io.epochlog.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
    private static final int TIMER_COUNT = 200;
    private static final long STOPPED = -1;

    @Test
    void runsEachTimerOnceAtItsLatestDeadline() {
        Simulation simulation = new Simulation(1);
        TimerWheel wheel = new TimerWheel(simulation.getNode(1).start().loop());
        long[] deadlinesMs = new long[TIMER_COUNT];
        Arrays.fill(deadlinesMs, STOPPED);
        List<Long> latenessesMs = new ArrayList<>();
        List<TimerWheel.Entry> timers = IntStream.range(0, TIMER_COUNT)
                .mapToObj(index -> wheel.createTimer(() -> {
                    latenessesMs.add(wheel.getNowMs() - deadlinesMs[index]);
                    deadlinesMs[index] = STOPPED;
                }))
                .toList();

        Random random = new Random(1);
        for (int step = 0; step < 20_000; step++) {
            int index = random.nextInt(TIMER_COUNT);
            if (random.nextInt(4) == 0) {
                deadlinesMs[index] = STOPPED;
                timers.get(index).stopTimer();
            } else {
                deadlinesMs[index] = wheel.getNowMs() + random.nextInt(random.nextBoolean() ? 10 : 4_000);
                timers.get(index).startTimer(wheel.getNowMs(), deadlinesMs[index]);
            }
            simulation.runForMs(random.nextInt(20));
        }
        simulation.runForMs(4_001);

        assertThat(latenessesMs).hasSizeGreaterThan(8_000).isSubsetOf(0L, 1L);
        assertThat(deadlinesMs).containsOnly(STOPPED);
    }
}
