package io.epochlog.replication.replica;

import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.CompactionState;
import java.util.List;

/** R8: a replica of a leaderless partition. Its log is frozen, and it reports its position once that is durable. */
public final class RecoveryCandidate implements Role {
    private final ReplicationContext context;
    private final PartitionLog log;
    private final int epoch;
    private boolean closed;

    public RecoveryCandidate(ReplicationContext context, PartitionLog log, int epoch) {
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

    private boolean isCopyingPrefix() {
        PartitionState state = context.controller().getImage().findPartition(log.getPartitionId());
        CompactionState compaction = log.getCompaction().getState();
        return state != null
                && compaction.point() > log.getLogStartOffset()
                && compaction.baseEpoch() < state.lastForcedEpoch()
                && log.getEndPosition().epoch() >= state.lastForcedEpoch();
    }

    private void reportPosition() {
        if (closed) {
            return;
        }
        PartitionProposal report = new PartitionProposal.ReportPosition(
                log.getPartitionId(),
                epoch,
                log.getEndPosition(),
                context.controller().isLogLost(log.getPartitionId()),
                context.continuousIds().contains(log.getPartitionId()),
                isCopyingPrefix());
        if (OffsetsLogRebuild.isIncomplete(context, log)) {
            context.proposals()
                    .submitProposals(
                            List.of(new PartitionProposal.HandOver(log.getPartitionId(), epoch, false), report));
        } else {
            context.proposals().submitProposal(report);
        }
    }
}
