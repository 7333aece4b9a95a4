package io.epochlog.storage.checkpoint;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.ReleasedSegment;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentList;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The files that one checkpoint removes from the logs. The evidence for their deletion is that the previous checkpoint
 * named them or this one wrote them, and that this one, once durable, does not name them.
 */
final class ObsoleteFiles {
    private final List<ReleasedSegment> segments = new ArrayList<>();
    private final Set<String> snapshotPaths = new LinkedHashSet<>();
    private final List<String> directories = new ArrayList<>();

    List<ReleasedSegment> getSegments() {
        return segments;
    }

    Set<String> getSnapshotPaths() {
        return snapshotPaths;
    }

    /** Returns the directories of deleted logs. A new log of the same partition may already use one. */
    List<String> getDirectories() {
        return directories;
    }

    /** Adds a file from {@link ProducerFiles} unless its log, which is null if it was deleted, names it. */
    void addOfferedFile(String path, @Nullable LogImage image) {
        if (image == null
                || !image.storedLog().listSnapshotPaths(image.partitionId()).contains(path)) {
            snapshotPaths.add(path);
        }
    }

    void addDeletedLog(LogImage image) {
        addChangedLog(
                image, List.of(), List.of(), image.withContent(List.of(), StoredLog.createFrom(LogSnapshot.EMPTY)));
        directories.add(DataDirectory.getPartitionDirectory(image.partitionId()));
    }

    /** {@code droppedSegments} left the log during the flush, which may have created or extended them first. It may also have replaced a snapshot that it wrote. */
    void addChangedLog(
            @Nullable LogImage previous,
            List<Segment> droppedSegments,
            List<String> writtenSnapshotPaths,
            LogImage next) {
        if (previous != null
                && droppedSegments.isEmpty()
                && writtenSnapshotPaths.isEmpty()
                && next.storedLog().hasSameFilesAs(previous.storedLog())) {
            return;
        }
        PartitionId partitionId = next.partitionId();

        SegmentList keptSegments = next.storedLog().getSegmentList();
        Map<Long, Segment> candidates = new LinkedHashMap<>();
        List<Segment> changedSegments = keptSegments;
        if (previous != null) {
            SegmentList previousSegments = previous.storedLog().getSegmentList();
            previousSegments
                    .listSegmentsNotIn(keptSegments)
                    .forEach(segment -> candidates.put(segment.fileId(), segment));
            changedSegments = keptSegments.listSegmentsNotIn(previousSegments);
            snapshotPaths.addAll(previous.storedLog().listSnapshotPaths(partitionId));
        }
        snapshotPaths.addAll(writtenSnapshotPaths);
        next.storedLog().listSnapshotPaths(partitionId).forEach(snapshotPaths::remove);
        droppedSegments.forEach(segment -> candidates.put(segment.fileId(), segment));
        // Only a slice, which counts as truncated, can share its file with an unchanged segment.
        boolean hasSlice = candidates.values().stream().anyMatch(Segment::truncated);
        (hasSlice ? keptSegments : changedSegments).forEach(segment -> candidates.remove(segment.fileId()));
        candidates.values().stream()
                .filter(segment -> !segment.isMissing())
                .forEach(segment -> segments.add(new ReleasedSegment(partitionId, segment)));
    }
}
