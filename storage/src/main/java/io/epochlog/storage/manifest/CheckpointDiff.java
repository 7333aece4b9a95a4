package io.epochlog.storage.manifest;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.epoch.EpochList;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.ReleasedSegment;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Computes the manifest entry that turns one checkpoint into the next. {@link ManifestState} is its inverse. */
final class CheckpointDiff {
    /** Keeps frames small, because damage to the same frame of both copies loses the manifest. */
    private static final int MAX_SEGMENTS_PER_RECORD = 256;

    private CheckpointDiff() {}

    /** Passes the entry's records to {@code output}. Without {@code previous}, the entry is a snapshot. */
    @SuppressWarnings("ReferenceEquality")
    static void emitRecords(@Nullable Checkpoint previous, Checkpoint next, Consumer<ManifestRecord> output) {
        Map<PartitionId, LogImage> previousLogs = new LinkedHashMap<>();
        Set<String> previousReleasedPaths = new LinkedHashSet<>();
        if (previous != null) {
            previous.logs().forEach(image -> previousLogs.put(image.partitionId(), image));
            previous.releasedSegments().forEach(segment -> previousReleasedPaths.add(segment.getPath()));
        }
        for (LogImage image : next.logs()) {
            LogImage previousImage = previousLogs.remove(image.partitionId());
            if (image != previousImage) {
                emitLogRecords(previousImage, image, output);
            }
        }
        previousLogs.keySet().forEach(partitionId -> output.accept(new ManifestRecord.RemoveLog(partitionId)));
        for (ReleasedSegment segment : next.releasedSegments()) {
            if (!previousReleasedPaths.remove(segment.getPath())) {
                output.accept(new ManifestRecord.PutReleasedSegment(segment));
            }
        }
        previousReleasedPaths.forEach(path -> output.accept(new ManifestRecord.RemoveReleasedSegment(path)));
        output.accept(new ManifestRecord.Commit(next.withLogs(List.of(), List.of())));
    }

    private static ManifestRecord computeEpochChange(EpochList previous, LogImage next) {
        EpochList history = EpochList.copyOf(next.history());
        int firstEpoch = history.isEmpty() ? 0 : history.getFirst().epoch();
        int droppedCount = previous.countPrefix(entry -> entry.epoch() < firstEpoch);
        int keptCount = previous.subList(droppedCount, previous.size()).countCommonPrefix(history);
        return new ManifestRecord.ChangeEpochs(
                next.partitionId(),
                droppedCount,
                keptCount,
                history.subList(keptCount, history.size()).encodeEntries(),
                next.storedLog().batchEpochs());
    }

    private static void emitLogRecords(@Nullable LogImage previous, LogImage next, Consumer<ManifestRecord> output) {
        PartitionId partitionId = next.partitionId();
        StoredLog log = next.storedLog();
        output.accept(new ManifestRecord.PutLog(next.withContent(List.of(), log.withSegments(List.of(), List.of()))));
        if (previous == null
                || !previous.history().equals(next.history())
                || !previous.storedLog().batchEpochs().equals(log.batchEpochs())) {
            output.accept(computeEpochChange(
                    previous == null ? EpochList.EMPTY : EpochList.copyOf(previous.history()), next));
        }
        SegmentList segments = log.getSegmentList();
        SegmentList previousSegments = previous == null
                ? SegmentList.copyOf(List.of())
                : previous.storedLog().getSegmentList();
        List<Long> removedOffsets = new ArrayList<>();
        for (Segment segment : previousSegments.listSegmentsNotIn(segments)) {
            if (segments.findByBaseOffset(segment.baseOffset()) == null) {
                removedOffsets.add(segment.baseOffset());
            }
        }
        splitList(removedOffsets, part -> output.accept(new ManifestRecord.RemoveSegments(partitionId, part)));
        splitList(
                segments.listSegmentsNotIn(previousSegments),
                part -> output.accept(new ManifestRecord.PutSegments(partitionId, part)));
    }

    private static <T> void splitList(List<T> elements, Consumer<List<T>> output) {
        for (int index = 0; index < elements.size(); index += MAX_SEGMENTS_PER_RECORD) {
            output.accept(elements.subList(index, Math.min(elements.size(), index + MAX_SEGMENTS_PER_RECORD)));
        }
    }
}
