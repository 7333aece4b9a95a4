package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.testkit.AliasedNetwork;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ControllerAddressTest {
    @Test
    void brokersReachControllersThatWereReplacedAtNewAddresses() {
        TestCluster cluster = new TestCluster(3);
        Map<Integer, Endpoint> voters = new TreeMap<>(cluster.voters);
        for (int controllerId : TestCluster.CONTROLLER_IDS.subList(0, 2)) {
            int machineId = controllerId + AliasedNetwork.DUPLICATE_OFFSET;
            cluster.simulation.getNode(controllerId).kill();
            voters.put(controllerId, new Endpoint("localhost", machineId));
            ControllerNode replacement = ControllerNode.start(
                    AliasedNetwork.startRuntime(cluster.simulation.getNode(machineId)),
                    new TreeMap<>(voters),
                    TestCluster.WITHOUT_BALANCING,
                    cluster.raftSettings);
            cluster.waitUntil(replacement::isCaughtUp);
            cluster.runForMs(1_000);
        }
        cluster.simulation.getNode(TestCluster.CONTROLLER_IDS.getLast()).kill();

        assertThat(cluster.getError(new ControllerRequest.AllocateProducerIds()))
                .isEqualTo(ControllerError.NONE);
    }
}
