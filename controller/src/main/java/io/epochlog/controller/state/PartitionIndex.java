package io.epochlog.controller.state;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * Indexes derived from the image, so that no event needs a scan of all partitions. Immutable.
 *
 * @param pendingCounts the target replicas that reassignments have not added to an assignment yet, by broker ID
 * @param shardLoads by broker ID and shard index above 0, as they will be after the reassignments in progress
 * @param leaderless the partitions without a leader
 * @param unbalanced the partitions whose preferred replica is in the ISR but does not lead
 * @param withHiddenRecords the partitions with deleted records that can be restored
 */
public record PartitionIndex(
        PSortedMap<Integer, BrokerLoad> loads,
        PSortedMap<Integer, Integer> pendingCounts,
        PSortedMap<Integer, PSortedMap<Integer, ShardLoad>> shardLoads,
        PSortedSet<PartitionId> leaderless,
        PSortedSet<PartitionId> unbalanced,
        PSortedSet<PartitionId> withHiddenRecords) {
    static final PartitionIndex EMPTY = new PartitionIndex(
            TreePMap.empty(), TreePMap.empty(), TreePMap.empty(), TreePSet.empty(), TreePSet.empty(), TreePSet.empty());
    private static final BrokerLoad NO_LOAD = new BrokerLoad(List.of(), 0);

    public BrokerLoad getLoad(int brokerId) {
        return loads.getOrDefault(brokerId, NO_LOAD);
    }

    /** Returns the number of replicas that the broker has, or that reassignments are about to add to it. */
    public int getReplicaCount(int brokerId) {
        return getLoad(brokerId).partitions().size() + pendingCounts.getOrDefault(brokerId, 0);
    }

    /** Counts like {@link #getReplicaCount}. A replica that is about to change its shard counts for the target. */
    public ShardLoad getShardLoad(int brokerId, int shardIndex) {
        Map<Integer, ShardLoad> furtherLoads = shardLoads.getOrDefault(brokerId, TreePMap.empty());
        if (shardIndex > 0) {
            return furtherLoads.getOrDefault(shardIndex, ShardLoad.NONE);
        }
        ShardLoad furtherLoad = furtherLoads.values().stream().reduce(ShardLoad.NONE, ShardLoad::addLoad);
        return new ShardLoad(
                getReplicaCount(brokerId) - furtherLoad.replicaCount(),
                getLoad(brokerId).preferredCount() - furtherLoad.preferredCount());
    }

    private static boolean isUnbalanced(PartitionState state) {
        int preferredId = state.replicas().getFirst();
        return state.leader() != null
                && state.leader().brokerId() != preferredId
                && state.targetReplicas().isEmpty()
                && state.findIsrMember(preferredId) != null;
    }

    /** A broker's assigned replicas in ascending order, and how many of them are the preferred leader. */
    public record BrokerLoad(List<PartitionId> partitions, int preferredCount) {}

    /** The replicas on a shard, and how many of them are the preferred leader. */
    public record ShardLoad(int replicaCount, int preferredCount) {
        public static final ShardLoad NONE = new ShardLoad(0, 0);

        ShardLoad addLoad(ShardLoad other) {
            return new ShardLoad(replicaCount + other.replicaCount, preferredCount + other.preferredCount);
        }
    }

    /** Collects the changes of many records, so that each broker's list is copied once for all of them. */
    static final class Update {
        private final PartitionIndex source;
        private final Map<Integer, LoadChange> changesByBroker = new HashMap<>();
        private PSortedMap<Integer, Integer> pendingCounts;
        private PSortedMap<Integer, PSortedMap<Integer, ShardLoad>> shardLoads;
        private PSortedSet<PartitionId> leaderless;
        private PSortedSet<PartitionId> unbalanced;
        private PSortedSet<PartitionId> withHiddenRecords;

        Update(PartitionIndex source) {
            this.source = source;
            pendingCounts = source.pendingCounts;
            shardLoads = source.shardLoads;
            leaderless = source.leaderless;
            unbalanced = source.unbalanced;
            withHiddenRecords = source.withHiddenRecords;
        }

        /** A partition was created ({@code before} is null), changed, or deleted ({@code after} is null). */
        void addChange(PartitionId partitionId, @Nullable PartitionState before, @Nullable PartitionState after) {
            List<Integer> oldReplicas = before == null ? List.of() : before.replicas();
            List<Integer> newReplicas = after == null ? List.of() : after.replicas();
            if (!oldReplicas.equals(newReplicas)) {
                setAssigned(partitionId, oldReplicas, false);
                setAssigned(partitionId, newReplicas, true);
            }
            countPendingReplicas(before, -1);
            countPendingReplicas(after, 1);
            if ((hasShards(before) || hasShards(after))
                    && (before == null || after == null || !haveSamePlacement(before, after))) {
                countShardLoads(before, -1);
                countShardLoads(after, 1);
            }
            leaderless = after != null && after.leader() == null
                    ? leaderless.plus(partitionId)
                    : leaderless.minus(partitionId);
            unbalanced =
                    after != null && isUnbalanced(after) ? unbalanced.plus(partitionId) : unbalanced.minus(partitionId);
            withHiddenRecords = after != null && !after.hiddenRanges().isEmpty()
                    ? withHiddenRecords.plus(partitionId)
                    : withHiddenRecords.minus(partitionId);
        }

        PartitionIndex createIndex() {
            PSortedMap<Integer, BrokerLoad> loads = source.loads;
            for (Map.Entry<Integer, LoadChange> entry : changesByBroker.entrySet()) {
                loads = loads.plus(entry.getKey(), entry.getValue().applyTo(source.getLoad(entry.getKey())));
            }
            return new PartitionIndex(loads, pendingCounts, shardLoads, leaderless, unbalanced, withHiddenRecords);
        }

        private static boolean hasShards(@Nullable PartitionState state) {
            return state != null
                    && !(state.shardIndexes().isEmpty()
                            && state.targetShardIndexes().isEmpty());
        }

        private static boolean haveSamePlacement(PartitionState before, PartitionState after) {
            return before.shardIndexes().equals(after.shardIndexes())
                    && before.targetShardIndexes().equals(after.targetShardIndexes())
                    && before.replicas().equals(after.replicas())
                    && before.targetReplicas().equals(after.targetReplicas());
        }

        private void countShardLoads(@Nullable PartitionState state, int delta) {
            if (state == null) {
                return;
            }
            for (int brokerId : state.getCombinedReplicas()) {
                int targetIndex = state.getTargetShardIndex(brokerId);
                int shardIndex = targetIndex >= 0 ? targetIndex : state.getShardIndex(brokerId);
                if (shardIndex > 0) {
                    PSortedMap<Integer, ShardLoad> loads = shardLoads.getOrDefault(brokerId, TreePMap.empty());
                    ShardLoad change =
                            new ShardLoad(delta, brokerId == state.replicas().getFirst() ? delta : 0);
                    shardLoads = shardLoads.plus(
                            brokerId,
                            loads.plus(
                                    shardIndex,
                                    loads.getOrDefault(shardIndex, ShardLoad.NONE)
                                            .addLoad(change)));
                }
            }
        }

        private void countPendingReplicas(@Nullable PartitionState state, int delta) {
            if (state == null) {
                return;
            }
            for (int brokerId : state.targetReplicas()) {
                if (!state.replicas().contains(brokerId)) {
                    int count = pendingCounts.getOrDefault(brokerId, 0) + delta;
                    pendingCounts = count == 0 ? pendingCounts.minus(brokerId) : pendingCounts.plus(brokerId, count);
                }
            }
        }

        private void setAssigned(PartitionId partitionId, List<Integer> replicas, boolean assigned) {
            for (int index = 0; index < replicas.size(); index++) {
                LoadChange change = changesByBroker.computeIfAbsent(replicas.get(index), _ -> new LoadChange());
                change.assignedByPartition.put(partitionId, assigned);
                if (index == 0) {
                    change.preferredCountDelta += assigned ? 1 : -1;
                }
            }
        }
    }

    private static final class LoadChange {
        private final SortedMap<PartitionId, Boolean> assignedByPartition = new TreeMap<>();
        private int preferredCountDelta;

        BrokerLoad applyTo(BrokerLoad load) {
            List<PartitionId> oldIds = load.partitions();
            List<PartitionId> newIds = new ArrayList<>(oldIds.size() + assignedByPartition.size());
            int nextIndex = 0;
            for (Map.Entry<PartitionId, Boolean> entry : assignedByPartition.entrySet()) {
                int searchResult =
                        nextIndex == oldIds.size() ? -nextIndex - 1 : Collections.binarySearch(oldIds, entry.getKey());
                int index = searchResult >= 0 ? searchResult : -searchResult - 1;
                if (index > nextIndex) {
                    newIds.addAll(oldIds.subList(nextIndex, index));
                }
                nextIndex = searchResult >= 0 ? index + 1 : index;
                if (entry.getValue()) {
                    newIds.add(entry.getKey());
                }
            }
            newIds.addAll(oldIds.subList(nextIndex, oldIds.size()));
            return new BrokerLoad(Collections.unmodifiableList(newIds), load.preferredCount() + preferredCountDelta);
        }
    }
}
