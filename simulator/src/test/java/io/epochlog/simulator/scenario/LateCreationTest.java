package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker C learns of a new partition later than its leader. */
final class LateCreationTest {
    private final ScriptedScenario scenario = new ScriptedScenario();

    @BeforeEach
    void createPartition() {
        scenario.startBrokers(A, B, C);
        scenario.controller.holdMetadata(C);
        scenario.electLeader(1, A, B, C);
    }

    @Test
    void memberStaysInTheIsrOfAnEmptyPartition() {
        int version = scenario.getState().version();
        scenario.runForMs(3_000);
        scenario.controller.releaseMetadata();
        scenario.commitRecords(A, 1);

        assertThat(scenario.getState().version()).isEqualTo(version);
    }

    @Test
    void memberLeavesOnceARecordWaitsForIt() {
        scenario.runForMs(1_000);
        scenario.sendRecords(A, 1);
        scenario.runForMs(200);

        assertThat(scenario.listIsr()).containsExactly(A, B);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(1);
    }

    @Test
    void memberLeavesAfterFourSecondsSoThatReadsBegin() {
        scenario.runForMs(4_200);

        assertThat(scenario.isEpochCommitted(A, Scenario.PARTITION_ID)).isTrue();
    }
}
