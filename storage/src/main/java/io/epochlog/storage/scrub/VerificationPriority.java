package io.epochlog.storage.scrub;

import io.epochlog.storage.common.ReadPriority;

/** The classes of work in the {@link VerificationQueue}. Each has its own limit, so that none waits for another. */
enum VerificationPriority {
    /** The lookups and short reads of every start. */
    STARTUP(ReadPriority.CONSUMER, 16, true),
    CHANGED_FILES(ReadPriority.REBUILD, 2, true),
    FULL_CHECK(ReadPriority.REBUILD, 2, true),
    MISSING_FILES(ReadPriority.SCRUB, 1, false),
    LOST_FILES(ReadPriority.SCRUB, 1, false),
    SCRUB(ReadPriority.SCRUB, 1, false);

    final ReadPriority readPriority;
    final int maxRunningCount;

    /** Whether the replica waits for such a check before it joins its ISR. Its reads are repeated until they complete. */
    final boolean blocksReplica;

    VerificationPriority(ReadPriority readPriority, int maxRunningCount, boolean blocksReplica) {
        this.readPriority = readPriority;
        this.maxRunningCount = maxRunningCount;
        this.blocksReplica = blocksReplica;
    }
}
