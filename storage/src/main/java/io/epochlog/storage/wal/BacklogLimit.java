package io.epochlog.storage.wal;

/**
 * How many unsynced bytes the WAL accepts: what the disk writes in {@link #TARGET_WRITE_MS}, within bounds. The timeouts of
 * replication are in time, so a fixed number of bytes would exceed them on a slow disk. Confined to the state thread.
 */
final class BacklogLimit {
    /** A record waits for two frames on each replica, and that must stay below the stall timeout of replication. */
    private static final long TARGET_WRITE_MS = 300;

    private static final int MIN_LIMIT_DIVISOR = 8;

    private final long minBytes;
    private final long maxBytes;
    private long limitBytes;

    BacklogLimit(long maxBytes) {
        this.maxBytes = maxBytes;
        minBytes = Math.ceilDiv(maxBytes, MIN_LIMIT_DIVISOR);
        limitBytes = maxBytes;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    /** The duration of a small frame is latency, not bandwidth, so it never lowers the limit. */
    void recordFrame(long sizeBytes, long durationMs) {
        if (durationMs > TARGET_WRITE_MS && sizeBytes >= minBytes) {
            limitBytes = Math.clamp(sizeBytes * TARGET_WRITE_MS / durationMs, minBytes, limitBytes);
        } else if (durationMs <= TARGET_WRITE_MS / 2) {
            limitBytes = Math.min(maxBytes, limitBytes + sizeBytes / 2);
        }
    }
}
