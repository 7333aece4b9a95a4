package io.epochlog.replication.transaction;

/** The answer to a {@link TransactionRequest}. {@code transactionNumber} tells one producer's transactions apart. */
public record TransactionReply(Status status, long transactionNumber) {
    public static final TransactionReply RETRY = new TransactionReply(Status.RETRY, 0);
    public static final TransactionReply ENDED = new TransactionReply(Status.ENDED, 0);

    /** Ordinals are sent: append only. */
    public enum Status {
        /** The request may or may not have taken effect. */
        RETRY,
        /** The transaction is no longer open in the partition, whichever replica leads it next. */
        ENDED,
        ONGOING,
        COMMITTED,
        ABORTED,
        /** The coordinator knows no transaction of this producer that includes the partition. */
        NO_TRANSACTION,
        /** The transactional ID has a later producer epoch. */
        FENCED,
        /** The transactional ID is unknown, or has another producer ID. */
        UNKNOWN_PRODUCER,
        /** A forced election of the offsets partition may have removed the decision, so only an operator can end the transaction. */
        UNKNOWN_OUTCOME
    }

    /** Returns whether this answer to a {@code Resolve} leaves the outcome of the partition's open transaction to an operator. */
    public boolean isOutcomeUnknown() {
        return status == Status.NO_TRANSACTION || status == Status.UNKNOWN_OUTCOME;
    }
}
