package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.segment.IndexPage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the producer state of a {@link StoredLog} from a snapshot and the producer fields in the segment indexes.
 * Confined to the thread of {@code reader}; every method blocks.
 */
record StoredProducers(SegmentReader reader, PartitionId partitionId, StoredLog log) {
    private static final Logger LOG = LoggerFactory.getLogger(StoredProducers.class);
    private static final int BLOCKS_PER_READ = 256;
    private static final int INDEX_PAGES_PER_RANGE = 16;

    /** A computation that can start from either snapshot. */
    private interface Query<T> {
        T computeFrom(ProducerSnapshot snapshot) throws DamagedDataException;
    }

    /** Returns the producer's entry as of the stored end; it is empty for an unknown producer. */
    ProducerEntry findEntry(long producerId) throws DamagedDataException {
        return runQuery(log.getEndOffset(), snapshot -> {
            ProducerEntry entry = searchSnapshot(snapshot, producerId);
            collectChanges(snapshot, log.getEndOffset(), id -> id == producerId)
                    .values()
                    .forEach(entry::addEntry);
            return entry;
        });
    }

    /** Returns the producer's entry as of the start of the first segment. */
    ProducerEntry findStartEntry(long producerId) throws DamagedDataException {
        return searchSnapshot(log.startProducers(), producerId);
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

    /** Returns the encoded state as of {@code offset}, a batch boundary; {@code overlay} covers any batches past the stored end. */
    ByteBuffer encodeState(long offset, Collection<ProducerEntry> overlay) throws DamagedDataException {
        return runQuery(offset, snapshot -> {
            ProducerBlocks.Builder builder = new ProducerBlocks.Builder();
            visitState(snapshot, offset, overlay, builder::addEntry);
            return builder.buildContent(offset);
        });
    }

    /** Returns a table with at most {@code maxSize} entries as of the stored end, the most recently active ones. */
    ProducerTable buildTable(int maxSize) throws DamagedDataException {
        return runQuery(log.getEndOffset(), snapshot -> {
            ProducerTable.Builder builder = new ProducerTable.Builder();
            visitState(snapshot, log.getEndOffset(), List.of(), builder::addEntry);
            return builder.buildTable(maxSize);
        });
    }

    void verifySnapshot(ProducerSnapshot snapshot) throws DamagedDataException {
        visitState(snapshot, snapshot.offset(), List.of(), entry -> {});
    }

    private <T> T runQuery(long offset, Query<T> query) throws DamagedDataException {
        ProducerSnapshot recent = log.recentProducers();
        if (recent.offset() > log.start().offset() && recent.offset() <= offset) {
            try {
                return query.computeFrom(recent);
            } catch (DamagedDataException e) {
                LOG.warn(
                        "Recomputing the producer state of partition={} from its start: {}",
                        partitionId,
                        e.getMessage());
            }
        }
        return query.computeFrom(log.startProducers());
    }

    /** Visits all entries as of {@code offset} in ascending order. */
    private void visitState(
            ProducerSnapshot snapshot, long offset, Collection<ProducerEntry> overlay, Consumer<ProducerEntry> visitor)
            throws DamagedDataException {
        Map<Long, ProducerEntry> changesById = new TreeMap<>(collectChanges(snapshot, offset, id -> true));
        overlay.forEach(entry -> changesById
                .computeIfAbsent(entry.getProducerId(), ProducerEntry::new)
                .addEntry(entry));
        Deque<ProducerEntry> changes = new ArrayDeque<>(changesById.values());
        ByteBuffer blocks = ByteBuffer.allocate(0);
        for (int index = 0; index < snapshot.blockCount(); index++) {
            if (index % BLOCKS_PER_READ == 0) {
                blocks = readBlocks(snapshot, index, Math.min(BLOCKS_PER_READ, snapshot.blockCount() - index));
            }
            for (ProducerEntry entry : ProducerBlocks.parseBlock(blocks, snapshot.offset(), index)) {
                while (!changes.isEmpty() && changes.getFirst().getProducerId() < entry.getProducerId()) {
                    visitor.accept(changes.removeFirst());
                }
                if (!changes.isEmpty() && changes.getFirst().getProducerId() == entry.getProducerId()) {
                    entry.addEntry(changes.removeFirst());
                }
                visitor.accept(entry);
            }
        }
        changes.forEach(visitor);
    }

    private Map<Long, ProducerEntry> collectChanges(ProducerSnapshot snapshot, long endOffset, LongPredicate selector)
            throws DamagedDataException {
        Map<Long, ProducerEntry> changes = new HashMap<>();
        for (Segment segment : log.listSegmentsFrom(snapshot.offset())) {
            if (segment.baseOffset() >= endOffset) {
                break;
            }
            reader.getIndexReader()
                    .visitProducerBatches(
                            partitionId,
                            segment,
                            snapshot.offset(),
                            endOffset,
                            (producerId, epoch, firstSequence, recordCount, baseOffset) -> {
                                if (selector.test(producerId)) {
                                    changes.computeIfAbsent(producerId, ProducerEntry::new)
                                            .addBatch(epoch, firstSequence, recordCount, baseOffset);
                                }
                            });
        }
        return changes;
    }

    private ProducerEntry searchSnapshot(ProducerSnapshot snapshot, long producerId) throws DamagedDataException {
        int low = 0;
        int high = snapshot.blockCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            List<ProducerEntry> entries =
                    ProducerBlocks.parseBlock(readBlocks(snapshot, middle, 1), snapshot.offset(), middle);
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

    private ByteBuffer readBlocks(ProducerSnapshot snapshot, int firstIndex, int count) throws DamagedDataException {
        int position = firstIndex * ProducerBlocks.BLOCK_BYTES;
        int length = count * ProducerBlocks.BLOCK_BYTES;
        ByteBuffer content = snapshot.content();
        return content != null
                ? content.slice(position, length)
                : FileIo.readRange(
                        reader.getDisk(), snapshot.getPath(partitionId), false, ByteBuffer.allocate(length), position);
    }
}
