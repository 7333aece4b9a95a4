package io.epochlog.kafka;

import io.epochlog.metadata.PartitionId;
import org.jspecify.annotations.Nullable;

/** What one connection's Fetch requests need to know of its earlier requests. Confined to the state thread. */
final class ConsumerState {
    private long earliestResponseMs;
    private long positionLookupMs = Long.MIN_VALUE;
    private @Nullable PartitionId resumePartition;

    /** Returns the time before which a Fetch response is delayed to gather more records. */
    long getEarliestResponseMs() {
        return earliestResponseMs;
    }

    void setEarliestResponseMs(long timeMs) {
        earliestResponseMs = timeMs;
    }

    /** Returns when a ListOffsets or OffsetForLeaderEpoch request last ended. */
    long getPositionLookupMs() {
        return positionLookupMs;
    }

    void setPositionLookupMs(long timeMs) {
        positionLookupMs = timeMs;
    }

    /** Returns the first partition that the last response had no space for, where the next one starts reading. */
    @Nullable
    PartitionId getResumePartition() {
        return resumePartition;
    }

    void setResumePartition(@Nullable PartitionId partitionId) {
        resumePartition = partitionId;
    }
}
