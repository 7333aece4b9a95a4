package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** ISR membership under continuous load, while replication takes hundreds of milliseconds. */
final class SlowLinkTest {
    private static final long LINK_DELAY_NANOS = 300_000_000;

    @Test
    void restartedFollowerRejoins() {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBrokers(A, B, C);
        scenario.electLeader(1, A, B, C);
        scenario.stopBroker(C);
        scenario.waitUntil(() -> scenario.listIsr().size() == 2);
        produceContinuously(scenario);
        scenario.startBrokers(C);
        scenario.simulation.getNetwork().setLinkDelayNanos(A, C, LINK_DELAY_NANOS);

        assertThat(scenario.simulation.tryRunUntil(() -> scenario.listIsr().size() == 3, Scenario.TIMEOUT_MS))
                .as("broker C has joined the ISR")
                .isTrue();
        int version = scenario.getState().version();
        scenario.runForMs(5_000);
        assertThat(scenario.getState().version()).isEqualTo(version);
    }

    @Test
    void reassignmentCompletes() {
        ClusterScenario scenario = new ClusterScenario(4, List.of(List.of(A, B, C)));
        produceContinuously(scenario);
        scenario.simulation.getNetwork().setLinkDelayNanos(A, D, LINK_DELAY_NANOS);
        scenario.callController(A, new ControllerRequest.Reassign(Scenario.PARTITION_ID, List.of(A, B, D)));
        scenario.runForMs(Scenario.TIMEOUT_MS);

        assertThat(scenario.getState().replicas()).containsExactly(A, B, D);
    }

    private static void produceContinuously(Scenario scenario) {
        scenario.sendRecords(A, 1);
        scenario.simulation.scheduleMs(50, () -> produceContinuously(scenario));
    }
}
