package io.epochlog.replication;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** R8: decides whether a local log is evidence that a batch which it lacks is uncommitted. Confined to the state thread. */
record LogCompleteness(ControllerChannel controller, LocalReplicas replicas, LongSupplier restoreIncarnation) {
    /** Below the timeout of {@link RemoteRepairSource}. */
    private static final long REQUEST_TIMEOUT_MS = 2_000;

    /** A log that has lost data may have held any batch. Only a registration shows whether the disk is an old one. */
    boolean isLogComplete(PartitionId partitionId) {
        return replicas.isServing() && !controller.isLogLost(partitionId) && !mayBeRolledBack(partitionId);
    }

    /**
     * Returns whether the log is from a copied directory and has not rejoined its ISR since. The controller finds a backup credible
     * unless it is below the last WAL position that it recorded. A recovered member does not show when it joined (R16).
     */
    private boolean mayBeRolledBack(PartitionId partitionId) {
        long firstIncarnation = restoreIncarnation.getAsLong();
        if (firstIncarnation == 0) {
            return false;
        }
        BrokerIncarnation member = findLocalMember(partitionId);
        return member == null
                || member.incarnation() < firstIncarnation
                || Generations.isRecoveredIncarnation(member.incarnation());
    }

    private @Nullable BrokerIncarnation findLocalMember(PartitionId partitionId) {
        BrokerIncarnation identity = controller.getIdentity();
        PartitionState state = controller.getImage().findPartition(partitionId);
        return identity == null || state == null ? null : state.findIsrMember(identity.brokerId());
    }

    /**
     * Reports true if the controller confirms that this incarnation is a credible member of the recorded ISR, and so holds every
     * committed record. A broker that starts without {@code metadata/image}, as at feature version 1, flags intact logs as lost too.
     */
    void confirmCredibility(PartitionId partitionId, Consumer<Boolean> callback) {
        BrokerIncarnation identity = controller.getIdentity();
        if (identity == null || findLocalMember(partitionId) == null || mayBeRolledBack(partitionId)) {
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
                                        && recovery.credibleBrokerIds().contains(identity.brokerId()))));
    }
}
