package io.epochlog.storage.checkpoint;

import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Replaces offset ranges of a {@link StoredLog} by new segments, which refer to no extent. The segments around a range become
 * slices of their unchanged files, so the cost is that of the range. Nothing takes effect until a checkpoint names the
 * resulting segments. Confined to one writer thread; blocks.
 */
public final class RangeReplacer {
    private final SegmentWriter writer;
    private final Consumer<Segment> removalListener;

    /** Writes all batches of a source to new segments. */
    public interface SegmentWriter {
        List<Segment> writeSegments(SegmentAppender.Source source, boolean confirmed) throws IOException;
    }

    /** {@code removalListener} gets each segment that leaves the list, also if a slice of it stays. */
    public RangeReplacer(SegmentWriter writer, Consumer<Segment> removalListener) {
        this.writer = writer;
        this.removalListener = removalListener;
    }

    /** Ignores the batches that retention has deleted since they were fetched. */
    StoredLog replaceRange(StoredLog log, LogReplacement.Range range) throws IOException {
        long startOffset = Math.max(range.offsets().startOffset(), log.start().offset());
        long endOffset = range.offsets().endOffset();
        if (startOffset >= endOffset) {
            return log;
        }
        List<BatchCopy> batches = range.batches().stream()
                .filter(batch -> batch.getBaseOffset() >= startOffset)
                .toList();
        ByteBuffer bytes =
                FileIo.concatenateBuffers(batches.stream().map(BatchCopy::bytes).toList());
        RetentionMark end = estimateMark(log, endOffset);
        RetentionMark start = clampMark(
                log,
                new RetentionMark(
                        startOffset,
                        end.cumulativeBytes() - bytes.remaining(),
                        batches.isEmpty()
                                ? end.appendTimeMs()
                                : batches.getFirst().appendTimeMs()));
        List<Segment> newSegments = new ArrayList<>();
        if (batches.isEmpty()) {
            // P4: retention can drop the segment before its repair. Without a bound, every new producer epoch would
            // then conflict.
            long maxTimestampMs = log.listSegmentsFrom(startOffset).stream()
                    .takeWhile(segment -> segment.baseOffset() < endOffset)
                    .mapToLong(Segment::maxTimestampMs)
                    .max()
                    .orElseThrow();
            newSegments.add(Segment.createMissing(startOffset, end, maxTimestampMs));
        } else {
            List<AppendTime> appendTimes = batches.stream()
                    .map(batch -> new AppendTime(batch.getEndOffset(), batch.appendTimeMs()))
                    .toList();
            RetentionMark sourceStart = new RetentionMark(startOffset, start.cumulativeBytes(), Long.MIN_VALUE);
            for (Segment segment : writer.writeSegments(
                    SegmentAppender.Source.createFrom(sourceStart, bytes, appendTimes), range.confirmed())) {
                newSegments.add(segment.withMarks(segment.marks().stream()
                        .map(mark -> clampMark(log, mark))
                        .toList()));
            }
        }
        return replaceSegments(splitSegment(splitSegment(log, end), start), newSegments);
    }

    /** Later sizes continue from the end of the range, so the saved bytes are added to all earlier marks. */
    StoredLog applyRewrite(StoredLog log, LogReplacement.Rewrite rewrite) {
        long startOffset =
                Math.max(rewrite.segments().getFirst().baseOffset(), log.start().offset());
        Map<Boolean, List<Segment>> segmentsByExpiry = rewrite.segments().stream()
                .collect(Collectors.partitioningBy(segment -> segment.endOffset() <= startOffset));
        segmentsByExpiry.getOrDefault(true, List.of()).forEach(removalListener);
        RetentionMark newEnd = rewrite.getEnd();
        if (startOffset >= newEnd.offset()) {
            return log;
        }
        RetentionMark start = clampMark(log, new RetentionMark(startOffset, Long.MIN_VALUE, Long.MIN_VALUE));
        RetentionMark end =
                clampMark(log, new RetentionMark(newEnd.offset(), rewrite.maxEndBytes(), newEnd.appendTimeMs()));
        long startBytes = end.cumulativeBytes() - rewrite.getSizeBytes();
        List<Segment> newSegments = new ArrayList<>();
        for (Segment segment : segmentsByExpiry.getOrDefault(false, List.of())) {
            List<RetentionMark> marks = segment.marks().stream()
                    .map(mark -> new RetentionMark(
                            mark.offset(),
                            startBytes + mark.cumulativeBytes(),
                            Math.max(start.appendTimeMs(), Math.min(mark.appendTimeMs(), end.appendTimeMs()))))
                    .toList();
            newSegments.add(
                    segment.withMarks(marks).slice(Math.max(startOffset, segment.baseOffset()), marks.getLast()));
        }
        StoredLog split = splitSegment(splitSegment(log, end), start);
        return replaceSegments(split.shiftSizes(startOffset, startBytes - start.cumulativeBytes()), newSegments);
    }

    /** Requires that {@code newSegments} begin and end at segment boundaries of {@code split}. */
    private StoredLog replaceSegments(StoredLog split, List<Segment> newSegments) {
        long startOffset = newSegments.getFirst().baseOffset();
        long endOffset = newSegments.getLast().endOffset();
        List<Segment> segments = new ArrayList<>(split.segments());
        List<Segment> replaced =
                segments.subList(countSegmentsBelow(split, startOffset), countSegmentsBelow(split, endOffset));
        replaced.forEach(removalListener);
        replaced.clear();
        replaced.addAll(newSegments);
        return split.withSegments(segments, split.batchEpochs());
    }

    /** Makes {@code offset}, a batch boundary of the log, a segment boundary. */
    public StoredLog splitAt(StoredLog log, long offset) {
        return splitSegment(log, estimateMark(log, offset));
    }

    private StoredLog splitSegment(StoredLog log, RetentionMark boundary) {
        int index = countSegmentsBelow(log, boundary.offset());
        if (index == log.segments().size() || log.segments().get(index).baseOffset() == boundary.offset()) {
            return log;
        }
        List<Segment> segments = new ArrayList<>(log.segments());
        Segment segment = segments.get(index);
        segments.set(index, segment.slice(boundary.offset(), segment.marks().getLast()));
        segments.add(index, segment.truncateTo(boundary));
        removalListener.accept(segment);
        return log.withSegments(segments, log.batchEpochs());
    }

    private static int countSegmentsBelow(StoredLog log, long offset) {
        return log.segments().size() - log.listSegmentsFrom(offset).size();
    }

    /** Returns a mark with the size and time of the next one. Both can only delay retention. */
    private static RetentionMark estimateMark(StoredLog log, long offset) {
        return clampMark(log, new RetentionMark(offset, Long.MAX_VALUE, Long.MAX_VALUE));
    }

    /** Limits a new mark by the log's marks around it, so that all marks stay ascending. */
    private static RetentionMark clampMark(StoredLog log, RetentionMark mark) {
        RetentionMark floor = log.findLastMark(candidate -> candidate.offset() <= mark.offset());
        RetentionMark ceiling = floor.offset() == mark.offset()
                ? floor
                : log.listSegmentsFrom(mark.offset()).getFirst().marks().stream()
                        .filter(candidate -> candidate.offset() > mark.offset())
                        .findFirst()
                        .orElseThrow();
        return new RetentionMark(
                mark.offset(),
                Math.max(floor.cumulativeBytes(), Math.min(mark.cumulativeBytes(), ceiling.cumulativeBytes())),
                Math.max(floor.appendTimeMs(), Math.min(mark.appendTimeMs(), ceiling.appendTimeMs())));
    }
}
