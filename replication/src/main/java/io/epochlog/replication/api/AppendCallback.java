package io.epochlog.replication.api;

import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.TimestampEvidence;
import org.jspecify.annotations.Nullable;

/** Receives the components of an {@link AppendResult}, so that a caller that reuses its callback causes no allocation. */
public interface AppendCallback {
    void handleResult(AppendResult.Status status, long baseOffset, boolean sequenceReused);

    /** Returns the timeout that the Produce request states, or 0 for a batch without a request. */
    default int getRequestTimeoutMs() {
        return 0;
    }

    /** Returns null for a batch that the broker has built itself. */
    default @Nullable RecordSummary getRecordSummary() {
        return null;
    }

    default TimestampEvidence getTimestampEvidence() {
        return TimestampEvidence.NONE;
    }

    default GapEvidence getGapEvidence() {
        return GapEvidence.FLAGGED;
    }
}
