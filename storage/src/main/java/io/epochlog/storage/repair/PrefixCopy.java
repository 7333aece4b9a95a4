package io.epochlog.storage.repair;

import io.epochlog.storage.log.LogState;

/**
 * The progress of {@link io.epochlog.storage.api.LogCompaction#copyPrefix}. Repairs replace the prefix part by part, so the log stays
 * readable if the source is lost. Confined to the state thread.
 */
final class PrefixCopy {
    final int sourceBaseEpoch;
    final long endOffset;

    /** The batches below it are replaced. */
    long nextOffset;

    /** What {@link #nextOffset} becomes once the running repair is applied. A repair of damage restarts the copy. */
    long fetchedOffset;

    private final long generation;
    private final int ownBaseEpoch;

    PrefixCopy(LogState log, int sourceBaseEpoch, long endOffset) {
        this.sourceBaseEpoch = sourceBaseEpoch;
        this.endOffset = endOffset;
        generation = log.getGeneration();
        ownBaseEpoch = log.getCompaction().baseEpoch();
    }

    boolean isCanceled(LogState log) {
        return generation != log.getGeneration()
                || ownBaseEpoch != log.getCompaction().baseEpoch();
    }
}
