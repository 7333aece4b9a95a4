package io.epochlog.bench.verify;

/** The ways in which a cluster can break its promises to clients. */
public enum ViolationKind {
    /** A delivered key or value is not one that this run wrote to that partition. */
    CORRUPT,
    /** Acknowledgements or deliveries disagree about the record at an offset. */
    REPLACED,
    /** A record is in the log twice, or was delivered twice within one assignment. */
    DUPLICATE,
    /** A producer's record follows a later record of the same producer: reordered, or appended again. */
    ORDER,
    /** A consumer skipped offsets within one assignment. */
    GAP,
    /** A group never received an offset that was acknowledged or is in the log. */
    MISSING,
    /** The log ends before, or has an undeclared gap at, an offset that was acknowledged or delivered. */
    LOST,
    /** A group resumed below an offset whose commit had been confirmed. */
    COMMIT_LOST,
    /** A group received nothing new from a partition that kept acknowledging records. */
    DELIVERY_STALL,
    /** A group's confirmed commit stayed behind its deliveries while the partition kept acknowledging records. */
    COMMIT_STALL,
    /** The cluster reported an offset that is negative or impossibly large, as after an undeclared offset gap. */
    INVALID_OFFSET
}
