package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** R16: emptied controllers and brokers start while the intact brokers are down. */
final class ClusterCreationTest {
    private final ClusterScenario scenario = new ClusterScenario(5, List.of(List.of(0, 3, 4)));

    @Test
    void twoEmptiedBrokersFormNoCluster() {
        startEmptiedNodes(List.of(0, 1));

        assertThat(scenario.cluster.findActiveControllerId()).isEqualTo(-1);
        assertThat(scenario.cluster.findInactiveReason()).contains("wait for the first 3 brokers");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void threeEmptiedBrokersFormNoCluster() {
        startEmptiedNodes(List.of(0, 1, 2));

        assertThat(scenario.cluster.findActiveControllerId()).isEqualTo(-1);
    }

    private void startEmptiedNodes(List<Integer> brokerIds) {
        scenario.cluster
                .getBrokerIds()
                .forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.cluster.restoreControllers(Map.of());
        brokerIds.forEach(brokerId -> scenario.getNode(brokerId).getDisk().wipe());
        brokerIds.forEach(scenario.cluster::startNode);
        scenario.cluster.getControllerIds().forEach(scenario.cluster::startNode);
        scenario.runForMs(5_000);
    }
}
