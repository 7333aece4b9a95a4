package io.epochlog.replication;

/** Receives the components of an {@link AppendResult}, so that a caller that reuses its callback causes no allocation. */
public interface AppendCallback {
    void handleResult(AppendResult.Status status, long baseOffset, boolean sequenceReused);
}
