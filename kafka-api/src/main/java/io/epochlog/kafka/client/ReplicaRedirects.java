package io.epochlog.kafka.client;

import io.epochlog.metadata.PartitionId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * F1: the partitions for which the leader has redirected one connection to a follower. A consumer that returns is served for a while, since
 * the follower may be unreachable for it or lack its position. Thread-safe, since the owners of the partitions use it.
 */
public final class ReplicaRedirects {
    static final long MIN_BACKOFF_MS = 2_000;
    static final long MAX_BACKOFF_MS = 300_000;
    /** R15: the connection's further partitions stay with the leader. */
    static final int MAX_PARTITION_COUNT = 1_000;
    /** For how long after a redirection its entry cannot be replaced by that of another partition. */
    static final long RETENTION_MS = 2 * MAX_BACKOFF_MS;

    private static final long NOT_RETURNED = Long.MIN_VALUE;

    /** In the order of the latest redirections. */
    private final SequencedMap<PartitionId, Redirect> redirects = new LinkedHashMap<>();

    private static final class Redirect {
        long fetchOffset;
        long timeMs;
        long backoffMs;
        long backoffEndMs;
    }

    /** Returns whether to redirect a Fetch at {@code fetchOffset}, which a follower could serve, and records that. */
    public synchronized boolean tryRedirect(PartitionId partitionId, long fetchOffset, long highWatermark, long nowMs) {
        Redirect redirect = redirects.get(partitionId);
        if (redirect == null) {
            if (redirects.size() >= MAX_PARTITION_COUNT) {
                if (nowMs - redirects.firstEntry().getValue().timeMs < RETENTION_MS) {
                    return false;
                }
                redirects.pollFirstEntry();
            }
            redirect = new Redirect();
        } else if (redirect.backoffEndMs == NOT_RETURNED) {
            boolean stalled = fetchOffset == redirect.fetchOffset && fetchOffset < highWatermark;
            redirect.backoffMs = Math.clamp(stalled ? 2 * redirect.backoffMs : 0, MIN_BACKOFF_MS, MAX_BACKOFF_MS);
            redirect.backoffEndMs = nowMs + redirect.backoffMs;
            return false;
        } else if (nowMs < redirect.backoffEndMs) {
            return false;
        }
        redirect.fetchOffset = fetchOffset;
        redirect.timeMs = nowMs;
        redirect.backoffEndMs = NOT_RETURNED;
        redirects.putLast(partitionId, redirect);
        return true;
    }
}
