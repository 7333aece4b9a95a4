package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static io.epochlog.simulator.scenario.Scenario.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A failed, full or stalled disk, or a move, delays service no longer than necessary. */
final class DiskStallsTest {
    @Test
    void brokerWithFailedWalStopsOrServesItsIntactShards() {
        boolean stoppedOrServing = runSetUp(() -> {
            ShardedScenario sharded = new ShardedScenario(1);
            ClusterScenario scenario = sharded.scenario;
            sharded.commitRecords(100, sharded.findPartition(1));
            scenario.getNode(A).expectExit(_ -> true);
            SimulatedDisk disk = scenario.getNode(A).getDisk(1);
            disk.listFiles("").stream().filter(path -> path.endsWith(".wal")).forEach(disk::failWrites);
            sharded.connectClient().sendRequest(sharded.createProduce(100, sharded.findPartition(1)), 12);
            PartitionId intactPartitionId = new PartitionId(Scenario.TOPIC_ID, sharded.findPartition(0));
            scenario.runForMs(60_000);
            return !scenario.getNode(A).isRunning()
                    || scenario.getImage().findPartition(intactPartitionId).findIsrMember(A) != null;
        });

        assertThat(stoppedOrServing)
                .as("broker A has stopped, or its shard 0 is in sync")
                .isTrue();
    }

    @Test
    void brokerWithOneShardStopsOnceWalWritesHaveFailedForTenSeconds() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 1);
        scenario.getNode(A).expectExit(failure -> failure instanceof UncheckedIOException);
        SimulatedDisk disk = scenario.getNode(A).getDisk();
        disk.listFiles("wal/").forEach(disk::failWrites);

        scenario.sendRecordToLeader();
        scenario.runForMs(9_000);
        assertThat(scenario.getNode(A).isRunning())
                .as("isRunning before the timeout")
                .isTrue();
        scenario.waitUntil(() -> !scenario.getNode(A).isRunning());
    }

    @Test
    void moveRebuildsTwoReplicasOfOfflineShards() {
        PartitionState state = runSetUp(() -> {
            ShardedScenario sharded = new ShardedScenario(1);
            ClusterScenario scenario = sharded.scenario;
            PartitionId partitionId = new PartitionId(Scenario.TOPIC_ID, sharded.findPartition(1));
            sharded.commitRecords(100, partitionId.index());
            for (int brokerId : List.of(B, C)) {
                scenario.getNode(brokerId).kill();
                scenario.cluster.setOfflineShards(brokerId, List.of(1));
                scenario.startBrokers(brokerId);
                scenario.runForMs(3_000);
            }
            Assignment target = new Assignment(List.of(A, B, C), List.of(1, 0, 0));
            assertThat(scenario.callController(A, new ControllerRequest.ReassignShards(Map.of(partitionId, target))))
                    .isInstanceOf(ControllerReply.Success.class);
            scenario.runForMs(30_000);
            return scenario.getImage().findPartition(partitionId);
        });

        assertThat(state.isr()).hasSize(3);
        assertThat(List.of(state.getShardIndex(B), state.getShardIndex(C)))
                .as("shard indexes of B and C")
                .containsOnly(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveCompletesWhileOriginalReplicaIsDown(boolean leaderLeaves) {
        ClusterScenario scenario = createClusterWithoutBrokerC();
        List<Integer> target = List.of(leaderLeaves ? B : A, D, C);

        scenario.callController(A, new ControllerRequest.Reassign(PARTITION_ID, target));

        scenario.waitUntil(() -> scenario.getState().replicas().equals(target));
        assertThat(scenario.listIsr()).containsExactlyInAnyOrder(target.getFirst(), D);
    }

    @Test
    void moveThatLowersTheReplicaCountWaitsForOriginalReplica() {
        ClusterScenario scenario = startReplicaRemovalWithoutBrokerC();
        scenario.runForMs(10_000);

        assertThat(scenario.getState().targetReplicas()).containsExactly(A, B, C);
        assertThat(scenario.listIsr()).containsExactlyInAnyOrder(A, B, D);
    }

    /** The two live replicas of the target satisfy {@code min.insync.replicas}. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void moveThatLowersTheReplicaCountCompletesWhileOriginalReplicaIsDown() {
        PartitionState state = runSetUp(() -> {
            ClusterScenario scenario = startReplicaRemovalWithoutBrokerC();
            scenario.runForMs(60_000);
            return scenario.getState();
        });

        assertThat(state.replicas()).containsExactly(A, B, C);
    }

    private static ClusterScenario startReplicaRemovalWithoutBrokerC() {
        ClusterScenario scenario = new ClusterScenario(4, List.of(List.of(A, B, C, D)));
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> !scenario.listIsr().contains(C));
        assertThat(scenario.callController(A, new ControllerRequest.Reassign(PARTITION_ID, List.of(A, B, C))))
                .isInstanceOf(ControllerReply.Success.class);
        return scenario;
    }

    private static ClusterScenario createClusterWithoutBrokerC() {
        ClusterScenario scenario = new ClusterScenario(4, List.of(List.of(A, B, C)));
        scenario.commitRecords(A, 1);
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> !scenario.listIsr().contains(C));
        return scenario;
    }

    @Test
    void canceledMoveEndsWhileOriginalReplicaIsDown() {
        PartitionState state = runSetUp(() -> {
            ClusterScenario scenario = createClusterWithoutBrokerC();
            assertThat(scenario.callController(A, new ControllerRequest.Reassign(PARTITION_ID, List.of(A, D, C))))
                    .isInstanceOf(ControllerReply.Success.class);
            scenario.waitUntil(() -> scenario.listIsr().contains(D));
            assertThat(scenario.callController(A, new ControllerRequest.CancelReassignment(PARTITION_ID)))
                    .isInstanceOf(ControllerReply.Success.class);
            scenario.runForMs(30_000);
            return scenario.getState();
        });

        assertThat(state.targetReplicas()).as("targets of %s", state).isEmpty();
    }

    @Test
    void emptyDeletedTopicsDoNotProlongFullDisk() {
        long fullDurationMs = runSetUp(() -> {
            ClusterScenario scenario = new ClusterScenario();
            for (int index = 0; index < 64; index++) {
                deleteTopic(scenario, scenario.cluster.createTopic("empty-" + index, 1, Map.of()));
            }
            deleteTopic(scenario, createLargeTopic(scenario));
            scenario.runForMs(3_000);

            fillDisk(scenario);
            long startMs = scenario.simulation.getNowMs();
            scenario.simulation.runUntil(() -> !scenario.isDiskFull(A), 60_000);
            return scenario.simulation.getNowMs() - startMs;
        });

        assertThat(fullDurationMs).isLessThan(10_000);
    }

    @Test
    void slowRemovalOfPurgedTopicDoesNotPurgeAllSmallerOnes() {
        ClusterScenario scenario = new ClusterScenario();
        Topic largeTopic = createLargeTopic(scenario);
        deleteTopic(scenario, largeTopic);
        deleteEmptyTopics(scenario);
        fillDisk(scenario);
        scenario.getNode(A).stallLoops("storage-maintenance", 8_000);

        scenario.simulation.runUntil(() -> !scenario.isDiskFull(A), 60_000);

        assertThat(scenario.getImage().findTopic(largeTopic.id())).isNull();
        assertThat(scenario.getImage().listHiddenTopics()).hasSizeGreaterThan(10);
    }

    @Test
    void hiddenRecordsThatEndShortageSpareYoungerDeletedTopics() {
        ClusterScenario scenario = new ClusterScenario(
                3, List.of(List.of(A, B, C)), NodeSettings.FIXED_LEADERS, Map.of("undelete.retention.ms", "240000"));
        produceBytes(
                scenario,
                scenario.getImage().findTopic(Scenario.TOPIC_ID),
                4 * StorageSettings.TINY.diskReserveBytes());
        // Deletions that are a quarter of the retention apart are purged in separate rounds.
        for (long offset : List.of(1L, scenario.getHighWatermark(A))) {
            scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, offset);
            assertThat(scenario.connectClient(A).deleteRecords(offset)).isEqualTo("logStartOffset=" + offset);
            scenario.runForMs(60_000);
        }
        deleteEmptyTopics(scenario);
        SimulatedDisk disk = scenario.getNode(A).getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() + StorageSettings.TINY.diskReserveBytes() * 3 / 2);
        scenario.cluster.createTopic("written", 1, Map.of());

        scenario.simulation.runUntil(() -> scenario.getState().hiddenRanges().isEmpty(), 30_000);

        assertThat(scenario.getImage().listHiddenTopics()).hasSizeGreaterThan(10);
    }

    /** The request timeout of the files in {@code config/clients} is 1,200 ms. */
    @Test
    void metadataForAbsentTopicMeetsClientTimeoutWhileControllerDisksStall() {
        long maxLatencyMs = runSetUp(() -> {
            ClusterScenario scenario = new ClusterScenario();
            int activeId = scenario.cluster.findActiveControllerId();
            SimulatedCluster.CONTROLLER_IDS.stream()
                    .filter(nodeId -> nodeId != activeId)
                    .forEach(nodeId -> scenario.getNode(nodeId).stallLoops("raft", 60_000));
            // Brokers stop waiting for controllers that have been silent for 3 s, but these still answer heartbeats.
            scenario.runForMs(5_000);
            long maxMs = 0;
            for (int requestIndex = 0; requestIndex < 12; requestIndex++) {
                scenario.connectClient(A).sendRequest(Requests.createMetadata(Scenario.TOPIC_NAME, "absent"));
                scenario.runForMs(100);
                long startMs = scenario.simulation.getNowMs();
                scenario.connectClient(A)
                        .callApi(Requests.createMetadata(Scenario.TOPIC_NAME, "absent"), MetadataResponseData.class);
                maxMs = Math.max(maxMs, scenario.simulation.getNowMs() - startMs);
            }
            return maxMs;
        });

        assertThat(maxLatencyMs).isLessThan(1_200);
    }

    private static void deleteEmptyTopics(ClusterScenario scenario) {
        for (int index = 0; index < 20; index++) {
            deleteTopic(scenario, scenario.cluster.createTopic("empty-" + index, 1, Map.of()));
        }
        scenario.runForMs(3_000);
    }

    private static Topic createLargeTopic(ClusterScenario scenario) {
        Topic largeTopic = scenario.cluster.createTopic("large", 1, Map.of());
        produceBytes(scenario, largeTopic, 4 * StorageSettings.TINY.diskReserveBytes());
        return largeTopic;
    }

    private static void produceBytes(ClusterScenario scenario, Topic topic, long sizeBytes) {
        KafkaTestClient client =
                scenario.connectClient(topic.partitions().getFirst().leader().brokerId());
        for (int sequence = 0; sequence < sizeBytes / 8_000; sequence++) {
            byte[] value = ByteBuffer.allocate(8_000)
                    .putLong((Requests.PRODUCER_ID << 32) + sequence)
                    .array();
            MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                    Compression.NONE, Requests.PRODUCER_ID, (short) 0, sequence, new SimpleRecord(0, value));
            assertThat(client.produceBatch(topic, 0, batch).errorCode()).isZero();
        }
    }

    private static void fillDisk(ClusterScenario scenario) {
        SimulatedDisk disk = scenario.getNode(A).getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() + StorageSettings.TINY.diskReserveBytes() / 2);
        scenario.sendRecordToLeader();
        scenario.waitUntil(() -> scenario.isDiskFull(A));
    }

    private static void deleteTopic(ClusterScenario scenario, Topic topic) {
        assertThat(scenario.callController(A, new ControllerRequest.DeleteTopic(topic.id())))
                .isInstanceOf(ControllerReply.Success.class);
    }
}
