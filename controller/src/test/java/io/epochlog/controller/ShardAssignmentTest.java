package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four brokers with three shards each. */
class ShardAssignmentTest {
    private static final List<Integer> REPLICAS = List.of(1, 2, 3);

    private final TestCluster cluster = new TestCluster(4);

    @BeforeEach
    void addShards() {
        for (int brokerId = 1; brokerId <= 4; brokerId++) {
            restartBroker(brokerId, 1, 2);
        }
    }

    @Test
    void successiveTopicsFillTheShardsEvenly() {
        IntStream.range(0, 9).forEach(_ -> cluster.createPartition(1, 2, 3));
        assertThat(countReplicasByShard(2)).isEqualTo(Map.of(0, 3L, 1, 3L, 2, 3L));
    }

    @Test
    void decommissionKeepsTheShardsOfOtherReplicasAndAlignsTheNewOne() {
        List<PartitionId> partitionIds = IntStream.range(0, 3)
                .mapToObj(_ -> cluster.createPartition(1, 2, 3))
                .toList();
        cluster.sendRequest(new ControllerRequest.Decommission(1));
        cluster.waitUntil(() -> countReplicasByShard(1).isEmpty());
        for (int index = 0; index < 3; index++) {
            PartitionState state = cluster.getPartition(partitionIds.get(index));
            assertThat(state.replicas())
                    .containsExactly(4, 2, 3)
                    .extracting(state::getShardIndex)
                    .containsOnly(index);
        }
        assertThat(cluster.getControllerCount("controller_shard_moves_total")).isZero();
    }

    @Test
    void lowerCountIsRefusedUntilTheHigherShardsAreEmpty() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        completeMove(partitionId, 0, 2, 0);
        assertThatThrownBy(() -> restartBroker(2, 1))
                .hasMessageContaining("brokerId=2 has shard.count=2, but replicaCount=1 are on higher shards");

        restartBroker(2, 1, 2);
        completeMove(partitionId, 0, 1, 0);
        restartBroker(2, 1);
        assertThat(cluster.getImage().findBroker(2).profile().shardCount()).isEqualTo(2);
    }

    @Test
    void swappedStoresAreRefused() {
        assertThatThrownBy(() -> restartBroker(2, 2, 1)).hasMessageContaining("which is the store of shardIndex=1");
    }

    @Test
    void movedReplicaJoinsOnlyOnceTheMoveIsStable() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        requestMove(partitionId, 0, 1, 0);
        cluster.waitUntil(() -> cluster.getImage().getHistory().isStable());
        cluster.brokers.values().forEach(broker -> broker.node.stallLoops("metadata", 3_000));
        cluster.waitUntil(() -> cluster.getPartition(partitionId).getShardIndex(2) == 1);
        cluster.runForMs(2_000);
        assertThat(cluster.getImage().getHistory().isStable()).isFalse();
        assertThat(cluster.listIsrIds(partitionId)).containsExactly(1, 3);
        cluster.waitUntil(
                () -> cluster.getPartition(partitionId).targetReplicas().isEmpty());
        assertThat(cluster.listIsrIds(partitionId)).isEqualTo(REPLICAS);
    }

    @Test
    void brokerRebuildsFewReplicasAtOnce() {
        Map<PartitionId, Assignment> targets = new TreeMap<>();
        for (int count = 0; count < 40; count++) {
            PartitionId partitionId = cluster.createPartition(1, 2, 3);
            PartitionState state = cluster.getPartition(partitionId);
            targets.put(
                    partitionId,
                    Assignment.createFrom(
                            REPLICAS, brokerId -> (state.getShardIndex(brokerId) + (brokerId == 2 ? 1 : 0)) % 3));
        }
        cluster.getBroker(1).changesIsr = false;
        cluster.sendRequest(new ControllerRequest.ReassignShards(targets));
        cluster.runForMs(5_000);
        assertThat(targets.keySet())
                .filteredOn(partitionId -> cluster.listIsrIds(partitionId).size() == 2)
                .hasSize(16);

        cluster.getBroker(1).changesIsr = true;
        cluster.failOverController();
        cluster.waitUntil(() -> targets.keySet().stream()
                .allMatch(partitionId ->
                        cluster.getPartition(partitionId).targetReplicas().isEmpty()));
        targets.forEach((partitionId, target) ->
                assertThat(cluster.getPartition(partitionId).getShardIndex(2)).isEqualTo(target.getShardIndex(2)));
    }

    @Test
    void cancellationKeepsTheCurrentShards() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        cluster.getBroker(1).changesIsr = false;
        requestMove(partitionId, 2, 2, 2);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).getShardIndex(2) == 2);
        cluster.sendRequest(new ControllerRequest.CancelReassignment(partitionId));
        cluster.getBroker(1).changesIsr = true;
        cluster.waitUntil(
                () -> cluster.getPartition(partitionId).targetReplicas().isEmpty());
        assertThat(cluster.getPartition(partitionId).shardIndexes()).containsExactly(0, 2, 0);
    }

    @Test
    void refusesInvalidMoves() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        assertThat(requestMove(partitionId, 0, 1)).asString().contains("needs one shard for each replica");
        assertThat(requestMove(partitionId, 0, -1, 0)).asString().contains("names shardIndex=-1");
        assertThat(requestMove(partitionId, 0, 3, 0)).asString().contains("names shardIndex=3");
        cluster.sendRequest(new ControllerRequest.AlterTopicSettings(
                partitionId.topicId(), Map.of("min.insync.replicas", "3"), List.of(), false));
        assertThat(requestMove(partitionId, 0, 1, 0)).asString().contains("would stop writes at min.insync.replicas=3");

        UUID offsetsId = cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 6);
        assertThat(cluster.getImage().findTopic(offsetsId).partitions())
                .allMatch(state -> state.shardIndexes().isEmpty());
        assertThat(requestMove(new PartitionId(offsetsId, 0), 0, 1, 0))
                .asString()
                .contains("stays on shard 0");
    }

    private ControllerReply requestMove(PartitionId partitionId, Integer... shardIndexes) {
        return cluster.sendRequest(new ControllerRequest.ReassignShards(
                Map.of(partitionId, new Assignment(REPLICAS, List.of(shardIndexes)))));
    }

    private void completeMove(PartitionId partitionId, Integer... shardIndexes) {
        requestMove(partitionId, shardIndexes);
        cluster.waitUntil(
                () -> cluster.getPartition(partitionId).targetReplicas().isEmpty());
        assertThat(cluster.getPartition(partitionId).shardIndexes()).containsExactly(shardIndexes);
    }

    private Map<Integer, Long> countReplicasByShard(int brokerId) {
        return TestCluster.listPartitions(cluster.getImage()).values().stream()
                .map(state -> state.getShardIndex(brokerId))
                .filter(shardIndex -> shardIndex >= 0)
                .collect(Collectors.groupingBy(shardIndex -> shardIndex, Collectors.counting()));
    }

    /** {@code storeNumbers} identify the stores of the shards from 1 on. */
    private void restartBroker(int brokerId, int... storeNumbers) {
        cluster.killBrokers(brokerId);
        cluster.getBroker(brokerId).furtherDirectoryIds = IntStream.of(storeNumbers)
                .mapToObj(number -> new UUID(brokerId, number))
                .toList();
        cluster.startBrokers(brokerId);
    }
}
