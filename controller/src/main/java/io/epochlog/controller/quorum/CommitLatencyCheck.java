package io.epochlog.controller.quorum;

import io.epochlog.raft.MetadataLog;
import io.epochlog.runtime.Metrics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a controller whose entries commit slowly, as behind a congested link, pass the leadership of the log on. It does so
 * rarely, because the others may be just as slow. Confined to the state thread.
 */
public final class CommitLatencyCheck {
    private static final Logger LOG = LoggerFactory.getLogger(CommitLatencyCheck.class);
    private static final int MIN_SLOW_COMMIT_COUNT = 4;
    private static final long MIN_RESIGNATION_INTERVAL_MS = 60_000;

    private final MetadataLog log;
    private final int nodeId;
    private final Metrics.Counter resignationCounter;
    private long nextResignationMs = Long.MIN_VALUE;

    public CommitLatencyCheck(MetadataLog log, int nodeId, Metrics.Counter resignationCounter) {
        this.log = log;
        this.nodeId = nodeId;
        this.resignationCounter = resignationCounter;
    }

    public void runTick(int slowCommitCount, long nowMs) {
        // With a failed peer, the successor's quorum may need this controller anyway.
        if (slowCommitCount < MIN_SLOW_COMMIT_COUNT
                || nowMs < nextResignationMs
                || !log.listFailedPeerIds().isEmpty()) {
            return;
        }
        log.listVoterIds().stream()
                .filter(voterId -> voterId != nodeId)
                .findFirst()
                .ifPresent(successorId -> {
                    LOG.warn(
                            "Controller {} committed {} entries in a row slowly, and passes the leadership to controller {}",
                            nodeId,
                            slowCommitCount,
                            successorId);
                    nextResignationMs = nowMs + MIN_RESIGNATION_INTERVAL_MS;
                    resignationCounter.increment();
                    log.transferLeadership(successorId);
                });
    }
}
