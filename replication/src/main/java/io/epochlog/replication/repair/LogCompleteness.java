package io.epochlog.replication.repair;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** R8: decides whether a local log is evidence that a batch which it lacks is uncommitted. Confined to the state thread. */
record LogCompleteness(NodeRuntime runtime, ControllerChannel controller, LocalReplicas replicas) {
    /** Below the timeout of {@link RemoteRepairSource}. */
    private static final long REQUEST_TIMEOUT_MS = 2_000;

    /** Returns whether the log has lost no data since it was last in sync, as far as this broker knows. */
    boolean isLogIntact(PartitionId partitionId) {
        return replicas.isServing() && !controller.isLogLost(partitionId) && !isOnOtherShard(partitionId);
    }

    /** The requester chooses the shard by its own image. */
    private boolean isOnOtherShard(PartitionId partitionId) {
        PartitionState state = controller.getImage().findPartition(partitionId);
        int shardIndex = state == null ? -1 : state.getShardIndex(runtime.nodeId());
        return shardIndex >= 0 && shardIndex != runtime.shardIndex();
    }

    /** Returns whether this incarnation is in the recorded ISR, which needs no proof. */
    boolean isCurrentMember(PartitionId partitionId) {
        BrokerIncarnation member = findLocalMember(partitionId);
        return member != null && member.equals(controller.getIdentity()) && isLogIntact(partitionId);
    }

    private @Nullable BrokerIncarnation findLocalMember(PartitionId partitionId) {
        BrokerIncarnation identity = controller.getIdentity();
        PartitionState state = controller.getImage().findPartition(partitionId);
        return identity == null || state == null ? null : state.findIsrMember(identity.brokerId());
    }

    /**
     * Reports true if the controller confirms that this broker is a proven member of the recorded ISR, and so holds every
     * committed record.
     */
    void confirmProof(PartitionId partitionId, Consumer<Boolean> callback) {
        BrokerIncarnation identity = controller.getIdentity();
        if (identity == null || findLocalMember(partitionId) == null || isOnOtherShard(partitionId)) {
            callback.accept(false);
            return;
        }
        controller.sendRequest(
                new ControllerRequest.GetLineage(partitionId, ControllerRequest.GetLineage.CREDIBLE_MEMBERS),
                REQUEST_TIMEOUT_MS,
                // A later registration can name a loss that the reply does not reflect.
                reply -> callback.accept(identity.equals(controller.getIdentity())
                        && replicas.isServing()
                        && reply instanceof ControllerReply.ControllerStatus status
                        && status.recoveries().stream()
                                .anyMatch(recovery -> recovery.partitionId().equals(partitionId)
                                        && recovery.provenBrokerIds().contains(identity.brokerId()))));
    }
}
