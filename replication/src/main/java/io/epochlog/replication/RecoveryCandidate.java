package io.epochlog.replication;

import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.storage.PartitionLog;

/** R8: a replica of a leaderless partition. Its log is frozen, and it reports its position once that is durable. */
final class RecoveryCandidate implements Role {
    private final ReplicationContext context;
    private final PartitionLog log;
    private final int epoch;
    private boolean closed;

    RecoveryCandidate(ReplicationContext context, PartitionLog log, int epoch) {
        this.context = context;
        this.log = log;
        this.epoch = epoch;
        context.store().awaitDurable(this::reportPosition);
    }

    @Override
    public int getEpoch() {
        return epoch;
    }

    @Override
    public void close(int knownEpoch) {
        closed = true;
        context.proposals().withdrawProposal(log.getPartitionId());
    }

    private void reportPosition() {
        if (!closed) {
            context.proposals()
                    .submitProposal(new PartitionProposal.ReportPosition(
                            log.getPartitionId(),
                            epoch,
                            log.getEndPosition(),
                            context.controller().isLogLost(log.getPartitionId())));
        }
    }
}
