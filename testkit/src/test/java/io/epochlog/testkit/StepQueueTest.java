package io.epochlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.StepQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StepQueueTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.getNode(0).start().loop();
    private final List<String> events = new ArrayList<>();

    @Test
    void otherTaskRunsBetweenSlices() {
        new StepQueue(loop, StepQueue.NO_WINDOW).submitSteps(createSteps("a", 10_000), () -> events.add("complete"));
        loop.execute(() -> events.add("other"));
        assertThat(events).isEmpty();
        simulation.runForMs(1_000);

        assertThat(events.indexOf("other")).isBetween(1, 256);
        assertThat(events).hasSize(10_002).endsWith("a9999", "complete");
    }

    @Test
    void shortSequenceDoesNotWaitForLongOne() {
        StepQueue queue = new StepQueue(loop, 1);
        queue.submitSteps(createSteps("a", 100), () -> {});
        queue.submitSteps(createSteps("b", 2), () -> events.add("complete"));
        simulation.runForMs(1_000);

        assertThat(events).startsWith("a0", "b0", "a1", "b1", "a2", "complete");
    }

    @Test
    void windowLimitsUnfinishedStepsAndCompletionAwaitsAll() {
        Queue<Runnable> unfinished = new ArrayDeque<>();
        new StepQueue(loop, 3)
                .submitSteps(
                        IntStream.range(0, 5)
                                .<StepQueue.Step>mapToObj(_ -> unfinished::add)
                                .iterator(),
                        () -> events.add("complete"));
        for (int expectedCount : List.of(3, 3, 3, 2, 1)) {
            simulation.runForMs(10);
            assertThat(unfinished).hasSize(expectedCount);
            assertThat(events).isEmpty();
            unfinished.remove().run();
        }

        assertThat(events).containsExactly("complete");
    }

    private Iterator<StepQueue.Step> createSteps(String prefix, int stepCount) {
        return IntStream.range(0, stepCount)
                .mapToObj(index -> StepQueue.createStep(() -> events.add(prefix + index)))
                .iterator();
    }
}
