package io.epochlog.replication.common;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What each shard of a broker last published about its replication, at most a tick ago unless it stalls. Thread-safe. */
public final class ShardActivities {
    /**
     * The state of one shard, or of all.
     *
     * @param fenced whether a follower has ended a leadership that the metadata still shows
     * @param inContact whether another broker was heard within the confirmation timeout
     */
    public record Activity(boolean hasLeader, boolean hasServingLeader, boolean fenced, boolean inContact) {
        public static final Activity NONE = new Activity(false, false, false, false);

        Activity mergeWith(Activity other) {
            return new Activity(
                    hasLeader || other.hasLeader,
                    hasServingLeader || other.hasServingLeader,
                    fenced || other.fenced,
                    inContact || other.inContact);
        }
    }

    private static final long THROTTLE_USE_TIMEOUT_MS = 500;

    private final Map<Integer, Activity> activities = new ConcurrentHashMap<>();
    private final Map<Integer, Long> throttleUseTimesMs = new ConcurrentHashMap<>();

    /** Publishes the activity of one shard, and returns that of the whole broker. */
    public Activity publishActivity(int shardIndex, Activity activity) {
        activities.put(shardIndex, activity);
        return activities.values().stream().reduce(activity, Activity::mergeWith);
    }

    /** Returns the part of a broker's rate limit that a shard may use now. The shards that have recently asked get equal parts. */
    public long claimThrottleShare(int shardIndex, long bytesPerSecond, long monotonicMs) {
        throttleUseTimesMs.put(shardIndex, monotonicMs);
        long userCount = throttleUseTimesMs.values().stream()
                .filter(timeMs -> monotonicMs - timeMs < THROTTLE_USE_TIMEOUT_MS)
                .count();
        return Math.ceilDiv(bytesPerSecond, userCount);
    }
}
