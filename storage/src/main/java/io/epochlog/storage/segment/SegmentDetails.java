package io.epochlog.storage.segment;

import java.util.List;

/**
 * What the manifest records about a segment in format 2, in addition to the fields of format 1.
 *
 * @param location where the files are; values above {@link #LOGS_DIRECTORY} are reserved for other disks and object storage
 * @param firstAppendTimeMs a lower bound of the append times
 * @param indexPageBytes the size of the index's pages, which a rebuild must reproduce
 * @param summaryEnd the end of the {@link IndexSummary}
 * @param firstExtentId the lowest extent that the segment refers to, or 0
 * @param lastExtentId the highest such extent, or 0
 */
public record SegmentDetails(
        int location,
        long firstAppendTimeMs,
        int indexPageBytes,
        IndexCursor summaryEnd,
        long firstExtentId,
        long lastExtentId) {
    /** The location of a range whose batches this replica does not have. */
    public static final int MISSING = 0;

    public static final int DATA_DIRECTORY = 1;

    /** From feature version 5, the location of a segment that was created while the directory of its partition had a bad inode. */
    public static final int LOGS_DIRECTORY = 2;

    public static SegmentDetails createEmpty(int location, long firstAppendTimeMs, int indexPageBytes) {
        return new SegmentDetails(location, firstAppendTimeMs, indexPageBytes, IndexCursor.START, 0, 0);
    }

    public boolean hasExtents() {
        return firstExtentId != 0;
    }

    /** Returns the details after one more chunk, whose {@code extentIds} are ascending. */
    public SegmentDetails addChunk(IndexCursor newSummaryEnd, List<Long> extentIds) {
        return new SegmentDetails(
                location,
                firstAppendTimeMs,
                indexPageBytes,
                newSummaryEnd,
                hasExtents() || extentIds.isEmpty() ? firstExtentId : extentIds.getFirst(),
                extentIds.isEmpty() ? lastExtentId : extentIds.getLast());
    }
}
