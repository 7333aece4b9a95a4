package io.epochlog.storage.repair;

import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.log.LogState;
import org.jspecify.annotations.Nullable;

/** Decides which replicas' copies one repair of a compacted log may combine with the log. Confined to the state thread. */
final class RepairAdmission {
    private final StoreJournal journal;
    private final LogState log;
    private CompactionState mergedState;
    private boolean baseEpochReset;

    /** A refused source that has removed tombstones of records that this log may still have. */
    private @Nullable CompactionState purgedSource;

    RepairAdmission(StoreJournal journal, LogState log) {
        this.journal = journal;
        this.log = log;
        mergedState = log.getCompaction();
    }

    /** Returns whether the copies that were admitted so far may no longer be. */
    boolean isOutdated() {
        CompactionState state = log.getCompaction();
        return state.cleanedOffset() > mergedState.cleanedOffset()
                || state.purgedOffset() > mergedState.purgedOffset()
                || state.baseEpoch() != mergedState.baseEpoch();
    }

    /** Returns whether an admitted copy had another base epoch, so that the log has lost its own. */
    boolean hasResetBaseEpoch() {
        return baseEpochReset;
    }

    /**
     * Returns whether the repair may use {@code copy} from {@code offset} on, and if so, merges its state.
     *
     * @param baseOffset a batch boundary at or below {@code offset}
     * @param copying whether a {@link PrefixCopy} asks; any other mixture of base epochs calls for one
     */
    boolean admitCopy(RangeCopy copy, long offset, long baseOffset, boolean copying) {

        CompactionState own = log.getCompaction();
        CompactionState source = copy.getCompaction();
        if (copy.batches().isEmpty() || offset >= Math.max(own.point(), source.point())) {
            return true;
        }
        if (!source.isWellFormed() || source.isBehindHorizonOf(own, offset)) {
            return false;
        }
        if (own.isBehindHorizonOf(source, offset)) {
            purgedSource = source;
            return false;
        }
        journal.setCompaction(
                log,
                own.raisePoint(source.point())
                        .limitProgress(source, baseOffset)
                        .raiseHorizon(source.horizon())
                        .withBaseEpoch(copying || source.baseEpoch() == own.baseEpoch() ? own.baseEpoch() : -1));
        mergedState = log.getCompaction();
        baseEpochReset |= mergedState.baseEpoch() != own.baseEpoch();
        return true;
    }

    /**
     * Returns the change after which a refused source is admitted, or null. Deletion evidence: that replica has cleaned the whole
     * prefix, and this one has lost a part that may hold the only tombstones of its other records.
     */
    @Nullable
    PrefixDiscard findRequiredDiscard() {
        if (purgedSource == null || purgedSource.horizon() > log.getHighWatermark()) {
            return null;
        }
        long horizon = purgedSource.horizon();
        return new PrefixDiscard(
                log.getGeneration(),
                horizon,
                log.getCompaction()
                        .raisePoint(purgedSource.point())
                        .withCleanedOffset(horizon)
                        .raiseHorizon(horizon));
    }
}
