package io.epochlog.replication.replica;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionState;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.epoch.EpochHistory;

/** R15: when an epoch history is pruned, and what is still known of a log whose epochs others have pruned. */
public final class PrunedEpochs {
    private PrunedEpochs() {}

    /**
     * Prunes only while every replica is in the ISR, so that an absent one still finds its epochs when it returns. After an
     * election that was forced without an offset gap, only the history shows what that election removed.
     */
    public static void pruneHistory(ReplicationContext context, PartitionLog log, PartitionState state) {
        if (context.store().getFeatureVersion() >= FeatureVersion.V2
                && state.isr().size() == state.replicas().size()
                && log.getEpochHistory().getLastEpoch() >= state.lastForcedEpoch()
                && (state.lastForcedEpoch() < 0 || !state.offsetGaps().isEmpty())) {
            int previousCount = log.getEpochHistory().getEntries().size();
            log.pruneEpochHistory(context.settings().expiredEpochCount());
            context.metrics()
                    .prunedEpochs
                    .add(previousCount - log.getEpochHistory().getEntries().size());
        }
    }

    /**
     * Returns the end of the prefix of {@code log} below {@code limitOffset} that no forced election has removed. */
    static LogPosition findUnremovedEnd(PartitionLog log, PartitionState state, long limitOffset) {
        EpochHistory history = log.getEpochHistory();
        long endOffset = limitOffset;
        for (OffsetGap gap : state.offsetGaps()) {
            if (history.findEpochAt(gap.startOffset()) < gap.epoch() && !history.isEpochPruned(gap.epoch() - 1)) {
                endOffset = Math.min(endOffset, gap.startOffset());
            }
        }
        int epoch = history.findEpochAt(endOffset - 1);
        return epoch < 0 ? LogPosition.EMPTY : new LogPosition(epoch, endOffset);
    }
}
