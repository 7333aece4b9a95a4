package io.epochlog.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacedTaskTest {
    private final ManualLoop loop = new ManualLoop();
    private final List<Long> runTimesNanos = new ArrayList<>();
    private long intervalNanos = 100;
    private final PacedTask task = new PacedTask(loop, () -> intervalNanos, () -> runTimesNanos.add(loop.nowNanos));

    @Test
    void runsAtMultiplesOfTheIntervalUnderLoad() {
        for (long requestNanos = 0; requestNanos < 1_650; requestNanos++) {
            loop.advanceTo(requestNanos);
            task.requestRun();
            task.requestRun();
        }
        assertThat(runTimesNanos).endsWith(1_200L, 1_300L, 1_400L, 1_500L, 1_600L);
    }

    @Test
    void runsAtOnceAfterAnIdleInterval() {
        for (long requestNanos : List.of(30L, 30L, 40L, 45L, 60L, 730L)) {
            loop.advanceTo(requestNanos);
            task.requestRun();
        }
        loop.advanceTo(1_000);
        assertThat(runTimesNanos).containsExactly(30L, 100L, 730L);
    }

    @Test
    void stopsWaitingOnceTheIntervalIsZero() {
        task.requestRun();
        loop.advanceTo(10);
        intervalNanos = 0;
        for (long requestNanos : List.of(20L, 110L, 115L)) {
            loop.advanceTo(requestNanos);
            task.requestRun();
        }
        loop.advanceTo(1_000);

        assertThat(runTimesNanos).containsExactly(0L, 100L, 110L, 115L);
    }

    @Test
    void neverRunsInsideRequest() {
        task.requestRun();
        assertThat(runTimesNanos).isEmpty();
    }

    @Test
    void waitsForItsSlotEvenAfterAnIdleInterval() {
        PacedTask slotTask =
                new PacedTask(loop, () -> 10, () -> 100 - loop.nowNanos % 100, () -> runTimesNanos.add(loop.nowNanos));
        for (long requestNanos : List.of(30L, 60L, 730L)) {
            loop.advanceTo(requestNanos);
            slotTask.requestRun();
        }
        loop.advanceTo(1_000);

        assertThat(runTimesNanos).containsExactly(100L, 800L);
    }

    @ParameterizedTest
    @CsvSource({
        "60, 8, 33, 15, 2, 2",
        "60, 8, 35, 13, 16, 8",
        "60, 8, 44, 4, 7, 7",
        "47, 8, 36, 4, 7, 3",
        "60, 4, 36, 4, 7, 3",
        "23, 8, 36, 0, 0, 0",
        "60, 3, 36, 0, 0, 0"
    })
    void commitCycleWritesJustAfterItsSends(
            long delayMs, long configuredMs, long nowMs, long sendMs, long writeMs, long awaitedWriteMs) {
        BatchingDelay delay = new BatchingDelay();
        delay.setMaxDelayMs(delayMs);
        delay.addExcessCpuNanos(MILLISECONDS.toNanos(10_000));
        loop.advanceTo(MILLISECONDS.toNanos(nowMs));

        CommitCycle cycle = new CommitCycle(loop, delay, MILLISECONDS.toNanos(configuredMs));

        assertThat(cycle.computeSendDelayNanos()).isEqualTo(MILLISECONDS.toNanos(sendMs));
        assertThat(cycle.computeWriteDelayNanos()).isEqualTo(MILLISECONDS.toNanos(writeMs));
        assertThat(cycle.computeAwaitedWriteDelayNanos()).isEqualTo(MILLISECONDS.toNanos(awaitedWriteMs));
    }

    private static final class ManualLoop implements EventLoop {
        private final TreeMap<Long, Runnable> tasks = new TreeMap<>();
        private long nowNanos;

        void advanceTo(long timeNanos) {
            while (!tasks.isEmpty() && tasks.firstKey() < timeNanos) {
                nowNanos = tasks.firstKey();
                tasks.remove(nowNanos).run();
            }
            nowNanos = timeNanos;
        }

        @Override
        public void execute(Runnable runnable) {
            scheduleNanos(0, runnable);
        }

        @Override
        public Timer scheduleNanos(long delayNanos, Runnable runnable) {
            long timeNanos = nowNanos + delayNanos;
            assertThat(tasks.put(timeNanos, runnable)).isNull();
            return () -> tasks.remove(timeNanos);
        }

        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }

        @Override
        public long getWallClockMs() {
            return 0;
        }
    }
}
