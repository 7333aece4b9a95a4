package io.epochlog.controller.state;

import io.epochlog.metadata.PartitionId;
import java.util.Map;
import java.util.UUID;

/**
 * What the controller keeps about a broker beyond the image. It outlives the broker's removal, so that incarnation
 * numbers never repeat.
 *
 * @param registration the latest registration
 * @param losses the evidence for R8
 * @param declaredLost whether an operator declared the latest incarnation lost
 */
public record BrokerEvidence(Registration registration, Losses losses, boolean declaredLost, boolean decommissioning) {
    public BrokerEvidence withDeclaredLost(boolean value) {
        return new BrokerEvidence(registration, losses, value, decommissioning);
    }

    public BrokerEvidence withDecommissioning(boolean value) {
        return new BrokerEvidence(registration, losses, declaredLost, value);
    }

    /** {@code processId} and {@code sequence} identify the message that created {@code incarnation}. */
    public record Registration(long incarnation, UUID processId, int sequence, UUID directoryId) {}

    /**
     * The latest incarnations that registered with data missing.
     *
     * @param diskIncarnation for an empty, old or wholly damaged disk; 0 if none
     * @param partitionIncarnations for damage to single partitions, kept while it affects a recorded ISR member
     */
    public record Losses(long diskIncarnation, Map<PartitionId, Long> partitionIncarnations) {
        /** Returns whether the broker lost data of the partition after it was the member {@code incarnation}. */
        public boolean hasLossAfter(PartitionId partitionId, long incarnation) {
            return Math.max(diskIncarnation, partitionIncarnations.getOrDefault(partitionId, 0L)) > incarnation;
        }
    }
}
