package io.epochlog.replication.leader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.replication.common.ReplicationContext;

/** A leader's requests for a new epoch or another leader, each at a limited rate. Confined to the state thread. */
final class ElectionRequests {
    private static final long EPOCH_REQUEST_INTERVAL_MS = 1_000;
    private static final long HAND_OVER_INTERVAL_MS = 500;
    private static final long REPAIR_TIMEOUT_MS = 5_000;

    private final ReplicationContext context;
    private final PartitionId partitionId;
    private final int epoch;
    private long nextEpochRequestMs;
    private long nextHandOverMs = Long.MIN_VALUE;
    private long repairDeadlineMs = Long.MAX_VALUE;

    ElectionRequests(ReplicationContext context, PartitionId partitionId, int epoch) {
        this.context = context;
        this.partitionId = partitionId;
        this.epoch = epoch;
        nextEpochRequestMs = context.clock().getActiveMs() + EPOCH_REQUEST_INTERVAL_MS;
    }

    void requestNextEpoch() {
        long nowMs = context.clock().getActiveMs();
        if (nowMs >= nextEpochRequestMs) {
            nextEpochRequestMs = nowMs + EPOCH_REQUEST_INTERVAL_MS;
            context.proposals().sendOnce(new PartitionProposal.IncrementEpoch(partitionId, epoch, 0));
        }
    }

    /** Asks for another leader if the log is still unreadable after the time that a repair needs. */
    void reportUnreadableLog() {
        long nowMs = context.clock().getActiveMs();
        if (nowMs - REPAIR_TIMEOUT_MS > repairDeadlineMs) {
            // The reports stopped before the deadline, so that damage was repaired.
            repairDeadlineMs = Long.MAX_VALUE;
        }
        repairDeadlineMs = Math.min(repairDeadlineMs, nowMs + REPAIR_TIMEOUT_MS);
        if (nowMs >= repairDeadlineMs) {
            repairDeadlineMs = Long.MAX_VALUE;
            context.proposals().sendOnce(new PartitionProposal.HandOver(partitionId, epoch, false));
        }
    }

    /** P5: asks for a leader whose disk has space. */
    void reportFullDisk() {
        long nowMs = context.clock().getActiveMs();
        if (nowMs >= nextHandOverMs) {
            nextHandOverMs = nowMs + HAND_OVER_INTERVAL_MS;
            context.proposals().sendOnce(new PartitionProposal.HandOver(partitionId, epoch, true));
        }
    }
}
