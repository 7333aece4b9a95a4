package io.epochlog.storage.producer;

import io.epochlog.storage.record.RetryEvidence;

/** P4: what distinguishes the sequences that a leader skipped from those of batches that compaction removed. */
public enum GapEvidence {
    /** Each batch after skipped sequences has {@link RetryEvidence#SEQUENCE_GAP_FLAG}. */
    FLAGGED,

    /** A leader before 0.4.0 can have appended the producer's batches, so all missing sequences count as skipped. */
    NONE
}
