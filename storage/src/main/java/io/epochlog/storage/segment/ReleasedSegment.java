package io.epochlog.storage.segment;

import io.epochlog.metadata.PartitionId;

/** A segment that has left its log, at its last size. Bytes past that size can hold references to batches in use. */
public record ReleasedSegment(PartitionId partitionId, Segment segment) {
    public String getPath() {
        return segment.getPath(partitionId);
    }
}
