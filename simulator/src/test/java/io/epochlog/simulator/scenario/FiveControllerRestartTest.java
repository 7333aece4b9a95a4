package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.cluster.ControllerLayout;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The restart of {@code ControllerGrowthTest} in simulated time, which excludes the start of the JVMs. */
final class FiveControllerRestartTest {
    @Test
    void writesResumeWithinFiveSecondsWithoutOneControllerAndTheLeader() {
        NodeSettings defaults = NodeSettings.FIXED_LEADERS;
        NodeSettings settings = new NodeSettings(
                defaults.storage(),
                defaults.replication(),
                defaults.kafkaApi(),
                defaults.controller(),
                defaults.raft(),
                ControllerLayout.FIVE);
        ClusterScenario scenario = new ClusterScenario(3, List.of(List.of(0, 1, 2)), settings, Map.of());
        scenario.commitRecords(A, 10);
        List<Integer> deadIds = List.of(A, scenario.cluster.getControllerIds().getFirst());
        scenario.cluster.listNodeIds().forEach(id -> scenario.getNode(id).kill());
        long restartMs = scenario.simulation.getNowMs();

        scenario.cluster.listNodeIds().stream()
                .filter(id -> !deadIds.contains(id))
                .forEach(scenario.cluster::startNode);
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0
                && scenario.getLeaderId() > A
                && scenario.isEpochCommitted(scenario.getLeaderId(), Scenario.PARTITION_ID));
        scenario.commitRecords(scenario.getLeaderId(), 10);

        assertThat(scenario.simulation.getNowMs() - restartMs).isLessThanOrEqualTo(5_000);
    }
}
