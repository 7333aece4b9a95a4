package io.epochlog.controller.election;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.ElectionKind;
import io.epochlog.controller.common.ShardPredicate;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.placement.ReplicaPlacer;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Chooses and records leaders. Confined to the state thread. Between log entries, every leader is live. */
public final class LeaderElections {
    /** The blocks of a broker with fewer partitions would not spread evenly over its successors. */
    private static final int MIN_PREFERRED_COUNT_FOR_BLOCKS = 64;

    private final IntPredicate isSuspect;
    private final ShardPredicate isDiskFull;
    private final ControllerMetrics metrics;
    private final CoordinatorPlacement coordinators;

    /** Creates elections that know no busy offsets partition. */
    public LeaderElections(ControllerMetrics metrics, IntPredicate isSuspect, ShardPredicate isDiskFull) {
        this(metrics, isSuspect, isDiskFull, CoordinatorPlacement.NONE);
    }

    /** {@code isSuspect} names live brokers that may be failing, which are elected last. */
    public LeaderElections(
            ControllerMetrics metrics,
            IntPredicate isSuspect,
            ShardPredicate isDiskFull,
            CoordinatorPlacement coordinators) {
        this.coordinators = coordinators;
        this.isDiskFull = isDiskFull;
        this.isSuspect = isSuspect;
        this.metrics = metrics;
    }

    /** R7: the live ISR members, in their recorded incarnations. R3: any live replica, before the first StartEpoch. */
    public static List<BrokerIncarnation> listCleanCandidates(MetadataImage image, PartitionState partition) {
        return partition.lastStart() == null && !partition.isIsrUnknown()
                ? listLiveReplicas(image, partition)
                : partition.isr().stream().filter(image::isLive).toList();
    }

    /** Returns the live brokers of the assignment, without those whose replica is on an offline shard. */
    public static List<BrokerIncarnation> listLiveReplicas(MetadataImage image, PartitionState partition) {
        return listLiveIncarnations(image, partition.replicas()).stream()
                .filter(replica -> Objects.requireNonNull(image.findBroker(replica.brokerId()))
                        .profile()
                        .isShardOnline(partition.getShardIndex(replica.brokerId())))
                .toList();
    }

    public static List<BrokerIncarnation> listLiveIncarnations(MetadataImage image, List<Integer> brokerIds) {
        return brokerIds.stream()
                .map(brokerId -> Objects.requireNonNull(image.findBroker(brokerId)))
                .filter(BrokerState::live)
                .map(BrokerState::identity)
                .toList();
    }

    /** Follows a change of the broker's state. The work is proportional to its replica count. */
    public void reconcileBroker(WriteBatch batch, int brokerId) {
        List<PartitionId> partitionIds =
                batch.getState().getPartitionIndex().getLoad(brokerId).partitions();
        batch.countInputs(partitionIds.size());
        Predicate<PartitionId> isLed = partitionId -> {
            BrokerIncarnation leader = batch.getPartition(partitionId).leader();
            return leader != null && leader.brokerId() == brokerId;
        };
        long remainingLedCount = partitionIds.stream().filter(isLed).count();
        for (PartitionId partitionId : partitionIds) {
            remainingLedCount -= isLed.test(partitionId) ? 1 : 0;
            // The last leaderships move singly, which evens out the successors' shares.
            reconcilePartition(batch, partitionId, remainingLedCount >= 2 * ReplicaPlacer.LEADER_BLOCK_SIZE);
        }
    }

    /** Replaces a leader that is missing or failed, or else fences the partition for a recovery election. */
    public void reconcilePartition(WriteBatch batch, PartitionId partitionId) {
        reconcilePartition(batch, partitionId, /* keepsBlock= */ false);
    }

    private void reconcilePartition(WriteBatch batch, PartitionId partitionId, boolean keepsBlock) {
        PartitionState partition = batch.getPartition(partitionId);
        BrokerIncarnation leader = partition.leader();
        if (leader == null
                || !batch.getImage().isLive(leader)
                || !UnconfirmedBrokers.listAwaitedReplicas(batch.getState(), partitionId)
                        .isEmpty()) {
            List<BrokerIncarnation> candidates = RollbackGuard.isUnconfirmed(batch.getState(), partition)
                            || UnconfirmedBrokers.preventsCleanElection(batch.getState(), partitionId, partition)
                    ? List.of()
                    : listCleanCandidates(batch.getImage(), partition);
            if (!candidates.isEmpty()) {
                electLeader(
                        batch,
                        partitionId,
                        selectLeader(
                                batch,
                                partition.replicas(),
                                partition::getShardIndex,
                                candidates,
                                keepsBlock ? listBlockLeaders(batch, partitionId) : Set.of(),
                                brokerId -> coordinators.rankCandidate(batch.getImage(), partitionId, brokerId)),
                        ElectionKind.CLEAN);
            } else if (leader != null) {
                electLeader(batch, partitionId, null, ElectionKind.FENCE);
            }
        }
    }

    /** R16: fences the partition, and makes all its members dead and unproven. */
    void invalidateIsr(WriteBatch batch, PartitionId partitionId) {
        PartitionState partition = batch.getPartition(partitionId);
        List<BrokerIncarnation> isr =
                partition.isr().stream().map(BrokerIncarnation::markInvalid).toList();
        if (partition.leader() != null || !isr.equals(partition.isr())) {
            batch.putPartition(
                    partitionId,
                    PartitionTransitions.changeLeader(
                            partition,
                            null,
                            isr,
                            ElectionKind.FENCE,
                            batch.getImage().getFeatureVersion()));
            metrics.countElection(ElectionKind.FENCE);
            metrics.invalidatedIsrs.increment();
        }
    }

    /** Replaces a draining or slow leader with a healthy member that keeps the partition, and returns whether there was one. */
    public boolean drainLeadership(WriteBatch batch, PartitionId partitionId) {
        List<Integer> finalReplicas = batch.getPartition(partitionId).getFinalReplicas();
        return moveLeadership(
                batch,
                partitionId,
                brokerId -> batch.getBroker(brokerId).acceptsLeadership()
                        && !isSuspect.test(brokerId)
                        && finalReplicas.contains(brokerId));
    }

    /** Elects another clean candidate that {@code isEligible} accepts, and returns whether there was one. */
    @CanIgnoreReturnValue
    public boolean moveLeadership(WriteBatch batch, PartitionId partitionId, IntPredicate isEligible) {
        PartitionState partition = batch.getPartition(partitionId);
        if (RollbackGuard.isUnconfirmed(batch.getState(), partition)) {
            return false;
        }
        List<BrokerIncarnation> candidates = listCleanCandidates(batch.getImage(), partition).stream()
                .filter(candidate -> !candidate.equals(partition.leader()) && isEligible.test(candidate.brokerId()))
                .toList();
        if (!candidates.isEmpty()) {
            electLeader(
                    batch,
                    partitionId,
                    selectLeader(
                            batch,
                            partition.getFinalReplicas(),
                            partition::getShardIndex,
                            candidates,
                            listBlockLeaders(batch, partitionId),
                            brokerId -> coordinators.rankCandidate(batch.getImage(), partitionId, brokerId)),
                    ElectionKind.PLANNED);
        }
        return !candidates.isEmpty();
    }

    /**
     * Returns the leaders of the partitions in the same {@link ReplicaPlacer#LEADER_BLOCK_SIZE block} that prefer the same
     * broker. With one successor, the block's consumers need one new connection and no more Fetch requests than before.
     */
    private static Set<Integer> listBlockLeaders(WriteBatch batch, PartitionId partitionId) {
        int preferredId = batch.getPartition(partitionId).replicas().getFirst();
        Set<Integer> leaderIds = new HashSet<>();
        if (batch.getState().getPartitionIndex().getLoad(preferredId).preferredCount()
                >= MIN_PREFERRED_COUNT_FOR_BLOCKS) {
            int firstIndex = partitionId.index() - partitionId.index() % ReplicaPlacer.LEADER_BLOCK_SIZE;
            for (int index = firstIndex; index < firstIndex + ReplicaPlacer.LEADER_BLOCK_SIZE; index++) {
                PartitionState other = batch.getImage().findPartition(new PartitionId(partitionId.topicId(), index));
                if (other != null && other.leader() != null && other.replicas().getFirst() == preferredId) {
                    leaderIds.add(other.leader().brokerId());
                }
            }
        }
        return leaderIds;
    }

    public BrokerIncarnation selectLeader(
            WriteBatch batch,
            List<Integer> replicas,
            IntUnaryOperator shardIndexByBrokerId,
            List<BrokerIncarnation> candidates) {
        return selectLeader(batch, replicas, shardIndexByBrokerId, candidates, Set.of(), _ -> 0);
    }

    /**
     * Selects among equally safe candidates: healthy and with disk space first, then by {@code coordinatorRank}, then one that
     * is not shedding, then the preferred one, then one of {@code blockLeaderIds}, then the least elected so far.
     */
    private BrokerIncarnation selectLeader(
            WriteBatch batch,
            List<Integer> replicas,
            IntUnaryOperator shardIndexByBrokerId,
            List<BrokerIncarnation> candidates,
            Set<Integer> blockLeaderIds,
            ToLongFunction<Integer> coordinatorRank) {
        Comparator<Integer> order = Comparator.<Integer, Boolean>comparing(isSuspect::test)
                .thenComparing(brokerId -> isDiskFull.testShard(brokerId, shardIndexByBrokerId.applyAsInt(brokerId)))
                .thenComparing(brokerId -> batch.getBroker(brokerId).draining())
                .thenComparing(brokerId -> batch.getBroker(brokerId).slow())
                .thenComparingLong(coordinatorRank)
                .thenComparing(brokerId -> batch.getBroker(brokerId).shedding())
                .thenComparing(brokerId -> !brokerId.equals(replicas.getFirst()))
                .thenComparing(brokerId -> !blockLeaderIds.contains(brokerId))
                .thenComparingInt(batch::getElectionCount)
                .thenComparingInt(replicas::indexOf);
        return Collections.min(candidates, Comparator.comparing(BrokerIncarnation::brokerId, order));
    }

    /**
     * Records an election. The ISR keeps its members (R4), but credible ones move to the front: a new leader that must
     * keep a dead pair (R3) keeps the first, so that the partition can still recover if the leader's disk is lost.
     */
    public void electLeader(
            WriteBatch batch, PartitionId partitionId, @Nullable BrokerIncarnation leader, ElectionKind kind) {
        PartitionState partition = batch.getPartition(partitionId);
        // A later reordering would begin another epoch, in which the coordinator loads its groups again.
        PartitionState reordered = leader != null
                        && (kind == ElectionKind.CLEAN || kind == ElectionKind.PLANNED)
                        && coordinators.staysWithSuccessor(batch, partitionId, leader.brokerId())
                ? PartitionTransitions.changeFirstReplica(partition, leader.brokerId())
                : partition;
        List<BrokerIncarnation> orderedIsr = partition.isr().stream()
                .sorted(Comparator.comparing(
                        member -> !Credibility.isCredible(batch.getState(), partitionId, partition, member.brokerId())))
                .toList();
        batch.putPartition(
                partitionId,
                PartitionTransitions.changeLeader(
                        reordered, leader, orderedIsr, kind, batch.getImage().getFeatureVersion()));
        if (leader != null) {
            batch.countElection(leader.brokerId());
        }
        metrics.countElection(kind);
    }
}
