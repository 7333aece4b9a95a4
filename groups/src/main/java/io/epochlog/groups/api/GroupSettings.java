package io.epochlog.groups.api;

/**
 * Sizes and intervals of the group coordinator.
 *
 * @param offsetsPartitionCount the partition count with which the offsets topic is created
 * @param minSessionTimeoutMs the lowest session timeout that a classic member may request
 * @param maxSessionTimeoutMs the highest session timeout that a classic member may request
 * @param initialRebalanceDelayMs how long an empty classic group waits for further members after a join
 * @param consumerSessionTimeoutMs the session timeout of KIP-848 members
 * @param consumerHeartbeatIntervalMs the longest heartbeat interval of KIP-848 members; small groups get shorter ones
 * @param assignmentIntervalMs the minimum interval between two assignments of one KIP-848 group
 * @param maxBatchBytes the payload limit of a batch of the offsets log
 * @param compactionMinBytes an offsets partition is compacted at this size plus twice the size of its live records
 * @param handOffIntervalMs the interval at which a busy thread passes work to the other thread
 * @param reloadBackoffMs the delay between a failed append or read and the next load
 * @param maxOffsetBytes the heap for the groups and offsets of all offsets partitions of which a broker holds a replica
 * @param maxMemberBytes the heap for the members of the groups that a broker coordinates
 */
public record GroupSettings(
        int offsetsPartitionCount,
        int minSessionTimeoutMs,
        int maxSessionTimeoutMs,
        int initialRebalanceDelayMs,
        int consumerSessionTimeoutMs,
        int consumerHeartbeatIntervalMs,
        int assignmentIntervalMs,
        int maxBatchBytes,
        int compactionMinBytes,
        int handOffIntervalMs,
        int reloadBackoffMs,
        long maxOffsetBytes,
        long maxMemberBytes) {
    public static final GroupSettings DEFAULTS = new GroupSettings(
            50, 1_000, 1_800_000, 300, 45_000, 3_000, 500, 1_000_000, 4 << 20, 2, 100, 640L << 20, 384L << 20);

    /** Returns a copy with another layout of the offsets log. */
    public GroupSettings withOffsetsLog(int newPartitionCount, int newMaxBatchBytes, int newCompactionMinBytes) {
        return new GroupSettings(
                newPartitionCount,
                minSessionTimeoutMs,
                maxSessionTimeoutMs,
                initialRebalanceDelayMs,
                consumerSessionTimeoutMs,
                consumerHeartbeatIntervalMs,
                assignmentIntervalMs,
                newMaxBatchBytes,
                newCompactionMinBytes,
                handOffIntervalMs,
                reloadBackoffMs,
                maxOffsetBytes,
                maxMemberBytes);
    }
}
