package io.epochlog.replication.api;

/**
 * Timing and flow control of replication.
 *
 * @param sendIntervalNanos the tick on which a busy leader sends to its followers
 * @param stallTimeoutMs how long a follower may be silent, or take for one entry, before it leaves the ISR
 * @param liveWindowBytes bytes that one leader may send to caught-up replicas before they are durable
 * @param catchUpWindowBytes the same for replicas that are catching up
 * @param maxReadBytes bytes read from one partition at a time
 * @param lookupEpochCount epochs that one truncation lookup carries
 * @param expiredEpochCount epochs below the log start that a history keeps
 */
public record ReplicationSettings(
        long sendIntervalNanos,
        long stallTimeoutMs,
        int liveWindowBytes,
        int catchUpWindowBytes,
        int maxReadBytes,
        int lookupEpochCount,
        long retentionIntervalMs,
        int expiredEpochCount) {
    public static final ReplicationSettings DEFAULTS =
            new ReplicationSettings(8_000_000, 1_000, 8 << 20, 4 << 20, 1 << 20, 8, 1_000, 64);

    /** Period of all timeout checks. */
    public static final long TICK_INTERVAL_MS = 100;

    /** An idle session carries a message in each direction this often. */
    public static final long HEARTBEAT_INTERVAL_MS = 300;

    /** How long after its connection has closed a leader is expected to be replaced. */
    public static final long ELECTION_TIMEOUT_MS = 500;

    /** R10. */
    public static final long CONFIRMATION_TIMEOUT_MS = 2_000;

    /** Period at which a caller that waits for the disk checks it again. */
    public static final long BACKLOG_POLL_INTERVAL_MS = 2;
}
