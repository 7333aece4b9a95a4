package io.epochlog.storage.manifest;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.storage.file.MirroredRecord;
import io.epochlog.storage.file.WalCursor;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.ExtentSet;
import io.epochlog.storage.segment.ReleasedSegment;
import io.epochlog.storage.segment.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of the store after all WAL frames before {@code walCursor}. At feature version 1 it is the content of the {@code
 * checkpoint} file; from version 2 the manifest holds it.
 *
 * @param number increases by one with each checkpoint
 * @param newExtents the WAL files that this checkpoint adopts
 * @param releasedSegments the segments with references that no log has any more, and that {@link FileCleanup} may not have
 *     deleted yet
 * @param extentCount the number of extents that checkpoints have adopted from feature version 2 on
 * @param activation that of the image at {@code metadataIndex}
 */
public record Checkpoint(
        long number,
        WalCursor walCursor,
        long metadataIndex,
        boolean allPartitionsDamaged,
        List<PartitionId> damagedPartitions,
        List<LogImage> logs,
        List<Extent> newExtents,
        List<ReleasedSegment> releasedSegments,
        @Since(2) int featureVersion,
        @Since(2) long extentCount,
        @Since(4) @Nullable ActivationStamp activation) {
    public static final MirroredRecord<Checkpoint> FORMAT =
            new MirroredRecord<>(0x454C4350, 2, Codec.deriveFrom(Checkpoint.class));

    public Checkpoint {
        featureVersion = Math.max(featureVersion, FeatureVersion.V1);
    }

    public static Checkpoint createEmpty(int featureVersion) {
        return new Checkpoint(
                0,
                new WalCursor(0, 0, 0, 0),
                0,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                featureVersion,
                0,
                null);
    }

    public Checkpoint withLogs(List<LogImage> newLogs, List<ReleasedSegment> newReleasedSegments) {
        return new Checkpoint(
                number,
                walCursor,
                metadataIndex,
                allPartitionsDamaged,
                damagedPartitions,
                newLogs,
                newExtents,
                newReleasedSegments,
                featureVersion,
                extentCount,
                activation);
    }

    /** Returns the extents that segments may refer to. The result is complete for IDs up to {@code maxExtentId}. */
    public ExtentSet collectExtents(long maxExtentId) {
        ExtentSet extents = new ExtentSet();
        for (LogImage image : logs) {
            // Extent IDs ascend within a log, so after retention this ends at one of the first segments.
            image.storedLog().segments().stream()
                    .filter(Segment::hasExtents)
                    .takeWhile(segment -> segment.getFirstExtentId() <= maxExtentId)
                    .forEach(segment -> segment.addExtentsTo(extents));
        }
        return extents;
    }
}
