package io.epochlog.kafka.fetch;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.transaction.TransactionRange;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Removes the content of aborted batches from a {@code read_committed} response. KafkaJS takes any record with a key of four
 * zero bytes for the abort marker, and delivers it and the rest of its transaction.
 */
final class AbortedBatches {
    /** KafkaJS sends no software name, so its highest Fetch version selects the responses. */
    static final short LAST_AFFECTED_VERSION = 11;

    private AbortedBatches() {}

    /**
     * Returns a copy of {@code batches} in which each aborted batch has only its last offset, as a record without a key or value.
     * KafkaJS would not advance past an omitted or empty batch. {@code aborts} is ordered by first offset.
     */
    static ByteBuffer replaceWithPlaceholders(ByteBuffer batches, List<TransactionRange> aborts) {
        // A placeholder has the minimum size of a batch with a record.
        ByteBuffer output = ByteBuffer.allocate(batches.remaining());
        Map<Long, TransactionRange> abortsByProducerId = new HashMap<>();
        int abortIndex = 0;
        for (int position = batches.position();
                position < batches.limit();
                position += BatchHeader.getBatchSize(batches, position)) {
            long lastOffset = BatchHeader.getEndOffset(batches, position) - 1;
            for (; abortIndex < aborts.size() && aborts.get(abortIndex).firstOffset() <= lastOffset; abortIndex++) {
                abortsByProducerId.put(aborts.get(abortIndex).producerId(), aborts.get(abortIndex));
            }
            TransactionRange abort = abortsByProducerId.get(BatchHeader.getProducerId(batches, position));
            boolean isAborted = abort != null
                    && abort.containsOffset(lastOffset)
                    && TransactionBatches.getKind(batches, position) == TransactionBatches.Kind.RECORDS;
            output.put(
                    isAborted && BatchHeader.getRecordCount(batches, position) > 0
                            ? createPlaceholder(batches, position, lastOffset)
                            : batches.slice(position, BatchHeader.getBatchSize(batches, position)));
        }
        return output.flip();
    }

    private static ByteBuffer createPlaceholder(ByteBuffer batches, int position, long offset) {
        return MemoryRecords.withTransactionalRecords(
                        offset,
                        Compression.NONE,
                        BatchHeader.getProducerId(batches, position),
                        BatchHeader.getProducerEpoch(batches, position),
                        0,
                        BatchHeader.getLeaderEpoch(batches, position),
                        new SimpleRecord(0, (byte[]) null))
                .buffer();
    }
}
