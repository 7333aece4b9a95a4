package io.epochlog.raft.common;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * Settings of the controller quorum.
 *
 * @param heartbeatIntervalMs time between heartbeats; election and retransmission timeouts are multiples of it
 * @param missedHeartbeatLimit heartbeat intervals without a message after which a leader is replaced
 * @param snapshotIntervalEntries entries between snapshots; equal on all voters and for the life of the cluster
 * @param snapshotIntervalBytes entry bytes after which a snapshot is taken sooner
 * @param maxBatchBytes payload of one replication request, which always has room for one entry
 * @param lostVoterIds voters that the operator has declared lost: a starting voter does not wait for them
 */
public record RaftSettings(
        int heartbeatIntervalMs,
        int missedHeartbeatLimit,
        int snapshotIntervalEntries,
        int snapshotIntervalBytes,
        int maxBatchBytes,
        Set<Integer> lostVoterIds) {
    public static final RaftSettings DEFAULTS =
            new RaftSettings(100, 4, 4096, 128 * 1024 * 1024, 1024 * 1024, Set.of());

    /** Limit on the size of one entry. */
    public static final int MAX_ENTRY_BYTES = 32 * 1024 * 1024;

    public RaftSettings {
        checkRange("heartbeatIntervalMs", heartbeatIntervalMs, 1, 10_000);
        checkRange("missedHeartbeatLimit", missedHeartbeatLimit, 2, 1_000);
        checkRange("snapshotIntervalEntries", snapshotIntervalEntries, 2, 1_000_000);
        checkRange("snapshotIntervalBytes", snapshotIntervalBytes, 1, Integer.MAX_VALUE);
        checkRange("maxBatchBytes", maxBatchBytes, 1, MAX_ENTRY_BYTES);
        lostVoterIds = Collections.unmodifiableSet(new TreeSet<>(lostVoterIds));
    }

    public RaftSettings withLostVoterIds(Set<Integer> voterIds) {
        return new RaftSettings(
                heartbeatIntervalMs,
                missedHeartbeatLimit,
                snapshotIntervalEntries,
                snapshotIntervalBytes,
                maxBatchBytes,
                voterIds);
    }

    public RaftSettings withSnapshotIntervalEntries(int entryCount) {
        return new RaftSettings(
                heartbeatIntervalMs,
                missedHeartbeatLimit,
                entryCount,
                snapshotIntervalBytes,
                maxBatchBytes,
                lostVoterIds);
    }

    private static void checkRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(name + "=" + value + " is outside [" + minimum + ", " + maximum + "]");
        }
    }
}
