package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** All replicas share one host. Broker D is on another, and has no partition. */
final class SharedHostRetentionTest {
    @Test
    void recordsExpireByTheClockOfAHostWithoutReplicas() {
        ScriptedScenario scenario = new ScriptedScenario();
        List.of(A, B, C).forEach(brokerId -> scenario.controller.setMachineName(brokerId, "shared"));
        scenario.startBrokers(A, B, C, D);
        scenario.electLeader(1, A, B, C);
        scenario.controller.setTopicSettings(Map.of("retention.ms", "10000"));
        scenario.commitRecords(A, 10);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).shiftWallClock(86_400_000));

        scenario.runForMs(9_000);
        assertThat(scenario.getLog(A).getLogStartOffset()).isZero();
        scenario.runForMs(3_000);
        assertThat(scenario.getLog(A).getLogStartOffset()).isEqualTo(10);
    }
}
