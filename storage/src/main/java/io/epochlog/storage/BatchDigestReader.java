package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a {@link BatchDigest} to the batches of producer entries before their segments are dropped. The work for one snapshot
 * is bounded, and a retry of a batch without a digest fails. Confined to the thread of {@code reader}; blocks.
 */
final class BatchDigestReader {
    static final int MAX_BATCH_COUNT = 128;

    private static final Logger LOG = LoggerFactory.getLogger(BatchDigestReader.class);
    private static final long MAX_DECODED_BYTES = 16 << 20;

    private final SegmentReader reader;
    private final PartitionId partitionId;
    private final StoredLog log;
    private int batchCount;
    private long decodedBytes;

    BatchDigestReader(SegmentReader reader, PartitionId partitionId, StoredLog log) {
        this.reader = reader;
        this.partitionId = partitionId;
        this.log = log;
    }

    /** Prefers each producer's last batch, and the producers that have been idle longest: the others have written again. */
    void addDigests(Collection<ProducerEntry> entries) {
        List<ProducerEntry> selectedEntries = entries.stream()
                .sorted(Comparator.comparingLong(ProducerEntry::getLastBaseOffset))
                .limit(MAX_BATCH_COUNT)
                .toList();
        for (int age = 0; age < ProducerEntry.MAX_BATCH_COUNT; age++) {
            for (ProducerEntry entry : selectedEntries) {
                if (batchCount >= MAX_BATCH_COUNT || decodedBytes >= MAX_DECODED_BYTES) {
                    return;
                }
                List<ProducerBatch> batches = entry.listBatches().reversed();
                if (age < batches.size()) {
                    addDigest(entry, batches.get(age));
                }
            }
        }
    }

    /** Adds the digests of {@code batches} to those of {@code entriesByProducerId} that list them. */
    void addCachedDigests(Map<Long, ProducerEntry> entriesByProducerId, List<ByteBuffer> batches) {
        for (ByteBuffer batch : batches) {
            ProducerEntry entry = entriesByProducerId.get(BatchHeader.getProducerId(batch, 0));
            if (entry != null && decodedBytes < MAX_DECODED_BYTES) {
                setDigest(entry, batch);
            }
        }
    }

    private void addDigest(ProducerEntry entry, ProducerBatch batch) {
        batchCount++;
        try {
            setDigest(
                    entry,
                    reader.readBatches(partitionId, log, batch.baseOffset(), batch.getEndOffset(), 1)
                            .slice());
        } catch (DamagedDataException e) {
            // Damage to an expired batch must not stop retention.
            LOG.debug("No digest for offset={} of partition={}: {}", batch.baseOffset(), partitionId, e.getMessage());
        }
    }

    private void setDigest(ProducerEntry entry, ByteBuffer batch) {
        ProducerBatch header = ProducerBatch.readFrom(batch);
        try (RecordCursor cursor = new RecordCursor(batch)) {
            entry.setDigest(header.baseOffset(), BatchDigest.computeFrom(cursor, header.epoch()));
            decodedBytes += cursor.getPosition();
        } catch (RecordFormatException e) {
            LOG.warn("Cannot decode offset={} of partition={}: {}", header.baseOffset(), partitionId, e.getMessage());
        }
    }
}
