package io.epochlog.controller.quorum;

import io.epochlog.raft.MetadataLog;
import java.util.List;

/**
 * R16: makes a leader that waits only because its own files are a copy pass the leadership of the log to a controller with
 * its original files, which needs only a majority of brokers. Without one, the leader stays and reports why it waits.
 * Confined to the state thread.
 */
public final class RestoredLeaderCheck {
    /** Running brokers connect within this time. */
    private static final long TRANSFER_DELAY_MS = 500;

    private final MetadataLog log;
    private long nextTransferMs = Long.MIN_VALUE;
    private int transferCount;

    public RestoredLeaderCheck(MetadataLog log) {
        this.log = log;
    }

    public void runTick(boolean waitingAfterRestore, long nowMs) {
        if (!waitingAfterRestore) {
            nextTransferMs = nowMs + TRANSFER_DELAY_MS;
        } else if (nowMs >= nextTransferMs) {
            nextTransferMs = nowMs + TRANSFER_DELAY_MS;
            List<Integer> successorIds = log.listPeerIdsOnOriginalFiles();
            if (!successorIds.isEmpty()) {
                // A successor can lose its election, so they are tried in turn.
                log.transferLeadership(successorIds.get(Math.floorMod(transferCount++, successorIds.size())));
            }
        }
    }
}
