package io.epochlog.simulator.check;

import io.epochlog.metadata.PartitionId;
import org.jspecify.annotations.Nullable;

/** A checker found that the cluster broke a promise. */
public final class PromiseViolation extends AssertionError {
    private final transient @Nullable PartitionId partitionId;

    public PromiseViolation(String promise, @Nullable PartitionId partitionId, String detail) {
        super(promise + (partitionId == null ? "" : " in partition=" + partitionId) + ": " + detail);
        this.partitionId = partitionId;
    }

    public @Nullable PartitionId getPartitionId() {
        return partitionId;
    }
}
