package io.epochlog.replication.transaction;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.WireTag;
import java.util.UUID;

/** A request between the coordinator of a transaction and the leader of one of its partitions. Each can be repeated. */
public sealed interface TransactionRequest {
    /** Marks a request that makes a transaction rollback-only. None includes it, so a coordinator of release 0.4.0 changes nothing. */
    PartitionId REPORT_PARTITION_ID = new PartitionId(new UUID(0, 0), -1);

    ProducerIdentity producer();

    PartitionId partitionId();

    /** Asks whether the producer may write to the partition. With {@code adding}, the partition first joins the transaction. */
    @WireTag(1)
    record Verify(ProducerIdentity producer, PartitionId partitionId, String transactionalId, boolean adding)
            implements TransactionRequest {
        /** Stands for {@code adding} in a report, since a coordinator of release 0.4.0 would add the reserved partition. */
        private static final PartitionId BEGINNING_REPORT_PARTITION_ID =
                new PartitionId(REPORT_PARTITION_ID.topicId(), -2);

        /** Returns the request that makes the producer's ongoing transaction rollback-only. */
        static Verify createRefusalReport(
                ProducerIdentity producer, String transactionalId, boolean beginsTransaction) {
            return new Verify(
                    producer,
                    beginsTransaction ? BEGINNING_REPORT_PARTITION_ID : REPORT_PARTITION_ID,
                    transactionalId,
                    false);
        }

        public boolean isRefusalReport() {
            return partitionId.equals(REPORT_PARTITION_ID) || isBeginningReport();
        }

        /** Returns whether the report first begins a transaction, unless one is ongoing. */
        public boolean isBeginningReport() {
            return partitionId.equals(BEGINNING_REPORT_PARTITION_ID);
        }
    }

    /** Asks for the state of a transaction that is open in the partition. */
    @WireTag(2)
    record Resolve(ProducerIdentity producer, PartitionId partitionId, Reason reason) implements TransactionRequest {
        /** Like {@link Verify#createRefusalReport}, for a leader that is about to delete records of the transaction. */
        static Resolve createDeletionReport(ProducerIdentity producer) {
            return new Resolve(producer, REPORT_PARTITION_ID, Reason.REVIEW);
        }

        public boolean isDeletionReport() {
            return partitionId.equals(REPORT_PARTITION_ID);
        }
    }

    /** Why a partition asks. Except for a review, an ongoing transaction is first aborted. Ordinals are sent: append only. */
    enum Reason {
        REVIEW,
        OPERATOR_ABORT,
        /** The transaction was open at a forced election, which may have removed its batches, or its marker and later transactions. */
        FORCED_ELECTION,
        /** The transaction was open at a restore gap, so it may lack later batches. A decision in the same backup is complete. From feature version 5 on. */
        RESTORE
    }

    /** Has the partition apply the coordinator's committed decision. */
    @WireTag(3)
    record End(ProducerIdentity producer, PartitionId partitionId, long transactionNumber, boolean committed)
            implements TransactionRequest {}
}
