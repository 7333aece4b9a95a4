package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedDisk;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenarios of R8, R10 and R12 on a whole cluster. */
final class ClusterRulesTest {
    /** The trial in which Kafka 4.4 lost acknowledged records. */
    @ParameterizedTest(name = "diskIsRolledBack={0}, controllersAreKilled={1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void r08OlderDiskReturnsFirstAfterAllBrokersAreKilled(boolean diskIsRolledBack, boolean controllersAreKilled) {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 50);
        SimulatedDisk.Snapshot diskAtOffset50 = scenario.getNode(C).getDisk().captureSnapshot();
        if (!diskIsRolledBack) {
            scenario.getNode(C).kill();
        }
        scenario.commitRecords(A, 50);
        (controllersAreKilled ? scenario.cluster.listNodeIds() : scenario.cluster.getBrokerIds())
                .forEach(nodeId -> scenario.getNode(nodeId).kill());
        if (diskIsRolledBack) {
            scenario.getNode(C).getDisk().restoreSnapshot(diskAtOffset50);
        }

        SimulatedCluster.CONTROLLER_IDS.forEach(scenario.cluster::startNode);
        scenario.cluster.startNode(C);
        scenario.runForMs(30_000);
        // R16: restarted controllers register no broker until a majority has confirmed their log.
        assertThat(scenario.getBroker(C).node().isServing()).isEqualTo(!controllersAreKilled);
        scenario.awaitLog("1:[0,50)", C);
        assertThat(scenario.getLeaderId()).isEqualTo(controllersAreKilled ? A : -1);
        assertThat(scenario.sendRecords(C, 1).receiveProduceResult())
                .isEqualTo(controllersAreKilled ? "disconnected" : "NOT_LEADER_OR_FOLLOWER");

        scenario.startBrokers(A, B);
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.awaitLog("1:[0,100)", A, B, C);
        assertThat(scenario.connectClient(scenario.getLeaderId()).listLatestOffset())
                .isEqualTo("offset=100");
    }

    @Test
    void r10IsolatedLeaderStopsServingAndClosesConnections() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 10);
        scenario.partitionNode(A, scenario.cluster.listNodeIds());

        KafkaTestClient client = scenario.sendRecords(A, 1);
        scenario.runForMs(2_500);

        assertThat(client.receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS_AFTER_APPEND");
        assertThat(client.isClosed()).isTrue();
        assertThat(Objects.requireNonNull(scenario.findLeader(A, Scenario.PARTITION_ID))
                        .isServing())
                .isFalse();
        assertThat(scenario.getLeaderId()).isEqualTo(B);
    }

    @ParameterizedTest(name = "fetch={0}")
    @ValueSource(booleans = {false, true})
    void r10DeposedLeaderGivesNoStaleAnswerAfterAPause(boolean fetch) {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 10);
        KafkaTestClient client = scenario.connectClient(A);
        scenario.getNode(A).pause();
        scenario.partitionNode(A, scenario.cluster.listNodeIds());
        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 10);

        scenario.getNode(A).resume();

        assertThat(fetch ? client.fetchRecords(15, -1) : client.listLatestOffset())
                .isIn("NOT_LEADER_OR_FOLLOWER", "OFFSET_NOT_AVAILABLE", KafkaTestClient.DISCONNECTED);
    }

    @Test
    void r10LeaderThatItsIsrConfirmsServesWithoutControllers() {
        ClusterScenario scenario = new ClusterScenario();
        SimulatedCluster.CONTROLLER_IDS.forEach(
                nodeId -> scenario.getNode(nodeId).losePower());
        scenario.runForMs(10_000);

        scenario.commitRecords(A, 10);

        assertThat(scenario.connectClient(A).listLatestOffset()).isEqualTo("offset=10");
    }

    @Test
    void leaderThatReachesOnlyTheControllersHandsOver() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 10);
        long startMs = scenario.simulation.getNowMs();

        scenario.partitionNode(A, List.of(B, C));
        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 5);

        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(5_000);
        assertThat(scenario.listIsr()).containsExactly(B, C);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.awaitLog("1:[0,10) 2:[10,15)", B, C, A);
    }

    @Test
    void r12ReplicaKeepsItsDataUntilItHasLeftTheIsrAndTheAssignment() {
        ClusterScenario scenario = new ClusterScenario(4, List.of(List.of(A, B, C)));
        scenario.commitRecords(A, 10);
        scenario.getNode(D).pause();
        scenario.callController(A, new ControllerRequest.Reassign(Scenario.PARTITION_ID, List.of(A, B, D)));
        scenario.runForMs(5_000);
        assertThat(scenario.listIsr()).containsExactly(A, B, C);
        scenario.awaitLog("1:[0,10)", A, C);

        scenario.getNode(D).resume();
        scenario.waitUntil(() -> {
            assertThat(scenario.getState().replicas()).containsAll(scenario.listIsr());
            return scenario.findLog(C, Scenario.PARTITION_ID) == null;
        });

        assertThat(scenario.getState().replicas()).containsExactly(A, B, D);
        assertThat(scenario.listIsr()).containsExactly(A, B, D);
        scenario.awaitLog("1:[0,10)", A, B, D);
    }

    @Test
    void r12BrokerThatMissedATopicDeletionDeletesItsLogOnReturn() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 10);
        scenario.getNode(C).kill();
        scenario.callController(A, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID));

        scenario.startBrokers(C);

        assertThat(Stream.of(A, B, C).map(scenario::describeLog)).containsOnly("no log");
    }
}
