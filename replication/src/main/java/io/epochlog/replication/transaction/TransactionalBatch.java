package io.epochlog.replication.transaction;

import io.epochlog.replication.api.AppendCallback;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A validated batch of a transaction, whose buffer the leader takes over.
 *
 * @param addsPartition whether the request's version implies AddPartitionsToTxn (KIP-890)
 */
public record TransactionalBatch(
        ByteBuffer bytes, String transactionalId, boolean addsPartition, Request request, AppendCallback callback) {
    /** KIP-890: from this version of Produce on, a batch adds its partition to the transaction. */
    public static final short FIRST_VERSION_ADDING_PARTITIONS = 12;

    /** Identifies the Produce request of a batch, all of whose {@code sizeBytes} count as in progress until the batch has a result. */
    public record Request(long connectionId, int correlationId, int sizeBytes) {}

    /** Returns null unless the unvalidated {@code batch} has a transactional header. */
    public static @Nullable ProducerIdentity findProducer(ByteBuffer batch) {
        return batch.remaining() >= BatchHeader.SIZE_BYTES
                        && TransactionBatches.isTransactional(batch, batch.position())
                ? readProducer(batch)
                : null;
    }

    ProducerIdentity getProducer() {
        return readProducer(bytes);
    }

    private static ProducerIdentity readProducer(ByteBuffer bytes) {
        return new ProducerIdentity(
                BatchHeader.getProducerId(bytes, bytes.position()),
                BatchHeader.getProducerEpoch(bytes, bytes.position()));
    }
}
