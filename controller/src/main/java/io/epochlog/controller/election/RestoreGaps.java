package io.epochlog.controller.election;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.FeatureVersion;
import java.util.SplittableRandom;

/**
 * R16: a recovery cannot distinguish restarted brokers from restored ones, whose cluster has used later offsets since the backup. It assumes a
 * restore, and leaves an offset gap, unless the processes of all replicas but one have served the partition.
 */
final class RestoreGaps {
    private RestoreGaps() {}

    /** Precedes each recovery election and forced election. {@code continuousCount} replicas have reported that they are continuous. */
    static void addGapIfRequired(WriteBatch batch, PartitionId partitionId, long continuousCount) {
        MetadataImage image = batch.getImage();
        PartitionState partition = batch.getPartition(partitionId);
        int generationEpoch = Generations.getFirstEpoch(image.getGeneration());
        if (image.getFeatureVersion() < FeatureVersion.V5
                || !partition.hasRecoveredMember()
                || !partition.isElectionPending(generationEpoch)
                || partition.getGaps().findLastRestoreEpoch() >= generationEpoch
                || continuousCount >= partition.replicas().size() - 1
                // No consumer has a position in an offsets log.
                || RequestException.requireStoredTopic(image, partitionId.topicId())
                        .isInternal()) {
            return;
        }
        // The ID of an activation is random.
        SplittableRandom random = new SplittableRandom(image.getHistory().getActivationId());
        batch.addBarrier();
        batch.putPartition(
                partitionId,
                PartitionTransitions.addRestoreGap(partition, random.nextLong(OffsetGap.OFFSET_INCREMENT)));
    }
}
