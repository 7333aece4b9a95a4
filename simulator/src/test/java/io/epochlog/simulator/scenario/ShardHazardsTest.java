package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.broker.BrokerNode;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.ReplicaManager;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What can go wrong between the shards of one broker and its link to the controllers. */
final class ShardHazardsTest {
    private static final int SHARD_INDEX = 1;

    /** Longer than a confirmation lasts, and shorter than the controller tolerates. */
    private static final long STALL_MS = 1_000;

    private final ShardedScenario sharded = new ShardedScenario(1);
    private final ClusterScenario scenario = sharded.scenario;
    private final PartitionId partitionId = new PartitionId(Scenario.TOPIC_ID, sharded.findPartition(SHARD_INDEX));

    /** {@code ShardHazardsMutationTest} also runs this with an election that names the wrong shards. */
    @Test
    void electionKeepsTheLogsOfAShard() {
        sharded.commitRecords(100, partitionId.index());
        scenario.getNode(A).kill();
        scenario.runForMs(10_000);

        for (int brokerId : List.of(B, C)) {
            assertThat(listLogEndOffsets(brokerId))
                    .as("logs of brokerId=%d", brokerId)
                    .containsExactly(1L);
        }
    }

    /** After the power loss the election needs every report, also that of the shard whose store has no log. */
    @Test
    void brokerThatIsRestoredToBeforeItsMoveReportsAndKeepsItsLog() {
        restoreBrokerToBeforeMove();

        scenario.startBrokers(A, B);
        scenario.waitUntil(() -> listLogEndOffsets(A).contains(0L));
        scenario.runForMs(3_000);
        assertThat(listLogEndOffsets(A)).containsExactly(1L, 0L);

        scenario.recoverBrokers(C);
        scenario.waitUntil(() -> listLogEndOffsets(A).equals(List.of(2L)));
    }

    /** Recovered controllers have no WAL positions that would reveal the restored stores. */
    @Test
    void emptyLogOfRestoredBrokerIsFlaggedAsLostAfterRecovery() {
        restoreBrokerToBeforeMove();
        scenario.cluster.restoreControllers(Map.of());
        List.of(A, B, C).forEach(scenario.cluster::startNode);
        scenario.waitUntil(() -> scenario.cluster.getRunningBrokers().size() == 3);
        assertThat(scenario.getBroker(A).node().getController().isLogLost(partitionId))
                .isFalse();
        CompletableFuture<?> recovery = scenario.cluster.startRecovery(101, Set.of(), 300);
        scenario.waitUntil(recovery::isDone);
        assertThat(recovery).isCompleted();
        scenario.cluster.endRecovery();

        scenario.waitUntil(() -> listLogEndOffsets(A).contains(0L));
        assertThat(scenario.getBroker(A).node().getController().isLogLost(partitionId))
                .isTrue();
        scenario.waitUntil(() -> listLogEndOffsets(A).equals(List.of(2L)));
    }

    @Test
    void deletionWaitsUntilTheShardOfAMemberHasAppliedIt() {
        List.of(A, B, C).forEach(brokerId -> stallShard(brokerId, STALL_MS));
        assertThat(scenario.callController(A, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID)))
                .isInstanceOf(ControllerReply.Success.class);

        assertThat(List.of(A, B, C))
                .anyMatch(brokerId -> getShardImage(brokerId).findTopic(Scenario.TOPIC_ID) == null);
    }

    @Test
    void confirmationDoesNotCoverAnImageThatTheShardLacks() {
        PartitionLeader leader = scenario.findLeader(A, partitionId);
        List<Boolean> confirmations = new ArrayList<>();
        stallShard(A, STALL_MS);
        getShardLoop(A).execute(() -> confirmations.add(leader.isRecentlyConfirmed()));
        scenario.cluster.sendRequest(B, new ControllerRequest.SetDraining(A, true), _ -> {});
        scenario.waitUntil(
                () -> scenario.getImage().findPartition(partitionId).leader().brokerId() != A);
        assertThat(confirmations).isEmpty();

        scenario.waitUntil(() -> !confirmations.isEmpty());
        assertThat(confirmations).containsExactly(false);
    }

    @Test
    void replyFollowsTheImageThatItReflects() {
        ControllerChannel channel = scenario.getBroker(A).node().getController(SHARD_INDEX);
        List<Boolean> drainingStates = new ArrayList<>();
        getShardLoop(A).execute(() -> {
            channel.sendRequest(
                    new ControllerRequest.SetDraining(B, true),
                    Scenario.TIMEOUT_MS,
                    _ -> drainingStates.add(channel.getImage().findBroker(B).draining()));
            stallShard(A, STALL_MS);
        });
        scenario.waitUntil(() -> !drainingStates.isEmpty());
        assertThat(drainingStates).containsExactly(true);
    }

    /** A role of the old incarnation would otherwise propose in the name of the new one. */
    @Test
    void registrationWaitsUntilEveryShardHasEndedItsRoles() {
        BrokerNode node = scenario.getBroker(A).node();
        BrokerIncarnation identity = node.getController().getIdentity();
        PartitionLeader leader = scenario.findLeader(A, partitionId);
        stallShard(A, STALL_MS);
        // A member must register before it empties a log.
        ((ReplicaManager) node.getReplicas(0))
                .getPlannedLosses()
                .requestLoss(new PartitionId(Scenario.TOPIC_ID, sharded.findPartition(0)), identity);
        scenario.waitUntil(() -> node.getController().getIdentity() == null);

        assertThat(leader.hasEnded()).isTrue();
        scenario.waitUntil(() -> node.isServing() && scenario.cluster.isHealthy());
    }

    @Test
    void frozenShardFailsItsBrokerAndPauseOfTheProcessIsNoStall() {
        BrokerNode node = scenario.getBroker(A).node();
        BrokerIncarnation identity = node.getController().getIdentity();
        scenario.getNode(A).pause();
        scenario.runForMs(700);
        scenario.getNode(A).resume();
        assertThat(node.getLoopStallMs()).isLessThan(400);

        stallShard(A, 10_000);
        scenario.runForMs(4_000);
        assertThat(node.canAppend()).isFalse();
        assertThat(scenario.getImage().isLive(identity)).isFalse();
        assertThat(scenario.getImage().findPartition(partitionId).leader().brokerId())
                .isNotEqualTo(A);
        scenario.waitUntil(scenario.cluster::isHealthy);
    }

    @Test
    void gracefulStopHandsOverTheLeadershipsOfAllShards() {
        List<Long> leaderCounts = new ArrayList<>();
        SimulatedBroker broker = scenario.getBroker(A);
        broker.runtime()
                .loop()
                .execute(() -> broker.node()
                        .prepareStop(() -> leaderCounts.add(
                                scenario.getNode(A).getMetrics().readGauge("leader_partitions"))));
        scenario.waitUntil(() -> !leaderCounts.isEmpty());
        assertThat(leaderCounts).containsExactly(0L);
        assertThat(scenario.getImage().findPartition(partitionId).findIsrMember(A))
                .isNull();
    }

    /** Leaves all brokers down. The old shard of broker A then has the first of two records. */
    private void restoreBrokerToBeforeMove() {
        sharded.commitRecords(100, partitionId.index());
        // A new disk has all logs flagged as lost, until it stores an image in which they have joined their ISRs.
        scenario.runForMs(5_000);
        SimulatedNode node = scenario.getNode(A);
        List<SimulatedDisk.Snapshot> snapshots = IntStream.range(0, ShardedScenario.SHARD_COUNT)
                .mapToObj(shardIndex -> node.getDisk(shardIndex).captureSnapshot())
                .toList();
        sharded.moveReplica(partitionId.index(), SHARD_INDEX + 1);
        sharded.commitRecords(100, partitionId.index());
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        for (int shardIndex = 0; shardIndex < snapshots.size(); shardIndex++) {
            node.getDisk(shardIndex).restoreBlockSnapshot(snapshots.get(shardIndex));
        }
    }

    private List<Long> listLogEndOffsets(int brokerId) {
        BrokerNode node = scenario.getBroker(brokerId).node();
        return node.listShardIndexes().stream()
                .map(node::getStore)
                .map(store -> store.findLog(partitionId))
                .filter(Objects::nonNull)
                .map(PartitionLog::getLogEndOffset)
                .toList();
    }

    private void stallShard(int brokerId, long durationMs) {
        scenario.getNode(brokerId)
                .stallLoop(NodeRuntime.formatThreadName(SimulatedNode.STATE_THREAD_NAME, SHARD_INDEX), durationMs);
    }

    private EventLoop getShardLoop(int brokerId) {
        return scenario.getBroker(brokerId).runtimes().get(SHARD_INDEX).loop();
    }

    private MetadataImage getShardImage(int brokerId) {
        return scenario.getBroker(brokerId).node().getController(SHARD_INDEX).getImage();
    }
}
