package io.epochlog.controller.common;

import io.epochlog.runtime.FeatureVersion;

/**
 * Intervals and sizes of a {@code ControllerNode}.
 *
 * @param peerLimit how many other brokers each broker shares partitions with, where racks and hosts allow it
 * @param batchRecordLimit the number of records after which a log entry takes no further operation
 * @param initialFeatureVersion the feature version of a new cluster
 */
public record ControllerSettings(
        FailureDetection failureDetection,
        LeaderBalance leaderBalance,
        Distribution distribution,
        long walPositionIntervalMs,
        int peerLimit,
        int batchRecordLimit,
        int initialFeatureVersion,
        StateLimits limits) {
    public static final ControllerSettings DEFAULTS = new ControllerSettings(
            new FailureDetection(50, 1_000, 1_500, 1_500, 200),
            new LeaderBalance(250, 5_000, 160, 0, 100_000),
            new Distribution(4_096, 8 << 20, 32),
            1_000,
            16,
            5_000,
            FeatureVersion.LATEST,
            new StateLimits(64, 120_000, 100_000, 1_000_000, 20_000));

    public ControllerSettings {
        if (peerLimit < 4) {
            throw new IllegalArgumentException("peerLimit=" + peerLimit + " is below 4");
        }
    }

    public ControllerSettings withLeaderBalance(LeaderBalance value) {
        return new ControllerSettings(
                failureDetection,
                value,
                distribution,
                walPositionIntervalMs,
                peerLimit,
                batchRecordLimit,
                initialFeatureVersion,
                limits);
    }

    public ControllerSettings withInitialFeatureVersion(int value) {
        return new ControllerSettings(
                failureDetection,
                leaderBalance,
                distribution,
                walPositionIntervalMs,
                peerLimit,
                batchRecordLimit,
                value,
                limits);
    }

    public ControllerSettings withLimits(StateLimits value) {
        return new ControllerSettings(
                failureDetection,
                leaderBalance,
                distribution,
                walPositionIntervalMs,
                peerLimit,
                batchRecordLimit,
                initialFeatureVersion,
                value);
    }

    public ControllerSettings withDistribution(Distribution value) {
        return new ControllerSettings(
                failureDetection,
                leaderBalance,
                value,
                walPositionIntervalMs,
                peerLimit,
                batchRecordLimit,
                initialFeatureVersion,
                limits);
    }

    /**
     * When a broker counts as failed.
     *
     * @param graceMs added to both timeouts while many brokers are suspect, and after the controller became active
     * @param revivalMs how long a failed broker must send heartbeats to be live again
     */
    public record FailureDetection(
            long tickIntervalMs, long sessionTimeoutMs, long walStallTimeoutMs, long graceMs, long revivalMs) {}

    /**
     * How leadership returns to the preferred replica.
     *
     * @param delayMs how long a broker must have been healthy first
     * @param movesPerBroker the most leaderships that one broker receives per round; 0 disables the return and load shedding
     * @param maxExcessPercent how far above the mean a broker's load may stay; 0, the default, keeps the preferred replicas
     *     as assigned. With 8, the planned load of the busiest broker fell from up to 1.32 of the mean to 1.03. It is off because
     *     no latency gain has been measured, while each move interrupts a partition. Turn it on if hot partitions
     *     saturate one broker while others have spare CPU (journal/load-balance.md)
     * @param minLoad the load, in microseconds per second, up to which no broker is worth relieving
     */
    public record LeaderBalance(
            long intervalMs, long delayMs, int movesPerBroker, int maxExcessPercent, long minLoad) {}

    /**
     * How metadata reaches brokers.
     *
     * @param retainedDeltaBytes a broker that is further behind receives a snapshot
     * @param directPushLimit up to this many brokers, the active controller sends each delta to all of them
     */
    public record Distribution(int snapshotChunkRecords, int retainedDeltaBytes, int directPushLimit) {}

    /**
     * R15: bounds of the replicated state.
     *
     * @param lineageEpochCount the newest epochs of each partition that pruning keeps
     * @param topicIdLifetimeMs the least time for which a topic ID that a broker has generated can be used to create a topic
     */
    public record StateLimits(
            int lineageEpochCount,
            long topicIdLifetimeMs,
            int maxTopicCount,
            int maxPartitionCount,
            int maxReplicasPerBroker) {}
}
