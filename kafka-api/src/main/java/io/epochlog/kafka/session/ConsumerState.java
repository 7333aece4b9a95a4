package io.epochlog.kafka.session;

import io.epochlog.metadata.PartitionId;
import org.jspecify.annotations.Nullable;

/** What one connection's Fetch requests need to know of its earlier requests. Confined to the state thread. */
public final class ConsumerState {
    private final DivergedPositions divergedPositions = new DivergedPositions();
    private long responseMs;
    private long pacingIntervalMs;
    private long positionLookupMs = Long.MIN_VALUE;
    private @Nullable PartitionId resumePartition;

    /** Returns when the last Fetch response was sent. */
    public long getResponseMs() {
        return responseMs;
    }

    /** Returns how long after its arrival a record may wait for others to share the next response. */
    public long getPacingIntervalMs() {
        return pacingIntervalMs;
    }

    public void recordResponse(long timeMs, long nextPacingIntervalMs) {
        responseMs = timeMs;
        pacingIntervalMs = nextPacingIntervalMs;
    }

    /** Returns when a ListOffsets or OffsetForLeaderEpoch request last ended. */
    public long getPositionLookupMs() {
        return positionLookupMs;
    }

    public void setPositionLookupMs(long timeMs) {
        positionLookupMs = timeMs;
    }

    /** Returns the first partition that the last response had no space for, where the next one starts reading. */
    public @Nullable PartitionId getResumePartition() {
        return resumePartition;
    }

    public void setResumePartition(@Nullable PartitionId partitionId) {
        resumePartition = partitionId;
    }

    public DivergedPositions getDivergedPositions() {
        return divergedPositions;
    }
}
