package io.epochlog.controller.balance;

import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.ShardPredicate;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.PartitionTransitions;
import io.epochlog.controller.placement.ShardValidation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a reassignment that move a replica to another shard of its broker (R12). Confined to the state thread.
 *
 * <p>A broker is one ISR member, so it cannot keep the old log in sync while it builds the new one. The partition has one copy less
 * until the replica is rebuilt. Its replicas therefore move one at a time, and each broker rebuilds only a few at once.
 */
final class ShardMoves {
    private static final int MAX_REBUILDS_PER_BROKER = 16;

    private final ControllerMetrics metrics;
    private final ShardPredicate isDiskFull;

    /** Not replicated: after a controller failover, a broker can have twice the limit. */
    private final Map<Integer, Set<PartitionId>> rebuildsByBrokerId = new HashMap<>();

    ShardMoves(ControllerMetrics metrics, ShardPredicate isDiskFull) {
        this.metrics = metrics;
        this.isDiskFull = isDiskFull;
    }

    static boolean hasOfflineTarget(WriteBatch batch, PartitionState partition) {
        return partition.targetReplicas().stream()
                .anyMatch(brokerId ->
                        !batch.getBroker(brokerId).profile().isShardOnline(partition.getTargetShardIndex(brokerId)));
    }

    /** The assignment of {@code partition} includes all its target replicas. */
    static boolean hasPendingMove(PartitionState partition) {
        return partition.targetReplicas().stream().anyMatch(brokerId -> isPending(partition, brokerId));
    }

    void beginRound(WriteBatch batch) {
        rebuildsByBrokerId.forEach((brokerId, partitionIds) -> partitionIds.removeIf(
                partitionId -> batch.getState().getOriginalReplicas(partitionId).isEmpty()
                        || batch.getPartition(partitionId).findIsrMember(brokerId) != null));
    }

    /** Returns the broker whose replica is to move next, or null. Replicas that are out of sync come first, and the leader last. */
    @Nullable
    Integer findMovableReplica(WriteBatch batch, Topic topic, PartitionState partition, List<Integer> inSyncIds) {
        int leaderId = Objects.requireNonNull(partition.leader()).brokerId();
        return partition.targetReplicas().stream()
                .filter(brokerId -> isPending(partition, brokerId)
                        && batch.getBroker(brokerId).live()
                        && (isOfflineNonMember(batch, partition, brokerId)
                                || keepsEnoughCopies(topic, partition, inSyncIds, brokerId)))
                .filter(brokerId -> !inSyncIds.contains(brokerId)
                        || !isDiskFull.testShard(brokerId, partition.getTargetShardIndex(brokerId)))
                .min(Comparator.<Integer, Boolean>comparing(inSyncIds::contains)
                        .thenComparing(brokerId -> brokerId == leaderId))
                .orElse(null);
    }

    /** Returns false if the broker rebuilds too many replicas. It must not lead the partition. */
    boolean tryMoveReplica(WriteBatch batch, PartitionId partitionId, int brokerId) {
        Set<PartitionId> rebuilds = rebuildsByBrokerId.computeIfAbsent(brokerId, _ -> new HashSet<>());
        if (rebuilds.size() >= MAX_REBUILDS_PER_BROKER && !rebuilds.contains(partitionId)) {
            return false;
        }
        rebuilds.add(partitionId);
        metrics.shardMoves.increment();
        batch.addBarrier();
        batch.putPartition(partitionId, PartitionTransitions.moveReplica(batch.getPartition(partitionId), brokerId));
        return true;
    }

    /** Returns whether a replica outside the ISR can have changed its shard, and can catch up. The reassignment then waits for it. */
    boolean mayBeRebuilding(WriteBatch batch, PartitionState partition, int brokerId) {
        BrokerState broker = batch.getBroker(brokerId);
        return broker.live()
                && broker.profile().shardCount() > 1
                && !isDiskFull.testShard(brokerId, partition.getShardIndex(brokerId));
    }

    /** Such a replica cannot catch up where it is. Its move leaves the ISR unchanged, and its old log stays on the offline disk. */
    private static boolean isOfflineNonMember(WriteBatch batch, PartitionState partition, int brokerId) {
        return partition.findIsrMember(brokerId) == null
                && !batch.getBroker(brokerId).profile().isShardOnline(partition.getShardIndex(brokerId));
    }

    /** Two other replicas are in sync. An in-sync replica also waits for all other targets, and its absence must not stop writes. */
    private static boolean keepsEnoughCopies(
            Topic topic, PartitionState partition, List<Integer> inSyncIds, int brokerId) {
        return inSyncIds.contains(brokerId)
                ? inSyncIds.size() > 2
                        && inSyncIds.containsAll(partition.targetReplicas())
                        && ShardValidation.canSpareReplica(topic, inSyncIds.size())
                : inSyncIds.size() >= 2;
    }

    private static boolean isPending(PartitionState partition, int brokerId) {
        return partition.getShardIndex(brokerId) != partition.getTargetShardIndex(brokerId);
    }
}
