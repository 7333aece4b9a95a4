package io.epochlog.controller.state;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * Indexes derived from the image, so that no event needs a scan of all partitions. Immutable.
 *
 * @param leaderless the partitions without a leader
 * @param unbalanced the partitions whose preferred replica is in the ISR but does not lead
 */
public record PartitionIndex(
        PSortedMap<Integer, BrokerLoad> loads, PSortedSet<PartitionId> leaderless, PSortedSet<PartitionId> unbalanced) {
    static final PartitionIndex EMPTY = new PartitionIndex(TreePMap.empty(), TreePSet.empty(), TreePSet.empty());
    private static final BrokerLoad NO_LOAD = new BrokerLoad(TreePSet.empty(), 0);

    public BrokerLoad getLoad(int brokerId) {
        return loads.getOrDefault(brokerId, NO_LOAD);
    }

    /** Returns the index after a partition was created ({@code before} is null), changed or deleted. */
    PartitionIndex applyChange(
            PartitionId partitionId, @Nullable PartitionState before, @Nullable PartitionState after) {
        PSortedMap<Integer, BrokerLoad> newLoads = loads;
        List<Integer> oldReplicas = before == null ? List.of() : before.replicas();
        List<Integer> newReplicas = after == null ? List.of() : after.replicas();
        if (!oldReplicas.equals(newReplicas)) {
            for (int brokerId : oldReplicas) {
                BrokerLoad load = newLoads.getOrDefault(brokerId, NO_LOAD);
                newLoads = newLoads.plus(
                        brokerId,
                        new BrokerLoad(
                                load.partitions().minus(partitionId),
                                load.preferredCount() - (brokerId == oldReplicas.getFirst() ? 1 : 0)));
            }
            for (int brokerId : newReplicas) {
                BrokerLoad load = newLoads.getOrDefault(brokerId, NO_LOAD);
                newLoads = newLoads.plus(
                        brokerId,
                        new BrokerLoad(
                                load.partitions().plus(partitionId),
                                load.preferredCount() + (brokerId == newReplicas.getFirst() ? 1 : 0)));
            }
        }
        return new PartitionIndex(
                newLoads,
                after != null && after.leader() == null ? leaderless.plus(partitionId) : leaderless.minus(partitionId),
                after != null && isUnbalanced(after) ? unbalanced.plus(partitionId) : unbalanced.minus(partitionId));
    }

    private static boolean isUnbalanced(PartitionState state) {
        int preferredId = state.replicas().getFirst();
        return state.leader() != null
                && state.leader().brokerId() != preferredId
                && state.targetReplicas().isEmpty()
                && state.findIsrMember(preferredId) != null;
    }

    /** A broker's assigned replicas, and how many of them are the preferred leader. */
    public record BrokerLoad(PSortedSet<PartitionId> partitions, int preferredCount) {}
}
