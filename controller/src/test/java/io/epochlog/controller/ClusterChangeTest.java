package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterChangeTest {
    private final TestCluster cluster = new TestCluster(1, 5, ControllerSettings.DEFAULTS);

    @Test
    void r12RemovesReplicaOnlyAfterItLeftTheIsr() {
        PartitionId partitionId = cluster.createPartition(4, 5, 3);
        cluster.brokers.values().forEach(broker -> broker.changesIsr = broker.brokerId == 4);
        cluster.sendRequest(new ControllerRequest.Reassign(partitionId, List.of(1, 2, 3)));
        cluster.runForMs(3_000);
        assertThat(cluster.listIsrIds(partitionId)).containsExactly(1, 2, 3, 4, 5);
        assertThat(cluster.getPartition(partitionId).replicas()).containsExactly(4, 5, 3, 1, 2);
        assertThat(cluster.getLeaderId(partitionId)).isIn(1, 2, 3);
        cluster.brokers.values().forEach(broker -> broker.changesIsr = true);
        cluster.waitUntil(() -> cluster.getPartition(partitionId).replicas().equals(List.of(1, 2, 3)));
        assertThat(cluster.listIsrIds(partitionId)).containsExactly(1, 2, 3);
    }

    @Test
    void cancelsReassignmentToFailedBroker() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        assertThat(cluster.getError(new ControllerRequest.CancelReassignment(partitionId)))
                .isEqualTo(ControllerError.NO_REASSIGNMENT_IN_PROGRESS);
        cluster.killBrokers(4);
        cluster.sendRequest(new ControllerRequest.Reassign(partitionId, List.of(1, 2, 4)));
        cluster.failOverController();
        cluster.runForMs(100);
        assertThat(cluster.getPartition(partitionId).replicas()).containsExactly(1, 2, 3, 4);
        cluster.sendRequest(new ControllerRequest.CancelReassignment(partitionId));
        cluster.waitUntil(
                () -> cluster.getPartition(partitionId).targetReplicas().isEmpty());
        assertThat(cluster.getPartition(partitionId).replicas()).containsExactly(1, 2, 3);
    }

    @Test
    void reassignmentElectsNoBrokerThatHasJustReturned() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        cluster.getBroker(4).node.pause();
        cluster.sendRequest(new ControllerRequest.Reassign(partitionId, List.of(4, 2, 3)));
        cluster.runForMs(9_500);
        cluster.getBroker(4).node.resume();

        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) != 1);

        assertThat(cluster.getLeaderId(partitionId)).isIn(2, 3);
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) == 4);
    }

    @Test
    void reassignmentWaitsUntilATargetHasBeenHealthyForTheBalanceDelay() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        cluster.killBrokers(3, 4, 5);
        cluster.startBrokers(3, 4, 5);

        assertThat(cluster.getError(new ControllerRequest.Reassign(partitionId, List.of(3, 4, 5))))
                .isEqualTo(ControllerError.NONE);

        assertThat(cluster.waitUntil(() -> cluster.getLeaderId(partitionId) != 1))
                .isBetween(4_900L, 6_000L);
    }

    @Test
    void returnsLeadershipGradually() {
        cluster.createTopic("t", 1_000);
        cluster.killBrokers(1);
        cluster.startBrokers(1);
        assertThat(cluster.waitUntil(() -> countLeaderships(1) > 0)).isGreaterThan(4_900);
        assertThat(countLeaderships(1)).isEqualTo(48);
        assertThat(listRoundSizes(200, 1_500)).containsExactly(112L, 40L);
    }

    @Test
    void drainsInGrowingRounds() {
        cluster.createTopic("t", 1_000);
        cluster.runForMs(100);
        cluster.sendRequest(new ControllerRequest.SetDraining(1, true));
        assertThat(listRoundSizes(0, 0)).containsExactly(48L, 128L, 24L);
    }

    @Test
    void changesFewEpochsAtATimeWhileItReassigns() {
        List<Integer> target = List.of(4, 2, 3);
        UUID topicId = new UUID(7, 7);
        cluster.sendRequest(new ControllerRequest.CreateTopic(
                topicId, "t", -1, -1, Collections.nCopies(300, List.of(1, 2, 3)), Map.of(), false));
        cluster.runForMs(500);
        List<PartitionId> partitionIds = IntStream.range(0, 300)
                .mapToObj(index -> new PartitionId(topicId, index))
                .toList();
        IntSupplier epochSum = () -> partitionIds.stream()
                .mapToInt(id -> cluster.getPartition(id).epoch())
                .sum();
        partitionIds.forEach(id ->
                cluster.getBroker(2).client.sendRequest(new ControllerRequest.Reassign(id, target), 5_000, _ -> {}));

        for (int elapsedMs = 0; elapsedMs < 15_000; elapsedMs += 20) {
            int previousSum = epochSum.getAsInt();
            cluster.runForMs(20);
            assertThat(epochSum.getAsInt() - previousSum).isLessThanOrEqualTo(16);
        }

        assertThat(partitionIds)
                .map(cluster::getPartition)
                .allMatch(state -> state.replicas().equals(target));
        assertThat(countLeaderships(4)).isEqualTo(300);
    }

    /** Returns by how much each change moves the leadership count of broker 1, until it is {@code finalCount}. */
    private List<Long> listRoundSizes(long finalCount, long expectedPauseMs) {
        List<Long> sizes = new ArrayList<>();
        while (countLeaderships(1) != finalCount) {
            long previousCount = countLeaderships(1);
            assertThat(cluster.waitUntil(() -> countLeaderships(1) != previousCount))
                    .isBetween(expectedPauseMs, expectedPauseMs + 299);
            sizes.add(Math.abs(countLeaderships(1) - previousCount));
        }
        return sizes;
    }

    @Test
    void keepsDrainingBrokerWithoutLeadershipUntilItRestarts() {
        cluster.createTopic("t", 20);
        cluster.sendRequest(new ControllerRequest.SetDraining(1, true));
        assertThat(cluster.waitUntil(() -> countLeaderships(1) == 0)).isLessThan(100);
        cluster.runForMs(10_000);
        assertThat(countLeaderships(1)).isZero();
        cluster.killBrokers(1);
        cluster.startBrokers(1);
        cluster.waitUntil(() -> countLeaderships(1) == 4);
    }

    @Test
    void decommissionsBrokersWhileEnoughRemain() {
        UUID topicId = cluster.createTopic("t", 20);
        cluster.killBrokers(2);
        for (int brokerId : List.of(1, 2)) {
            assertThat(cluster.getError(new ControllerRequest.Decommission(brokerId)))
                    .isEqualTo(ControllerError.NONE);
        }
        assertThat(cluster.getError(new ControllerRequest.Decommission(3)))
                .isEqualTo(ControllerError.INVALID_REPLICATION_FACTOR);
        cluster.waitUntil(() -> cluster.getImage().findBroker(2) == null);
        cluster.runForMs(2_000);
        assertThat(cluster.getImage().findTopic(topicId).partitions())
                .allMatch(state -> Set.copyOf(state.replicas()).equals(Set.of(3, 4, 5)));
        assertThat(cluster.getImage().findBroker(3).draining()).isFalse();
        cluster.killBrokers(1);
        cluster.waitUntil(() -> cluster.getImage().findBroker(1) == null);
        cluster.startBrokers(1);
        assertThat(cluster.getBroker(1).getIdentity().incarnation()).isEqualTo(2);
    }

    @Test
    void keepsReplicaOfBrokerWhoseDecommissionIsCancelledWhileAnotherLeaves() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        cluster.brokers.values().forEach(broker -> broker.changesIsr = false);
        cluster.sendRequest(new ControllerRequest.Decommission(1));
        cluster.sendRequest(new ControllerRequest.Decommission(2));
        cluster.runForMs(500);

        assertThat(cluster.getError(new ControllerRequest.CancelDecommission(1)))
                .isEqualTo(ControllerError.NONE);
        cluster.brokers.values().forEach(broker -> broker.changesIsr = true);
        cluster.waitUntil(
                () -> cluster.getPartition(partitionId).targetReplicas().isEmpty());

        assertThat(cluster.getPartition(partitionId).replicas())
                .hasSize(3)
                .contains(1, 3)
                .doesNotContain(2);
        assertThat(cluster.getImage().findBroker(1).draining()).isFalse();
    }

    private long countLeaderships(int brokerId) {
        return cluster.getImage().findTopic("t").partitions().stream()
                .filter(state -> state.leader() != null && state.leader().brokerId() == brokerId)
                .count();
    }
}
