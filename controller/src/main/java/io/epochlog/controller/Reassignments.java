package io.epochlog.controller;

import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerError;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Moves replicas between brokers (R12). Confined to the state thread.
 *
 * <p>The target replicas are first added to the assignment. Once all are in the ISR, one of them leads, and that leader
 * removes the others from the ISR (R4). Only then does the assignment shrink to the target.
 */
final class Reassignments {
    private final LeaderElections elections;
    private final ControllerMetrics metrics;

    Reassignments(ControllerMetrics metrics, LeaderElections elections) {
        this.metrics = metrics;
        this.elections = elections;
    }

    void reassignPartition(WriteBatch batch, PartitionId partitionId, List<Integer> targetReplicas) {
        PartitionState partition = RequestException.requirePartition(batch.getImage(), partitionId);
        TopicValidation.checkAssignment(batch.getState(), targetReplicas);
        TopicValidation.checkReplicationFactor(
                targetReplicas.size(),
                RequestException.requireTopic(batch.getImage(), partitionId.topicId())
                        .config());
        if (targetReplicas.equals(partition.getFinalReplicas())) {
            return;
        }
        if (partition.targetReplicas().isEmpty()) {
            batch.addRecord(new ControllerRecord.PutOriginalReplicas(partitionId, partition.replicas()));
        }
        Set<Integer> replicas = new LinkedHashSet<>(partition.replicas());
        replicas.addAll(targetReplicas);
        batch.putPartition(
                partitionId, PartitionTransitions.changeAssignment(partition, List.copyOf(replicas), targetReplicas));
        elections.reconcilePartition(batch, partitionId);
    }

    void cancelReassignment(WriteBatch batch, PartitionId partitionId) {
        if (RequestException.requirePartition(batch.getImage(), partitionId)
                .targetReplicas()
                .isEmpty()) {
            throw new RequestException(
                    ControllerError.NO_REASSIGNMENT_IN_PROGRESS, "the partition is not being reassigned");
        }
        reassignPartition(batch, partitionId, batch.getState().getOriginalReplicas(partitionId));
    }

    void setThrottle(WriteBatch batch, long bytesPerSecond) {
        if (bytesPerSecond < 1) {
            throw new RequestException(
                    ControllerError.INVALID_CONFIG,
                    "the reassignment throttle of bytesPerSecond=" + bytesPerSecond + " is not positive");
        }
        if (bytesPerSecond != batch.getImage().getReassignmentThrottle()) {
            batch.changeImage(new MetadataRecord.SetReassignmentThrottle(bytesPerSecond));
        }
    }

    /** Takes the next step, if any, after an epoch start, an ISR change or the return of a member. */
    void advanceReassignment(WriteBatch batch, PartitionId partitionId) {
        PartitionState partition = batch.getPartition(partitionId);
        List<Integer> targetReplicas = partition.targetReplicas();
        if (targetReplicas.isEmpty() || partition.leader() == null || !partition.isEpochStarted()) {
            return;
        }
        List<Integer> inSyncIds = partition.isr().stream()
                .filter(batch.getImage()::isLive)
                .map(BrokerIncarnation::brokerId)
                .toList();
        List<Integer> originalReplicas = batch.getState().getOriginalReplicas(partitionId);
        if (haveLeftIsr(partition)
                && targetReplicas.stream()
                        .allMatch(brokerId -> inSyncIds.contains(brokerId) || originalReplicas.contains(brokerId))) {
            batch.putPartition(
                    partitionId, PartitionTransitions.changeAssignment(partition, targetReplicas, List.of()));
            batch.addRecord(new ControllerRecord.PutOriginalReplicas(partitionId, List.of()));
            metrics.reassignments.increment();
        } else if (inSyncIds.containsAll(targetReplicas)
                && !targetReplicas.contains(partition.leader().brokerId())) {
            elections.moveLeadership(batch, partitionId, targetReplicas::contains);
        }
    }

    /** R12: a replica leaves the assignment only after leaving the ISR. */
    private static boolean haveLeftIsr(PartitionState partition) {
        return partition.isr().stream()
                .allMatch(member -> partition.targetReplicas().contains(member.brokerId()));
    }
}
