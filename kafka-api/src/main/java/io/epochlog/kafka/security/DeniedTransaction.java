package io.epochlog.kafka.security;

import io.epochlog.kafka.codec.ProduceRequestReader;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.Session;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionalBatch;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The transaction of a batch whose topic a Produce request may not write. The client may use {@code transactionalId}. */
record DeniedTransaction(String transactionalId, ProducerIdentity producer) {
    /** Returns null unless the Produce request {@code body} has a transactional batch. All of its batches have one producer. */
    static @Nullable DeniedTransaction findIn(ByteBuffer body, short version) {
        ProduceRequestReader request = new ProduceRequestReader();
        request.openRequest(body.duplicate(), version);
        while (request.isTransactional() && request.readNextTopic()) {
            while (request.readNextPartition()) {
                ProducerIdentity producer = TransactionalBatch.findProducer(request.selectBatch());
                if (producer != null) {
                    return new DeniedTransaction(Objects.requireNonNull(request.getTransactionalId()), producer);
                }
            }
        }
        return null;
    }

    /** Runs {@code handler} once the transaction cannot commit. If its coordinator does not answer, the client retries after a disconnect. */
    void reportBeforeHandling(Exchange exchange, Consumer<Exchange> handler) {
        Session session = exchange.getSession();
        session.suspendRequests();
        session.getContext()
                .participants()
                .reportRefusal(
                        producer,
                        transactionalId,
                        exchange.getVersion() >= TransactionalBatch.FIRST_VERSION_ADDING_PARTITIONS,
                        rollbackOnly -> {
                            if (!rollbackOnly) {
                                session.closeConnection();
                            } else if (!session.isClosed()) {
                                handler.accept(exchange);
                                session.resumeRequests();
                            }
                        });
    }
}
