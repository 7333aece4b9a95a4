package io.epochlog.tiering;

import io.epochlog.metadata.PartitionId;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.ObjectRange;
import java.util.List;

/** S4: asks the follower on {@code brokerId} to read an attempt's objects back. The leader of {@code epoch} repeats it until it has a result. */
public record VerificationRequest(
        int brokerId,
        PartitionId partitionId,
        int epoch,
        List<IndexEntry> dataObjects,
        List<ObjectRange> smallObjects) {
    /** Ordinals are sent: append only. */
    public enum Status {
        PENDING,
        VERIFIED,
        FAILED
    }

    /** {@code problem} is empty unless the status is {@code FAILED}. */
    public record Reply(Status status, String problem) {}
}
