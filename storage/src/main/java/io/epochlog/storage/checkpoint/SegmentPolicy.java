package io.epochlog.storage.checkpoint;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.MediaErrors;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentDetails;
import java.io.IOException;

/**
 * The format and size of the segments that are written at {@code featureVersion}. Retention frees whole segments, so a
 * segment stays below a quarter of what its log retains. That needs no topic setting, so it also works on followers.
 */
public record SegmentPolicy(StorageSettings settings, int featureVersion) {
    /** The full size in format 1, whose index is read whole, and the smallest size while retention has deleted nothing. */
    private static final int SMALL_SEGMENT_BYTES = 64 << 20;

    /** Creating and deleting a segment's files costs several times as much as extending it, so none is tiny. */
    private static final int MIN_SEGMENT_DIVISOR = 64;

    private static final int SEGMENTS_PER_RETAINED_LOG = 4;

    /** By default a page has 16 KiB, and the summary of a full segment of 1 KB batches about as much. */
    private static final int INDEX_PAGE_DIVISOR = 8;

    public int getFullSizeBytes() {
        return featureVersion == FeatureVersion.V1 ? getSmallSizeBytes() : settings.segmentBytes();
    }

    /** {@code firstAppendTimeMs} is the stamp of the batch at {@code baseOffset}. */
    public Segment createSegment(long fileId, long baseOffset, long firstAppendTimeMs) {
        return createSegment(SegmentDetails.DATA_DIRECTORY, fileId, baseOffset, firstAppendTimeMs);
    }

    /** Like {@link #createSegment(long, long, long)}, and creates its directory. It avoids one with a bad inode, which only fsck can remove. Blocks. */
    public Segment createSegment(
            Disk disk, PartitionId partitionId, long fileId, long baseOffset, long firstAppendTimeMs)
            throws IOException {
        Segment segment = createSegment(fileId, baseOffset, firstAppendTimeMs);
        try {
            disk.createDirectories(segment.getDirectory(partitionId));
            // The lookup of a file also reads a block of the directory.
            var _ = disk.exists(segment.getPath(partitionId));
        } catch (IOException e) {
            if (featureVersion < FeatureVersion.V5 || !MediaErrors.isMediaError(e)) {
                throw e;
            }
            return createSegment(SegmentDetails.LOGS_DIRECTORY, fileId, baseOffset, firstAppendTimeMs);
        }
        return segment;
    }

    private Segment createSegment(int location, long fileId, long baseOffset, long firstAppendTimeMs) {
        int pageBytes = Math.ceilDiv(settings.chunkBytes(), INDEX_PAGE_DIVISOR);
        return Segment.createEmpty(
                fileId,
                baseOffset,
                featureVersion == FeatureVersion.V1
                        ? null
                        : SegmentDetails.createEmpty(location, firstAppendTimeMs, pageBytes));
    }

    public boolean canExtendLastSegment(StoredLog log, long logStartOffset) {
        if (log.segments().isEmpty()) {
            return false;
        }
        Segment last = log.segments().getLast();
        long retainedBytes = log.getEnd().cumulativeBytes()
                - log.findLastMark(mark -> mark.offset() <= logStartOffset).cumulativeBytes();
        int minSizeBytes = getSmallSizeBytes() / (logStartOffset > 0 ? MIN_SEGMENT_DIVISOR : 1);
        boolean currentFormat = featureVersion == FeatureVersion.V1 || last.details() != null;
        return currentFormat
                && !last.truncated()
                && !last.isFull(
                        Math.clamp(retainedBytes / SEGMENTS_PER_RETAINED_LOG, minSizeBytes, getFullSizeBytes()));
    }

    private int getSmallSizeBytes() {
        return Math.min(settings.segmentBytes(), SMALL_SEGMENT_BYTES);
    }
}
