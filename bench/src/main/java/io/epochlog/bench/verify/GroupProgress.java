package io.epochlog.bench.verify;

import io.epochlog.bench.workload.Workload;

/**
 * Detects that one group stops receiving or committing one partition. It counts only the seconds in which the partition
 * acknowledged a record, so an outage of the partition is no violation. Not thread-safe.
 */
final class GroupProgress {
    /** A failover can be followed by a rebalance, which takes up to three heartbeat intervals of 5 s. */
    private static final int REBALANCE_MS = 15_000;

    private final Position delivered;
    private final Position committed;

    GroupProgress(double maxStallMs, Workload.ClientSettings clients) {
        delivered = new Position(maxStallMs + REBALANCE_MS);
        committed = new Position(maxStallMs + REBALANCE_MS + clients.commitIntervalMs());
    }

    /** Call once for each second with an acknowledgement. Returns true once for each stall. */
    boolean detectDeliveryStall(int deliveredEndOffset, int knownEndOffset) {
        return delivered.detectStall(deliveredEndOffset, knownEndOffset);
    }

    /** Like {@link #detectDeliveryStall}. */
    boolean detectCommitStall(long committedOffset, int deliveredEndOffset) {
        return committed.detectStall(committedOffset, deliveredEndOffset);
    }

    private static final class Position {
        private final int maxStalledSeconds;
        private long previousOffset;
        private int stalledSeconds;

        Position(double limitMs) {
            maxStalledSeconds = (int) Math.ceil(limitMs / 1_000);
        }

        boolean detectStall(long offset, long targetOffset) {
            stalledSeconds = offset > previousOffset || offset >= targetOffset ? 0 : stalledSeconds + 1;
            previousOffset = offset;
            return stalledSeconds == maxStalledSeconds + 1;
        }
    }
}
