package io.epochlog.storage.segment;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Since;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.file.DataDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range of a log, and the append-only file of chunks that holds it. Bytes past {@code sizeBytes} and batches outside the
 * range are not part of the log. Several {@link #slice slices} of a log can share a file.
 *
 * @param maxTimestampMs an upper bound of the record timestamps
 * @param truncated whether the range was narrowed, after which nothing is appended
 * @param marks ascending; the last is at {@code endOffset}
 * @param referencedBytes the size of the batches that are in extents
 * @param extentIds in format 1 the file IDs of those extents, ascending; else empty
 * @param details null in format 1, the format of release 0.1.0
 */
public record Segment(
        long fileId,
        long baseOffset,
        long endOffset,
        int sizeBytes,
        IndexCursor indexEnd,
        long maxTimestampMs,
        boolean truncated,
        List<RetentionMark> marks,
        long referencedBytes,
        List<Long> extentIds,
        @Since(2) @Nullable SegmentDetails details) {
    /** Bounds the heap that the rebuild of an index takes. Only batches below about 400 bytes reach it. */
    private static final int MAX_INDEX_BYTES = 32 << 20;

    public Segment {
        // Unmodifiable lists are the smallest, and a broker has 120,000 segments a month.
        marks = List.copyOf(marks);
        extentIds = List.copyOf(extentIds);
    }

    public static Segment createEmpty(long fileId, long baseOffset, @Nullable SegmentDetails details) {
        return new Segment(
                fileId,
                baseOffset,
                baseOffset,
                0,
                IndexCursor.START,
                Long.MIN_VALUE,
                false,
                List.of(),
                0,
                List.of(),
                details);
    }

    /** Returns a range without a file, whose reads report damage. */
    public static Segment createMissing(long baseOffset, RetentionMark end, long maxTimestampMs) {
        return new Segment(
                0,
                baseOffset,
                end.offset(),
                0,
                IndexCursor.START,
                maxTimestampMs,
                true,
                List.of(end),
                0,
                List.of(),
                SegmentDetails.createEmpty(SegmentDetails.MISSING, 0, 0));
    }

    public int getFormatVersion() {
        return details == null ? 1 : 2;
    }

    public boolean isMissing() {
        return details != null && details.location() == SegmentDetails.MISSING;
    }

    public boolean isInLogsDirectory() {
        return details == null || details.location() == SegmentDetails.LOGS_DIRECTORY;
    }

    public String getDirectory(PartitionId partitionId) {
        return isInLogsDirectory() ? DataDirectory.LOGS : DataDirectory.getPartitionDirectory(partitionId);
    }

    public String getPath(PartitionId partitionId) {
        return getFilePath(partitionId, "segment");
    }

    public String getIndexPath(PartitionId partitionId) {
        return getFilePath(partitionId, "index");
    }

    public String getSummaryPath(PartitionId partitionId) {
        return getFilePath(partitionId, "summary");
    }

    /** Returns the paths that the segment's files have if they exist. The segment file is the last. */
    public List<String> listPaths(PartitionId partitionId) {
        return List.of(getSummaryPath(partitionId), getIndexPath(partitionId), getPath(partitionId));
    }

    public long getChecksumSalt(PartitionId partitionId) {
        return (partitionId.topicId().getLeastSignificantBits() * 31 + partitionId.index()) * 0x9E3779B97F4A7C15L
                + fileId;
    }

    public boolean isFull(long fullSizeBytes) {
        return sizeBytes + referencedBytes >= fullSizeBytes || indexEnd.position() >= MAX_INDEX_BYTES;
    }

    public boolean hasExtents() {
        return details == null ? !extentIds.isEmpty() : details.hasExtents();
    }

    /** Requires {@link #hasExtents}. */
    public long getFirstExtentId() {
        return details == null ? extentIds.getFirst() : details.firstExtentId();
    }

    /** Adds every extent that the segment may refer to. */
    public void addExtentsTo(ExtentSet extents) {
        extentIds.forEach(extentId -> extents.addRange(extentId, extentId));
        if (details != null && details.hasExtents()) {
            extents.addRange(details.firstExtentId(), details.lastExtentId());
        }
    }

    /** Returns the segment with one more chunk, whose {@code chunkExtentIds} are ascending. */
    public Segment addChunk(
            SegmentIndex.Entry chunk,
            List<Long> chunkExtentIds,
            SegmentIndex.Builder index,
            List<RetentionMark> newMarks) {
        return new Segment(
                fileId,
                baseOffset,
                chunk.endOffset(),
                chunk.getEndPosition(),
                index.getEnd(),
                Math.max(maxTimestampMs, chunk.maxTimestampMs()),
                false,
                newMarks,
                referencedBytes + (chunk.referenced() ? chunk.batchBytes() : 0),
                details != null || extentIds.containsAll(chunkExtentIds)
                        ? extentIds
                        : Stream.concat(extentIds.stream(), chunkExtentIds.stream())
                                .distinct()
                                .toList(),
                details == null ? null : details.addChunk(index.getSummary().getEnd(), chunkExtentIds));
    }

    public Segment withMarks(List<RetentionMark> newMarks) {
        return copyWith(baseOffset, truncated, newMarks);
    }

    /** Returns the segment in a state in which no checkpoint appends to it. */
    public Segment sealFile() {
        return new Segment(
                fileId,
                baseOffset,
                endOffset,
                sizeBytes,
                indexEnd,
                maxTimestampMs,
                true,
                marks,
                referencedBytes,
                extentIds,
                details);
    }

    public Segment truncateTo(RetentionMark end) {
        return slice(baseOffset, end);
    }

    /** Returns the part between two batch boundaries, with the same files. */
    public Segment slice(long newBaseOffset, RetentionMark end) {
        List<RetentionMark> newMarks = new ArrayList<>(marks);
        newMarks.removeIf(mark -> mark.offset() <= newBaseOffset || mark.offset() >= end.offset());
        newMarks.add(end);
        return copyWith(newBaseOffset, true, newMarks);
    }

    private Segment copyWith(long newBaseOffset, boolean newTruncated, List<RetentionMark> newMarks) {
        return new Segment(
                fileId,
                newBaseOffset,
                newMarks.getLast().offset(),
                sizeBytes,
                indexEnd,
                maxTimestampMs,
                newTruncated,
                newMarks,
                referencedBytes,
                extentIds,
                details);
    }

    private String getFilePath(PartitionId partitionId, String extension) {
        return isInLogsDirectory()
                ? DataDirectory.getLogFilePath(partitionId, fileId, extension)
                : DataDirectory.getPartitionFilePath(partitionId, fileId, extension);
    }

    public OffsetRange getOffsetRange() {
        return new OffsetRange(baseOffset, endOffset);
    }
}
