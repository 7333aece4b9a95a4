package io.epochlog.replication.leader;

import io.epochlog.metadata.MetadataImage;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs why this broker's leaders propose to remove followers, as one line per follower and interval. The controller logs
 * the changes that it commits, but does not know their reasons. Confined to the state thread.
 */
final class IsrRemovalLog {
    private static final Logger LOG = LoggerFactory.getLogger(IsrRemovalLog.class);

    private final Map<Integer, Summary> summariesByFollowerId = new TreeMap<>();

    /** Why a follower no longer belongs in an ISR. */
    enum Reason {
        BROKER_FAILED,
        DISCONNECTED,
        DISK_FULL,
        LAGGING,
        MARKED_SLOW,
        REASSIGNED
    }

    void recordRemoval(FollowerProgress follower, MetadataImage image, long nowMs) {
        Summary summary =
                summariesByFollowerId.computeIfAbsent(follower.getIdentity().brokerId(), _ -> new Summary());
        summary.countsByReason.merge(selectReason(follower, image), 1, Integer::sum);
        summary.maxLagMs = Math.max(summary.maxLagMs, follower.getLagMs(nowMs));
        summary.maxSilenceMs = Math.max(summary.maxSilenceMs, follower.getSilenceMs(nowMs));
    }

    void logSummaries() {
        summariesByFollowerId.forEach((followerId, summary) -> LOG.info(
                "Proposed ISR removals of followerId={}: partitionsByReason={}, maxLagMs={}, maxSilenceMs={}",
                followerId,
                summary.countsByReason,
                summary.maxLagMs,
                summary.maxSilenceMs));
        summariesByFollowerId.clear();
    }

    private static Reason selectReason(FollowerProgress follower, MetadataImage image) {
        if (follower.healthy) {
            return follower.excluded ? Reason.MARKED_SLOW : Reason.REASSIGNED;
        } else if (!image.isLive(follower.getIdentity())) {
            return Reason.BROKER_FAILED;
        } else if (follower.getSubscription() == null) {
            return Reason.DISCONNECTED;
        }
        return follower.isDiskFull() ? Reason.DISK_FULL : Reason.LAGGING;
    }

    private static final class Summary {
        private final Map<Reason, Integer> countsByReason = new EnumMap<>(Reason.class);
        private long maxLagMs;
        private long maxSilenceMs;
    }
}
