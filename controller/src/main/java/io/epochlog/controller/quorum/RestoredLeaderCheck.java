package io.epochlog.controller.quorum;

import io.epochlog.raft.MetadataLog;
import java.util.Comparator;

/**
 * R16: makes a leader that waits only because its own files are a copy pass the leadership of the log on. A controller with
 * its original files needs only a majority of brokers. Confined to the state thread.
 */
public final class RestoredLeaderCheck {
    /** Running brokers connect, and the other voters catch up, within this time. */
    private static final long TRANSFER_DELAY_MS = 500;

    /** All controllers may be restored, and the leader must then last long enough to report why it waits. */
    private static final long TRANSFER_INTERVAL_MS = 30_000;

    private final MetadataLog log;
    private final int nodeId;
    private long nextTransferMs = Long.MIN_VALUE;
    private boolean transferRequested;

    public RestoredLeaderCheck(MetadataLog log, int nodeId) {
        this.log = log;
        this.nodeId = nodeId;
    }

    public void runTick(boolean waitingAfterRestore, long nowMs) {
        if (!waitingAfterRestore) {
            nextTransferMs =
                    Math.max(nextTransferMs, nowMs + (transferRequested ? TRANSFER_INTERVAL_MS : TRANSFER_DELAY_MS));
            transferRequested = false;
        } else if (nowMs >= nextTransferMs) {
            // The request has no effect until the successor has caught up.
            nextTransferMs = nowMs + TRANSFER_DELAY_MS;
            transferRequested = true;
            log.listVoterIds().stream()
                    .filter(voterId ->
                            voterId != nodeId && !log.listFailedPeerIds().contains(voterId))
                    .min(Comparator.<Integer, Boolean>comparing(voterId -> voterId < nodeId)
                            .thenComparing(Comparator.naturalOrder()))
                    .ifPresent(log::transferLeadership);
        }
    }
}
