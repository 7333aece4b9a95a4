package io.epochlog.storage.reader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.producer.DroppedTimestamps;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.ProducerTable;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.segment.IndexCursor;
import io.epochlog.storage.segment.IndexPage;
import io.epochlog.storage.segment.IndexReader;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentIndex;
import io.epochlog.storage.snapshot.ProducerBlocks;
import io.epochlog.storage.snapshot.ProducerCursor;
import io.epochlog.storage.snapshot.ProducerMergeCursor;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerRunCursor;
import io.epochlog.storage.snapshot.ProducerRunPolicy;
import io.epochlog.storage.snapshot.ProducerRunWriter;
import io.epochlog.storage.snapshot.ProducerSnapshot;
import io.epochlog.storage.snapshot.ProducerTableBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the producer state of a {@link StoredLog} from a snapshot and the producer fields in the segment indexes.
 * Confined to the thread of {@code reader}; every method blocks.
 *
 * @param recentDamageListener gets damage of the recent snapshot that its next renewal may not remove
 * @param evidenceDamageListener gets damage because of which a result can lack digests, or have a higher timestamp bound
 */
public record StoredProducers(
        SegmentReader reader,
        PartitionId partitionId,
        StoredLog log,
        Consumer<DamagedDataException> recentDamageListener,
        Consumer<DamagedDataException> evidenceDamageListener) {
    private static final Logger LOG = LoggerFactory.getLogger(StoredProducers.class);
    private static final int BLOCKS_PER_READ = 256;
    private static final int INDEX_PAGES_PER_RANGE = 16;

    /** Bounds the delay of a checkpoint, to the end of the current segment. */
    private static final int MAX_LARGE_RUNS_PER_FLUSH = 16;

    private static final int MAX_SEGMENTS_PER_SNAPSHOT = 32;

    /** The entries of a run whose digests are read together. */
    private static final int ENTRIES_PER_DIGEST_PASS = 8_192;

    /** A scan of the indexes ends after the segment with which it reaches either count. */
    private record ScanLimit(long producerCount, int segmentCount) {
        static final ScanLimit NONE = new ScanLimit(Long.MAX_VALUE, Integer.MAX_VALUE);
    }

    /** A computation that can start from either snapshot. */
    private interface Query<T, E extends Exception> {
        T computeFrom(ProducerSnapshot snapshot) throws DamagedDataException, E;
    }

    /** The state as of {@code offset}: that of {@code runs}, followed by {@code changes}. */
    private record PendingState(long offset, List<ProducerRun> runs, Map<Long, ProducerEntry> changes) {}

    public StoredProducers(SegmentReader reader, PartitionId partitionId, StoredLog log) {
        this(reader, partitionId, log, _ -> {}, _ -> {});
    }

    public StoredProducers withEvidenceDamageListener(Consumer<DamagedDataException> listener) {
        return new StoredProducers(reader, partitionId, log, recentDamageListener, listener);
    }

    /** Returns the producer's entry as of the stored end; it is empty for an unknown producer. */
    public ProducerEntry findEntry(long producerId) throws DamagedDataException {
        return runQuery(log.getEndOffset(), snapshot -> {
            ProducerEntry entry = searchSnapshot(snapshot, producerId);
            visitBatchesAfter(snapshot, (id, epoch, firstSequence, recordCount, baseOffset) -> {
                if (id == producerId) {
                    entry.addBatch(epoch, firstSequence, recordCount, baseOffset);
                }
            });
            return entry;
        });
    }

    /** Returns the producer's entry as of the start of the first segment. */
    public ProducerEntry findStartEntry(long producerId) throws DamagedDataException {
        return searchSnapshot(log.startProducers(), producerId);
    }

    /** Returns the producer's batches in a bounded range that ends at {@code endOffset}, a stored batch's end. */
    public IndexedRange listBatchesBefore(long producerId, long endOffset) throws DamagedDataException {
        Segment segment = log.listSegmentsFrom(endOffset - 1).getFirst();
        List<IndexPage> pages = reader.getIndexReader().listPages(partitionId, segment, 0, endOffset);
        IndexPage firstPage = pages.get(Math.max(0, pages.size() - INDEX_PAGES_PER_RANGE));
        long startOffset = Math.max(segment.baseOffset(), firstPage.start().offset());
        IndexedRange.Builder range = new IndexedRange.Builder(producerId, startOffset, endOffset);
        reader.getIndexReader().visitProducerBatches(partitionId, segment, startOffset, endOffset, range);
        return range.buildRange();
    }

    /** Returns an upper bound of the timestamps in the chunk of the stored batch at {@code offset}. */
    public long findMaxTimestampMs(long offset) throws DamagedDataException {
        return reader.selectChunks(partitionId, log.listSegmentsFrom(offset).getFirst(), offset, offset + 1, 1)
                .getFirst()
                .maxTimestampMs();
    }

    /** Returns an upper bound of the timestamps in the segments below {@code endOffset}, a stored batch's end. */
    public long findMaxTimestampMsBelow(long endOffset) throws DamagedDataException {
        Segment segment = log.listSegmentsFrom(endOffset - 1).getFirst();
        IndexPage page = reader.getIndexReader()
                .listPages(partitionId, segment, 0, endOffset)
                .getLast();
        long maxTimestampMs = log.segments().stream()
                .takeWhile(earlier -> earlier.endOffset() < endOffset)
                .mapToLong(Segment::maxTimestampMs)
                .reduce(page.start().maxTimestampMs(), Math::max);
        return reader.getIndexReader().listChunks(partitionId, segment, page, 0, endOffset).stream()
                .mapToLong(SegmentIndex.Entry::maxTimestampMs)
                .reduce(maxTimestampMs, Math::max);
    }

    /** Returns an upper bound of the segment's timestamps, if possible without the batches that a truncation removed. */
    public long findTimestampBound(Segment segment) {
        if (!segment.truncated()) {
            return segment.maxTimestampMs();
        }
        long maxTimestampMs = Long.MIN_VALUE;
        try {
            IndexReader index = reader.getIndexReader();
            for (IndexPage page : index.listPages(partitionId, segment, 0, Long.MAX_VALUE)) {
                for (SegmentIndex.Entry chunk : index.listChunks(partitionId, segment, page, 0, Long.MAX_VALUE)) {
                    maxTimestampMs = Math.max(
                            maxTimestampMs,
                            chunk.endOffset() <= segment.endOffset()
                                    ? chunk.maxTimestampMs()
                                    : readMaxTimestampMs(
                                            Math.max(chunk.baseOffset(), segment.baseOffset()), segment.endOffset()));
                }
            }
        } catch (DamagedDataException e) {
            LOG.debug("Using the timestamp bound of a whole file of partition={}: {}", partitionId, e.getMessage());
            evidenceDamageListener.accept(e);
            return segment.maxTimestampMs();
        }
        // A rebuilt index has no bound for a damaged chunk.
        return Math.min(maxTimestampMs, segment.maxTimestampMs());
    }

    private long readMaxTimestampMs(long startOffset, long endOffset) throws DamagedDataException {
        long maxTimestampMs = Long.MIN_VALUE;
        for (long offset = startOffset; offset < endOffset; ) {
            ByteBuffer batches = reader.readBatches(partitionId, log, offset, endOffset, Integer.MAX_VALUE);
            for (int position = batches.position();
                    position < batches.limit();
                    position += BatchHeader.getBatchSize(batches, position)) {
                maxTimestampMs = Math.max(maxTimestampMs, BatchHeader.getOriginalMaxTimestampMs(batches, position));
            }
            offset = BatchHeader.findEndOffset(batches);
        }
        return maxTimestampMs;
    }

    /**
     * Writes the snapshot as of {@code offset}, the end of a segment. After very many producers or segments, the result is as
     * of the end of an earlier segment.
     */
    public ProducerSnapshot advanceSnapshot(long offset, ProducerRunWriter writer)
            throws IOException, DamagedDataException {
        long maxProducerCount =
                (long) MAX_LARGE_RUNS_PER_FLUSH * writer.getPolicy().getLargeEntryCount();
        ProducerSnapshot result =
                runQuery(offset, snapshot -> writeSnapshot(snapshot, offset, writer, maxProducerCount, false));
        // Each checkpoint repeats the ID ranges in the manifest. A small run is cheap to read instead, and this
        // snapshot can
        // be recomputed.
        List<ProducerRun> runs = result.runs().stream()
                .map(run -> writer.getPolicy().isLarge(run)
                                || log.startProducers().listRuns().contains(run)
                        ? run
                        : run.withSingleIdRange())
                .toList();
        return ProducerSnapshot.createFrom(result.offset(), runs);
    }

    /** Like {@link #advanceSnapshot}, for a snapshot that replaces the segments below its offset. */
    public ProducerSnapshot advanceStartSnapshot(long offset, ProducerRunWriter writer, long wallClockMs)
            throws IOException, DamagedDataException {
        ProducerRunPolicy policy = writer.getPolicy();
        // Each producer can cost five reads for its digests.
        int maxProducerCount = policy.settings().producerSnapshotIntervalBatches();
        // The runs of the recent snapshot can become part of the start snapshot, which cannot be recomputed.
        StoredLog source = log.recentProducers().offset() <= offset ? dropRecentSnapshotIfDamaged() : log;
        StoredProducers stored =
                new StoredProducers(reader, partitionId, source, recentDamageListener, evidenceDamageListener);
        ProducerSnapshot result = stored.runDigestQuery(
                offset,
                writer,
                snapshot -> writeSnapshot(snapshot, offset, writer, maxProducerCount, storesDigests(writer)));
        return addDroppedTimestamps(
                policy.allowsSeveralRuns() ? result : result.convertToSingleFile(IndexCursor.START),
                policy.featureVersion(),
                wallClockMs);
    }

    /** Returns {@code snapshot} with the timestamp bounds of the batches below it, unless it has some. */
    public ProducerSnapshot addDroppedTimestamps(ProducerSnapshot snapshot, int featureVersion, long wallClockMs) {
        return snapshot.droppedTimestamps() != null
                ? snapshot
                : snapshot.withDroppedTimestamps(DroppedTimestamps.estimateIfUnknown(
                        log.computeTimestampsBelow(snapshot.offset(), this::findTimestampBound),
                        featureVersion,
                        wallClockMs));
    }

    /** Returns the log, without its recent snapshot if a run is damaged that the start snapshot does not share. */
    public StoredLog dropRecentSnapshotIfDamaged() {
        List<ProducerRun> runs = new ArrayList<>(log.recentProducers().listRuns());
        runs.removeAll(log.startProducers().listRuns());
        try {
            verifyRuns(runs);
            return log;
        } catch (DamagedDataException e) {
            return new StoredLog(
                    log.start(),
                    log.segments(),
                    log.batchEpochs(),
                    log.startProducers(),
                    log.startProducers(),
                    Integer.MAX_VALUE);
        }
    }

    /** Writes the state as of {@code offset}, a batch boundary, as one run; {@code overlay} covers any batches past the stored end. */
    public ProducerRun exportState(long offset, Collection<ProducerEntry> overlay, ProducerRunWriter writer)
            throws IOException, DamagedDataException {
        return runDigestQuery(offset, writer, snapshot -> {
            PendingState state = collectChanges(snapshot, offset, writer, ScanLimit.NONE, storesDigests(writer));
            overlay.forEach(entry -> state.changes()
                    .computeIfAbsent(entry.getProducerId(), ProducerEntry::new)
                    .addEntry(entry));
            return writer.writeTransferableRun(
                    new ProducerMergeCursor(
                            reader.getDisk(),
                            partitionId,
                            state.runs(),
                            state.changes().values()),
                    offset);
        });
    }

    /** Returns a table with at most {@code maxSize} entries as of the stored end, the most recently active ones. */
    public ProducerTable buildTable(int maxSize, ProducerRunPolicy policy) throws DamagedDataException {
        return runQuery(log.getEndOffset(), snapshot -> {
            ProducerTableBuilder builder = new ProducerTableBuilder(maxSize);
            builder.addRuns(reader.getDisk(), partitionId, snapshot.listRuns(), policy);
            visitBatchesAfter(snapshot, (producerId, epoch, firstSequence, recordCount, baseOffset) -> {
                int lastSequence = ProducerEntry.addToSequence(firstSequence, recordCount - 1);
                builder.putState(producerId, ProducerEntry.packState(epoch, lastSequence), baseOffset);
            });
            return builder.buildTable();
        });
    }

    public void verifySnapshot(ProducerSnapshot snapshot) throws DamagedDataException {
        verifyRuns(snapshot.listRuns());
    }

    public void verifyRuns(List<ProducerRun> runs) throws DamagedDataException {
        for (ProducerRun run : runs) {
            for (int index = 0; index < run.blockCount(); index += BLOCKS_PER_READ) {
                run.readVerifiedBlocks(reader.getDisk(), partitionId, index, BLOCKS_PER_READ);
            }
        }
    }

    private ProducerSnapshot writeSnapshot(
            ProducerSnapshot base, long offset, ProducerRunWriter writer, long maxProducerCount, boolean addsDigests)
            throws IOException, DamagedDataException {
        ScanLimit limit = writer.getPolicy().allowsSeveralRuns()
                ? new ScanLimit(maxProducerCount, MAX_SEGMENTS_PER_SNAPSHOT)
                : ScanLimit.NONE;
        PendingState state = collectChanges(base, offset, writer, limit, addsDigests);
        return ProducerSnapshot.createFrom(
                state.offset(), writer.addChanges(state.runs(), state.changes().values(), state.offset()));
    }

    private static boolean storesDigests(ProducerRunWriter writer) {
        return writer.getPolicy().featureVersion() >= FeatureVersion.V3;
    }

    /** The recent snapshot has no digests of its own batches, so it serves only if the other data is damaged. */
    private <T> T runDigestQuery(long offset, ProducerRunWriter writer, Query<T, IOException> query)
            throws DamagedDataException, IOException {
        if (storesDigests(writer) && isRecentSnapshotBefore(offset)) {
            try {
                return query.computeFrom(log.startProducers());
            } catch (DamagedDataException e) {
                LOG.debug("Using the recent producer snapshot of partition={}: {}", partitionId, e.getMessage());
            }
        }
        return runQuery(offset, query);
    }

    private boolean isRecentSnapshotBefore(long offset) {
        return log.recentProducers().offset() > log.start().offset()
                && log.recentProducers().offset() <= offset;
    }

    private <T, E extends Exception> T runQuery(long offset, Query<T, E> query) throws DamagedDataException, E {
        ProducerSnapshot recent = log.recentProducers();
        if (isRecentSnapshotBefore(offset)) {
            try {
                return query.computeFrom(recent);
            } catch (DamagedDataException e) {
                LOG.warn(
                        "Recomputing the producer state of partition={} from its start: {}",
                        partitionId,
                        e.getMessage());
                if (recent.listRuns().size() > 1 && e.getRange() == null) {
                    recentDamageListener.accept(e);
                }
            }
        }
        return query.computeFrom(log.startProducers());
    }

    private void visitBatchesAfter(ProducerSnapshot snapshot, SegmentIndex.ProducerBatchVisitor visitor)
            throws DamagedDataException {
        for (Segment segment : log.listSegmentsFrom(snapshot.offset())) {
            reader.getIndexReader()
                    .visitProducerBatches(partitionId, segment, snapshot.offset(), Long.MAX_VALUE, visitor);
        }
    }

    /** Moves the changes to a run whenever they fill a large one. */
    private PendingState collectChanges(
            ProducerSnapshot snapshot, long endOffset, ProducerRunWriter writer, ScanLimit limit, boolean addsDigests)
            throws IOException, DamagedDataException {
        IndexReader indexReader = reader.getIndexReader();
        Map<Long, ProducerEntry> changes = new HashMap<>();
        SegmentIndex.ProducerBatchVisitor visitor = (producerId, epoch, firstSequence, recordCount, baseOffset) ->
                changes.computeIfAbsent(producerId, ProducerEntry::new)
                        .addBatch(epoch, firstSequence, recordCount, baseOffset);
        Consumer<Collection<ProducerEntry>> digests = addsDigests
                ? new BatchDigestReader(reader, partitionId, log, evidenceDamageListener)::addDigests
                : _ -> {};
        List<ProducerRun> runs = addsDigests ? addDigestsToRecentRuns(snapshot, writer, digests) : snapshot.listRuns();
        long offset = snapshot.offset();
        long writtenCount = 0;
        int segmentCount = 0;
        for (Segment segment : log.listSegmentsFrom(offset)) {
            if (segment.baseOffset() >= endOffset) {
                break;
            }
            if (segmentCount++ == limit.segmentCount() || writtenCount + changes.size() >= limit.producerCount()) {
                digests.accept(changes.values());
                return new PendingState(offset, runs, changes);
            }
            for (IndexPage page : indexReader.listPages(partitionId, segment, offset, endOffset)) {
                long pageEndOffset = Math.min(page.end().offset(), Math.min(segment.endOffset(), endOffset));
                indexReader.visitProducerBatches(partitionId, segment, offset, pageEndOffset, visitor);
                offset = pageEndOffset;
                if (changes.size() >= writer.getPolicy().getLargeEntryCount()) {
                    digests.accept(changes.values());
                    runs = writer.addChanges(runs, changes.values(), offset);
                    writtenCount += changes.size();
                    changes.clear();
                }
            }
        }
        digests.accept(changes.values());
        return new PendingState(endOffset, runs, changes);
    }

    /** Rewrites the runs that the start snapshot does not share, which have no digests of their own batches. */
    private List<ProducerRun> addDigestsToRecentRuns(
            ProducerSnapshot snapshot, ProducerRunWriter writer, Consumer<Collection<ProducerEntry>> digests)
            throws IOException, DamagedDataException {
        List<ProducerRun> runs = new ArrayList<>();
        for (ProducerRun run : snapshot.listRuns()) {
            if (log.startProducers().listRuns().contains(run)) {
                runs.add(run);
                continue;
            }
            ProducerCursor source = new ProducerRunCursor(reader.getDisk(), partitionId, run);
            Deque<ProducerEntry> completedEntries = new ArrayDeque<>();
            ProducerCursor entries = () -> {
                if (completedEntries.isEmpty()) {
                    for (ProducerEntry entry = source.readEntry(); entry != null; ) {
                        completedEntries.add(entry);
                        entry = completedEntries.size() < ENTRIES_PER_DIGEST_PASS ? source.readEntry() : null;
                    }
                    digests.accept(completedEntries);
                }
                return completedEntries.poll();
            };
            runs.add(writer.writeRun(entries, run.offset(), 0));
        }
        return runs;
    }

    private ProducerEntry searchSnapshot(ProducerSnapshot snapshot, long producerId) throws DamagedDataException {
        ProducerEntry entry = new ProducerEntry(producerId);
        for (ProducerRun run : snapshot.listRuns()) {
            if (run.mayContainId(producerId)) {
                entry.addEntry(searchRun(run, producerId));
            }
        }
        return entry;
    }

    private ProducerEntry searchRun(ProducerRun run, long producerId) throws DamagedDataException {
        int low = 0;
        int high = run.blockCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            List<ProducerEntry> entries = ProducerBlocks.parseBlock(
                    run.readBlocks(reader.getDisk(), partitionId, middle, 1), run.offset(), middle);
            if (producerId < entries.getFirst().getProducerId()) {
                high = middle;
            } else if (producerId > entries.getLast().getProducerId()) {
                low = middle + 1;
            } else {
                return entries.stream()
                        .filter(entry -> entry.getProducerId() == producerId)
                        .findFirst()
                        .orElseGet(() -> new ProducerEntry(producerId));
            }
        }
        return new ProducerEntry(producerId);
    }
}
