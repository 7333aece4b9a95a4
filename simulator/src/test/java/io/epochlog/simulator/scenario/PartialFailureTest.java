package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.BatchingDelay;
import io.epochlog.simulator.NodeSettings;
import io.epochlog.simulator.SimulatedCluster;
import io.epochlog.simulator.SupersededFollower;
import io.epochlog.storage.StorageSettings;
import io.epochlog.testkit.SimulatedNetwork;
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderOnACongestedNetworkKeepsAFollowerThatAcknowledgesLate(boolean congested) {
        ClusterScenario scenario = new ClusterScenario();
        BatchingDelay delay = scenario.getBroker(A).runtime().batchingDelay();
        scenario.simulation.addStepHook(() -> delay.setNetworkCongested(congested));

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

        assertThat(scenario.cluster.getCount("isr_shrinks_total") == 0).isEqualTo(congested);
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

    @Test
    void leaderWithoutItsIsrHandsOverAlthoughItHearsAnAddedReplica() {
        ClusterScenario scenario = new ClusterScenario(4, List.of(ASSIGNMENT));
        for (int index = 0; index < 40; index++) {
            scenario.commitRecords(A, 2_000);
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

        scenario.simulation.runUntil(
                () -> scenario.getLeaderId() != A && scenario.isEpochCommitted(scenario.getLeaderId(), PARTITION_ID),
                P5_LIMIT_MS);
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

    private static ClusterScenario createScenarioWithLinkRate(long bytesPerSecond) {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        ClusterScenario scenario = new ClusterScenario(
                3,
                Collections.nCopies(2, ASSIGNMENT),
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
