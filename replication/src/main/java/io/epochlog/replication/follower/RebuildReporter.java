package io.epochlog.replication.follower;

import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.replication.common.ReplicationContext;

/**
 * Has the controller withhold leadership while this broker rebuilds. Serving clients as well would saturate it, and delay the
 * commits that already wait for it (journal/background-transfers.md). Confined to the state thread.
 */
final class RebuildReporter {
    /** A catch-up that is shorter than this, as after a restart, does not delay the return of leadership. */
    private static final long MIN_REBUILD_MS = 3_000;

    private final ReplicationContext context;
    private boolean progressedSinceTick;
    private long rebuildMs;

    RebuildReporter(ReplicationContext context) {
        this.context = context;
    }

    /** Notes an append to a replica that still lacks committed records. One that is stuck therefore withholds nothing. */
    void recordProgress() {
        progressedSinceTick = true;
    }

    void handleTick() {
        if (progressedSinceTick) {
            progressedSinceTick = false;
            rebuildMs += ReplicationSettings.TICK_INTERVAL_MS;
            if (rebuildMs >= MIN_REBUILD_MS) {
                context.controller().reportRebuild();
            }
        }
    }
}
