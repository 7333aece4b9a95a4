package io.epochlog.storage.reader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.common.Search;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.producer.DroppedTimestamps;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentList;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a log that is in files, committed or not. Immutable, so any thread can read through it while the log
 * changes. Truncation changes only this description and never a file.
 *
 * @param start the start of the first segment
 * @param segments consecutive, none empty
 * @param batchEpochs the latest changes of the leader epoch in the stored batch headers, for {@link HistoryRepair}
 * @param startProducers the producer state as of {@code start}, which cannot be recomputed
 * @param recentProducers the producer state as of a later offset or the same, which only saves work
 * @param recentBatchCount approximately the number of batches after {@code recentProducers}
 */
public record StoredLog(
        RetentionMark start,
        List<Segment> segments,
        List<EpochEntry> batchEpochs,
        ProducerSnapshot startProducers,
        ProducerSnapshot recentProducers,
        long recentBatchCount) {
    public StoredLog {
        segments = SegmentList.copyOf(segments);
    }

    public static StoredLog createFrom(LogSnapshot snapshot) {
        ProducerSnapshot producers = snapshot.toProducerSnapshot();
        return new StoredLog(new RetentionMark(snapshot.offset(), 0, 0), List.of(), List.of(), producers, producers, 0);
    }

    public SegmentList getSegmentList() {
        return (SegmentList) segments;
    }

    public StoredLog withSegments(List<Segment> newSegments, List<EpochEntry> newBatchEpochs) {
        return new StoredLog(start, newSegments, newBatchEpochs, startProducers, recentProducers, recentBatchCount);
    }

    public RetentionMark getEnd() {
        return segments.isEmpty() ? start : segments.getLast().marks().getLast();
    }

    public long getEndOffset() {
        return getEnd().offset();
    }

    public boolean hasProducerState() {
        return !segments.isEmpty() || !startProducers.listRuns().isEmpty();
    }

    /** Returns the bounds that apply once the segments that start below {@code offset} are dropped, or null if unknown. */
    public @Nullable DroppedTimestamps computeTimestampsBelow(long offset) {
        return computeTimestampsBelow(offset, Segment::maxTimestampMs);
    }

    public @Nullable DroppedTimestamps computeTimestampsBelow(long offset, ToLongFunction<Segment> timestampBound) {
        DroppedTimestamps timestamps = startProducers.droppedTimestamps() != null
                ? startProducers.droppedTimestamps()
                : deriveDroppedTimestamps();
        long maxTimestampMs = segments.stream()
                .takeWhile(segment -> segment.baseOffset() < offset)
                .mapToLong(timestampBound)
                .reduce(Long.MIN_VALUE, Math::max);
        // A missing segment has no bound.
        return timestamps == null || maxTimestampMs == Long.MAX_VALUE ? null : timestamps.addTimestamp(maxTimestampMs);
    }

    public boolean hasLostProducers() {
        DroppedTimestamps timestamps = startProducers.droppedTimestamps();
        return timestamps != null && timestamps.lostProducersExpiryMs() > 0;
    }

    /** Returns the bounds if lost producer entries can still have retries. */
    public @Nullable DroppedTimestamps findProducerLoss(EventLoop loop) {
        DroppedTimestamps timestamps = startProducers.droppedTimestamps();
        return timestamps != null && hasLostProducers() && loop.getWallClockMs() < timestamps.lostProducersExpiryMs()
                ? timestamps
                : null;
    }

    /** Feature versions below 3 store no bounds, so the limit that Produce applies to timestamps replaces them. */
    private @Nullable DroppedTimestamps deriveDroppedTimestamps() {
        if (start.offset() == 0) {
            return DroppedTimestamps.NONE;
        }
        long appendTimeMs = findMaxDroppedAppendTimeMs();
        return appendTimeMs > 0 ? DroppedTimestamps.deriveFromAppendTime(appendTimeMs) : null;
    }

    /** Returns an upper bound of the append times below {@code start}, or 0 if there is none. */
    public long findMaxDroppedAppendTimeMs() {
        // A log that was rebuilt from a snapshot has no time for its start.
        RetentionMark mark = start.appendTimeMs() > 0 || segments.isEmpty()
                ? start
                : segments.getFirst().marks().getFirst();
        return mark.appendTimeMs();
    }

    /** Returns true only if this log differs from {@code previous} by at most further chunks in its last segment's file. */
    @SuppressWarnings("ReferenceEquality")
    public boolean hasSameFilesAs(StoredLog previous) {
        return startProducers == previous.startProducers
                && recentProducers == previous.recentProducers
                && getSegmentList().hasSameFilesAs(previous.getSegmentList());
    }

    /** Returns the segments that end after {@code offset}. */
    public List<Segment> listSegmentsFrom(long offset) {
        int firstIndex =
                Search.countPrefix(segments.size(), index -> segments.get(index).endOffset() <= offset);
        return segments.subList(firstIndex, segments.size());
    }

    /** Returns the last mark of the prefix that satisfies {@code condition}, or the start. */
    public RetentionMark findLastMark(Predicate<RetentionMark> condition) {
        int count = Search.countPrefix(
                segments.size(),
                index -> condition.test(segments.get(index).marks().getFirst()));
        if (count == 0) {
            return start;
        }
        List<RetentionMark> marks = segments.get(count - 1).marks();
        return marks.get(Search.countPrefix(marks.size(), index -> condition.test(marks.get(index))) - 1);
    }

    /**
     * Returns the last mark up to {@code offset} whose size is no estimate, or the start. A replacement of a range takes its sizes from
     * the next mark, so they can be too high. Its file is newer than that of a later segment.
     */
    public RetentionMark findLastExactMark(long offset) {
        long minLaterFileId = Long.MAX_VALUE;
        boolean endEstimated = false;
        for (Segment segment : segments.reversed()) {
            boolean replaced = segment.isMissing() || segment.fileId() > minLaterFileId;
            endEstimated |= segment.fileId() == minLaterFileId;
            for (RetentionMark mark : segment.marks().reversed()) {
                if (!replaced && mark.offset() <= offset && !(endEstimated && mark.offset() == segment.endOffset())) {
                    return mark;
                }
            }
            endEstimated = replaced;
            minLaterFileId = replaced ? minLaterFileId : segment.fileId();
        }
        return start;
    }

    /** Returns upper bounds of the stamps from {@code offset} to {@code endOffset}, a range within one segment. */
    public List<AppendTime> listAppendTimes(long offset, long endOffset) {
        List<AppendTime> runs = new ArrayList<>();
        for (RetentionMark mark : listSegmentsFrom(offset).getFirst().marks()) {
            if (mark.offset() > offset && (runs.isEmpty() || runs.getLast().endOffset() < endOffset)) {
                runs.add(new AppendTime(Math.min(mark.offset(), endOffset), mark.appendTimeMs()));
            }
        }
        return runs;
    }

    /** Adds {@code deltaBytes} to the marks up to {@code endOffset}, a segment boundary. */
    public StoredLog shiftSizes(long endOffset, long deltaBytes) {
        UnaryOperator<RetentionMark> shift =
                mark -> new RetentionMark(mark.offset(), mark.cumulativeBytes() + deltaBytes, mark.appendTimeMs());
        List<Segment> shifted = segments.stream()
                .map(segment -> segment.endOffset() > endOffset
                        ? segment
                        : segment.withMarks(segment.marks().stream().map(shift).toList()))
                .toList();
        return new StoredLog(
                shift.apply(start), shifted, batchEpochs, startProducers, recentProducers, recentBatchCount);
    }

    public StoredLog truncateTo(RetentionMark end) {
        if (end.offset() >= getEndOffset()) {
            return this;
        }
        SegmentList keptSegments = getSegmentList()
                .subList(
                        0,
                        Search.countPrefix(
                                segments.size(), index -> segments.get(index).baseOffset() < end.offset()));
        if (!keptSegments.isEmpty() && keptSegments.getLast().endOffset() > end.offset()) {
            keptSegments =
                    keptSegments.replaceLastSegment(keptSegments.getLast().truncateTo(end));
        }
        if (findLastMark(mark -> mark.offset() <= end.offset()).cumulativeBytes() > end.cumulativeBytes()) {
            keptSegments = SegmentList.copyOf(keptSegments.stream()
                    .map(segment -> limitSizes(segment, end.cumulativeBytes()))
                    .toList());
        }
        List<EpochEntry> keptEpochs = batchEpochs.stream()
                .filter(entry -> entry.startOffset() < end.offset())
                .toList();
        return recentProducers.offset() <= end.offset()
                ? new StoredLog(start, keptSegments, keptEpochs, startProducers, recentProducers, recentBatchCount)
                : new StoredLog(start, keptSegments, keptEpochs, startProducers, startProducers, Integer.MAX_VALUE);
    }

    private static Segment limitSizes(Segment segment, long maxBytes) {
        return segment.withMarks(segment.marks().stream()
                .map(mark -> new RetentionMark(
                        mark.offset(), Math.min(mark.cumulativeBytes(), maxBytes), mark.appendTimeMs()))
                .toList());
    }

    public StoredLog replaceProducerRuns(List<ProducerRun> inputs, ProducerRun merged) {
        return new StoredLog(
                start,
                segments,
                batchEpochs,
                startProducers.replaceRuns(inputs, merged),
                recentProducers.replaceRuns(inputs, merged),
                recentBatchCount);
    }

    /** Returns the runs of both snapshots that are in files. */
    public List<ProducerRun> listProducerFiles() {
        return Stream.concat(startProducers.listRuns().stream(), recentProducers.listRuns().stream())
                .filter(run -> run.content() == null)
                .distinct()
                .toList();
    }

    public List<String> listSnapshotPaths(PartitionId partitionId) {
        return listProducerFiles().stream().map(run -> run.getPath(partitionId)).toList();
    }
}
