package io.epochlog.storage.producer;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.CompressionCodecs;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.record.TransactionBatches;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Builds a batch from the last records of another, with their sequences, timestamps, compression and transaction. */
final class BatchSuffix {
    private BatchSuffix() {}

    /** Requires that {@code batch} has a record at {@code firstIndex}. */
    static ByteBuffer copyRecordsFrom(ByteBuffer batch, int firstIndex) throws RecordFormatException {
        Compression codec = CompressionCodecs.getCodec(BatchHeader.getCompressionId(batch, 0));
        int recordCount = BatchHeader.getOffsetCount(batch, 0) - firstIndex;
        ByteBufferOutputStream output = new ByteBufferOutputStream(batch.limit());
        output.position(BatchHeader.SIZE_BYTES);
        long baseTimestampMs = 0;
        long maxTimestampMs = Long.MIN_VALUE;
        try (RecordCursor cursor = new RecordCursor(batch);
                DataOutputStream records =
                        new DataOutputStream(codec.wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2))) {
            cursor.skipRecords(firstIndex);
            for (int index = 0; index < recordCount; index++) {
                cursor.beginRecord();
                if (index == 0) {
                    // writeHeader refuses a lower base timestamp.
                    baseTimestampMs = Math.max(RecordBatch.NO_TIMESTAMP, cursor.getTimestampMs());
                }
                maxTimestampMs = Math.max(maxTimestampMs, cursor.getTimestampMs());
                cursor.copyRecord(baseTimestampMs, index, records);
            }
        } catch (IOException e) {
            throw new RecordFormatException("the records from index=" + firstIndex + " cannot be copied: " + e);
        }
        ByteBuffer suffix = output.buffer().flip();
        DefaultRecordBatch.writeHeader(
                suffix.duplicate(),
                0,
                recordCount - 1,
                suffix.limit(),
                RecordBatch.MAGIC_VALUE_V2,
                codec.type(),
                TimestampType.CREATE_TIME,
                baseTimestampMs,
                maxTimestampMs,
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
