package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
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

    private void addDigest(ProducerEntry entry, ProducerBatch batch) {
        batchCount++;
        try (RecordCursor cursor =
                new RecordCursor(reader.readBatches(partitionId, log, batch.baseOffset(), batch.getEndOffset(), 1)
                        .slice())) {
            entry.setDigest(batch.baseOffset(), BatchDigest.computeFrom(cursor, batch.epoch()));
            decodedBytes += cursor.getPosition();
        } catch (DamagedDataException | RecordFormatException e) {
            // Damage to an expired batch must not stop retention.
            LOG.debug("No digest for offset={} of partition={}: {}", batch.baseOffset(), partitionId, e.getMessage());
        }
    }
}
