package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P5: transactions continue while the link between the partition's leader A and the coordinator, which share no partition, is cut. */
final class TransactionRelayTest {
    private static final int COORDINATOR_ID = 3;

    private final TransactionScenario producer =
            new TransactionScenario(2, NodeSettings.FIXED_LEADERS, List.of(COORDINATOR_ID, B, C));
    private final ClusterScenario scenario = producer.scenario;
    private final SimulatedNetwork network = scenario.simulation.getNetwork();

    @BeforeEach
    void beginTransaction() {
        producer.initProducer();
        producer.writeValue(0, "first");
    }

    @ParameterizedTest(name = "refused={0}")
    @ValueSource(booleans = {false, true})
    void markerReachesLeaderThroughAnotherBroker(boolean refused) {
        if (refused) {
            network.refuseConnections(A, COORDINATOR_ID);
            network.resetConnections(A, COORDINATOR_ID);
        } else {
            network.partition(A, COORDINATOR_ID);
        }
        producer.endTransaction(true);
        scenario.runForMs(1_000);

        assertThat(producer.readCommitted(0)).containsExactly("first");
    }

    /** The silent link is the first or the second hop of the marker. */
    @ParameterizedTest
    @ValueSource(ints = {COORDINATOR_ID, A})
    void relayIsReachedAlthoughItsIdleLinkHasGoneSilent(int peerId) {
        network.partition(A, COORDINATOR_ID);
        producer.endTransaction(true);
        scenario.runForMs(1_000);
        network.unblockAllLinks();
        List.of(B, C).forEach(relayId -> network.blackholeConnections(relayId, peerId));
        scenario.runForMs(10_000);
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(producer.getCoordinatorId()).isEqualTo(COORDINATOR_ID);
        producer.writeValue(0, "second");

        network.partition(A, COORDINATOR_ID);
        producer.endTransaction(true);
        scenario.runForMs(1_000);
        assertThat(producer.readCommitted(0)).containsExactly("first", "second");
    }

    @Test
    void relayedRefusalOfMarkerIsRetriedBeforeTheLinkTimesOut() {
        scenario.getNode(B).kill();
        setMinInSyncReplicas(3);
        scenario.runForMs(2_000);
        network.partition(A, COORDINATOR_ID);
        producer.endTransaction(true);
        scenario.runForMs(1_000);
        assertThat(producer.readCommitted(0)).isEmpty();

        setMinInSyncReplicas(2);
        long startMs = scenario.simulation.getNowMs();
        producer.initProducer();

        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(500);
        assertThat(producer.readCommitted(0)).containsExactly("first");
    }

    @Test
    void restartedCoordinatorIsReachedWithoutRelayDelay() {
        producer.endTransaction(true);
        network.blackholeConnections(A, COORDINATOR_ID);
        scenario.getNode(COORDINATOR_ID).kill();
        scenario.recoverBrokers(COORDINATOR_ID);
        assertThat(scenario.callController(
                        A, new ControllerRequest.ElectPreferredLeader(TransactionScenario.OFFSETS_PARTITION_ID)))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.runForMs(500);
        assertThat(producer.getCoordinatorId()).isEqualTo(COORDINATOR_ID);

        long startMs = scenario.simulation.getNowMs();
        producer.writeValue(0, "second");

        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(100);
    }

    private void setMinInSyncReplicas(int replicaCount) {
        ControllerRequest request = new ControllerRequest.AlterTopicSettings(
                Scenario.TOPIC_ID, Map.of("min.insync.replicas", String.valueOf(replicaCount)), List.of(), false);
        assertThat(scenario.callController(A, request)).isInstanceOf(ControllerReply.Success.class);
    }
}
