package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Commands whose own path to the cluster is impaired. */
@Tag("long")
class CommandNetworkTest {
    @Order(1)
    @RegisterExtension
    final NamespaceNetwork network = new NamespaceNetwork(ClusterSpec.DEFAULTS.withControllerCount(1));

    @Order(2)
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(network.createSpec());

    @Test
    void consumeReadsABacklogOverASlowLink() throws Exception {
        String topic = fixture.getClients().createTopic("backlog", 6);
        fixture.getClients().produceRecords(topic, 25_000);
        network.limitInboundRate(NamespaceNetwork.CLIENTS, 1_000_000);

        assertThat(fixture.runCommand("consume", topic, "--from-beginning", "--until-end", "--timeout=60s")
                        .assertSuccess()
                        .getLines())
                .hasSize(25_000);
    }

    /** Linux abandons a connection attempt after 127 s. */
    @Test
    @Timeout(100)
    void operatorCommandDoesNotWaitForASilentBootstrapServer() {
        network.dropBetween(List.of(NamespaceNetwork.CLIENTS), List.of(0));
        try {
            fixture.runCommand("broker", "list", "--timeout=60m").assertSuccess();
        } finally {
            network.restoreLinks();
        }
    }
}
