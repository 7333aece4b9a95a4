package io.epochlog.controller.balance;

import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.ShardPredicate;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.election.PartitionTransitions;
import io.epochlog.controller.election.RollbackGuard;
import io.epochlog.controller.placement.ShardPlacer;
import io.epochlog.controller.placement.ShardValidation;
import io.epochlog.controller.placement.TopicValidation;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerError;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Moves replicas between brokers and between shards (R12). Confined to the state thread.
 *
 * <p>A request only records the target. Its replicas are then added to the assignment. Once all are in the ISR, one of them leads, and that leader
 * removes the others from the ISR (R4). Only then does the assignment shrink to the target.
 * {@link ShardMoves} adds steps before that for the replicas that stay on their brokers.
 * Each of these steps begins an epoch, so {@link #runRound} takes only a few at a time on each broker.
 */
public final class Reassignments {
    private static final int MAX_SCANNED_PARTITIONS = 2_048;
    private static final int MAX_STEPS_PER_BROKER = 16;

    /** Leadership moves in every fifth round: an added broker has not compiled its request path yet. */
    private static final int ROUNDS_PER_LEADER_ROUND = 5;

    private final LeaderElections elections;
    private final IntPredicate isStable;
    private final ShardPredicate isDiskFull;
    private final ControllerMetrics metrics;
    private final ShardMoves shardMoves;

    /** The partitions whose next step may be due. */
    private final SequencedSet<PartitionId> candidates = new LinkedHashSet<>();

    private final Map<Integer, MoveWindow> stepWindows = new HashMap<>();
    private final Map<Integer, MoveWindow> leaderWindows = new HashMap<>();
    private long roundCount;

    /**
     * {@code isStable} accepts the brokers that have been healthy long enough to lead. Clients back off from a broker while it is
     * down, and would stall if it led just after its return.
     */
    public Reassignments(
            ControllerMetrics metrics, LeaderElections elections, IntPredicate isStable, ShardPredicate isDiskFull) {
        this.isDiskFull = isDiskFull;
        shardMoves = new ShardMoves(metrics, isDiskFull);
        this.isStable = isStable;
        this.metrics = metrics;
        this.elections = elections;
    }

    /** Keeps the shards of the brokers that have a replica or are targets already. */
    public void reassignPartition(WriteBatch batch, PartitionId partitionId, List<Integer> targetReplicas) {
        PartitionState partition = requireValidTarget(batch, partitionId, targetReplicas);
        setTarget(
                batch,
                partitionId,
                Assignment.createFrom(
                        targetReplicas,
                        brokerId -> partition.targetReplicas().contains(brokerId)
                                ? partition.getTargetShardIndex(brokerId)
                                : partition.getShardIndex(brokerId)));
    }

    public void reassignPartition(WriteBatch batch, PartitionId partitionId, Assignment target) {
        PartitionState partition = requireValidTarget(batch, partitionId, target.replicas());
        ShardValidation.checkTarget(batch.getImage(), getTopic(batch, partitionId), partition, target);
        setTarget(batch, partitionId, target);
    }

    private static PartitionState requireValidTarget(
            WriteBatch batch, PartitionId partitionId, List<Integer> targetReplicas) {
        PartitionState partition = RequestException.requirePartition(batch.getImage(), partitionId);
        TopicValidation.checkAssignment(batch.getState(), targetReplicas);
        TopicValidation.checkReplicationFactor(
                targetReplicas.size(), getTopic(batch, partitionId).config());
        return partition;
    }

    /** A replica on an offline shard never joins the ISR, so no target keeps one. */
    private void setTarget(WriteBatch batch, PartitionId partitionId, Assignment partialTarget) {
        PartitionState partition = batch.getPartition(partitionId);
        Assignment target = new ShardPlacer(batch.getState(), isDiskFull)
                .completeTarget(getTopic(batch, partitionId).isInternal(), partialTarget);
        if (target.equals(getFinalAssignment(partition))) {
            return;
        }
        if (partition.targetReplicas().isEmpty()) {
            batch.addRecord(new ControllerRecord.PutOriginalReplicas(partitionId, partition.replicas()));
        }
        batch.putPartition(
                partitionId,
                PartitionTransitions.changeTarget(
                        partition, target, batch.getImage().getFeatureVersion()));
        candidates.add(partitionId);
    }

    private static Assignment getFinalAssignment(PartitionState partition) {
        return Assignment.createFrom(partition.getFinalReplicas(), partition::getFinalShardIndex);
    }

    private static Topic getTopic(WriteBatch batch, PartitionId partitionId) {
        return RequestException.requireStoredTopic(batch.getImage(), partitionId.topicId());
    }

    /** R16: a move that began below feature version 3 lacks the count, from which a recovery derives the original replicas. */
    public static void recordOriginalReplicaCounts(WriteBatch batch) {
        batch.getState().getOriginalAssignments().forEach((partitionId, originalReplicas) -> {
            PartitionState partition = batch.getPartition(partitionId);
            batch.putPartition(
                    partitionId,
                    PartitionTransitions.changeReassignment(
                            partition, getFinalAssignment(partition), originalReplicas.size()));
        });
    }

    /** Returns the partitions whose assignment includes {@code brokerId}, or is about to. */
    public static Set<PartitionId> listPresentAndPendingReplicas(WriteBatch batch, int brokerId) {
        Set<PartitionId> partitionIds = new TreeSet<>(
                batch.getState().getPartitionIndex().getLoad(brokerId).partitions());
        batch.getState().getOriginalAssignments().keySet().stream()
                .filter(partitionId ->
                        batch.getPartition(partitionId).targetReplicas().contains(brokerId))
                .forEach(partitionIds::add);
        return partitionIds;
    }

    /** A replica that has changed its shard stays there. */
    public void cancelReassignment(WriteBatch batch, PartitionId partitionId) {
        if (RequestException.requirePartition(batch.getImage(), partitionId)
                .targetReplicas()
                .isEmpty()) {
            throw new RequestException(
                    ControllerError.NO_REASSIGNMENT_IN_PROGRESS, "the partition is not being reassigned");
        }
        List<Integer> originalReplicas = batch.getState().getOriginalReplicas(partitionId);
        PartitionState partition = requireValidTarget(batch, partitionId, originalReplicas);
        setTarget(batch, partitionId, Assignment.createFrom(originalReplicas, partition::getShardIndex));
    }

    public void setThrottle(WriteBatch batch, long bytesPerSecond) {
        if (bytesPerSecond < 1) {
            throw new RequestException(
                    ControllerError.INVALID_CONFIG,
                    "the reassignment throttle of bytesPerSecond=" + bytesPerSecond + " is not positive");
        }
        if (bytesPerSecond != batch.getImage().getReassignmentThrottle()) {
            batch.changeImage(new MetadataRecord.SetReassignmentThrottle(bytesPerSecond));
        }
    }

    /** Call after an epoch start, an ISR change or the return of a member. */
    public void reviewReassignment(WriteBatch batch, PartitionId partitionId) {
        if (!batch.getState().getOriginalReplicas(partitionId).isEmpty()) {
            candidates.add(partitionId);
        }
    }

    /** Call after the broker has returned. */
    public void reviewBroker(WriteBatch batch, int brokerId) {
        batch.getState()
                .getPartitionIndex()
                .getLoad(brokerId)
                .partitions()
                .forEach(partitionId -> reviewReassignment(batch, partitionId));
    }

    /** Takes the steps that are due and that the brokers have room for. */
    public void runRound(WriteBatch batch) {
        Set<PartitionId> movingIds = batch.getState().getOriginalAssignments().keySet();
        if (roundCount++ == 0) {
            candidates.addAll(movingIds);
        }
        if (movingIds.isEmpty()) {
            stepWindows.clear();
            leaderWindows.clear();
        }
        shardMoves.beginRound(batch);
        stepWindows.values().forEach(window -> window.beginRound(batch));
        if (roundCount % ROUNDS_PER_LEADER_ROUND == 0) {
            leaderWindows.values().forEach(window -> window.beginRound(batch));
        }
        for (int remaining = Math.min(candidates.size(), MAX_SCANNED_PARTITIONS); remaining > 0; remaining--) {
            PartitionId partitionId = candidates.removeFirst();
            if (movingIds.contains(partitionId) && !tryNextStep(batch, partitionId)) {
                candidates.add(partitionId);
            }
        }
    }

    /** Returns false if a step may be due, but has to wait for a later round. */
    private boolean tryNextStep(WriteBatch batch, PartitionId partitionId) {
        PartitionState partition = batch.getPartition(partitionId);
        List<MoveWindow> windows = partition.getCombinedReplicas().stream()
                .map(brokerId -> getWindow(stepWindows, brokerId))
                .toList();
        // R16: a recovery must know every broker that can hold committed records.
        if (batch.getState().isAwaitingBarrier(partitionId)
                || RollbackGuard.isUnconfirmed(batch.getState(), partition)
                || !windows.stream().allMatch(MoveWindow::hasRoom)) {
            return false;
        }
        if (ShardMoves.hasOfflineTarget(batch, partition)) {
            batch.addBarrier();
            setTarget(batch, partitionId, getFinalAssignment(partition));
            return false;
        }
        List<Integer> targetReplicas = partition.targetReplicas();
        List<Integer> inSyncIds = partition.isr().stream()
                .filter(batch.getImage()::isLive)
                .map(BrokerIncarnation::brokerId)
                .toList();
        List<Integer> originalReplicas = batch.getState().getOriginalReplicas(partitionId);
        if (!partition.replicas().containsAll(targetReplicas)) {
            addTargetReplicas(batch, partitionId, partition);
        } else if (partition.leader() == null || !partition.isEpochStarted() || partition.hasOutdatedMember()) {
            return true;
        } else if (ShardMoves.hasPendingMove(partition)) {
            Integer brokerId = shardMoves.findMovableReplica(batch, getTopic(batch, partitionId), partition, inSyncIds);
            if (brokerId == null) {
                // No event follows when a shard gets disk space or a setting changes.
                return !inSyncIds.containsAll(targetReplicas);
            } else if (brokerId == partition.leader().brokerId()
                    ? !tryMoveLeadership(batch, partitionId, brokerId)
                    : !shardMoves.tryMoveReplica(batch, partitionId, brokerId)) {
                return false;
            }
        } else if (haveLeftIsr(partition)
                && targetReplicas.stream()
                        .allMatch(brokerId -> inSyncIds.contains(brokerId)
                                || (originalReplicas.contains(brokerId)
                                        && !shardMoves.mayBeRebuilding(batch, partition, brokerId)))) {
            batch.addBarrier();
            batch.putPartition(
                    partitionId, PartitionTransitions.changeAssignment(partition, targetReplicas, List.of()));
            batch.addRecord(new ControllerRecord.PutOriginalReplicas(partitionId, List.of()));
            metrics.reassignments.increment();
        } else if (!inSyncIds.containsAll(batch.getImage()
                        .listRequiredTargets(
                                partition, getTopic(batch, partitionId).config().getMinInSyncReplicas()))
                || targetReplicas.contains(partition.leader().brokerId())) {
            // No review follows the failure of a broker outside the ISR.
            return partition.listLaggingOriginalTargets().isEmpty();
        } else if (!tryMoveLeadership(batch, partitionId, targetReplicas.getFirst())) {
            return false;
        }
        windows.forEach(window -> window.recordMove(partitionId));
        return true;
    }

    private void addTargetReplicas(WriteBatch batch, PartitionId partitionId, PartitionState partition) {
        batch.putPartition(
                partitionId,
                PartitionTransitions.changeAssignment(
                        partition, partition.getCombinedReplicas(), partition.targetReplicas()));
        elections.reconcilePartition(batch, partitionId);
    }

    private boolean tryMoveLeadership(WriteBatch batch, PartitionId partitionId, int preferredId) {
        MoveWindow window = getWindow(leaderWindows, preferredId);
        List<Integer> stableIds = batch.getPartition(partitionId).targetReplicas().stream()
                .filter(isStable::test)
                .toList();
        if (!window.hasRoom() || stableIds.isEmpty()) {
            return false;
        }
        window.recordMove(partitionId);
        return elections.moveLeadership(batch, partitionId, stableIds::contains);
    }

    private static MoveWindow getWindow(Map<Integer, MoveWindow> windows, int brokerId) {
        return windows.computeIfAbsent(brokerId, _ -> new MoveWindow(1, MAX_STEPS_PER_BROKER, /* growthDivisor= */ 3));
    }

    /** R12: a replica leaves the assignment only after leaving the ISR. */
    private static boolean haveLeftIsr(PartitionState partition) {
        return partition.isr().stream()
                .allMatch(member -> partition.targetReplicas().contains(member.brokerId()));
    }
}
