package io.epochlog.storage.reader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.producer.BatchDigest;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.RecordDigests;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a {@link BatchDigest} to the batches of producer entries before their segments are dropped. The work for one snapshot
 * is bounded, and a retry of a batch without a digest fails. Confined to the thread of {@code reader}; blocks.
 */
public final class BatchDigestReader {
    private static final Logger LOG = LoggerFactory.getLogger(BatchDigestReader.class);
    private static final long MAX_DECODED_BYTES = 256 << 20;
    private static final int MAX_READ_COUNT = 8_192;

    /** A salvage reads its chunk block by block and searches it for a flipped bit, within a checkpoint. */
    private static final int READS_PER_SALVAGE = 256;

    /** One read serves all small batches that follow each other. */
    private static final int READ_BYTES = 32 << 10;

    private final SegmentReader reader;
    private final PartitionId partitionId;
    private final StoredLog log;
    private final Consumer<DamagedDataException> damageListener;
    private ByteBuffer readBatches = ByteBuffer.allocate(0);
    private int readCount;
    private long decodedBytes;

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

    /** Prefers each producer's last batch, and the producers that have been idle longest: the others have written again. */
    void addDigests(Collection<ProducerEntry> entries) {
        for (int age = 0; age < ProducerEntry.MAX_BATCH_COUNT && hasBudget(); age++) {
            Map<Long, ProducerEntry> entriesByOffset = new TreeMap<>();
            for (ProducerEntry entry : entries) {
                List<ProducerBatch> batches = entry.listBatches().reversed();
                if (age < batches.size()
                        && batches.get(age).baseOffset() >= log.start().offset()) {
                    entriesByOffset.put(batches.get(age).baseOffset(), entry);
                }
            }
            entriesByOffset.entrySet().stream()
                    .takeWhile(_ -> hasBudget())
                    .forEachOrdered(entry -> addDigest(entry.getValue(), entry.getKey()));
        }
    }

    /** Adds the digests of {@code batches} to those of {@code entriesByProducerId} that list them. */
    public void addCachedDigests(Map<Long, ProducerEntry> entriesByProducerId, ByteBuffer batches) {
        for (int position = 0; position < batches.limit(); ) {
            ByteBuffer batch = batches.slice(position, BatchHeader.getBatchSize(batches, position));
            position += batch.limit();
            ProducerEntry entry = entriesByProducerId.get(BatchHeader.getProducerId(batch, 0));
            if (entry != null && decodedBytes < MAX_DECODED_BYTES) {
                setDigest(entry, batch, false);
            }
        }
    }

    private boolean hasBudget() {
        return readCount < MAX_READ_COUNT && decodedBytes < MAX_DECODED_BYTES;
    }

    private ByteBuffer readBatch(long offset) throws DamagedDataException {
        while (readBatches.hasRemaining() && BatchHeader.getBaseOffset(readBatches, readBatches.position()) != offset) {
            readBatches.position(
                    readBatches.position() + BatchHeader.getBatchSize(readBatches, readBatches.position()));
        }
        if (!readBatches.hasRemaining()) {
            readCount++;
            readBatches = reader.readBatches(partitionId, log, offset, log.getEndOffset(), READ_BYTES);
        }
        return readBatches.slice(readBatches.position(), BatchHeader.getBatchSize(readBatches, readBatches.position()));
    }

    private void addDigest(ProducerEntry entry, long offset) {
        try {
            setDigest(entry, readBatch(offset), false);
        } catch (DamagedDataException e) {
            damageListener.accept(e);
            LOG.debug("Salvaging offset={} of partition={} for its digest: {}", offset, partitionId, e.getMessage());
            readCount += READS_PER_SALVAGE;
            addSalvagedDigest(entry, offset);
        }
    }

    private void addSalvagedDigest(ProducerEntry entry, long offset) {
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
            decodedBytes += cursor.getPosition();
        } catch (RecordFormatException e) {
            LOG.warn("Cannot decode offset={} of partition={}: {}", header.baseOffset(), partitionId, e.getMessage());
        }
    }
}
