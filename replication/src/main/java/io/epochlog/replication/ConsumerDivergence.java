package io.epochlog.replication;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.OffsetGaps;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Implements {@link PartitionLeader#findDivergence}. */
final class ConsumerDivergence {
    private ConsumerDivergence() {}

    static void findDivergence(
            ReplicationContext context, Leader leader, int consumerEpoch, Consumer<@Nullable LogPosition> callback) {
        if (!leader.isStarted() || !leader.isServing()) {
            callback.accept(null);
        } else if (consumerEpoch > leader.getEpoch()) {
            // Unless this leader is stale, no record has that epoch: the position is from another log, and waiting
            // cannot help.
            leader.confirmLeadership(isCurrent ->
                    callback.accept(isCurrent ? new LogPosition(leader.getEpoch(), leader.getEarliestOffset()) : null));
        } else {
            new DivergenceLookup(
                            context,
                            leader.getLog(),
                            divergence -> callback.accept(
                                    divergence == null || !leader.isServing()
                                            ? null
                                            : adaptDivergence(divergence, consumerEpoch, leader.getGaps())))
                    .startForConsumer(consumerEpoch);
        }
    }

    /** Stock clients skip to the log end on epoch -1, so "nothing in common" is reported as an empty first epoch. */
    private static LogPosition adaptDivergence(LogPosition divergence, int consumerEpoch, OffsetGaps gaps) {
        return divergence.epoch() >= 0
                ? new LogPosition(divergence.epoch(), gaps.skipBackward(divergence.offset()))
                : new LogPosition(Math.max(0, consumerEpoch), 0);
    }
}
