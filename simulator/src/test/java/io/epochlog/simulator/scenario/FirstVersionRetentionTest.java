package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.FeatureVersion;
import org.junit.jupiter.api.Test;

/** R11 at feature version 1. */
final class FirstVersionRetentionTest extends RetentionTestBase {
    FirstVersionRetentionTest() {
        super(FeatureVersion.V1);
    }

    /** Release 0.1.0 refuses a data directory that contains {@code metadata/}. */
    @Test
    void jumpWritesNoFileAndChangesNoAgeAtTheFinalization() {
        jumpClocksAtFeatureVersionOne();
        assertThat(scenario.getNode(A).getDisk().listFiles("metadata")).isEmpty();

        finalizeUpgrade();
        scenario.runForMs(3_000);
        restartAllBrokers(0);
        scenario.runForMs(5_000);

        assertThat(listLogStarts(A, B, C)).containsOnly(0L);
    }

    @Test
    void jumpBeforeARestartAtFeatureVersionOneDeletesNothingEarly() {
        jumpClocksAtFeatureVersionOne();
        restartAllBrokers(0);
        scenario.runForMs(5_000);

        assertThat(listLogStarts(A, B, C)).containsOnly(0L);
    }

    private void jumpClocksAtFeatureVersionOne() {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        scenario.runForMs(1_000);
        shiftAllClocks(DAY_MS);
        scenario.runForMs(3_000);
    }
}
