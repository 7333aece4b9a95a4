package io.epochlog.storage.reader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.producer.BatchDigest;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.RecordDigests;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a {@link BatchDigest} to the batches of producer entries before their segments are dropped. It reads only the chunks
 * that hold such a batch, each once. Confined to the thread of {@code reader}; blocks.
 */
public final class BatchDigestReader {
    private static final Logger LOG = LoggerFactory.getLogger(BatchDigestReader.class);

    /** A salvage reads its chunk block by block and searches it for a flipped bit. */
    private static final int MAX_SALVAGE_COUNT = 32;

    private static final int MAX_READ_BYTES = 1 << 20;

    private final SegmentReader reader;
    private final PartitionId partitionId;
    private final StoredLog log;
    private final Consumer<DamagedDataException> damageListener;
    private int salvageCount;

    public BatchDigestReader(
            SegmentReader reader,
            PartitionId partitionId,
            StoredLog log,
            Consumer<DamagedDataException> damageListener) {
        this.damageListener = damageListener;
        this.reader = reader;
        this.partitionId = partitionId;
        this.log = log;
    }

    /** Salvages prefer each producer's last batch, and the producers that have been idle longest. */
    void addDigests(Collection<ProducerEntry> entries) {
        NavigableMap<Long, ProducerEntry> entriesByOffset = new TreeMap<>();
        entries.forEach(entry -> entry.listBatches().forEach(batch -> entriesByOffset.put(batch.baseOffset(), entry)));
        NavigableMap<Long, ProducerEntry> unreadEntries =
                entriesByOffset.tailMap(log.start().offset(), true);
        List<Map.Entry<Long, ProducerEntry>> damagedEntries = new ArrayList<>();
        while (!unreadEntries.isEmpty()) {
            long offset = unreadEntries.firstKey();
            long endOffset = offset + 1;
            try {
                ReadResult.Batches result = readNextBatches(unreadEntries.navigableKeySet());
                visitBatches(result.batches(), batch -> unreadEntries.get(BatchHeader.getBaseOffset(batch, 0)));
                endOffset = Math.max(endOffset, BatchHeader.findEndOffset(result.batches()));
                result.releaseBuffer();
            } catch (DamagedDataException e) {
                damageListener.accept(e);
                LOG.debug(
                        "Cannot read offset={} of partition={} for its digest: {}",
                        offset,
                        partitionId,
                        e.getMessage());
                endOffset = Math.max(endOffset, findDamageEndOffset(offset));
                unreadEntries.headMap(endOffset).forEach((key, entry) -> damagedEntries.add(Map.entry(key, entry)));
            }
            unreadEntries.headMap(endOffset).clear();
        }
        damagedEntries.stream()
                .sorted(Comparator.comparing(
                        damaged -> damaged.getKey() < damaged.getValue().getLastBaseOffset()))
                .limit(MAX_SALVAGE_COUNT - salvageCount)
                .forEachOrdered(damaged -> addSalvagedDigest(damaged.getValue(), damaged.getKey()));
    }

    /** Adds the digests of {@code batches} to those of {@code entriesByProducerId} that list them. */
    public void addCachedDigests(Map<Long, ProducerEntry> entriesByProducerId, ByteBuffer batches) {
        visitBatches(batches, batch -> entriesByProducerId.get(BatchHeader.getProducerId(batch, 0)));
    }

    private void visitBatches(ByteBuffer batches, Function<ByteBuffer, @Nullable ProducerEntry> entryLookup) {
        for (int position = 0; position < batches.limit(); ) {
            ByteBuffer batch = batches.slice(position, BatchHeader.getBatchSize(batches, position));
            position += batch.limit();
            ProducerEntry entry = entryLookup.apply(batch);
            if (entry != null) {
                setDigest(entry, batch, false);
            }
        }
    }

    /**
     * Reads from the first of {@code offsets}, through the consecutive chunks that each hold one of them. A batch in an extent
     * needs its own read, so it is read alone.
     */
    private ReadResult.Batches readNextBatches(NavigableSet<Long> offsets) throws DamagedDataException {
        long offset = offsets.first();
        long lastOffset = offset;
        for (SegmentIndex.Entry chunk : selectChunks(offset, MAX_READ_BYTES)) {
            Long chunkOffset = offsets.lower(chunk.endOffset());
            if (chunk.referenced() || chunkOffset == null || chunkOffset < chunk.baseOffset()) {
                break;
            }
            lastOffset = chunkOffset;
        }
        return reader.readStampedBatches(partitionId, log, offset, lastOffset + 1, Integer.MAX_VALUE);
    }

    /** A read that fails at {@code offset} also fails in the rest of its chunk, unless the chunk only has references. */
    private long findDamageEndOffset(long offset) {
        long segmentEndOffset = log.listSegmentsFrom(offset).getFirst().endOffset();
        try {
            SegmentIndex.Entry chunk = selectChunks(offset, 1).getFirst();
            return chunk.referenced() ? offset + 1 : Math.min(chunk.endOffset(), segmentEndOffset);
        } catch (DamagedDataException e) {
            return Objects.requireNonNull(e.getRange()).endOffset();
        }
    }

    private List<SegmentIndex.Entry> selectChunks(long offset, int maxBytes) throws DamagedDataException {
        Segment segment = log.listSegmentsFrom(offset).getFirst();
        try {
            return reader.selectChunks(partitionId, segment, offset, segment.endOffset(), maxBytes);
        } catch (DamagedDataException e) {
            throw e.locateIn(segment.getOffsetRange(), offset, offset + 1);
        }
    }

    private void addSalvagedDigest(ProducerEntry entry, long offset) {
        salvageCount++;
        ProducerBatch listed = entry.listBatches().stream()
                .filter(batch -> batch.baseOffset() == offset)
                .findFirst()
                .orElseThrow();
        BatchCopy salvaged = SegmentSalvage.findProducerBatch(reader, partitionId, log, entry.getProducerId(), listed);
        if (salvaged != null) {
            setDigest(entry, salvaged.bytes(), salvaged.evidence() == BatchCopy.Evidence.CORRECTED);
        }
    }

    private void setDigest(ProducerEntry entry, ByteBuffer batch, boolean corrected) {
        if (BatchHeader.lacksRecords(batch, 0)) {
            // A digest of the records that compaction kept would make a retry pass for a reused sequence.
            RecordDigests digests = RecordDigests.findIn(batch);
            if (digests != null) {
                entry.setDigest(
                        BatchHeader.getBaseOffset(batch, 0),
                        digests.getBatchDigest().withCorrected(corrected));
            }
            return;
        }
        ProducerBatch header = ProducerBatch.readFrom(batch);
        try (RecordCursor cursor = new RecordCursor(batch)) {
            entry.setDigest(
                    header.baseOffset(), BatchDigest.computeFrom(cursor, header).withCorrected(corrected));

        } catch (RecordFormatException e) {
            LOG.warn("Cannot decode offset={} of partition={}: {}", header.baseOffset(), partitionId, e.getMessage());
        }
    }
}
