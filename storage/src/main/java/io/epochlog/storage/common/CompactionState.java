package io.epochlog.storage.common;

/**
 * The compaction of one replica; see docs/internals/compaction.md. The leader decides the first five components. Every offset is a
 * boundary between the batches that producers wrote.
 *
 * @param baseEpoch the epoch, after a forced election, whose leader's compacted records this replica has; or -1
 * @param point below it, a pass removes aborted records and those that a later record below it supersedes
 * @param horizon below it, a pass removes tombstones and markers, except at the last offset; at most {@code cleanedOffset}
 * @param nextHorizon every replica had cleaned up to it at {@code nextHorizonTimeMs}
 * @param cleanedOffset the records below it that this replica has or will fetch are neither aborted nor superseded below it
 * @param purgedOffset the horizon that this replica has applied
 */
public record CompactionState(
        int baseEpoch,
        long point,
        long horizon,
        long nextHorizon,
        long nextHorizonTimeMs,
        long cleanedOffset,
        long purgedOffset) {
    /** The state of a log that was never compacted. */
    public static final CompactionState NONE = new CompactionState(-1, 0, 0, 0, 0, 0, 0);

    public boolean isWellFormed() {
        return 0 <= purgedOffset
                && purgedOffset <= horizon
                && horizon <= cleanedOffset
                && cleanedOffset <= point
                && nextHorizon <= point;
    }

    public boolean isPassDue() {
        return cleanedOffset < point || purgedOffset < horizon;
    }

    /**
     * Returns whether {@code other} may have removed a tombstone or marker from {@code offset} on, while this replica still has a
     * record that it voids. The two replicas' batches must then not be combined.
     */
    public boolean isBehindHorizonOf(CompactionState other, long offset) {
        return offset < other.horizon && cleanedOffset < other.horizon;
    }

    public CompactionState raisePoint(long offset) {
        return new CompactionState(
                baseEpoch,
                Math.max(point, offset),
                horizon,
                nextHorizon,
                nextHorizonTimeMs,
                cleanedOffset,
                purgedOffset);
    }

    /** Raises the horizon as far towards {@code offset} as the cleaned offset allows. */
    public CompactionState raiseHorizon(long offset) {
        return withProgress(Math.max(horizon, Math.min(offset, cleanedOffset)), cleanedOffset, purgedOffset);
    }

    /** Returns the state of this replica once its batches from {@code offset} on can be those of {@code source}. */
    public CompactionState limitProgress(CompactionState source, long offset) {
        return withProgress(
                horizon,
                Math.clamp(Math.max(offset, source.cleanedOffset), horizon, cleanedOffset),
                Math.min(purgedOffset, offset));
    }

    /** Returns this state without the progress that passes and prefix copies have made since {@code earlier}. */
    public CompactionState omitProgressSince(CompactionState earlier) {
        long offset = Math.min(cleanedOffset, earlier.cleanedOffset);
        return withProgress(Math.min(horizon, offset), offset, Math.min(purgedOffset, earlier.purgedOffset))
                .withBaseEpoch(earlier.baseEpoch);
    }

    public CompactionState withNextHorizon(long offset, long timeMs) {
        return new CompactionState(baseEpoch, point, horizon, offset, timeMs, cleanedOffset, purgedOffset);
    }

    public CompactionState withCleanedOffset(long offset) {
        return withProgress(horizon, offset, purgedOffset);
    }

    public CompactionState withPurgedOffset(long offset) {
        return withProgress(horizon, cleanedOffset, offset);
    }

    public CompactionState withBaseEpoch(int epoch) {
        return new CompactionState(epoch, point, horizon, nextHorizon, nextHorizonTimeMs, cleanedOffset, purgedOffset);
    }

    /** Drops what the state says of the offsets from {@code logEndOffset} on, whose records a forced election may have lost. */
    public CompactionState limitOffsets(long logEndOffset) {
        return point <= logEndOffset
                ? this
                : new CompactionState(
                        baseEpoch,
                        Math.min(point, logEndOffset),
                        Math.min(horizon, logEndOffset),
                        0,
                        0,
                        Math.min(cleanedOffset, logEndOffset),
                        Math.min(purgedOffset, logEndOffset));
    }

    private CompactionState withProgress(long newHorizon, long newCleanedOffset, long newPurgedOffset) {
        return new CompactionState(
                baseEpoch,
                point,
                newHorizon,
                Math.min(nextHorizon, newCleanedOffset),
                nextHorizonTimeMs,
                newCleanedOffset,
                newPurgedOffset);
    }
}
