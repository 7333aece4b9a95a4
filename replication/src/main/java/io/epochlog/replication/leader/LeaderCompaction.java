package io.epochlog.replication.leader;

import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.storage.api.LogCompaction;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.CompactionState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides the compaction point and horizon of one leader's partition, and tells the followers. Confined to the state thread. */
final class LeaderCompaction {
    /** A pass costs a checkpoint, so less than one read of new records waits this long for more. */
    private static final long SMALL_PASS_DELAY_MS = 60_000;

    private final ReplicationContext context;
    private final Leader leader;
    private final PartitionLog log;
    private final LogCompaction compaction;
    private final List<Integer> replicaIds;
    private final int lastForcedEpoch;

    /** When this leader last raised the point, or 0. */
    private long pointTimeMs;

    /** Requires that the leader's epoch has started. */
    LeaderCompaction(ReplicationContext context, Leader leader, PartitionState partition) {
        this.context = context;
        this.leader = leader;
        log = leader.getLog();
        compaction = log.getCompaction();
        replicaIds = partition.replicas();
        lastForcedEpoch = partition.lastForcedEpoch();
        CompactionState state = compaction.getState();
        if (state.point() > log.getLogEndOffset()) {
            compaction.setState(state.limitOffsets(log.getLogEndOffset()).withBaseEpoch(leader.getEpoch()));
        }
        compaction.setListener(this::announceState);
        announceState();
    }

    void close() {
        compaction.setListener(null);
    }

    /** An earlier leader can have told only that follower its point, and a repair can have lowered its cleaned offset. */
    void mergeReport(CompactionState reported) {
        CompactionState state = compaction.getState();
        if (reported.point() <= log.getLogEndOffset()) {
            compaction.setState(state.raisePoint(reported.point())
                    .withNextHorizon(
                            Math.min(state.nextHorizon(), reported.cleanedOffset()), state.nextHorizonTimeMs()));
        }
    }

    /** Returns the change that is due at {@code nowMs}, or null. It does nothing if the settings or the leader have changed since. */
    @Nullable
    Runnable findDueChange(long nowMs) {
        TopicConfig config = leader.getConfig();
        if (!config.isCompacted() || !leader.isEpochCommitted() || isPaused(nowMs)) {
            return null;
        }
        CompactionState state = compaction.getState();
        long point = findDuePoint(state, config, nowMs);
        if (advanceHorizon(state.raisePoint(point), config, nowMs).equals(state)) {
            return null;
        }
        return () -> {
            if (!leader.hasEnded() && leader.getConfig().equals(config) && !isPaused(nowMs)) {
                pointTimeMs = point > compaction.getState().point() ? nowMs : pointTimeMs;
                compaction.setState(advanceHorizon(compaction.getState().raisePoint(point), config, nowMs));
            }
        };
    }

    /** R17: an undeletion must return every record of a hidden topic. */
    private boolean isPaused(long nowMs) {
        Topic topic = context.controller()
                .getImage()
                .findTopic(leader.getPartitionId().topicId());
        return topic == null || topic.isHidden() || CompactionDelays.isChangeReversible(topic, nowMs);
    }

    private long findDuePoint(CompactionState state, TopicConfig config, long nowMs) {
        long dirtyOffset = Math.max(state.point(), log.getLogStartOffset());
        boolean overdue = findEndOfOlderRecords(nowMs, config.getMaxCompactionLagMs()) > dirtyOffset;
        long sparedOffset = overdue
                ? CompactionDelays.findOverdueLimit(log, config, nowMs)
                : CompactionDelays.findActiveSegmentStart(log, config, nowMs);
        long limitOffset = Math.min(
                Math.min(log.getStableOffset(), sparedOffset),
                findEndOfOlderRecords(nowMs, config.getMinCompactionLagMs()));
        if (limitOffset <= dirtyOffset || state.cleanedOffset() < state.point()) {
            return state.point();
        }
        long dirtyBytes = compaction.estimateBytes(dirtyOffset, limitOffset);
        boolean ratioReached = dirtyBytes
                >= config.getMinCleanableDirtyRatio() * compaction.estimateBytes(log.getLogStartOffset(), limitOffset);
        boolean worthwhile = dirtyBytes >= context.settings().maxReadBytes()
                || (findEndOfOlderRecords(nowMs, SMALL_PASS_DELAY_MS) > dirtyOffset
                        && nowMs - pointTimeMs >= SMALL_PASS_DELAY_MS);
        return overdue || (ratioReached && worthwhile) ? limitOffset : state.point();
    }

    private long findEndOfOlderRecords(long nowMs, long ageMs) {
        return log.findRetentionOffset(nowMs, ageMs, -1);
    }

    /**
     * T21: a consumer can read a superseded record until the last replica has removed it, so the time for which the tombstone or
     * marker stays counts from then.
     */
    private CompactionState advanceHorizon(CompactionState state, TopicConfig config, long nowMs) {
        long cleanedOffset = findLowestCleanedOffset(state);
        if (cleanedOffset < 0) {
            return state;
        }
        CompactionState result = state;
        if (cleanedOffset < state.nextHorizon()) {
            result = result.withNextHorizon(cleanedOffset, state.nextHorizonTimeMs());
        }
        if (nowMs - state.nextHorizonTimeMs() >= config.getDeleteRetentionMs()) {
            result = result.raiseHorizon(result.nextHorizon());
        }
        return result.nextHorizon() <= result.horizon() && cleanedOffset > result.horizon()
                ? result.withNextHorizon(cleanedOffset, context.retentionClock().getUpperBoundMs())
                : result;
    }

    /** Returns -1 unless every assigned replica has reported on its current fetch. */
    private long findLowestCleanedOffset(CompactionState state) {
        Map<Integer, Long> offsetsByBrokerId =
                new HashMap<>(Map.of(context.identity().brokerId(), state.cleanedOffset()));
        for (Subscription subscription : leader.listSubscriptions()) {
            offsetsByBrokerId.merge(
                    subscription.getSession().getFollower().brokerId(),
                    subscription.getReportedCleanedOffset(),
                    Math::min);
        }
        return replicaIds.stream()
                .mapToLong(brokerId -> offsetsByBrokerId.getOrDefault(brokerId, -1L))
                .min()
                .orElseThrow();
    }

    private void announceState() {
        // Replicas have removed different records in favor of those that the election lost, so all copy this log.
        if (compaction.getState().baseEpoch() < lastForcedEpoch) {
            compaction.setState(compaction.getState().withBaseEpoch(leader.getEpoch()));
        }
        leader.listSubscriptions().forEach(Subscription::sendCompactionState);
    }
}
