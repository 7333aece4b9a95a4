package io.epochlog.storage.scrub;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.SegmentInspector;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.snapshot.ProducerRun;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One check that a log's files hold what the manifest lists. It has one read in progress. Confined to the state thread. */
final class LogFileCheck {
    private static final Logger LOG = LoggerFactory.getLogger(LogFileCheck.class);

    /** Well below the limit on a log's marks. The rest of the log then becomes one mark, which its repair verifies. */
    private static final int MAX_FINDING_COUNT = 256;

    /** Bounds the lookups before a replica joins its ISR. {@link MissingSegmentSearch} covers the older segments. */
    private static final int RECENT_SEGMENT_COUNT = 16;

    private final StoreContext context;
    private final StoreJournal journal;
    private final LogState log;
    private final PartitionId partitionId;
    private final long endOffset;
    private final Runnable onComplete;
    private int findingCount;

    LogFileCheck(StoreContext context, StoreJournal journal, LogState log, Runnable onComplete) {
        this.context = context;
        this.journal = journal;
        this.log = log;
        this.onComplete = onComplete;
        partitionId = log.getPartitionId();
        endOffset = log.getStoredLog().getEndOffset();
    }

    /** Reads what the last checkpoints wrote, which files that were copied before the manifest lack. Reports no damage. */
    void checkNewestFiles(Runnable onFailure) {
        StoredLog storedLog = log.getStoredLog();
        context.readInBackground(
                partitionId,
                ReadPriority.CONSUMER,
                reader -> verifyNewestFiles(reader, storedLog),
                _ -> onComplete.run(),
                _ -> failCheck(onFailure),
                null);
    }

    /** Passes on the segments that another program may have changed after {@code manifestTimeMs}. */
    void findChangedSegments(long manifestTimeMs, Consumer<List<Segment>> callback) {
        StoredLog storedLog = log.getStoredLog();
        Consumer<List<Segment>> completion = callback.andThen(_ -> onComplete.run());
        context.readInBackground(
                partitionId,
                ReadPriority.CONSUMER,
                reader -> listChangedSegments(reader, storedLog, manifestTimeMs),
                completion,
                _ -> completion.accept(storedLog.segments()),
                null);
    }

    /** Reads all segments, extents and producer files, and reports their damage. */
    void checkAllFiles() {
        verifyChunks(0);
    }

    private StoredLog verifyNewestFiles(SegmentReader reader, StoredLog storedLog) throws DamagedDataException {
        List<Segment> segments = storedLog.segments().reversed();
        Set<Segment> newestSegments = new LinkedHashSet<>();
        segments.stream().findFirst().ifPresent(newestSegments::add);
        segments.stream().filter(Segment::hasExtents).findFirst().ifPresent(newestSegments::add);
        // A repair writes new files inside the log.
        segments.stream().max(Comparator.comparingLong(Segment::fileId)).ifPresent(newestSegments::add);
        Set<Segment> recentSegments = new LinkedHashSet<>(newestSegments);
        segments.stream().limit(RECENT_SEGMENT_COUNT).forEach(recentSegments::add);
        for (Segment segment : recentSegments) {
            SegmentInspector inspector = new SegmentInspector(reader, partitionId, segment, storedLog.batchEpochs());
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

    private List<Segment> listChangedSegments(SegmentReader reader, StoredLog storedLog, long manifestTimeMs)
            throws DamagedDataException {
        List<Segment> segments = new ArrayList<>();
        for (Segment segment : storedLog.segments()) {
            if (new SegmentInspector(reader, partitionId, segment, storedLog.batchEpochs())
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

    /** Reads {@code segments} and the log's batches in {@code extentIds}, up to the first damage, which it does not report. */
    void checkChangedFiles(List<Segment> segments, NavigableSet<Long> extentIds, Runnable onFailure) {
        if (log.isDeleted() || (segments.isEmpty() && extentIds.isEmpty())) {
            onComplete.run();
            return;
        }
        StoredLog storedLog = log.getStoredLog();
        context.readInBackground(
                partitionId,
                ReadPriority.REBUILD,
                reader -> listChangedRanges(reader, storedLog, segments, extentIds),
                ranges -> checkRanges(ranges, 0, onFailure),
                _ -> failCheck(onFailure),
                null);
    }

    /** The result is sorted by start offset, and its ranges can overlap. */
    private Deque<OffsetRange> listChangedRanges(
            SegmentReader reader, StoredLog storedLog, List<Segment> segments, NavigableSet<Long> extentIds)
            throws DamagedDataException {
        List<OffsetRange> ranges = new ArrayList<>();
        for (Segment segment : storedLog.segments()) {
            OffsetRange range = new SegmentInspector(reader, partitionId, segment, storedLog.batchEpochs())
                    .findRangeInExtents(extentIds);
            if (range != null) {
                ranges.add(range);
            }
        }
        if (!ranges.isEmpty()) {
            LOG.info("Verifying rangeCount={} of partition={} in changed extents", ranges.size(), partitionId);
        }
        segments.forEach(segment -> ranges.add(new OffsetRange(segment.baseOffset(), segment.endOffset())));
        ranges.sort(Comparator.comparingLong(OffsetRange::startOffset));
        return new ArrayDeque<>(ranges);
    }

    private void failCheck(Runnable onFailure) {
        onFailure.run();
        onComplete.run();
    }

    private void checkRanges(Deque<OffsetRange> ranges, long minOffset, Runnable onFailure) {
        StoredLog storedLog = log.getStoredLog();
        long startOffset = Math.max(minOffset, storedLog.start().offset());
        while (!ranges.isEmpty() && ranges.getFirst().endOffset() <= startOffset) {
            ranges.removeFirst();
        }
        long offset = ranges.isEmpty()
                ? Long.MAX_VALUE
                : Math.max(startOffset, ranges.getFirst().startOffset());
        if (log.isDeleted() || offset >= storedLog.getEndOffset()) {
            onComplete.run();
            return;
        }
        Segment segment = storedLog.listSegmentsFrom(offset).getFirst();
        context.readInBackground(
                partitionId,
                ReadPriority.REBUILD,
                reader -> new SegmentInspector(reader, partitionId, segment, storedLog.batchEpochs())
                        .verifyChunks(offset),
                intact -> checkRanges(ranges, intact.endOffset(), onFailure),
                _ -> failCheck(onFailure),
                null);
    }

    private void verifyChunks(long minOffset) {
        StoredLog storedLog = log.getStoredLog();
        long offset = Math.max(minOffset, storedLog.start().offset());
        if (log.isDeleted() || offset >= Math.min(endOffset, storedLog.getEndOffset())) {
            new ProducerFileCheck(context, journal, log, ReadPriority.REBUILD, onComplete, null).verifyFiles();
            return;
        }
        List<Segment> segments = storedLog.listSegmentsFrom(offset);
        if (findingCount == MAX_FINDING_COUNT) {
            segments.forEach(segment -> journal.reportDamage(
                    log,
                    new DamagedDataException("path=" + segment.getPath(partitionId) + " follows findingCount="
                                    + findingCount + " damaged ranges")
                            .locateIn(segment.getOffsetRange(), offset, Long.MAX_VALUE)));
            verifyChunks(endOffset);
            return;
        }
        long generation = log.getGeneration();
        context.readInBackground(
                partitionId,
                ReadPriority.REBUILD,
                reader -> new SegmentInspector(reader, partitionId, segments.getFirst(), storedLog.batchEpochs())
                        .verifyChunks(offset),
                intact -> verifyChunks(intact.endOffset()),
                damage -> {
                    if (generation != log.getGeneration()) {
                        verifyChunks(offset);
                        return;
                    }
                    findingCount++;
                    journal.reportDamage(log, damage);
                    verifyChunks(Objects.requireNonNull(damage.getRange()).endOffset());
                },
                null);
    }
}
