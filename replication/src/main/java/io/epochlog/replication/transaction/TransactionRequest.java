package io.epochlog.replication.transaction;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.WireTag;
import java.util.UUID;

/** A request between the coordinator of a transaction and the leader of one of its partitions. Each can be repeated. */
public sealed interface TransactionRequest {
    ProducerIdentity producer();

    PartitionId partitionId();

    /** Asks whether the producer may write to the partition. With {@code adding}, the partition first joins the transaction. */
    @WireTag(1)
    record Verify(ProducerIdentity producer, PartitionId partitionId, String transactionalId, boolean adding)
            implements TransactionRequest {
        /** No transaction includes it, so a coordinator of release 0.4.0 only refuses the request. */
        private static final PartitionId REFUSED_BATCH_PARTITION_ID = new PartitionId(new UUID(0, 0), -1);

        /** Returns the request that makes the producer's ongoing transaction rollback-only. */
        static Verify createRefusalReport(ProducerIdentity producer, String transactionalId) {
            return new Verify(producer, REFUSED_BATCH_PARTITION_ID, transactionalId, false);
        }

        public boolean isRefusalReport() {
            return partitionId.equals(REFUSED_BATCH_PARTITION_ID);
        }
    }

    /** Asks for the state of a transaction that is open in the partition. */
    @WireTag(2)
    record Resolve(ProducerIdentity producer, PartitionId partitionId, Reason reason) implements TransactionRequest {}

    /** Why a partition asks. Except for a review, an ongoing transaction is first aborted. Ordinals are sent: append only. */
    enum Reason {
        REVIEW,
        OPERATOR_ABORT,
        /** The transaction was open at a forced election, which may have removed its batches, or its marker and later transactions. */
        FORCED_ELECTION
    }

    /** Has the partition apply the coordinator's committed decision. */
    @WireTag(3)
    record End(ProducerIdentity producer, PartitionId partitionId, long transactionNumber, boolean committed)
            implements TransactionRequest {}
}
