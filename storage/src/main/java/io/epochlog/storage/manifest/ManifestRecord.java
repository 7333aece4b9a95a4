package io.epochlog.storage.manifest;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.segment.ReleasedSegment;
import io.epochlog.storage.segment.Segment;
import java.nio.ByteBuffer;
import java.util.List;

/** One change in the manifest. The records up to a {@link Commit} are one entry, which takes effect whole or not at all. */
public sealed interface ManifestRecord {
    /** Ends an entry. {@code checkpoint} has no logs and no released segments, because the other records describe those. */
    @WireTag(60)
    record Commit(Checkpoint checkpoint) implements ManifestRecord {}

    /** Creates or updates a log. {@code image} has no segments and no epochs, which are long and rarely change. */
    @WireTag(61)
    record PutLog(LogImage image) implements ManifestRecord {}

    /**
     * Changes a log's epoch history: drops its first {@code droppedCount} entries, keeps the next {@code keptCount}, and replaces
     * the rest by {@code addedEntries}, in the encoding of {@link io.epochlog.storage.epoch.EpochList}.
     */
    @WireTag(210)
    record ChangeEpochs(
            PartitionId partitionId,
            int droppedCount,
            int keptCount,
            ByteBuffer addedEntries,
            List<EpochEntry> batchEpochs)
            implements ManifestRecord {}

    /** Adds segments, or replaces those with the same base offsets. */
    @WireTag(63)
    record PutSegments(PartitionId partitionId, List<Segment> segments) implements ManifestRecord {}

    @WireTag(64)
    record RemoveSegments(PartitionId partitionId, List<Long> baseOffsets) implements ManifestRecord {}

    @WireTag(65)
    record RemoveLog(PartitionId partitionId) implements ManifestRecord {}

    /** Notes a segment whose batches in extents are not yet freed. */
    @WireTag(66)
    record PutReleasedSegment(ReleasedSegment segment) implements ManifestRecord {}

    @WireTag(67)
    record RemoveReleasedSegment(String path) implements ManifestRecord {}
}
