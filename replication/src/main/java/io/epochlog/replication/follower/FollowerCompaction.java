package io.epochlog.replication.follower;

import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.api.LogCompaction;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.CompactionState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the leader's compaction state into a follower's before the batches that it describes arrive, and reports the follower's.
 * Confined to the state thread.
 */
final class FollowerCompaction {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerCompaction.class);

    private final ReplicationContext context;
    private final Follower follower;
    private final PartitionLog log;
    private final LogCompaction compaction;

    private boolean leaderStateKnown;

    FollowerCompaction(ReplicationContext context, Follower follower, PartitionLog log) {
        this.context = context;
        this.follower = follower;
        this.log = log;
        compaction = log.getCompaction();
    }

    /** Call when a fetch ends. */
    void forgetLeaderState() {
        leaderStateKnown = false;
        compaction.setListener(null);
    }

    boolean hasLeaderState() {
        return leaderStateKnown;
    }

    /** Can end the fetch, to remove batches that must not be combined with the leader's. */
    void handleLeaderState(CompactionState leader) {
        if (!leader.isWellFormed() || context.store().getFeatureVersion() < FeatureVersion.V4) {
            throw new MalformedDataException("compactionState=" + leader + " is invalid at featureVersion="
                    + context.store().getFeatureVersion());
        }
        long endOffset = log.getLogEndOffset();
        boolean sameBase = compaction.getState().baseEpoch() == leader.baseEpoch();
        CompactionState own = sameBase || leaderStateKnown
                ? compaction.getState()
                : compaction.getState().limitOffsets(endOffset);
        if (endOffset == log.getLogStartOffset() && !leaderStateKnown) {
            applyState(leader, adoptState(leader, endOffset));
        } else if (own.isBehindHorizonOf(leader, endOffset) || leader.isBehindHorizonOf(own, endOffset)) {
            // Deletion evidence: this log ends below committed records, and no election relies on it (R2).
            if (!follower.tryRestartWithEmptyLog()) {
                return;
            }
            LOG.info(
                    "Rebuilding partition={}, whose logEndOffset={} is below a compaction horizon: own={}, leader={}",
                    log.getPartitionId(),
                    endOffset,
                    own,
                    leader);
            context.metrics().compactionRebuilds.increment();
        } else {
            applyState(
                    leader,
                    own.raisePoint(leader.point())
                            .withNextHorizon(leader.nextHorizon(), leader.nextHorizonTimeMs())
                            .limitProgress(leader, endOffset)
                            .raiseHorizon(leader.horizon()));
            if (!sameBase) {
                compaction.copyPrefix(
                        leader.baseEpoch(),
                        Math.min(endOffset, compaction.getState().point()));
            }
        }
    }

    /** Returns the state of an empty log at {@code offset}. The deleted offsets below it count as cleaned. */
    private static CompactionState adoptState(CompactionState leader, long offset) {
        return leader.withCleanedOffset(Math.clamp(offset, leader.cleanedOffset(), leader.point()))
                .withPurgedOffset(Math.min(offset, leader.horizon()));
    }

    private void applyState(CompactionState leader, CompactionState state) {
        leaderStateKnown = true;
        compaction.setListener(null);
        compaction.setState(state);
        // A pass lets the horizon rise further.
        compaction.setListener(() -> follower.handleCompactionState(leader));
        context.store().awaitDurable(follower.createCompactionReport(state));
    }
}
