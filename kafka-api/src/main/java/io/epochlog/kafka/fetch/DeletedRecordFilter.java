package io.epochlog.kafka.fetch;

import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Removes the deleted records of the batch that contains the log start offset. A client drops only those below its own
 * position, which is lower if it belongs to a deleted topic.
 */
final class DeletedRecordFilter extends MemoryRecords.RecordFilter {
    private final long logStartOffset;

    private DeletedRecordFilter(long logStartOffset) {
        super(0, 0);
        this.logStartOffset = logStartOffset;
    }

    /** Returns only the remainder of the first batch if that begins below {@code logStartOffset}. */
    static ByteBuffer removeRecordsBelow(ByteBuffer batches, long logStartOffset) {
        if (!batches.hasRemaining() || BatchHeader.getBaseOffset(batches, batches.position()) >= logStartOffset) {
            return batches;
        }
        int sizeBytes = BatchHeader.getBatchSize(batches, batches.position());
        return MemoryRecords.readableRecords(batches.slice(batches.position(), sizeBytes))
                .filterTo(
                        new DeletedRecordFilter(logStartOffset),
                        ByteBuffer.allocate(sizeBytes),
                        BufferSupplier.NO_CACHING,
                        Integer.MAX_VALUE)
                .outputBuffer()
                .flip();
    }

    @Override
    protected BatchRetentionResult checkBatchRetention(RecordBatch batch) {
        return new BatchRetentionResult(BatchRetention.RETAIN_EMPTY, false);
    }

    @Override
    protected boolean shouldRetainRecord(RecordBatch batch, Record record) {
        return record.offset() >= logStartOffset;
    }
}
