package io.epochlog.simulator.scenario;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** R16: the brokers' copies of the metadata are deleted while they run. */
final class DeletedMetadataFileTest {
    private final ClusterScenario scenario = new ClusterScenario();

    @Test
    void deletedCopiesOfTheMetadataAreRewritten() throws IOException {
        scenario.commitRecords(0, 10);
        scenario.runForMs(2_000);
        for (int brokerId : scenario.cluster.getBrokerIds()) {
            scenario.getBroker(brokerId).runtime().disk().delete("metadata/image");
        }
        scenario.runForMs(1_000);
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.getNode(nodeId).kill());
        scenario.cluster.listNodeIds().forEach(scenario.cluster::startNode);

        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.awaitLog("1:[0,10)", 0, 1, 2);
    }
}
