package io.epochlog.replication.transaction;

import io.epochlog.replication.api.AppendCallback;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;

/**
 * A validated batch of a transaction, whose buffer the leader takes over.
 *
 * @param addsPartition whether the request's version implies AddPartitionsToTxn (KIP-890)
 */
public record TransactionalBatch(
        ByteBuffer bytes, String transactionalId, boolean addsPartition, long connectionId, AppendCallback callback) {
    ProducerIdentity getProducer() {
        return new ProducerIdentity(
                BatchHeader.getProducerId(bytes, bytes.position()),
                BatchHeader.getProducerEpoch(bytes, bytes.position()));
    }
}
