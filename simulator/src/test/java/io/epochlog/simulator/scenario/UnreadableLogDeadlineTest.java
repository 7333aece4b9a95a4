package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class UnreadableLogDeadlineTest {
    private final ClusterScenario scenario = new ClusterScenario();

    @Test
    void keepsLeaderAfterTwoSeparateReadFailures() {
        for (int failureCount = 0; failureCount < 2; failureCount++) {
            scenario.getBroker(A)
                    .runtime()
                    .loop()
                    .execute(scenario.getBroker(A).findLeader(Scenario.PARTITION_ID)::reportUnreadableLog);
            scenario.runForMs(20_000);
        }

        assertThat(scenario.getLeaderId()).isEqualTo(A);
    }
}
