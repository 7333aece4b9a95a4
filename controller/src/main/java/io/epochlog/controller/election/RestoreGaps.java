package io.epochlog.controller.election;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.FeatureVersion;
import java.util.Collections;
import java.util.List;

/**
 * R16: a recovery cannot distinguish restarted brokers from restored ones, whose cluster has used later offsets since the backup. It assumes a
 * restore, and leaves an offset gap, unless the processes of all replicas but one have served the partition.
 */
final class RestoreGaps {
    /** Exceeds the average rate of one partition, so that a later restore of one backup begins above the records of an earlier one. */
    private static final long OFFSETS_PER_MS = 5_000;

    /** 55 hours. Each replica stores 28 KB of gap batches for 10^12 offsets. */
    private static final long MAX_AGE_MS = OffsetGap.OFFSET_INCREMENT / OFFSETS_PER_MS;

    private RestoreGaps() {}

    /** Precedes each recovery election and forced election. {@code continuousCount} replicas have reported that they are continuous. */
    static void addGapIfRequired(
            WriteBatch batch,
            PartitionId partitionId,
            long continuousCount,
            List<LogPosition> logEnds,
            long wallClockMs) {
        MetadataImage image = batch.getImage();
        PartitionState partition = batch.getPartition(partitionId);
        int generationEpoch = Generations.getFirstEpoch(image.getGeneration());
        if (image.getFeatureVersion() < FeatureVersion.V5
                || !isRecoveryPending(image, partition)
                || partition.getGaps().findLastRestoreEpoch() >= generationEpoch
                || continuousCount >= partition.replicas().size() - 1
                // No consumer has a position in an offsets log.
                || RequestException.requireStoredTopic(image, partitionId.topicId())
                        .isInternal()) {
            return;
        }
        // The checkpoint is equal in all restores of one backup, and only the wall clock orders those.
        long ageMs = Math.floorMod(wallClockMs - image.getRetentionCheckpoint().timeMs(), MAX_AGE_MS);
        long sharedEndOffset = logEnds.size() == partition.replicas().size()
                        && logEnds.stream().map(LogPosition::epoch).distinct().count() == 1
                ? Collections.min(logEnds).offset()
                : 0;
        batch.addBarrier();
        batch.putPartition(
                partitionId,
                PartitionTransitions.addRestoreGap(partition, 1 + ageMs * OFFSETS_PER_MS, sharedEndOffset));
    }

    /**
     * Returns whether a recovery has elected the leader of {@code partition}, which has not started an epoch yet. Before feature version 5, that
     * election leaves no restore gap.
     */
    static boolean hasRestoredLeader(MetadataImage image, PartitionState partition) {
        return partition.leader() != null
                && (partition.isRestorePending()
                        || (isRecoveryPending(image, partition) && !partition.isForcedElectionPending()));
    }

    private static boolean isRecoveryPending(MetadataImage image, PartitionState partition) {
        return partition.hasRecoveredMember()
                && partition.isElectionPending(Generations.getFirstEpoch(image.getGeneration()));
    }
}
