package io.epochlog.groups.transaction;

import io.epochlog.groups.common.Responses;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.transaction.TransactionChannel;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.runtime.EventLoop;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Repeats a transaction's decision to each of its partitions until that has applied it. Confined to the state thread. */
public record MarkerSender(EventLoop loop, ControllerChannel controller, TransactionChannel channel) {
    private static final long MIN_RETRY_DELAY_MS = 10;
    private static final long MAX_RETRY_DELAY_MS = 200;

    public void sendMarkers(Transaction transaction, BooleanSupplier canceled, Runnable onComplete) {
        Responses.<PartitionId, PartitionId>gatherResponses(
                transaction.partitionIds(),
                (partitionId, onEnded) -> sendMarker(
                        new TransactionRequest.End(
                                transaction.producer(),
                                partitionId,
                                transaction.number(),
                                transaction.outcome() == Transaction.Outcome.COMMITTED),
                        MIN_RETRY_DELAY_MS,
                        canceled,
                        () -> onEnded.accept(partitionId)),
                _ -> onComplete.run());
    }

    private void sendMarker(
            TransactionRequest.End request, long retryDelayMs, BooleanSupplier canceled, Runnable onEnded) {
        if (canceled.getAsBoolean()) {
            return;
        }
        if (isDeletionStable(request.partitionId())) {
            onEnded.run();
            return;
        }
        channel.sendRequest(request, reply -> {
            if (reply.status() == TransactionReply.Status.ENDED) {
                onEnded.run();
            } else {
                loop.scheduleMs(
                        retryDelayMs,
                        () -> sendMarker(request, Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS), canceled, onEnded));
            }
        });
    }

    /** R16: a recovery can undo a deletion that is not yet stable, and the partition then needs its marker. */
    private boolean isDeletionStable(PartitionId partitionId) {
        AtomicBoolean stable = new AtomicBoolean();
        if (controller.getImage().isTopicDeleted(partitionId.topicId())) {
            controller.awaitStableMetadata(() -> stable.set(true));
        }
        return stable.get();
    }
}
