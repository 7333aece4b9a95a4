package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.faults.NamespaceNetwork.Links;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Packets are dropped silently under load. Each fault lasts until the clients are served again without that link. */
@Tag("long")
@Tag("timed")
class NetworkPartitionTest {
    private static final List<Integer> CONTROLLER_IDS = List.of(1000, 1001, 1002);

    /** Longer than the stall limit and than the delay after which leadership returns to a preferred replica. */
    private static final Duration FAULT_DURATION = Duration.ofSeconds(7);

    @Order(1)
    @RegisterExtension
    final NamespaceNetwork network = new NamespaceNetwork(ClusterSpec.DEFAULTS);

    @Order(2)
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(network.createSpec());

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void failsOverFromIsolatedBroker() throws Exception {
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            assertFailover(
                    load,
                    "broker cut off from all nodes and clients",
                    0,
                    () -> network.dropBetween(List.of(0), List.of(1, 2, 1000, 1001, 1002, NamespaceNetwork.CLIENTS)));
            assertFailover(
                    load,
                    "broker cut off from all nodes, reachable by clients",
                    1,
                    () -> network.dropBetween(List.of(1), List.of(0, 2, 1000, 1001, 1002)));
            load.verifyHistory();
        }
    }

    @Test
    void failsOverFromOneWayPartitions() throws Exception {
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            assertFailover(
                    load,
                    "broker cannot send to other nodes",
                    0,
                    () -> network.dropPackets(new Links(List.of(0), List.of(1, 2, 1000, 1001, 1002))));
            assertFailover(
                    load,
                    "broker cannot receive from other nodes",
                    1,
                    () -> network.dropPackets(new Links(List.of(0, 2, 1000, 1001, 1002), List.of(1))));
            load.verifyHistory();
        }
    }

    @Test
    void failsOverFromPartialPartitions() throws Exception {
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            assertFailover(
                    load,
                    "broker cut off from the other brokers only",
                    0,
                    () -> network.dropBetween(List.of(0), List.of(1, 2)));
            assertFailover(
                    load,
                    "broker cut off from the controllers only",
                    1,
                    () -> network.dropBetween(List.of(1), CONTROLLER_IDS));
            load.verifyHistory();
        }
    }

    @Test
    void servesThroughSingleLinkAndControllerPartitions() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            load.assertFailover("one link between two brokers cut", () -> {
                network.dropBetween(List.of(0), List.of(1));
                Thread.sleep(FAULT_DURATION);
            });
            assertThat(fixture.readMetric(0, "isr_shrinks_total")).isPositive();
            network.restoreLinks();
            cluster.waitUntilHealthy();
            int activeId = control.waitForActiveController();
            load.assertFailover(
                    "active controller cut off from the other controllers, with SIGKILL of a broker", () -> {
                        network.dropBetween(List.of(activeId), CONTROLLER_IDS);
                        cluster.killNode(2);
                    });
            network.restoreLinks();
            cluster.startCluster();
            load.verifyHistory();
        }
    }

    private long countElections() {
        return control.sumControllerMetric("controller_clean_elections_total")
                + control.sumControllerMetric("controller_planned_elections_total");
    }

    private void assertFailover(VerifiedLoad load, String description, int brokerId, Runnable dropPackets)
            throws Exception {
        control.waitForPreferredLeaders(load.getTopic());
        assertThat(control.fetchLeaderIds(load.getTopic())).contains(brokerId);
        long electionCount = countElections();
        load.assertFailover(description, () -> {
            dropPackets.run();
            Thread.sleep(FAULT_DURATION);
        });
        assertThat(countElections()).isGreaterThan(electionCount);
        load.assertFailover("links restored: " + description, () -> {
            network.restoreLinks();
            fixture.getCluster().waitUntilHealthy();
        });
    }
}
