package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** H23 to H25. */
final class ConsumerHazardsTest {
    @Test
    void h23StaleHighWatermarkIsNeverOutOfRange() {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBroker(A, "1:[0,10)", 6);
        scenario.startBroker(B, "1:[0,10)", 6);
        scenario.getProxy(A).holdRecords(B);
        scenario.electLeader(2, B, A);
        KafkaTestClient client = scenario.connectClient(B);

        assertThat(client.fetchRecords(9, -1)).isEqualTo("OFFSET_NOT_AVAILABLE");
        assertThat(client.listLatestOffset()).isEqualTo("OFFSET_NOT_AVAILABLE");
        assertThat(scenario.getHighWatermark(B)).isEqualTo(6);

        scenario.getProxy(A).releaseResponses();
        scenario.waitUntil(() -> scenario.getHighWatermark(B) == 10);
        assertThat(client.fetchRecords(9, -1)).isEqualTo("offsets=[9]");
        assertThat(client.listLatestOffset()).isEqualTo("offset=10");
    }

    @Test
    void h24ConsumerIsToldTheExactDivergence() {
        ClusterScenario scenario = new ClusterScenario();
        int firstEpoch = scenario.getState().epoch();
        scenario.commitRecords(A, 5);
        scenario.partitionNode(A, List.of(B, C));
        scenario.sendRecords(A, 5);
        scenario.awaitLog("1:[0,10)", A);
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        int consumerEpoch = scenario.getState().epoch();
        scenario.commitRecords(B, 3);
        scenario.awaitLog("1:[0,5) 2:[5,8)", B, C);
        assertThat(scenario.connectClient(B).fetchRecords(0, -1)).isEqualTo("offsets=[0, 1, 2, 3, 4, 5, 6, 7]");

        List.of(B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.startBrokers(A);
        scenario.waitUntil(() -> scenario.getLeaderId() == -1);
        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, A)))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.awaitLeader(3, A);
        scenario.startBrokers(B, C);
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.commitRecords(A, 10);
        scenario.awaitLog("1:[0,5) 3:[5,1000000000015)", A, B, C);

        LogPosition divergence = new LogPosition(firstEpoch, 5);
        assertThat(scenario.connectClient(A).findEpochEnd(consumerEpoch)).isEqualTo(divergence.toString());
        assertThat(scenario.connectClient(A).fetchRecords(8, consumerEpoch)).isEqualTo("diverges at " + divergence);
        assertThat(scenario.getNode(B).getMetrics().getCount("storage_quarantines_total"))
                .isEqualTo(1);
    }

    @Test
    void h25NewCoordinatorNeverReturnsTheOlderCommit() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        int coordinatorId = scenario.connectClient(A).findCoordinatorId();
        KafkaTestClient client = scenario.connectClient(coordinatorId);
        Topic offsetsTopic = scenario.getImage().getTopics().stream()
                .filter(Topic::isInternal)
                .findFirst()
                .orElseThrow();
        PartitionId offsetsPartitionId = new PartitionId(offsetsTopic.id(), 0);

        PartitionLog coordinatorLog = Objects.requireNonNull(scenario.findLog(coordinatorId, offsetsPartitionId));
        while (coordinatorLog.getLogEndOffset() < 7) {
            assertThat(client.commitGroupOffset(1)).isEqualTo("committed");
        }
        assertThat(client.commitGroupOffset(100)).isEqualTo("committed");
        assertThat(coordinatorLog.getLogEndOffset()).isEqualTo(8);
        assertThat(client.commitGroupOffset(200)).isEqualTo("committed");

        scenario.getNode(coordinatorId).kill();
        List<Integer> survivorIds =
                Stream.of(A, B, C).filter(brokerId -> brokerId != coordinatorId).toList();
        survivorIds.forEach(brokerId -> scenario.getNode(brokerId).stallLoops("wal", 600));
        scenario.runForMs(100);
        int successorId = scenario.connectClient(survivorIds.getFirst()).findCoordinatorId();
        PartitionLog offsetsLog = Objects.requireNonNull(scenario.findLog(successorId, offsetsPartitionId));
        assertThat(offsetsLog.getHighWatermark()).isEqualTo(8);
        assertThat(offsetsLog.getLogEndOffset()).isGreaterThan(8);

        List<String> results = new ArrayList<>();
        for (int attempt = 0; attempt < 200; attempt++) {
            results.add(scenario.connectClient(successorId).fetchGroupOffset());
            scenario.runForMs(5);
        }
        assertThat(results.stream().distinct()).containsExactly("COORDINATOR_LOAD_IN_PROGRESS", "offset=200");
    }

    @Test
    void fetchNeverStatesAStaleHighWatermark() {
        ScriptedScenario scenario = startUncommittedEpoch(9);
        KafkaTestClient client = scenario.connectClient(B);
        assertThat(List.of(client.fetchRecords(8, -1), client.fetchRecords(9, 1)))
                .containsOnly("OFFSET_NOT_AVAILABLE");

        scenario.simulation.scheduleMs(20, scenario.getProxy(A)::releaseResponses);
        assertThat(client.fetchRecords(8, -1)).isEqualTo("offsets=[8, 9]");
    }

    @Test
    void fullyCommittedLogIsReadableBeforeItsEpochCommits() {
        assertThat(startUncommittedEpoch(10).connectClient(B).fetchRecords(8, 1))
                .isEqualTo("offsets=[8, 9]");
    }

    @Test
    void deposedLeaderOfAnUncommittedEpochReportsNoDivergence() {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBroker(A, "1:[0,20)", 10);
        scenario.startBroker(B, "1:[0,10)", 10);
        scenario.startBroker(C, "1:[0,20)", 10);
        List.of(A, C).forEach(peerId -> scenario.simulation.getNetwork().partition(B, peerId));
        scenario.electLeader(2, B, A, C);
        scenario.controller.holdMetadata(B);
        scenario.electLeader(3, C, A);
        scenario.waitUntil(() -> scenario.getHighWatermark(C) == 20);

        KafkaTestClient client = scenario.connectClient(B);
        assertThat(client.findEpochEnd(1)).isEqualTo("OFFSET_NOT_AVAILABLE");
        assertThat(client.fetchRecords(20, 1)).isEqualTo("NOT_LEADER_OR_FOLLOWER");
        assertThat(client.listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo("NOT_LEADER_OR_FOLLOWER");
    }

    @Test
    void failedLeaderReportsNoEndOfTheLog() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 10);
        assertReplacedLeaderRefusesFetch(scenario);
    }

    @Test
    void leaderThatIsCutOffAsAReassignmentRemovesItReportsNoEndOfTheLog() {
        ClusterScenario scenario = new ClusterScenario(4, List.of(List.of(A, B, C)));
        scenario.commitRecords(A, 10);
        scenario.cluster.sendRequest(
                B, new ControllerRequest.Reassign(Scenario.PARTITION_ID, List.of(B, C, Scenario.D)), _ -> {});
        scenario.waitUntil(() -> scenario.listIsr().size() == 4);
        assertReplacedLeaderRefusesFetch(scenario);
    }

    @Test
    void leaderThatFailsByAShortTimeoutReportsNoEndOfTheLog() {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        ControllerSettings defaults = base.controller();
        ControllerSettings controller = new ControllerSettings(
                new ControllerSettings.FailureDetection(50, 300, 1_500, 1_500, 200),
                defaults.leaderBalance(),
                defaults.distribution(),
                defaults.walPositionIntervalMs(),
                defaults.peerLimit(),
                defaults.batchRecordLimit(),
                defaults.initialFeatureVersion(),
                defaults.limits());
        ClusterScenario scenario = new ClusterScenario(
                3,
                List.of(List.of(A, B, C)),
                new NodeSettings(base.storage(), base.replication(), base.kafkaApi(), controller, base.raft()),
                Map.of());
        scenario.runForMs(5_000);
        scenario.commitRecords(A, 10);
        assertReplacedLeaderRefusesFetch(scenario);
    }

    @Test
    void leaderThatIsCutOffDuringAPlannedMoveReportsNoEndOfTheLog() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 10);
        scenario.cluster.sendRequest(B, new ControllerRequest.SetDraining(A, true), _ -> {});

        assertReplacedLeaderRefusesFetch(scenario);
    }

    @Test
    void leaderThatIsCutOffAsItFailsForAStalledDiskReportsNoEndOfTheLog() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.runForMs(5_000);
        scenario.commitRecords(A, 10);
        NodeSettings.DISK_THREAD_PREFIXES.forEach(prefix -> scenario.getNode(A).stallLoops(prefix, 10_000));
        scenario.sendRecords(A, 1);
        scenario.waitUntil(() -> !scenario.getImage().findBroker(A).live());

        assertReplacedLeaderRefusesFetch(scenario);
    }

    @Test
    void leaderWhoseFirewallRejectsTheControllersReportsNoEndOfTheLog() {
        ClusterScenario scenario = new ClusterScenario();

        assertThat(fetchAfterRefusingControllers(scenario, scenario.simulation.getNetwork()::resetConnections))
                .isIn("NOT_LEADER_OR_FOLLOWER", KafkaTestClient.DISCONNECTED);
    }

    @Test
    void leaderWhosePeerProxyStopsReportsNoEndOfTheLog() {
        ClusterScenario scenario = new ClusterScenario();

        assertThat(Scenario.runSetUp(() ->
                        fetchAfterRefusingControllers(scenario, scenario.simulation.getNetwork()::closeConnections)))
                .isNotEqualTo("offsets=[]");
    }

    @Test
    void leaderWhoseNodeIdAnotherProcessRegistersReportsNoEndOfTheLog() {
        assertThat(Scenario.runSetUp(ConsumerHazardsTest::fetchAfterReplacementRegisters))
                .isNotEqualTo("offsets=[]");
    }

    @Test
    void leaderThatIsCutOffAsItAnnouncesItsStopReportsNoEndOfTheLog() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 10);
        // No leadership moves to a draining broker.
        List.of(B, C, A)
                .forEach(brokerId -> scenario.callController(A, new ControllerRequest.SetDraining(brokerId, true)));
        var stop = new ControllerRequest.StopBroker(
                Objects.requireNonNull(scenario.getState().leader()));
        scenario.getBroker(B).node().getController().sendRequest(stop, 1_000, _ -> {});

        assertReplacedLeaderRefusesFetch(scenario);
    }

    @Test
    void readsContinueWithoutControllersOverSlowLinks() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 1);
        SimulatedCluster.CONTROLLER_IDS.forEach(
                nodeId -> scenario.getNode(nodeId).kill());
        scenario.runForMs(10_000);
        scenario.simulation.getNetwork().setDelayNanos(200_000_000, 200_000_001);
        assertThat(scenario.connectClient(A).fetchRecords(0, -1)).isEqualTo("offsets=[0]");
    }

    @Test
    void leaderWhoseConnectionsAreResetReportsNoEndOfTheLog() {
        assertThat(fetchAfterResettingConnections()).isEqualTo("NOT_LEADER_OR_FOLLOWER");
    }

    private static void assertReplacedLeaderRefusesFetch(ClusterScenario scenario) {
        scenario.partitionNode(A, scenario.cluster.listNodeIds());
        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 1);
        assertThat(scenario.connectClient(A).fetchRecords(10, -1))
                .isIn("NOT_LEADER_OR_FOLLOWER", KafkaTestClient.DISCONNECTED);
    }

    private static String fetchAfterRefusingControllers(
            ClusterScenario scenario, BiConsumer<Integer, Integer> disconnectNodes) {
        scenario.commitRecords(A, 10);
        scenario.partitionNode(A, List.of(B, C));
        for (int controllerId : SimulatedCluster.CONTROLLER_IDS) {
            scenario.simulation.getNetwork().refuseConnections(A, controllerId);
            disconnectNodes.accept(A, controllerId);
        }
        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 1);
        return scenario.connectClient(A).fetchRecords(10, -1);
    }

    /** The simulator has one process per node, so the replacement's connection comes from node A, and is exempt from the fault. */
    private static String fetchAfterReplacementRegisters() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 10);
        long incarnation = Objects.requireNonNull(scenario.getState().leader()).incarnation();
        scenario.partitionNode(A, List.of(B, C));
        SimulatedCluster.CONTROLLER_IDS.forEach(
                nodeId -> scenario.simulation.getNetwork().blackholeConnections(A, nodeId));
        PeerConnection connection = connectToActiveController(scenario);
        scenario.runForMs(10);
        SimulatedCluster.CONTROLLER_IDS.forEach(
                nodeId -> scenario.simulation.getNetwork().refuseConnections(A, nodeId));

        Endpoint endpoint = new Endpoint("replacement", 9093);
        BrokerMessage registration = new BrokerMessage.Register(
                new UUID(2, 1),
                1,
                incarnation,
                new BrokerProfile(endpoint, endpoint, "", endpoint.host()),
                new DiskReport(null, new UUID(2, 2), new WalPosition(0, 0), 0, false, List.of()));
        scenario.getBroker(A)
                .runtime()
                .loop()
                .repeatEveryMs(100, () -> connection.sendMessage(BrokerMessage.CODEC, registration));
        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 1);
        return scenario.connectClient(A).fetchRecords(10, -1);
    }

    private static PeerConnection connectToActiveController(ClusterScenario scenario) {
        PeerListener listener = new PeerListener() {
            @Override
            public void handleMessage(ByteBuffer message) {}

            @Override
            public void handleClose(CloseReason reason) {}
        };
        return scenario.getBroker(A)
                .runtime()
                .network()
                .connect(
                        scenario.cluster.findActiveControllerId(),
                        new Endpoint("controller", 9093),
                        PeerService.CONTROL,
                        listener);
    }

    private static ScriptedScenario startUncommittedEpoch(long highWatermark) {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBroker(A, "1:[0,10)", highWatermark);
        scenario.startBroker(B, "1:[0,10)", highWatermark);
        scenario.getProxy(A).holdRecords(B);
        scenario.electLeader(2, B, A);
        return scenario;
    }

    /** The controller's last confirmation of broker A is recent throughout. */
    private static String fetchAfterResettingConnections() {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBrokers(A, B, C);
        scenario.electLeader(1, A, B, C);
        scenario.commitRecords(A, 10);
        List.of(B, C).forEach(peerId -> scenario.simulation.getNetwork().resetConnections(A, peerId));
        scenario.runForMs(2);
        List.of(B, C).forEach(peerId -> scenario.simulation.getNetwork().partition(A, peerId));
        scenario.controller.holdMetadata(A);
        scenario.electLeader(2, B, C);
        scenario.commitRecords(B, 1);
        return scenario.connectClient(A).fetchRecords(10, -1);
    }
}
