package io.epochlog.storage.producer;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.BatchRewriter;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Builds a batch from the last records of another, with their sequences, timestamps, compression and transaction. */
final class BatchSuffix {
    private BatchSuffix() {}

    /** Requires that {@code batch} has a record at {@code firstIndex}. */
    static ByteBuffer copyRecordsFrom(ByteBuffer batch, int firstIndex) throws RecordFormatException {
        long baseTimestampMs;
        try (RecordCursor cursor = new RecordCursor(batch)) {
            cursor.skipRecords(firstIndex);
            cursor.beginRecord();
            // writeHeader refuses a lower base timestamp.
            baseTimestampMs = Math.max(RecordBatch.NO_TIMESTAMP, cursor.getTimestampMs());
        }
        ByteBuffer suffix = BatchRewriter.copyRecords(
                batch,
                baseTimestampMs,
                (index, _) -> index < firstIndex ? BatchRewriter.Selection.OMITTED : index - firstIndex);
        int recordCount = BatchHeader.getRecordCount(suffix, 0);
        DefaultRecordBatch.writeHeader(
                suffix.duplicate(),
                0,
                recordCount - 1,
                suffix.limit(),
                RecordBatch.MAGIC_VALUE_V2,
                CompressionType.forId(BatchHeader.getCompressionId(suffix, 0)),
                TimestampType.CREATE_TIME,
                baseTimestampMs,
                BatchHeader.getMaxTimestampMs(suffix, 0),
                BatchHeader.getProducerId(batch, 0),
                BatchHeader.getProducerEpoch(batch, 0),
                ProducerEntry.addToSequence(BatchHeader.getFirstSequence(batch, 0), firstIndex),
                TransactionBatches.isTransactional(batch, 0),
                false,
                false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                recordCount);
        return suffix;
    }
}
