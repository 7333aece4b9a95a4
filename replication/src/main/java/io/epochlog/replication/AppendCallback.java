package io.epochlog.replication;

import io.epochlog.storage.TimestampEvidence;

/** Receives the components of an {@link AppendResult}, so that a caller that reuses its callback causes no allocation. */
public interface AppendCallback {
    void handleResult(AppendResult.Status status, long baseOffset, boolean sequenceReused);

    /** Returns the timeout that the Produce request states, or 0 for a batch without a request. */
    default int getRequestTimeoutMs() {
        return 0;
    }

    default TimestampEvidence getTimestampEvidence() {
        return TimestampEvidence.NONE;
    }
}
