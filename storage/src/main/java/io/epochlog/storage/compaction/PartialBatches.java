package io.epochlog.storage.compaction;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.CompressionCodecs;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RetryEvidence;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Builds a batch from some records of another, with the same offsets, producer fields and compression. */
final class PartialBatches {

    private PartialBatches() {}

    /**
     * The result is not transactional, so it outlives its marker, and not retriable.
     * Its base timestamp is {@link BatchHeader#getOriginalMaxTimestampMs}.
     *
     * @param cursor a closed cursor, whose buffers are reused
     */
    static ByteBuffer copyRecords(ByteBuffer batch, BitSet indexes, RecordCursor cursor) throws IOException {
        int compressionId = indexes.isEmpty() ? CompressionType.NONE.id : BatchHeader.getCompressionId(batch, 0);
        int attributes = compressionId | (BatchHeader.getAttributes(batch, 0) & RetryEvidence.SEQUENCE_GAP_FLAG);
        if (indexes.cardinality() == BatchHeader.getRecordCount(batch, 0)) {
            ByteBuffer copy = RetryEvidence.toPlainBatches(batch);
            BatchHeader.describeRecords(
                    copy,
                    attributes,
                    BatchHeader.getBaseTimestampMs(batch, 0),
                    BatchHeader.getMaxTimestampMs(batch, 0),
                    indexes.cardinality());
            return copy;
        }
        long baseTimestampMs = BatchHeader.getOriginalMaxTimestampMs(batch, 0);
        long maxTimestampMs = indexes.isEmpty() ? RecordBatch.NO_TIMESTAMP : Long.MIN_VALUE;
        ByteBufferOutputStream output =
                new ByteBufferOutputStream(indexes.isEmpty() ? BatchHeader.SIZE_BYTES : batch.limit());
        output.write(batch.slice(0, BatchHeader.SIZE_BYTES));
        cursor.openBatch(batch);
        try (cursor;
                DataOutputStream records = new DataOutputStream(
                        CompressionCodecs.getCodec(compressionId).wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2))) {
            for (int index = 0; index < indexes.length(); index++) {
                cursor.beginRecord();
                if (indexes.get(index)) {
                    maxTimestampMs = Math.max(maxTimestampMs, cursor.getTimestampMs());
                    cursor.copyRecord(baseTimestampMs, cursor.getOffsetDelta(), records);
                } else {
                    cursor.skipContent();
                }
            }
        }
        ByteBuffer result = output.buffer().flip();
        BatchHeader.describeRecords(result, attributes, baseTimestampMs, maxTimestampMs, indexes.cardinality());
        return result;
    }
}
