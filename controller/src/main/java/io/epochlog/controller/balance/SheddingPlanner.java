package io.epochlog.controller.balance;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.placement.ReplicaPlacer;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * One plan that spreads the leaderships of a shedding broker, the source, over the brokers that share its partitions. It reads
 * only their partitions. Confined to the state thread.
 */
final class SheddingPlanner {
    /** A further leader within a block costs the block's consumers another stream of Fetch requests. */
    private static final int BLOCK_BONUS_PERCENT = 3;

    /** A partition moves a second time only to a broker that stays this far below its leader, so that noise moves none. */
    private static final int HYSTERESIS_PERCENT = 5;

    private final WriteBatch batch;
    private final PartitionLoads partitionLoads;
    private final List<PartitionId> ledIds = new ArrayList<>();

    /** The partitions that prefer the source, and that another broker leads. */
    private final List<PartitionId> displacedIds = new ArrayList<>();

    private final Map<Integer, Long> loadsByBrokerId = new TreeMap<>();
    private final SortedMap<PartitionId, Integer> receiverIds = new TreeMap<>();

    /** Added to each partition's load, so that idle and unreported partitions are spread by count. */
    private final long baseLoad;

    /** The mean load of the receivers and the source if no broker shed anything, so that all marks together have one limit. */
    private final long meanLoad;

    /** Whether a receiver's load is temporary, because some leadership is still to return to its preferred replica. */
    private boolean returnPending;

    /** Only the partitions that {@code isMovable} accepts are planned, and only for brokers that {@code isReceiver} accepts. */
    SheddingPlanner(
            WriteBatch batch,
            int sourceId,
            PartitionLoads partitionLoads,
            Predicate<PartitionId> isMovable,
            IntPredicate isReceiver) {
        this.batch = batch;
        this.partitionLoads = partitionLoads;
        List<PartitionId> replicaIds = listReplicaIds(sourceId);
        baseLoad = 1 + replicaIds.stream().mapToLong(partitionLoads::getLoad).sum() / (4L * replicaIds.size() + 1);
        for (PartitionId partitionId : replicaIds) {
            PartitionState partition = batch.getPartition(partitionId);
            int leaderId = getLeaderId(partition);
            if ((leaderId == sourceId || (leaderId >= 0 && partition.replicas().getFirst() == sourceId))
                    && partition.targetReplicas().isEmpty()
                    && isMovable.test(partitionId)) {
                (leaderId == sourceId ? ledIds : displacedIds).add(partitionId);
                partition.replicas().stream()
                        .filter(brokerId -> brokerId != sourceId && isReceiver.test(brokerId))
                        .forEach(brokerId -> loadsByBrokerId.put(brokerId, 0L));
            }
        }
        long totalLoad = sumLoads(ledIds) + sumLoads(displacedIds);
        for (int brokerId : List.copyOf(loadsByBrokerId.keySet())) {
            totalLoad += measureReceiver(brokerId);
        }
        meanLoad = totalLoad / (loadsByBrokerId.size() + 1);
        batch.countInputs(replicaIds.size() * (loadsByBrokerId.size() + 1));
    }

    /**
     * Returns the new leaders of {@code sharePercent} of the source's load, as far as no receiver then exceeds the mean by {@code
     * maxExcessPercent}. Displaced partitions also leave the receivers that have exceeded that limit since, unless that is temporary.
     */
    SortedMap<PartitionId, Integer> planMoves(int sharePercent, int maxExcessPercent) {
        long maxLoad = meanLoad + meanLoad * maxExcessPercent / 100;
        long remainingLoad = Math.ceilDiv(sumLoads(ledIds) * sharePercent, 100);
        for (List<PartitionId> block : groupByBlock(ledIds)) {
            remainingLoad -= remainingLoad > 0 ? planBlock(block, maxLoad) : 0;
        }
        for (List<PartitionId> block : groupByBlock(returnPending ? List.of() : displacedIds)) {
            int leaderId = getLeaderId(batch.getPartition(block.getFirst()));
            long leaderLoad = loadsByBrokerId.getOrDefault(leaderId, 0L);
            if (leaderLoad > maxLoad
                    && block.stream().anyMatch(partitionId -> partitionLoads.getLoad(partitionId) > 0)) {
                long movedLoad = planBlock(block, Math.min(maxLoad, leaderLoad - meanLoad * HYSTERESIS_PERCENT / 100));
                loadsByBrokerId.put(leaderId, leaderLoad - movedLoad);
            }
        }
        return receiverIds;
    }

    /** Counts also the partitions that will return to the broker, and returns its part of {@link #meanLoad}. */
    private long measureReceiver(int brokerId) {
        long totalLoad = 0;
        long ownLoad = 0;
        for (PartitionId partitionId : listReplicaIds(brokerId)) {
            PartitionState partition = batch.getPartition(partitionId);
            int preferredId = partition.replicas().getFirst();
            if (getLeaderId(partition) == brokerId || preferredId == brokerId) {
                totalLoad += getLoad(partitionId);
                BrokerState preferred = batch.getBroker(preferredId);
                boolean shed = preferredId != brokerId
                        && preferred.live()
                        && preferred.acceptsLeadership()
                        && preferred.shedding();
                ownLoad += shed ? 0 : getLoad(partitionId);
                returnPending |=
                        !shed && getLeaderId(partition) != preferredId && partitionLoads.getLoad(partitionId) > 0;
            }
        }
        loadsByBrokerId.put(brokerId, totalLoad);
        return ownLoad;
    }

    /** Moves the partitions to one receiver if possible, and otherwise singly. Returns the moved load. */
    private long planBlock(List<PartitionId> block, long maxLoad) {
        if (tryPlanMove(block, maxLoad, Set.of())) {
            return sumLoads(block);
        }
        long movedLoad = 0;
        Set<Integer> blockReceiverIds = new HashSet<>();
        for (PartitionId partitionId : block) {
            if (tryPlanMove(List.of(partitionId), maxLoad, blockReceiverIds)) {
                blockReceiverIds.add(receiverIds.get(partitionId));
                movedLoad += getLoad(partitionId);
            }
        }
        return movedLoad;
    }

    private boolean tryPlanMove(List<PartitionId> partitionIds, long maxLoad, Set<Integer> blockReceiverIds) {
        long load = sumLoads(partitionIds);
        Set<Integer> candidateIds = new TreeSet<>(loadsByBrokerId.keySet());
        candidateIds.removeIf(brokerId -> getBrokerLoad(brokerId) + load > maxLoad);
        for (PartitionId partitionId : partitionIds) {
            candidateIds.retainAll(
                    LeaderElections.listCleanCandidates(batch.getImage(), batch.getPartition(partitionId)).stream()
                            .map(BrokerIncarnation::brokerId)
                            .toList());
        }
        if (candidateIds.isEmpty()) {
            return false;
        }
        int receiverId = Collections.min(
                candidateIds,
                Comparator.comparingLong(brokerId -> getBrokerLoad(brokerId)
                        - (blockReceiverIds.contains(brokerId) ? meanLoad * BLOCK_BONUS_PERCENT / 100 : 0)));
        partitionIds.forEach(partitionId -> receiverIds.put(partitionId, receiverId));
        loadsByBrokerId.merge(receiverId, load, Long::sum);
        return true;
    }

    /**
     * Groups the partitions of a {@link ReplicaPlacer#LEADER_BLOCK_SIZE block} that have the same leader. The busiest groups come
     * first, since few brokers have capacity for them, and they relieve the source with the fewest moves.
     */
    private List<List<PartitionId>> groupByBlock(List<PartitionId> partitionIds) {
        record BlockKey(UUID topicId, int blockIndex, int leaderId) {}
        Map<BlockKey, List<PartitionId>> blocks = new LinkedHashMap<>();
        for (PartitionId partitionId : partitionIds) {
            BlockKey key = new BlockKey(
                    partitionId.topicId(),
                    partitionId.index() / ReplicaPlacer.LEADER_BLOCK_SIZE,
                    getLeaderId(batch.getPartition(partitionId)));
            blocks.computeIfAbsent(key, _ -> new ArrayList<>()).add(partitionId);
        }
        return blocks.values().stream()
                .sorted(Comparator.comparingLong(block -> -sumLoads(block)))
                .toList();
    }

    private List<PartitionId> listReplicaIds(int brokerId) {
        return batch.getState().getPartitionIndex().getLoad(brokerId).partitions();
    }

    private long sumLoads(List<PartitionId> partitionIds) {
        return partitionIds.stream().mapToLong(this::getLoad).sum();
    }

    private long getLoad(PartitionId partitionId) {
        return baseLoad + partitionLoads.getLoad(partitionId);
    }

    private long getBrokerLoad(int brokerId) {
        return Objects.requireNonNull(loadsByBrokerId.get(brokerId));
    }

    static int getLeaderId(PartitionState partition) {
        return partition.leader() == null ? -1 : partition.leader().brokerId();
    }
}
