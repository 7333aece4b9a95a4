package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.simulator.SupersededFollower;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.SimulatedNetwork;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Progress while a fault lasts that leaves every node running. Times are virtual. */
final class PartialFailureTest {
    private static final long P5_LIMIT_MS = 5_000;
    private static final List<Integer> ASSIGNMENT = List.of(A, B, C);

    @ParameterizedTest
    @CsvSource({"3,3,both", "3,3,inbound", "3,3,outbound", "3,2,both", "9,2,both"})
    void controllerThatMissesBrokersResignsInsteadOfFailingThem(int brokerCount, int missingCount, String direction) {
        ClusterScenario scenario = new ClusterScenario(brokerCount, List.of(ASSIGNMENT));
        int controllerId = scenario.cluster.findActiveControllerId();

        for (int brokerId = 0; brokerId < missingCount; brokerId++) {
            if (!direction.equals("outbound")) {
                scenario.simulation.getNetwork().blockLink(brokerId, controllerId);
            }
            if (!direction.equals("inbound")) {
                scenario.simulation.getNetwork().blockLink(controllerId, brokerId);
            }
        }
        for (int round = 0; round < 50; round++) {
            scenario.runForMs(200);
            scenario.commitRecords(A, 1);
        }

        assertThat(scenario.cluster.findActiveControllerId()).isNotIn(controllerId, -1);
        assertThat(scenario.cluster.getCount("controller_resignations_total")).isEqualTo(1);
        assertThat(scenario.cluster.getCount("controller_broker_failures_total"))
                .isZero();
    }

    @Test
    void leaderKeepsAFollowerThatAcknowledgesLate() {
        ClusterScenario scenario = new ClusterScenario();

        // Every 700 ms B receives records, and A then gets the acknowledgement of those of the round before.
        SimulatedNetwork network = scenario.simulation.getNetwork();
        network.partition(A, B);
        scenario.sendRecords(A, 1);
        for (int round = 0; round < 6; round++) {
            scenario.getNode(B).stallLoops("wal", 100);
            network.unblockLink(A, B);
            scenario.runForMs(20);
            network.blockLink(A, B);
            scenario.sendRecords(A, 1);
            scenario.runForMs(20);
            network.unblockLink(B, A);
            scenario.runForMs(20);
            network.blockLink(B, A);
            scenario.runForMs(640);
        }

        assertThat(scenario.cluster.getCount("isr_shrinks_total")).isZero();
    }

    @Test
    void controllerStaysActiveWhenBrokersHaveReallyFailed() {
        ClusterScenario scenario = new ClusterScenario();

        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.runForMs(5_000);

        assertThat(scenario.cluster.getCount("controller_resignations_total")).isZero();
        assertThat(scenario.cluster.getCount("controller_broker_failures_total"))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderWithoutItsIsrHandsOverAlthoughItHearsAnAddedReplica(boolean hasOneMember) {
        ClusterScenario scenario = new ClusterScenario(4, List.of(ASSIGNMENT));
        for (int index = 0; index < 40; index++) {
            scenario.commitRecords(A, 2_000);
        }
        if (hasOneMember) {
            scenario.partitionNode(A, List.of(C));
            scenario.waitUntil(() -> scenario.listIsr().size() == 2);
        }
        scenario.simulation.getNetwork().setBytesPerSecond(100_000);
        scenario.callController(A, new ControllerRequest.SetReassignmentThrottle(1));
        scenario.callController(A, new ControllerRequest.Reassign(PARTITION_ID, List.of(A, B, D)));
        scenario.runForMs(1_000);
        // D keeps sending heartbeats, and does not catch up.
        scenario.getNode(D)
                .getDisk()
                .setCapacityBytes(scenario.getNode(D).getDisk().getUsedBytes() + 200_000);
        scenario.runForMs(1_000);

        scenario.partitionNode(A, List.of(B, C));
        awaitSuccessor(scenario);
        scenario.commitRecords(scenario.getLeaderId(), 1);
    }

    @Test
    void largeBatchCommitsOverASlowLinkWithoutStallingOtherPartitions() {
        ClusterScenario scenario = createScenarioWithLinkRate(6_000_000);
        KafkaTestClient client = scenario.connectClient(A);
        client.sendProduce(1, createBatchOfSize(15_000_000));

        while (!client.hasResponse()) {
            long startMs = scenario.simulation.getNowMs();
            scenario.commitRecords(A, 1);
            assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(300);
        }

        assertThat(client.receiveProduceResult()).isEqualTo("offset=0");
        assertThat(scenario.cluster.getCount("isr_shrinks_total")).isZero();
    }

    @Test
    void manyWaitingLargeBatchesDoNotStallOtherPartitions() {
        int largeBatchCount = 16;
        ClusterScenario scenario = createScenarioWithLinkRate(6_000_000, largeBatchCount + 1);
        for (int index = 1; index <= largeBatchCount; index++) {
            scenario.connectClient(A).sendProduce(index, createBatchOfSize(2_500_000));
        }

        for (int round = 0; round < 10; round++) {
            scenario.runForMs(100);
            long startMs = scenario.simulation.getNowMs();
            scenario.commitRecords(A, 1);
            assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(300);
        }
    }

    @Test
    void reassignmentDoesNotThrottleAnOriginalFourthReplica() {
        ClusterScenario scenario = new ClusterScenario(5, List.of(List.of(A, B, C, D)));
        scenario.getNode(D).kill();
        scenario.waitUntil(() -> !scenario.listIsr().contains(D));
        scenario.commitRecords(A, 2_000);
        scenario.partitionNode(4, List.of(A));
        scenario.callController(A, new ControllerRequest.Reassign(PARTITION_ID, List.of(A, B, D, 4)));
        scenario.waitUntil(() -> scenario.getState().replicas().size() == 5);

        scenario.startBrokers(D);
        scenario.waitUntil(() -> scenario.listIsr().contains(D));

        assertThat(scenario.cluster.getCount("reassignment_sent_bytes_total")).isZero();
    }

    @Test
    void messageThatTakesLongerThanEveryTimeoutIsReplicated() {
        ClusterScenario scenario = createScenarioWithLinkRate(200_000);
        KafkaTestClient client = scenario.connectClient(A);

        assertThat(client.produceBatch(0, createBatchOfSize(1_000_000))).isEqualTo("NOT_ENOUGH_REPLICAS_AFTER_APPEND");
        assertThat(client.produceBatch(0, createBatchOfSize(1_000_000))).isEqualTo("offset=0");

        scenario.awaitLog("1:[0,1)", A, B, C);
    }

    @Test
    void supersededProcessDoesNotDisturbItsReplacement() {
        ClusterScenario scenario = new ClusterScenario();
        BrokerIncarnation oldIdentity =
                Objects.requireNonNull(scenario.getState().findIsrMember(C));
        scenario.getNode(C).kill();
        scenario.startBrokers(C);
        SupersededFollower oldProcess = new SupersededFollower(scenario.cluster, oldIdentity);

        scenario.simulation.runUntil(scenario.cluster::isHealthy, 2_000);
        int version = scenario.getState().version();
        scenario.runForMs(5_000);

        scenario.commitRecords(A, 1);
        assertThat(scenario.getState().version()).isEqualTo(version);
        assertThat(oldProcess.getResponseCount()).isZero();
    }

    /** R3: a leader that has proposed its start offset can append in neither epoch until a controller answers. */
    @ParameterizedTest
    @ValueSource(ints = {1, 60, 150})
    void controllerLossDuringAReassignmentBlocksOneRoundOfPartitions(int epochChangeCount) {
        ClusterScenario scenario = new ClusterScenario(4, Collections.nCopies(100, ASSIGNMENT));
        List<PartitionId> partitionIds = IntStream.range(0, 100)
                .mapToObj(index -> new PartitionId(Scenario.TOPIC_ID, index))
                .toList();
        partitionIds.forEach(partitionId -> scenario.cluster.sendRequest(
                A, new ControllerRequest.Reassign(partitionId, List.of(A, B, D)), _ -> {}));
        scenario.waitUntil(() -> partitionIds.stream()
                                .mapToInt(partitionId -> Objects.requireNonNull(
                                                scenario.getImage().findPartition(partitionId))
                                        .epoch())
                                .sum()
                        >= epochChangeCount
                && !partitionIds.stream().allMatch(partitionId -> scenario.isEpochCommitted(A, partitionId)));

        SimulatedCluster.CONTROLLER_IDS.forEach(
                nodeId -> scenario.getNode(nodeId).kill());
        scenario.runForMs(P5_LIMIT_MS);

        assertThat(partitionIds)
                .filteredOn(partitionId -> !Objects.requireNonNull(scenario.findLeader(A, partitionId))
                        .canCommit())
                .hasSizeLessThanOrEqualTo(16);
        SimulatedCluster.CONTROLLER_IDS.forEach(scenario.cluster::startNode);
        scenario.waitUntil(scenario.cluster::isHealthy);
    }

    @Test
    void leaderWhoseHeartbeatsPassButWhoseRecordsDoNotIsReplaced() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.simulation.getNetwork().setMaxMessageBytes(A, 1_500);
        scenario.sendRecords(A, 200);
        awaitSuccessor(scenario);
        scenario.commitRecords(scenario.getLeaderId(), 200);
    }

    @Test
    void leaderThatReachesTooFewMembersIsReplaced() {
        ClusterScenario scenario = createScenarioWithMinInSync(List.of(A, B, C, D, 4));
        scenario.partitionNode(A, List.of(C, D, 4));
        awaitSuccessor(scenario);
        scenario.commitRecords(scenario.getLeaderId(), 1);
    }

    @Test
    void partitionThatNoLeaderCanWriteStaysReadable() {
        ClusterScenario scenario = createScenarioWithMinInSync(ASSIGNMENT);
        scenario.commitRecords(A, 1);
        scenario.partitionNode(B, List.of(A, C));
        for (int round = 0; round < 60; round++) {
            scenario.runForMs(500);
            assertThat(scenario.connectClient(scenario.getLeaderId()).listLatestOffset())
                    .isEqualTo("offset=1");
        }

        assertThat(scenario.listIsr()).containsExactly(A, C);
    }

    @Test
    void replicaThatReachesBothEndsOfACutLinkLeads() {
        ClusterScenario scenario = createScenarioWithMinInSync(ASSIGNMENT);
        scenario.partitionNode(A, List.of(B));
        scenario.runForMs(P5_LIMIT_MS);

        assertThat(scenario.getLeaderId()).isEqualTo(C);
        scenario.commitRecords(C, 1);
    }

    @Test
    void leadershipReturnsToTheEndOfACutLinkOnlyOnceThatLinkWorks() {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        ClusterScenario scenario = new ClusterScenario(
                3,
                List.of(ASSIGNMENT),
                new NodeSettings(
                        base.storage(), base.replication(), base.kafkaApi(), ControllerSettings.DEFAULTS, base.raft()),
                Map.of("min.insync.replicas", "3"));
        scenario.partitionNode(A, List.of(B));
        scenario.awaitLeader(2, C);
        assertThat(scenario.simulation.tryRunUntil(() -> scenario.getLeaderId() != C, 60_000))
                .isFalse();

        scenario.getNode(scenario.cluster.findActiveControllerId()).kill();
        assertThat(scenario.simulation.tryRunUntil(() -> scenario.getLeaderId() != C, 30_000))
                .isFalse();
        scenario.commitRecords(C, 1);

        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.awaitLeader(3, A);
    }

    @Test
    void leadersThatAreAllCutOffHandOverWithABackoff() {
        ClusterScenario scenario = new ClusterScenario();
        int firstEpoch = scenario.getState().epoch();
        ASSIGNMENT.forEach(brokerId -> scenario.partitionNode(brokerId, ASSIGNMENT));
        scenario.runForMs(60_000);
        assertThat(scenario.getState().epoch() - firstEpoch).isBetween(3, 8);

        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.simulation.runUntil(scenario.cluster::isHealthy, P5_LIMIT_MS);
    }

    @Test
    void deposedBrokerThatStillHearsAPeerTurnsItsClientsAway() {
        ClusterScenario scenario = new ClusterScenario(4, List.of(ASSIGNMENT, List.of(D, A, B)));
        KafkaTestClient client = scenario.connectClient(A);
        assertThat(client.findLeader()).isEqualTo("leader=" + A);
        scenario.partitionNode(A, SimulatedCluster.CONTROLLER_IDS);
        scenario.partitionNode(A, List.of(B, C));
        scenario.runForMs(3_000);

        assertThat(scenario.getLeaderId()).isNotEqualTo(A);
        assertThat(client.isClosed()).isTrue();
        assertThat(scenario.connectClient(A).findLeader()).isEqualTo(KafkaTestClient.DISCONNECTED);
    }

    @Test
    void followerWaitsForTheMetadataThatExplainsADeletion() throws IOException {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 10);
        scenario.partitionNode(C, scenario.cluster.listNodeIds());
        scenario.commitRecords(A, 1);
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, 11);
        assertThat(scenario.connectClient(A).deleteRecords(11)).isEqualTo("logStartOffset=11");
        scenario.runForMs(3_000);

        scenario.simulation.getNetwork().unblockLink(A, C);
        scenario.simulation.getNetwork().unblockLink(C, A);
        scenario.runForMs(5_000);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.waitUntil(scenario.cluster::isHealthy);

        assertThat(scenario.getLog(C).getLogStartOffset()).isEqualTo(11);
        assertThat(scenario.listQuarantinedRanges(C)).isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void writesContinueIfTheQuorumIsLostDuringALeaderMove() {
        List<String> results = Scenario.runSetUp(() -> {
            ClusterScenario scenario = new ClusterScenario();
            int epoch = scenario.getState().epoch();
            scenario.getBroker(A)
                    .node()
                    .getController()
                    .sendProposals(List.of(new PartitionProposal.HandOver(PARTITION_ID, epoch, false)));
            scenario.waitUntil(() -> scenario.findLeader(A, PARTITION_ID) == null);
            SimulatedCluster.CONTROLLER_IDS.forEach(
                    nodeId -> scenario.getNode(nodeId).kill());
            scenario.runForMs(P5_LIMIT_MS);
            return ASSIGNMENT.stream()
                    .map(brokerId -> scenario.sendRecords(brokerId, 1).receiveProduceResult())
                    .toList();
        });
        assertThat(results).contains("offset=0");
    }

    private static void awaitSuccessor(ClusterScenario scenario) {
        scenario.simulation.runUntil(
                () -> scenario.getLeaderId() != A && scenario.isEpochCommitted(scenario.getLeaderId(), PARTITION_ID),
                P5_LIMIT_MS);
    }

    private static ClusterScenario createScenarioWithMinInSync(List<Integer> assignment) {
        return new ClusterScenario(
                assignment.size(), List.of(assignment), NodeSettings.FIXED_LEADERS, Map.of("min.insync.replicas", "3"));
    }

    private static ClusterScenario createScenarioWithLinkRate(long bytesPerSecond) {
        return createScenarioWithLinkRate(bytesPerSecond, 2);
    }

    private static ClusterScenario createScenarioWithLinkRate(long bytesPerSecond, int partitionCount) {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        ClusterScenario scenario = new ClusterScenario(
                3,
                Collections.nCopies(partitionCount, ASSIGNMENT),
                new NodeSettings(
                        StorageSettings.DEFAULTS.withCacheBytes(64 << 20),
                        base.replication(),
                        base.kafkaApi(),
                        base.controller(),
                        base.raft()),
                Map.of("max.message.bytes", String.valueOf(16 << 20)));
        scenario.simulation.getNetwork().setBytesPerSecond(bytesPerSecond);
        return scenario;
    }

    private static MemoryRecords createBatchOfSize(int valueBytes) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE, 7, (short) 0, 0, new SimpleRecord(0, new byte[valueBytes]));
    }
}
