package io.epochlog.storage.compaction;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.BatchRewriter;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.record.RetryEvidence;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.apache.kafka.common.record.internal.CompressionType;

/** Builds a batch from some records of another, with the same offsets, producer fields and compression. */
final class PartialBatches {

    private PartialBatches() {}

    /**
     * The result is not transactional, so it outlives its marker, and not retriable.
     * Its base timestamp is {@link BatchHeader#getOriginalMaxTimestampMs}.
     */
    static ByteBuffer copyRecords(ByteBuffer batch, BitSet indexes) throws RecordFormatException {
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
        ByteBuffer result = indexes.isEmpty()
                ? BatchRewriter.createEmptyBatch(batch, baseTimestampMs)
                : BatchRewriter.copyRecords(
                        batch,
                        baseTimestampMs,
                        (index, offsetDelta) -> indexes.get(index) ? offsetDelta : BatchRewriter.Selection.OMITTED);
        BatchHeader.setAttributes(result, attributes);
        return result;
    }
}
