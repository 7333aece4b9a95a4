package io.epochlog.storage.record;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a batch from some records of another, in the same codec. The producer may have used a larger window than the codec's
 * default, so fewer records can take many times the bytes. It can compute for seconds, so the state thread never calls it.
 */
public final class BatchRewriter {
    /** Below the limits of a message between brokers, of a quarantine file, and of librdkafka's responses. */
    public static final int MAX_BATCH_BYTES = 60 << 20;

    /** A result up to this size, or up to twice the original, is not worth the slower compression. */
    private static final int SMALL_BATCH_BYTES = 256 << 10;

    private final ByteBuffer batch;
    private final Selection selection;
    private final long baseTimestampMs;

    /** Selects the records to copy, and their offsets. It can be asked for the same record twice. */
    public interface Selection {
        int OMITTED = -1;

        /** Returns the offset delta in the new batch of the record at {@code index}, or {@link #OMITTED}. */
        int mapOffsetDelta(int index, int offsetDelta);
    }

    private BatchRewriter(ByteBuffer batch, Selection selection, long baseTimestampMs) {
        this.batch = batch;
        this.selection = selection;
        this.baseTimestampMs = baseTimestampMs;
    }

    /**
     * Returns the selected records of {@code batch}, which fills a heap buffer, under a copy of its header. The result has no {@link
     * RetryEvidence}, and no compression if it is empty.
     *
     * @throws RecordFormatException with the reason {@code TOO_LARGE} if the result exceeds {@link #MAX_BATCH_BYTES}
     */
    public static ByteBuffer copyRecords(ByteBuffer batch, long baseTimestampMs, Selection selection)
            throws RecordFormatException {
        BatchRewriter rewriter = new BatchRewriter(batch, selection, baseTimestampMs);
        ByteBuffer result =
                rewriter.tryWriteBatch(false, Math.clamp(2L * batch.limit(), SMALL_BATCH_BYTES, MAX_BATCH_BYTES));
        if (result == null) {
            result = rewriter.tryWriteBatch(true, MAX_BATCH_BYTES);
        }
        if (result == null) {
            throw new RecordFormatException(
                    RecordFormatException.Reason.TOO_LARGE,
                    "the remaining records of the batch at offset=" + BatchHeader.getBaseOffset(batch, 0)
                            + " compress to more than maxBytes=" + MAX_BATCH_BYTES);
        }
        return result;
    }

    /** Returns null if the result exceeds {@code maxBytes}. */
    private @Nullable ByteBuffer tryWriteBatch(boolean highRatio, int maxBytes) throws RecordFormatException {
        int compressionId = BatchHeader.getCompressionId(batch, 0);
        BoundedOutput output = new BoundedOutput(batch.limit(), maxBytes);
        output.write(batch.slice(0, BatchHeader.SIZE_BYTES));
        long maxTimestampMs = Long.MIN_VALUE;
        int recordCount = 0;
        try (RecordCursor cursor = new RecordCursor(batch);
                DataOutputStream records =
                        new DataOutputStream(CompressionCodecs.openOutput(compressionId, highRatio, output))) {
            for (int index = 0; index < BatchHeader.getRecordCount(batch, 0) && !output.overflowed; index++) {
                cursor.beginRecord();
                int offsetDelta = selection.mapOffsetDelta(index, cursor.getOffsetDelta());
                if (offsetDelta == Selection.OMITTED) {
                    cursor.skipContent();
                } else {
                    recordCount++;
                    maxTimestampMs = Math.max(maxTimestampMs, cursor.getTimestampMs());
                    cursor.copyRecord(baseTimestampMs, offsetDelta, records);
                }
            }
        } catch (IOException e) {
            throw new RecordFormatException(
                    "the batch at offset=" + BatchHeader.getBaseOffset(batch, 0) + " cannot be copied: " + e);
        }
        if (output.overflowed) {
            return null;
        }
        if (recordCount == 0) {
            return createEmptyBatch(batch, baseTimestampMs);
        }
        ByteBuffer result = output.buffer().flip();
        BatchHeader.describeRecords(result, getPlainAttributes(batch), baseTimestampMs, maxTimestampMs, recordCount);
        return result;
    }

    /** Like {@link #copyRecords} without any record, but it decodes nothing. */
    public static ByteBuffer createEmptyBatch(ByteBuffer batch, long baseTimestampMs) {
        ByteBuffer header = ByteBuffer.allocate(BatchHeader.SIZE_BYTES).put(0, batch, 0, BatchHeader.SIZE_BYTES);
        int attributes = getPlainAttributes(batch) & ~BatchHeader.COMPRESSION_MASK;
        BatchHeader.describeRecords(header, attributes, baseTimestampMs, RecordBatch.NO_TIMESTAMP, 0);
        return header;
    }

    private static int getPlainAttributes(ByteBuffer batch) {
        return BatchHeader.getAttributes(batch, 0) & ~RetryEvidence.RETRIABLE_FLAG;
    }

    /** Discards its content instead of growing beyond a size. An exception would keep the codec from closing. */
    private static final class BoundedOutput extends ByteBufferOutputStream {
        private final int maxBytes;
        private boolean overflowed;

        BoundedOutput(int initialBytes, int maxBytes) {
            super(initialBytes);
            this.maxBytes = maxBytes;
        }

        @Override
        public void ensureRemaining(int sizeBytes) {
            if (sizeBytes > maxBytes - position()) {
                overflowed = true;
                buffer().position(0);
            }
            super.ensureRemaining(sizeBytes);
        }
    }
}
