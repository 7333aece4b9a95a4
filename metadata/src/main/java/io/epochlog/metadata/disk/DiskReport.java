package io.epochlog.metadata.disk;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Since;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a broker found on its disk, sent with each registration as evidence for R8.
 *
 * @param clusterId the cluster that the directory belongs to, or null before its first registration
 * @param directoryId chosen at random when the directory was found empty
 * @param metadataIndex the highest metadata index that the broker persisted (R13)
 * @param allPartitionsDamaged whether synced data was lost that cannot be attributed to particular partitions
 * @param damagedPartitions partitions that lost, or are about to discard, synced data
 * @param provenProcessIds the sender, and the ended processes whose every synced write the disk is proven to hold
 * @param activation that of the image at {@code metadataIndex}, or null if the disk has not recorded it (R16)
 * @param behindProof whether the proof file shows that an earlier process synced more than the disk has
 */
public record DiskReport(
        @Nullable UUID clusterId,
        UUID directoryId,
        WalPosition walPosition,
        long metadataIndex,
        boolean allPartitionsDamaged,
        List<PartitionId> damagedPartitions,
        @Since(4) List<UUID> provenProcessIds,
        @Since(4) @Nullable ActivationStamp activation,
        @Since(5) boolean behindProof) {
    /** Creates the report of an unproven disk. */
    public DiskReport(
            @Nullable UUID clusterId,
            UUID directoryId,
            WalPosition walPosition,
            long metadataIndex,
            boolean allPartitionsDamaged,
            List<PartitionId> damagedPartitions) {
        this(
                clusterId,
                directoryId,
                walPosition,
                metadataIndex,
                allPartitionsDamaged,
                damagedPartitions,
                List.of(),
                null,
                false);
    }
}
