package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.network.Endpoint;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ListenerUpgradeTest {
    private final TestCluster cluster = new TestCluster(1, 3, TestCluster.WITHOUT_BALANCING);

    @Test
    void storesListenersOnlyOfTheCurrentIncarnation() {
        BrokerIncarnation identity = cluster.getBroker(1).client.getIdentity();
        Map<String, Endpoint> listeners = Map.of("outside", new Endpoint("broker1", 9094));

        cluster.sendRequest(new ControllerRequest.SetListeners(identity, listeners));
        cluster.sendRequest(
                new ControllerRequest.SetListeners(new BrokerIncarnation(1, identity.incarnation() - 1), Map.of()));

        assertThat(cluster.getBroker(1)
                        .client
                        .getImage()
                        .findBroker(1)
                        .profile()
                        .listenerEndpoints())
                .isEqualTo(listeners);
    }
}
