package io.epochlog.replication.api;

import io.epochlog.runtime.order.RequestOrder;
import io.epochlog.runtime.order.RequestSender;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.RetryBehavior;
import org.jspecify.annotations.Nullable;

/** Receives the components of an {@link AppendResult}, so that a caller that reuses its callback causes no allocation. */
public interface AppendCallback {
    void handleResult(AppendResult.Status status, long baseOffset, boolean sequenceReused);

    /** Returns null for a batch that the broker has built itself. */
    default @Nullable RecordSummary getRecordSummary() {
        return null;
    }

    /** Returns whether {@link PartitionLeader#appendInPlace} may keep the batch's bytes instead of copying them. */
    default boolean isBatchRetainable() {
        return false;
    }

    default RetryBehavior getRetryBehavior() {
        return RetryBehavior.UNKNOWN;
    }

    /** Returns whether each transaction of the producer has its own epoch (KIP-890). */
    default boolean hasEpochPerTransaction() {
        return false;
    }

    /** Returns null unless a late batch could join a later transaction of its producer epoch. */
    default @Nullable RequestSender findSender() {
        return null;
    }

    /** Precedes the retriable result of a batch that the {@link RequestOrder} has refused. */
    default void handleLateBatch() {}

    default GapEvidence getGapEvidence() {
        return GapEvidence.FLAGGED;
    }
}
