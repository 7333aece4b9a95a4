package io.epochlog.simulator;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.PartitionLog;
import io.epochlog.storage.ReadPriority;
import io.epochlog.storage.ReadResult;

/**
 * An operator who deletes a batch that has no intact copy. A replica that missed an expiry can become the leader, and
 * then holds the only copy of the expired records, so one damaged disk suffices. The operator deletes only records that
 * had already been deleted legitimately, and that no other replica holds.
 */
record LostBatchOperator(SimulatedCluster cluster, ReplicaChecker checker, PartitionId partitionId) {
    private static final long CHECK_INTERVAL_MS = 8_000;
    private static final int READ_BYTES = 1 << 20;

    void scheduleCheck() {
        cluster.getSimulation().scheduleMs(CHECK_INTERVAL_MS, () -> {
            scheduleCheck();
            PartitionState state = cluster.getImage().findPartition(partitionId);
            // From feature version 3, the repair deletes such a batch by itself.
            if (state == null
                    || state.leader() == null
                    || cluster.getImage().getFeatureVersion() >= FeatureVersion.V3) {
                return;
            }
            SimulatedBroker leader = cluster.findBroker(state.leader().brokerId());
            PartitionLog log = leader == null ? null : leader.findLog(partitionId);
            if (leader != null && log != null) {
                readExpiredBatches(leader.getBrokerId(), log, log.getLogStartOffset());
            }
        });
    }

    private void readExpiredBatches(int leaderId, PartitionLog log, long offset) {
        long endOffset = Math.min(
                log.getHighWatermark(), checker.getCommittedLog(partitionId).getHighestLogStartOffset());
        if (offset < log.getLogStartOffset() || offset >= endOffset) {
            return;
        }
        log.read(offset, log.getHighWatermark(), READ_BYTES, ReadPriority.CONSUMER, result -> {
            if (result instanceof ReadResult.Batches) {
                readExpiredBatches(leaderId, log, BatchHeader.findEndOffset(result.getBatchesOrEmpty()));
            } else if (result == ReadResult.Failure.DAMAGED) {
                deleteRecordsWithoutCopy(leaderId, log, offset, endOffset);
            }
        });
    }

    private void deleteRecordsWithoutCopy(int leaderId, PartitionLog log, long damagedOffset, long maxOffset) {
        long offset = maxOffset;
        for (SimulatedBroker broker : cluster.getRunningBrokers()) {
            PartitionLog copy = broker.findLog(partitionId);
            if (broker.getBrokerId() != leaderId && copy != null && copy.getLogEndOffset() > damagedOffset) {
                offset = Math.min(offset, copy.getLogStartOffset());
            }
        }
        if (offset > damagedOffset) {
            cluster.getTimeline().recordEvent(partitionId, "deleting damaged, expired records below offset=" + offset);
            checker.getDeletionChecker().recordDeletionRequest(partitionId, offset);
            cluster.sendRequest(
                    leaderId,
                    new ControllerRequest.DeleteRecords(
                            partitionId, log.getEndPosition().epoch(), offset),
                    _ -> {});
        }
    }
}
