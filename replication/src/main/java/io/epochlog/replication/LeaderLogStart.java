package io.epochlog.replication;

import io.epochlog.metadata.PartitionState;
import io.epochlog.storage.PartitionLog;

/** Advances the log start of one leader, for retention and for the records that an operator deleted. Confined to the state thread. */
final class LeaderLogStart {
    private final ReplicationContext context;
    private final PartitionLeader leader;
    private final PartitionLog log;
    private final Runnable onChange;
    private long barrierOffset;
    private long minLogStartOffset;

    LeaderLogStart(ReplicationContext context, PartitionLeader leader, PartitionState state, Runnable onChange) {
        this.context = context;
        this.leader = leader;
        this.onChange = onChange;
        log = leader.getLog();
        barrierOffset = log.getLogEndOffset();
        minLogStartOffset = state.minLogStartOffset();
    }

    /** Returns an offset above all records that were committed when the log start last changed. */
    long getBarrierOffset() {
        return barrierOffset;
    }

    void advanceLogStart(long offset) {
        if (!leader.hasEnded() && offset > log.getLogStartOffset()) {
            log.advanceLogStart(offset);
            barrierOffset = log.getHighWatermark();
            onChange.run();
        }
    }

    void applyState(PartitionState state) {
        if (state.minLogStartOffset() > minLogStartOffset) {
            context.controller().awaitStableMetadata(() -> raiseMinLogStart(state.minLogStartOffset()));
        } else {
            minLogStartOffset = state.minLogStartOffset();
        }
        removeDeletedRecords();
    }

    /**
     * Keeps the records that an operator deleted invisible, also while a new leader's high watermark is below them. Deletion
     * evidence: the offset is in stable metadata, and the controller took it only from the leader that had committed it.
     */
    void removeDeletedRecords() {
        advanceLogStart(Math.min(minLogStartOffset, log.getHighWatermark()));
    }

    private void raiseMinLogStart(long offset) {
        minLogStartOffset = Math.max(minLogStartOffset, offset);
        removeDeletedRecords();
    }
}
