package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scenarios of R12 on a whole cluster. */
final class ReassignmentScenarioTest {
    /** After half the stall timeout, the leader defers every removal, although its members still count as healthy. */
    @Test
    void completesAfterLeaderWasBrieflyPartitionedFromItsFollowers() {
        ClusterScenario scenario = new ClusterScenario(4, List.of(List.of(A, B, C, D)));
        scenario.commitRecords(A, 1);
        scenario.partitionNode(A, List.of(B, C, D));
        scenario.runForMs(NodeSettings.FIXED_LEADERS.replication().stallTimeoutMs() * 6 / 10);

        assertThat(scenario.callController(A, new ControllerRequest.Reassign(Scenario.PARTITION_ID, List.of(A, B, C))))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.runForMs(20);
        assertThat(scenario.listIsr()).containsExactly(A, B, C, D);
        scenario.simulation.getNetwork().unblockAllLinks();

        scenario.simulation.tryRunUntil(scenario.cluster::isHealthy, Scenario.TIMEOUT_MS);
        assertThat(scenario.getState().replicas()).containsExactly(A, B, C);
    }
}
