package io.epochlog.server.loop;

import static io.epochlog.server.LoopFixture.runOnLoop;
import static io.epochlog.server.LoopFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import io.epochlog.server.LoopFixture;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
@ParameterizedClass
@MethodSource("io.epochlog.server.LoopFixture#listTransports")
class IoLoopTest {
    private final LoopFixture fixture = new LoopFixture();
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final IoLoop loop;

    IoLoopTest(Transport transport) {
        loop = fixture.startLoop(transport);
    }

    @AfterEach
    void stopLoops() throws InterruptedException {
        fixture.stopLoops();
    }

    @Test
    void runsNoTimerEarlyOrAfterCancellation() throws InterruptedException {
        long startNanos = loop.getMonotonicNanos();
        runOnLoop(loop, () -> {
            Timer[] dueTimer = new Timer[1];
            loop.scheduleNanos(0, () -> dueTimer[0].cancel());
            dueTimer[0] = loop.scheduleNanos(0, () -> events.add("cancelled"));
            loop.scheduleMs(20, () -> events.add("last"));
        });

        assertThat(takeNext(events)).isEqualTo("last");
        assertThat(loop.getMonotonicNanos() - startNanos).isGreaterThanOrEqualTo(20_000_000);
    }

    @Test
    void runsTimersBesideEndlessTasksOfBothPriorities() throws InterruptedException {
        AtomicBoolean running = new AtomicBoolean(true);
        runOnLoop(loop, () -> {
            repeatWhile(running, loop::executeAtLowPriority);
            repeatWhile(running, loop);
            loop.scheduleMs(10, () -> loop.executeAtFlush(() -> events.add("timer")));
        });

        assertThat(takeNext(events)).isEqualTo("timer");
        running.set(false);
    }

    /** Each task is submitted after the previous poll has ended, and so waits for the next one. */
    @Test
    void pollsOncePerIntervalOfTheBatchingDelay() throws InterruptedException {
        BatchingDelay delay = new BatchingDelay();
        delay.setMaxDelayMs(1_000);
        delay.addExcessCpuNanos(10_000_000_000L);
        loop.setBatchingDelay(delay);
        long startNanos = loop.getMonotonicNanos();
        for (int count = 0; count < 20; count++) {
            loop.execute(() -> loop.executeAtFlush(() -> events.add("polled")));
            assertThat(takeNext(events)).isEqualTo("polled");
        }
        assertThat(loop.getMonotonicNanos() - startNanos).isGreaterThan(8 * delay.getPollIntervalNanos());
    }

    @Test
    void reportsExceptionsOfTasksAndTimers() throws InterruptedException {
        RuntimeException failure = new IllegalStateException("expected");
        Runnable failingTask = () -> {
            throw failure;
        };
        for (EventLoop target : List.of(loop, ThreadLoop.createWorker("worker", fixture.failures::add))) {
            target.execute(failingTask);
            assertThat(takeNext(fixture.failures)).isSameAs(failure);
            target.scheduleMs(1, failingTask);
            assertThat(takeNext(fixture.failures)).isSameAs(failure);
        }
    }

    private static void repeatWhile(AtomicBoolean running, Executor executor) {
        if (running.get()) {
            executor.execute(() -> repeatWhile(running, executor));
        }
    }
}
