package io.epochlog.controller.election;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;

/** How elections treat busy offsets partitions. The defaults describe any other partition. */
public interface CoordinatorPlacement {
    CoordinatorPlacement NONE = new CoordinatorPlacement() {};

    /** The broker with the lowest rank is preferred as the leader of {@code partitionId}. */
    default long rankCandidate(MetadataImage image, PartitionId partitionId, int brokerId) {
        return 0;
    }

    /** Returns whether the election of {@code brokerId} also makes it the preferred leader, so that the partition does not return. */
    default boolean staysWithSuccessor(WriteBatch batch, PartitionId partitionId, int brokerId) {
        return false;
    }
}
