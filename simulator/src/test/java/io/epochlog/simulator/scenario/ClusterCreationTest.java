package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.controller.recovery.ClusterInitialization;
import io.epochlog.metadata.MetadataImage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R16: emptied controllers and brokers start while the intact brokers are down. */
final class ClusterCreationTest {
    private final ClusterScenario scenario = new ClusterScenario(5, List.of(List.of(0, 3, 4)));

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void emptiedNodesFormNoCluster(int emptiedBrokerCount) {
        startEmptiedNodes(scenario.cluster.getBrokerIds().subList(0, emptiedBrokerCount));

        assertThat(scenario.cluster.findActiveControllerId()).isEqualTo(-1);
        assertThat(scenario.cluster.getImage().getClusterId()).isNull();
        assertThat(scenario.cluster.findBroker(0).node().getController().findInactiveReason())
                .contains("epochlog cluster init", "epochlog cluster recover");
    }

    @Test
    void secondInitializationChangesNothing() {
        MetadataImage image = scenario.cluster.getImage();

        assertThat(scenario.cluster.initializeCluster())
                .isCompletedWithValue(new ClusterInitialization.Result(image.getClusterId(), false));
        assertThat(scenario.cluster.getImage().getIndex()).isEqualTo(image.getIndex());
    }

    @Test
    void initializationCreatesClusterWithoutBrokers() {
        startEmptiedNodes(List.of());

        ClusterInitialization.Result result =
                scenario.cluster.initializeCluster().join();

        assertThat(result)
                .isEqualTo(new ClusterInitialization.Result(
                        scenario.cluster.getImage().getClusterId(), true));
    }

    @Test
    void initializationIsRefusedBesideAnIntactBrokerAndIsNotRetained() {
        startEmptiedNodes(List.of(0, 1, 2));
        scenario.cluster.startNode(3);
        scenario.runForMs(1_000);

        assertThatThrownBy(scenario.cluster.initializeCluster()::join)
                .hasMessageContainingAll("brokerId=3 belongs to clusterId=", "epochlog cluster recover");

        scenario.getNode(3).kill();
        scenario.runForMs(5_000);
        assertThat(scenario.cluster.getImage().getClusterId()).isNull();
    }

    @Test
    void timedOutInitializationNamesStoppedControllersAndIsNotRetained() {
        scenario.cluster
                .getBrokerIds()
                .forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.cluster.restoreControllers(Map.of());
        List<Integer> controllerIds = scenario.cluster.getControllerIds();
        scenario.cluster.startNode(controllerIds.getFirst());

        assertThatThrownBy(scenario.cluster.initializeCluster()::join)
                .hasMessageContaining("controller " + controllerIds.getLast() + " at ");

        controllerIds.forEach(scenario.cluster::startNode);
        scenario.runForMs(5_000);
        assertThat(scenario.cluster.getImage().getClusterId()).isNull();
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
