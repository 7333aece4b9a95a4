package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retention while several replicas share one clock error. */
final class SharedHostRetentionTest {
    private static final long DAY_MS = 86_400_000;

    /** All replicas share one host. Broker D is on another, and has no partition. */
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

    @ParameterizedTest(name = "finalLeaderId={0} hasEarlierRecord={1}")
    @CsvSource({"0,false", "2,false", "0,true", "2,true"})
    void recordsThatOneHostStampedAloneExpireOnTime(int finalLeaderId, boolean hasEarlierRecord) {
        ScriptedScenario scenario = new ScriptedScenario();
        List.of(A, B).forEach(brokerId -> scenario.controller.setMachineName(brokerId, "shared"));
        scenario.startBrokers(A, B, C);
        scenario.electLeader(1, A, B, C);
        scenario.controller.setTopicSettings(Map.of("retention.ms", "10000"));
        if (hasEarlierRecord) {
            scenario.commitRecords(A, 1);
            scenario.runForMs(5_000);
        }
        long startOffset = scenario.getHighWatermark(A);
        List.of(A, B, C).forEach(scenario::stopBroker);
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).shiftWallClock(-DAY_MS));
        scenario.startBrokers(A, B);
        scenario.electLeader(2, A, B);
        scenario.commitRecords(A, 10);
        long dueMs = scenario.simulation.getNowMs() + 10_000;

        List.of(A, B).forEach(scenario::stopBroker);
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).shiftWallClock(DAY_MS));
        scenario.startBrokers(A, B, C);
        scenario.electLeader(3, A, B);
        scenario.waitUntil(() -> scenario.listIsr().size() == 3);
        scenario.electLeader(4, finalLeaderId, B);

        scenario.runForMs(dueMs - 100 - scenario.simulation.getNowMs());
        assertThat(scenario.getLog(finalLeaderId).getLogStartOffset()).isLessThanOrEqualTo(startOffset);
        scenario.runForMs(4_000);
        assertThat(scenario.getLog(finalLeaderId).getLogStartOffset()).isEqualTo(startOffset + 10);
    }

    /** A suspension stops the monotonic clocks, so that every wall clock jumps ahead of the readings. */
    @Test
    void firstRecordsAfterASuspensionExpireOnTime() {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBrokers(A, B, C);
        scenario.electLeader(1, A, B, C);
        scenario.controller.setTopicSettings(Map.of("retention.ms", "10000"));
        scenario.runForMs(1_000);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).shiftWallClock(DAY_MS));
        scenario.commitRecords(A, 10);

        scenario.runForMs(9_900);
        assertThat(scenario.getLog(A).getLogStartOffset()).isZero();
        scenario.runForMs(2_200);
        assertThat(scenario.getLog(A).getLogStartOffset()).isEqualTo(10);
    }
}
