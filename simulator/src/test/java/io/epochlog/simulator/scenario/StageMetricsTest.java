package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class StageMetricsTest {
    @Test
    void timesOneProduceRequestIn127() {
        ClusterScenario scenario = new ClusterScenario();
        for (int index = 0; index < 130; index++) {
            scenario.commitRecords(Scenario.A, 1);
        }

        assertThat(List.of("append", "commit", "respond"))
                .extracting(stage -> scenario.cluster.getCount("stage_" + stage + "_seconds"))
                .containsOnly(2L);
        assertThat(scenario.cluster.getCount("stage_replicate_seconds")).isGreaterThanOrEqualTo(2 * 130);
        assertThat(scenario.cluster.getCount("stage_sync_seconds")).isGreaterThanOrEqualTo(3 * 130);
    }
}
