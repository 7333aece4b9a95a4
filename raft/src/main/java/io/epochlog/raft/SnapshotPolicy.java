package io.epochlog.raft;

import io.epochlog.raft.common.RaftSettings;

/**
 * Decides when entries are worth a snapshot before their count calls for one. A starting voter replays them in one task, and
 * a rolling restart of brokers writes many times the state's size. The snapshot waits for such a burst to end, so that it
 * does not delay a failover. Confined to the state thread.
 */
final class SnapshotPolicy {
    private static final long MIN_EARLY_SNAPSHOT_BYTES = 1024 * 1024;
    private static final long WINDOW_MS = 5_000;
    /** A window is quiet if it adds less than the threshold divided by this. */
    private static final int QUIET_DIVISOR = 8;

    private final long maxEntryBytes;
    private long thresholdBytes = MIN_EARLY_SNAPSHOT_BYTES;
    private long entryBytes;
    private long windowBytes;
    private long windowEndMs;
    private boolean earlySnapshotDue;

    SnapshotPolicy(RaftSettings settings) {
        maxEntryBytes = settings.snapshotIntervalBytes();
    }

    void recordEntry(int sizeBytes) {
        entryBytes += sizeBytes;
        windowBytes += sizeBytes;
    }

    void recordSnapshot() {
        entryBytes = 0;
        earlySnapshotDue = false;
    }

    /** Entries that are smaller than the snapshot cost less to replay than to compact. */
    void recordSnapshotSize(int sizeBytes) {
        thresholdBytes = Math.max(MIN_EARLY_SNAPSHOT_BYTES, sizeBytes);
    }

    boolean isSnapshotDue(long nowMs) {
        if (nowMs >= windowEndMs) {
            earlySnapshotDue = entryBytes >= thresholdBytes && windowBytes < thresholdBytes / QUIET_DIVISOR;
            windowBytes = 0;
            windowEndMs = nowMs + WINDOW_MS;
        }
        return earlySnapshotDue || entryBytes >= maxEntryBytes;
    }
}
