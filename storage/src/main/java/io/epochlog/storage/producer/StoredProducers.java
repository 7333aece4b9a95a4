package io.epochlog.storage.producer;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.DamagedDataException;
import io.epochlog.storage.segment.IndexPage;
import io.epochlog.storage.segment.IndexReader;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentIndex;
import io.epochlog.storage.segment.SegmentReader;
import io.epochlog.storage.segment.StoredLog;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Collection;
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
 */
public record StoredProducers(
        SegmentReader reader,
        PartitionId partitionId,
        StoredLog log,
        Consumer<DamagedDataException> recentDamageListener) {
    private static final Logger LOG = LoggerFactory.getLogger(StoredProducers.class);
    private static final int BLOCKS_PER_READ = 256;
    private static final int INDEX_PAGES_PER_RANGE = 16;

    /** Bounds the delay of a checkpoint, to the end of the current segment. */
    private static final int MAX_LARGE_RUNS_PER_FLUSH = 16;

    /** A computation that can start from either snapshot. */
    private interface Query<T, E extends Exception> {
        T computeFrom(ProducerSnapshot snapshot) throws DamagedDataException, E;
    }

    /** The state as of {@code offset}: that of {@code runs}, followed by {@code changes}. */
    private record PendingState(long offset, List<ProducerRun> runs, Map<Long, ProducerEntry> changes) {}

    public StoredProducers(SegmentReader reader, PartitionId partitionId, StoredLog log) {
        this(reader, partitionId, log, _ -> {});
    }

    /** Returns the producer's entry as of the stored end; it is empty for an unknown producer. */
    ProducerEntry findEntry(long producerId) throws DamagedDataException {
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

    /** Returns the highest timestamp in the chunk that holds {@code offset}. */
    public long findMaxTimestampMs(long offset) throws DamagedDataException {
        Segment segment = log.listSegmentsFrom(offset).getFirst();
        IndexReader indexReader = reader.getIndexReader();
        IndexPage page =
                indexReader.listPages(partitionId, segment, offset, offset + 1).getFirst();
        return indexReader.listChunks(partitionId, segment, page, offset, offset + 1).stream()
                .mapToLong(SegmentIndex.Entry::maxTimestampMs)
                .reduce(segment.maxTimestampMs(), Math::min);
    }

    /** Returns the producer's batches in a bounded range that ends at {@code endOffset}, a stored batch's end. */
    IndexedRange listBatchesBefore(long producerId, long endOffset) throws DamagedDataException {
        Segment segment = log.listSegmentsFrom(endOffset - 1).getFirst();
        List<IndexPage> pages = reader.getIndexReader().listPages(partitionId, segment, 0, endOffset);
        IndexPage firstPage = pages.get(Math.max(0, pages.size() - INDEX_PAGES_PER_RANGE));
        long startOffset = Math.max(segment.baseOffset(), firstPage.start().offset());
        IndexedRange.Builder range = new IndexedRange.Builder(producerId, startOffset, endOffset);
        reader.getIndexReader().visitProducerBatches(partitionId, segment, startOffset, endOffset, range);
        return range.buildRange();
    }

    /**
     * Writes the snapshot as of {@code offset}, the end of a segment. If very many producers have changed, the result is as
     * of the end of an earlier segment.
     */
    public ProducerSnapshot advanceSnapshot(long offset, ProducerRunWriter writer)
            throws IOException, DamagedDataException {
        return runQuery(offset, snapshot -> {
            int maxRunCount = writer.getPolicy().allowsSeveralRuns() ? MAX_LARGE_RUNS_PER_FLUSH : Integer.MAX_VALUE;
            PendingState state = collectChanges(snapshot, offset, writer, maxRunCount);
            return ProducerSnapshot.createFrom(
                    state.offset(),
                    writer.addChanges(state.runs(), state.changes().values(), state.offset()));
        });
    }

    /** Writes the state as of {@code offset}, a batch boundary, as one run; {@code overlay} covers any batches past the stored end. */
    ProducerRun exportState(long offset, Collection<ProducerEntry> overlay, ProducerRunWriter writer)
            throws IOException, DamagedDataException {
        return runQuery(offset, snapshot -> {
            PendingState state = collectChanges(snapshot, offset, writer, Integer.MAX_VALUE);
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
    ProducerTable buildTable(int maxSize, ProducerRunPolicy policy) throws DamagedDataException {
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

    private <T, E extends Exception> T runQuery(long offset, Query<T, E> query) throws DamagedDataException, E {
        ProducerSnapshot recent = log.recentProducers();
        if (recent.offset() > log.start().offset() && recent.offset() <= offset) {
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

    /** Moves the changes to a run whenever they fill a large one, and stops after the segment that fills {@code maxRunCount}. */
    private PendingState collectChanges(
            ProducerSnapshot snapshot, long endOffset, ProducerRunWriter writer, int maxRunCount)
            throws IOException, DamagedDataException {
        IndexReader indexReader = reader.getIndexReader();
        List<ProducerRun> runs = snapshot.listRuns();
        Long2ObjectMap<ProducerEntry> changes = new Long2ObjectOpenHashMap<>();
        SegmentIndex.ProducerBatchVisitor visitor = (producerId, epoch, firstSequence, recordCount, baseOffset) ->
                changes.computeIfAbsent(producerId, ProducerEntry::new)
                        .addBatch(epoch, firstSequence, recordCount, baseOffset);
        long offset = snapshot.offset();
        int runCount = 0;
        for (Segment segment : log.listSegmentsFrom(offset)) {
            if (segment.baseOffset() >= endOffset) {
                break;
            }
            if (runCount >= maxRunCount) {
                return new PendingState(offset, runs, changes);
            }
            for (IndexPage page : indexReader.listPages(partitionId, segment, offset, endOffset)) {
                long pageEndOffset = Math.min(page.end().offset(), Math.min(segment.endOffset(), endOffset));
                indexReader.visitProducerBatches(partitionId, segment, offset, pageEndOffset, visitor);
                offset = pageEndOffset;
                if (changes.size() >= writer.getPolicy().getLargeEntryCount()) {
                    runs = writer.addChanges(runs, changes.values(), offset);
                    changes.clear();
                    runCount++;
                }
            }
        }
        return new PendingState(endOffset, runs, changes);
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
