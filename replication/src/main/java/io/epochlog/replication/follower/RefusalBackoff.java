package io.epochlog.replication.follower;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.runtime.Timer;
import io.epochlog.runtime.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delays the requests of a follower that refuses its leader's data, which the leader may send again. Confined to the state thread. */
final class RefusalBackoff {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalBackoff.class);
    private static final long MAX_DELAY_MS = 5_000;

    private final ReplicationContext context;
    private final PartitionId partitionId;
    private @Nullable Timer timer;
    private long delayMs;
    private long refusalMs;

    RefusalBackoff(ReplicationContext context, PartitionId partitionId) {
        this.context = context;
        this.partitionId = partitionId;
    }

    void scheduleRetry(int leaderId, MalformedDataException cause, Runnable retry) {
        long nowMs = context.getLoop().getMonotonicMs();
        boolean repeated = nowMs - refusalMs <= 2 * MAX_DELAY_MS;
        delayMs = Math.clamp(repeated ? 2 * delayMs : 0, ReplicationSettings.TICK_INTERVAL_MS, MAX_DELAY_MS);
        refusalMs = nowMs;
        context.metrics().refusedEntries.increment();
        LOG.warn(
                "Refused data of partition={} from leaderId={}, and will ask again in {} ms: {}",
                partitionId,
                leaderId,
                delayMs,
                cause.getMessage());
        cancelRetry();
        timer = context.getLoop().scheduleMs(delayMs, retry);
    }

    /** A second request for one handle would make the leader close the connection. */
    void cancelRetry() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
