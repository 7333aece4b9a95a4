package io.epochlog.groups;

import io.epochlog.groups.partition.CoordinatorPartition.TopicCondition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.groups.transaction.Transaction;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.transaction.TransactionChannel;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionReply.Status;
import io.epochlog.replication.transaction.TransactionRequest;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Answers the partition leaders and coordinators that address an offsets partition of this broker. Confined to the state thread. */
record TransactionPeerApi(ControllerChannel controller, CoordinatorPartitionRouter router, TransactionOffsetApi offsets)
        implements TransactionChannel.Handler {
    @Override
    public void handleRequest(TransactionRequest request, Consumer<TransactionReply> callback) {
        switch (request) {
            case TransactionRequest.Verify verify -> verifyPartition(verify, callback);
            case TransactionRequest.Resolve resolve ->
                router.submitToPartition(
                        findCoordinatorPartition(resolve),
                        new PendingRequest<TransactionReply>(
                                        (coordinatorPartition, reply) -> reply.complete(coordinatorPartition
                                                .getTransactions()
                                                .getCoordinator()
                                                .resolveTransaction(resolve)),
                                        _ -> TransactionReply.RETRY,
                                        callback)
                                .acceptEarlierTopics(TopicCondition.ALWAYS)
                                .requireConfirmation());
            case TransactionRequest.End end -> offsets.endTransaction(end, callback);
        }
    }

    private void verifyPartition(TransactionRequest.Verify request, Consumer<TransactionReply> callback) {
        String id = request.transactionalId();
        PendingRequest<TransactionReply> pending = TransactionApi.createRequest(
                id,
                (coordinator, _) -> {
                    if (request.isBeginningReport()) {
                        coordinator.addPartitions(id, request.producer(), List.of());
                    }
                    if (request.isRefusalReport()) {
                        coordinator.markRollbackOnly(id, request.producer());
                        return TransactionReply.ENDED;
                    }
                    if (request.adding()) {
                        coordinator.checkMarkersNotOverdue(id, request.producer());
                    }
                    Transaction transaction = request.adding()
                            ? coordinator.addPartitions(id, request.producer(), List.of(request.partitionId()))
                            : coordinator.verifyPartition(id, request.producer(), request.partitionId());
                    return new TransactionReply(Status.ONGOING, transaction.number());
                },
                TransactionPeerApi::convertError,
                callback);
        // The successor of a deposed coordinator may have ended the transaction already.
        router.submitToPartition(
                findCoordinatorPartition(request), request.adding() ? pending : pending.requireConfirmation());
    }

    private @Nullable PartitionId findCoordinatorPartition(TransactionRequest request) {
        return TransactionChannel.findCoordinatorPartition(
                controller.getImage(), request.producer().producerId());
    }

    private static TransactionReply convertError(Errors error) {
        Status status = switch (error) {
            case PRODUCER_FENCED -> Status.FENCED;
            case INVALID_PRODUCER_ID_MAPPING -> Status.UNKNOWN_PRODUCER;
            case INVALID_TXN_STATE, POLICY_VIOLATION -> Status.NO_TRANSACTION;
            default -> Status.RETRY;
        };
        return new TransactionReply(status, 0);
    }
}
