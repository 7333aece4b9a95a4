package io.epochlog.cli.quarantine;

/** What is known of one record, from all its copies: its producer's attempts, and those that a restore appended. */
final class RecordCopies {
    /** The number of its producer's attempts in the quarantined files. */
    int attemptCount;
    /** Whether one of its producer's attempts is in the log. */
    boolean stored;

    boolean restored;
    /** Whether an operator has deleted a copy. */
    boolean deleted;
    /** Whether the plan has chosen the copy that represents it. */
    boolean planned;
}
