package io.epochlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.Timer;
import io.epochlog.runtime.node.NodeRuntime;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedNodeTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.getNode(1);
    private final NodeRuntime runtime = node.start();
    private final List<String> events = new ArrayList<>();

    @Test
    void defersTasksWhilePausedAndHonorsLateCancellation() {
        node.pause();
        Timer timer = runtime.loop().scheduleMs(5, () -> events.add("cancelled"));
        runtime.loop().scheduleMs(6, () -> events.add("timer"));
        runtime.loop().execute(timer::cancel);
        simulation.runForMs(100);
        assertThat(events).isEmpty();
        node.resume();
        simulation.runForMs(1);
        assertThat(events).containsExactly("timer");
    }

    @Test
    void stallsOnlyNamedLoops() {
        runtime.threads().startLoop("disk-1").execute(() -> events.add("disk"));
        node.stallLoops("disk", 50);
        runtime.loop().scheduleMs(49, () -> events.add("state"));
        simulation.runForMs(60);
        assertThat(events).containsExactly("state", "disk");
    }

    @Test
    void runsNoTaskOfEarlierProcess() {
        runtime.loop().execute(() -> events.add("task"));
        runtime.loop().scheduleMs(1, () -> events.add("timer"));
        node.kill();
        node.start();
        simulation.runForMs(10);
        assertThat(events).isEmpty();
    }

    @Test
    void stopsProcessOnInjectedFailure() {
        runtime.loop().execute(() -> {
            throw new UncheckedIOException(new InjectedIoException("sync failed"));
        });
        simulation.runForMs(1);
        assertThat(node.isRunning()).isFalse();
    }

    @Test
    void failsTestOnOtherException() {
        runtime.loop().execute(() -> Invariants.checkState(false, "offset=%d", 3));
        assertThatThrownBy(() -> simulation.runForMs(1))
                .hasMessageContaining("seed=1")
                .hasMessageContaining("offset=3");
    }

    @Test
    void failsTestOnTimeout() {
        assertThatThrownBy(() -> simulation.runUntil(() -> false, 20)).hasMessageContaining("timeoutMs=20");
    }
}
