package io.epochlog.storage.producer;

/** What shows that a client retries with unchanged timestamps. It decides stored content with other timestamps in producer epoch 0. */
public enum TimestampEvidence {
    /** The batch is acknowledged as a retry. */
    NONE,
    /** The batch is probably new, but that is no proof, so it fails. */
    PRESUMED,
    /** The client has named a library that keeps them, so the batch is new. */
    DECLARED
}
