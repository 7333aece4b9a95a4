package io.epochlog.controller;

import io.epochlog.controller.balance.Reassignments;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.ShardPredicate;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.membership.BrokerMembership;
import io.epochlog.controller.placement.ReplicaPlacer;
import io.epochlog.controller.placement.TopicValidation;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Executes the requests that start and cancel reassignments and decommissionings. Confined to the state thread. */
final class ReassignmentOperations {
    private final ControllerSettings.StateLimits limits;
    private final Function<ControllerState, ReplicaPlacer> placerFactory;
    private final ShardPredicate isDiskFull;
    private final Reassignments reassignments;
    private final BrokerMembership membership;

    ReassignmentOperations(
            ControllerSettings.StateLimits limits,
            Function<ControllerState, ReplicaPlacer> placerFactory,
            ShardPredicate isDiskFull,
            Reassignments reassignments,
            BrokerMembership membership) {
        this.limits = limits;
        this.placerFactory = placerFactory;
        this.isDiskFull = isDiskFull;
        this.reassignments = reassignments;
        this.membership = membership;
    }

    void reassignPartition(WriteBatch batch, ControllerRequest.Reassign request) {
        checkReplicaLimits(batch, request.partitionId(), request.targetReplicas());
        reassignments.reassignPartition(batch, request.partitionId(), request.targetReplicas());
    }

    void reassignShards(WriteBatch batch, ControllerRequest.ReassignShards request) {
        RequestException.requireWithinLimit(
                "partitionCount",
                request.targetsByPartition().size(),
                ControllerRequest.ReassignShards.MAX_PARTITION_COUNT);
        new TreeMap<>(request.targetsByPartition()).forEach((partitionId, target) -> {
            checkReplicaLimits(batch, partitionId, target.replicas());
            reassignments.reassignPartition(batch, partitionId, target);
        });
    }

    private void checkReplicaLimits(WriteBatch batch, PartitionId partitionId, List<Integer> targetReplicas) {
        List<Integer> currentIds =
                RequestException.requirePartition(batch.getImage(), partitionId).getCombinedReplicas();
        for (int brokerId : targetReplicas) {
            if (!currentIds.contains(brokerId)) {
                TopicValidation.checkReplicaLimit(batch.getState(), brokerId, 1, limits);
            }
        }
    }

    void decommissionBroker(WriteBatch batch, int brokerId) {
        RequestException.requireBroker(batch.getImage(), brokerId);
        membership.setDecommissioning(batch, brokerId, true);

        ReplicaPlacer placer = placerFactory.apply(batch.getState());
        for (PartitionId partitionId : Reassignments.listPresentAndPendingReplicas(batch, brokerId)) {
            reassignments.reassignPartition(batch, partitionId, selectTargetReplicas(batch, placer, partitionId));
        }
        membership.setDraining(batch, brokerId, true);
    }

    /** A move ends only once all its targets are in sync, so a replica that cannot catch up is replaced too, if possible. */
    private List<Integer> selectTargetReplicas(WriteBatch batch, ReplicaPlacer placer, PartitionId partitionId) {
        List<Integer> replicas = batch.getPartition(partitionId).getFinalReplicas();
        IntPredicate isEligible = createTargetFilter(batch, partitionId);
        try {
            return placer.replaceReplicas(
                    replicas, brokerId -> canStoreReplica(batch, partitionId, brokerId), isEligible);
        } catch (RequestException _) {
            return placer.replaceReplicas(replicas, _ -> true, isEligible);
        }
    }

    /** A broker that gets a replica back is no longer being decommissioned. */
    void cancelReassignment(WriteBatch batch, PartitionId partitionId) {
        for (int brokerId : batch.getState().getOriginalReplicas(partitionId)) {
            if (batch.getState().getEvidence(brokerId).decommissioning()) {
                membership.setDraining(batch, brokerId, false);
            }
        }
        reassignments.cancelReassignment(batch, partitionId);
    }

    /** A partition cannot simply return to its original replicas, since others of them may be leaving too. */
    void cancelDecommission(WriteBatch batch, int brokerId) {
        membership.setDraining(batch, brokerId, false);
        ReplicaPlacer placer = placerFactory.apply(batch.getState());
        batch.getState().getOriginalAssignments().forEach((partitionId, originalReplicas) -> {
            List<Integer> targetReplicas = batch.getPartition(partitionId).targetReplicas();
            if (originalReplicas.contains(brokerId) && !targetReplicas.contains(brokerId)) {
                reassignments.reassignPartition(
                        batch,
                        partitionId,
                        placer.replaceReplicas(originalReplicas, _ -> true, createTargetFilter(batch, partitionId)));
            }
        });
    }

    /** Accepts the brokers that can store a replica of the partition within their replica limit. */
    private IntPredicate createTargetFilter(WriteBatch batch, PartitionId partitionId) {
        List<Integer> currentIds = batch.getPartition(partitionId).getCombinedReplicas();
        return brokerId -> canStoreReplica(batch, partitionId, brokerId)
                && (currentIds.contains(brokerId)
                        || batch.getState().getPartitionIndex().getReplicaCount(brokerId)
                                < limits.maxReplicasPerBroker());
    }

    /** A replica needs space on its shard, or on any if it has no online one. */
    private boolean canStoreReplica(WriteBatch batch, PartitionId partitionId, int brokerId) {
        BrokerProfile profile = batch.getBroker(brokerId).profile();
        int shardIndex = RequestException.requireStoredTopic(batch.getImage(), partitionId.topicId())
                        .isInternal()
                ? 0
                : batch.getPartition(partitionId).getFinalShardIndex(brokerId);
        List<Integer> shardIndexes =
                profile.isShardOnline(shardIndex) ? List.of(shardIndex) : profile.listOnlineShardIndexes();
        return shardIndexes.stream().anyMatch(index -> !isDiskFull.testShard(brokerId, index))
                && !batch.getState().getEvidence(brokerId).declaredLost();
    }
}
