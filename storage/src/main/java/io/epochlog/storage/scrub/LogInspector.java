package io.epochlog.storage.scrub;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.reader.SegmentInspector;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.reader.StoredProducers;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.snapshot.ProducerRun;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the files of one log with what the manifest lists, at several depths. Blocks; confined to a reader thread. */
record LogInspector(SegmentReader reader, PartitionId partitionId, StoredLog storedLog) {
    private static final Logger LOG = LoggerFactory.getLogger(LogInspector.class);

    /** Bounds the lookups before a replica joins its ISR. {@link #listIncompleteSegments} covers the older segments. */
    private static final int RECENT_SEGMENT_COUNT = 16;

    /** @param missing whether the segment's own file is absent; otherwise it ends early or lacks an extent */
    record IncompleteSegment(Segment segment, boolean missing) {}

    SegmentInspector.IntactChunks verifyChunks(long offset) throws DamagedDataException {
        return inspectSegment(storedLog.listSegmentsFrom(offset).getFirst()).verifyChunks(offset);
    }

    /** Reads what the last checkpoints wrote, which files that were copied before the manifest lack. */
    StoredLog verifyNewestFiles() throws DamagedDataException {
        List<Segment> segments = storedLog.segments().reversed();
        Set<Segment> newestSegments = new LinkedHashSet<>();
        segments.stream().findFirst().ifPresent(newestSegments::add);
        segments.stream().filter(Segment::hasExtents).findFirst().ifPresent(newestSegments::add);
        // A repair writes new files inside the log.
        segments.stream().max(Comparator.comparingLong(Segment::fileId)).ifPresent(newestSegments::add);
        Set<Segment> recentSegments = new LinkedHashSet<>(newestSegments);
        segments.stream().limit(RECENT_SEGMENT_COUNT).forEach(recentSegments::add);
        for (Segment segment : recentSegments) {
            SegmentInspector inspector = inspectSegment(segment);
            if (!inspector.hasAllFiles()) {
                throw new DamagedDataException(
                        "path=" + segment.getPath(partitionId) + " ends early or lacks an extent");
            }
            if (newestSegments.contains(segment)) {
                inspector.verifyChunks(segment.endOffset() - 1);
            }
        }
        for (ProducerRun run : storedLog.listProducerFiles()) {
            run.readVerifiedBlocks(reader.getDisk(), partitionId, Math.max(0, run.blockCount() - 1), 1);
        }
        return storedLog;
    }

    /** Returns the segments that another program may have changed after {@code manifestTimeMs}. */
    List<Segment> listChangedSegments(long manifestTimeMs) throws DamagedDataException {
        List<Segment> segments = new ArrayList<>();
        for (Segment segment : storedLog.segments()) {
            if (inspectSegment(segment)
                    .hasExternalChange(manifestTimeMs, segment.endOffset() == storedLog.getEndOffset())) {
                segments.add(segment);
            }
        }
        if (!segments.isEmpty()) {
            LOG.info(
                    "Verifying segmentCount={} of partition={}, which changed after the manifest",
                    segments.size(),
                    partitionId);
        }
        return segments;
    }

    /** Returns the ranges of {@code segments} and of the batches in {@code extentIds}, sorted by start offset. They can overlap. */
    List<OffsetRange> listChangedRanges(List<Segment> segments, NavigableSet<Long> extentIds)
            throws DamagedDataException {
        List<OffsetRange> ranges = new ArrayList<>();
        for (Segment segment : storedLog.segments()) {
            OffsetRange range = inspectSegment(segment).findRangeInExtents(extentIds);
            if (range != null) {
                ranges.add(range);
            }
        }
        if (!ranges.isEmpty()) {
            LOG.info("Verifying rangeCount={} of partition={} in changed extents", ranges.size(), partitionId);
        }
        segments.forEach(segment -> ranges.add(new OffsetRange(segment.baseOffset(), segment.endOffset())));
        ranges.sort(Comparator.comparingLong(OffsetRange::startOffset));
        return ranges;
    }

    /** Looks up the file and the extents of every segment, and reads no batch. */
    List<IncompleteSegment> listIncompleteSegments() {
        return storedLog.segments().stream()
                .filter(segment -> !inspectSegment(segment).hasAllFiles())
                .map(segment -> new IncompleteSegment(segment, isFileMissing(segment)))
                .toList();
    }

    /** Reads one block of the first and of the last segment, and of all files only if one of those was deleted. */
    List<DamagedDataException> listLosses(boolean checksExtents) {
        List<DamagedDataException> losses = new ArrayList<>();
        List<Segment> segments = storedLog.segments();
        if (!isLost(segments.getFirst(), checksExtents) && !isLost(segments.getLast(), checksExtents)) {
            return losses;
        }
        for (Segment segment : segments) {
            if (isLost(segment, checksExtents)) {
                losses.add(
                        new DamagedDataException("path=" + segment.getPath(partitionId) + " or an extent was deleted")
                                .locateIn(segment.getOffsetRange(), segment.baseOffset(), segment.endOffset()));
            }
        }
        try {
            StoredProducers producers = new StoredProducers(reader, partitionId, storedLog);
            producers.verifySnapshot(storedLog.startProducers());
            producers.verifySnapshot(storedLog.recentProducers());
        } catch (DamagedDataException e) {
            losses.add(e);
        }
        return losses;
    }

    /** A flush creates a deleted segment again, with a hole where its earlier chunks were. */
    private boolean isLost(Segment segment, boolean checksExtents) {
        SegmentInspector inspector = inspectSegment(segment);
        if (checksExtents && !inspector.hasOuterExtents()) {
            return true;
        }
        try {
            ByteBuffer block = reader.getChunkReader().readRange(segment.getPath(partitionId), 0, Disk.BLOCK_SIZE);
            if (block.limit() == Disk.BLOCK_SIZE && block.getLong(0) != 0) {
                return false;
            }
        } catch (DamagedDataException _) {
            // The read below decides.
        }
        // After a repair the segment can be an intact slice of a file whose start is damaged.
        try {
            inspector.verifyChunks(segment.baseOffset());
            return false;
        } catch (DamagedDataException _) {
            return true;
        }
    }

    /** A failed lookup is no evidence; reads and the scrub classify such errors. */
    private boolean isFileMissing(Segment segment) {
        try {
            return !reader.getDisk().exists(segment.getPath(partitionId));
        } catch (IOException e) {
            return false;
        }
    }

    private SegmentInspector inspectSegment(Segment segment) {
        return new SegmentInspector(reader, partitionId, segment, storedLog.batchEpochs());
    }
}
