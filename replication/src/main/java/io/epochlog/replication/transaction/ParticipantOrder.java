package io.epochlog.replication.transaction;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.order.OrderKey;
import io.epochlog.runtime.order.RequestOrder;
import io.epochlog.runtime.order.RequestSender;
import io.epochlog.runtime.order.StampTable;

/** The keys of one leadership's transactions in the {@link RequestOrder}. Confined to the state thread. */
final class ParticipantOrder {
    private final RequestOrder aborts;
    private final RequestOrder openings;
    private final OrderKey partitionKey;

    /** The tables of one shard. Every transaction stamps its opening, which must not evict the keys that batches check. */
    record Stamps(StampTable aborts, StampTable openings) {
        private static final int MAX_ABORT_KEY_COUNT = 50_000;
        private static final int MAX_OPENING_KEY_COUNT = 10_000;

        static Stamps createEmpty() {
            return new Stamps(new StampTable(MAX_ABORT_KEY_COUNT), new StampTable(MAX_OPENING_KEY_COUNT));
        }
    }

    ParticipantOrder(EventLoop loop, Stamps stamps, PartitionId partitionId, long takeoverNanos) {
        aborts = new RequestOrder(loop, stamps.aborts(), takeoverNanos);
        openings = new RequestOrder(loop, stamps.openings(), takeoverNanos);
        partitionKey = new OrderKey(partitionId.topicId().getMostSignificantBits())
                .addPart(partitionId.topicId().getLeastSignificantBits())
                .addPart(partitionId.index());
    }

    /**
     * Returns false, and tells the batch's callback, if its producer can have given up on it and aborted. Such a batch has the next
     * sequence, and would become part of the next transaction.
     */
    boolean admitBatch(TransactionalBatch batch) {
        RequestSender sender = batch.callback().findSender();
        if (sender != null && aborts.mayBeLate(sender, createAbortKey(batch.getProducer()))) {
            batch.callback().handleLateBatch();
            return false;
        }
        return true;
    }

    void recordAbort(ProducerIdentity producer) {
        aborts.recordMarker(createAbortKey(producer));
    }

    boolean mayPrecedeOpening(RequestSender sender, long producerId) {
        return openings.mayBeLate(sender, partitionKey.addPart(producerId));
    }

    void recordOpening(long producerId) {
        openings.recordMarker(partitionKey.addPart(producerId));
    }

    private OrderKey createAbortKey(ProducerIdentity producer) {
        return partitionKey.addPart(producer.producerId()).addPart(producer.epoch());
    }
}
