package io.epochlog.replication;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.replication.common.LogHolders;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.storage.api.PartitionLog;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R12: protects a log that is in another store than the metadata names. The controller moves only a replica that is outside the
 * ISR. For a member, an empty log on the named shard would pass as one with every committed record. So a member of this
 * incarnation stops. One of an earlier incarnation can have stores from before a move, and first registers its log as lost.
 * Confined to the state thread.
 */
final class ShardGuard {
    private static final Logger LOG = LoggerFactory.getLogger(ShardGuard.class);

    private final ReplicationContext context;
    private final LogHolders holders;
    private final int brokerId;
    private final int shardIndex;
    private final Set<PartitionId> misplacedIds = new HashSet<>();

    ShardGuard(ReplicationContext context, LogHolders holders) {
        this.context = context;
        this.holders = holders;
        brokerId = context.identity().brokerId();
        shardIndex = context.runtime().shardIndex();
    }

    int countMisplacedLogs() {
        misplacedIds.removeIf(partitionId -> context.controller().getImage().findPartition(partitionId) == null);
        return misplacedIds.size();
    }

    /** Returns whether this shard, which the metadata names, may open the log. If not, the broker may register again. */
    boolean requestLog(PartitionId partitionId, PartitionState state) {
        BrokerIncarnation member = state.findIsrMember(brokerId);
        if (member == null || !isLogElsewhere(partitionId)) {
            return true;
        }
        return !member.equals(context.identity()) && context.plannedLosses().requestLoss(partitionId, member);
    }

    private boolean isLogElsewhere(PartitionId partitionId) {
        return !holders.isHolder(partitionId, shardIndex) && holders.hasOtherHolder(partitionId, shardIndex);
    }

    private boolean isHeldForOtherShard(PartitionId partitionId, PartitionState state) {
        int namedIndex = state.getShardIndex(brokerId);
        return namedIndex >= 0 && namedIndex != shardIndex && holders.isHolder(partitionId, shardIndex);
    }

    /** Returns whether this store has the only log of an ISR member for which the metadata names another shard. */
    boolean isLogMisplaced(PartitionId partitionId, PartitionState state) {
        int namedIndex = state.getShardIndex(brokerId);
        boolean misplaced = isHeldForOtherShard(partitionId, state)
                && state.findIsrMember(brokerId) != null
                && !holders.isHolder(partitionId, namedIndex);
        if (!misplaced) {
            misplacedIds.remove(partitionId);
        } else if (misplacedIds.add(partitionId)) {
            LOG.error(
                    "Keeping the log of partition={} on shardIndex={} without a role, because the metadata names shardIndex={} for this ISR member",
                    partitionId,
                    shardIndex,
                    namedIndex);
        }
        return misplaced;
    }

    /** R16: returns whether the log may be moving here. A recovery that undid the move would take the other store's log for current. */
    boolean mayBeMoving(PartitionId partitionId) {
        BrokerState broker = context.controller().getImage().findBroker(brokerId);
        return holders.hasOtherHolder(partitionId, shardIndex)
                || (broker != null && !broker.profile().offlineShardIndexes().isEmpty());
    }

    PartitionLog getOrCreateLog(PartitionId partitionId) {
        holders.addHolder(partitionId, shardIndex);
        return context.store().getOrCreateLog(partitionId);
    }

    void deleteLog(PartitionId partitionId) {
        holders.removeHolder(partitionId, shardIndex);
        context.store().deleteLog(partitionId);
    }
}
