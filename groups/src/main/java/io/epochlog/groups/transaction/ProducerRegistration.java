package io.epochlog.groups.transaction;

import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.runtime.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * All that a coordinator stores about one transactional ID.
 *
 * @param producer the only identity that may begin a transaction
 * @param handover null if no holder of an earlier identity may continue
 * @param transaction null before the first one
 * @param forcedEpoch {@link TransactionHost#getLastForcedEpoch} at the last InitProducerId
 */
public record ProducerRegistration(
        String transactionalId,
        ProducerIdentity producer,
        @Nullable Handover handover,
        int timeoutMs,
        @Nullable Transaction transaction,
        long updateTimeMs,
        int forcedEpoch) {
    public static final Codec<ProducerRegistration> CODEC = Codec.deriveFrom(ProducerRegistration.class);
    static final int PARTITION_HEAP_BYTES = 64;

    /** The previous identity, whose holder may not have learned the current one, and what replaced it. */
    public record Handover(ProducerIdentity producer, Cause cause) {}

    /** Ordinals are stored: append only. */
    public enum Cause {
        INIT_REQUEST,
        END_REQUEST,
        FORCED_ABORT
    }

    public long estimateHeapBytes() {
        return 250L
                + 3L * transactionalId.length()
                + (transaction == null
                        ? 0
                        : (long) PARTITION_HEAP_BYTES
                                * transaction.partitionIds().size());
    }

    /** Returns the name of the state in Kafka's protocol. */
    public String getStateName() {
        if (transaction == null || transaction.isOngoing()) {
            return transaction == null ? "Empty" : "Ongoing";
        }
        return (transaction.isEnding() ? "Prepare" : "Complete")
                + (transaction.outcome() == Transaction.Outcome.COMMITTED ? "Commit" : "Abort");
    }

    @Nullable
    Transaction findOngoingTransaction() {
        return transaction != null && transaction.isOngoing() ? transaction : null;
    }

    /** Returns null unless {@code claimed} is the previous identity. */
    @Nullable
    Cause findHandoverCause(@Nullable ProducerIdentity claimed) {
        return handover != null && handover.producer().equals(claimed) ? handover.cause() : null;
    }

    ProducerRegistration withProducer(ProducerIdentity newProducer, @Nullable Handover newHandover) {
        return new ProducerRegistration(
                transactionalId, newProducer, newHandover, timeoutMs, transaction, updateTimeMs, forcedEpoch);
    }

    ProducerRegistration withTransaction(Transaction newTransaction, long nowMs) {
        return new ProducerRegistration(
                transactionalId, producer, handover, timeoutMs, newTransaction, nowMs, forcedEpoch);
    }
}
