package io.epochlog.kafka.produce;

import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.RecordCursor;
import io.epochlog.storage.RecordFormatException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.Crc32C;

/**
 * Checks everything about a produced batch that needs no broker state, so that every consumer can read what is accepted
 * and its offsets are the ones that its header claims. It keeps decompression buffers, and serves one thread at a time.
 */
final class BatchValidator {
    private static final int MAGIC_POSITION = 16;
    private static final int ATTRIBUTES_POSITION = 21;
    private static final int MAX_TIMESTAMP_POSITION = 35;
    private static final int COMPRESSION_MASK = 0x07;
    private static final int TRANSACTIONAL_FLAG = 0x10;

    private final int maxDecompressedBytes;
    private final BufferSupplier bufferSupplier = BufferSupplier.create();
    private final byte[] scanBuffer = new byte[RecordCursor.BUFFER_BYTES];
    private long requestDecompressedBytes;

    BatchValidator(int maxDecompressedBytes) {
        this.maxDecompressedBytes = maxDecompressedBytes;
    }

    /** Starts a new request, whose batches share a bound on decompression work. */
    void beginRequest() {
        requestDecompressedBytes = 0;
    }

    /**
     * Validates the one batch that fills {@code batch}, a heap buffer at position 0. A wrong maximum timestamp, which some
     * clients leave unset, is corrected.
     */
    void validateBatch(ByteBuffer batch) throws InvalidBatchException {
        checkFraming(batch);
        int recordCount = batch.getInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET);
        checkHeader(batch, recordCount);
        long maxTimestampMs = validateRecords(batch, recordCount);
        if (maxTimestampMs != BatchHeader.getMaxTimestampMs(batch, 0)) {
            batch.putLong(MAX_TIMESTAMP_POSITION, maxTimestampMs);
            batch.putInt(DefaultRecordBatch.CRC_OFFSET, computeCrc(batch));
        }
    }

    private static void checkFraming(ByteBuffer batch) throws InvalidBatchException {
        if (batch.limit() > MAGIC_POSITION && batch.get(MAGIC_POSITION) != RecordBatch.MAGIC_VALUE_V2) {
            throw new InvalidBatchException(
                    "magic=" + batch.get(MAGIC_POSITION) + " is not supported; use record format 2");
        }
        if (batch.limit() < BatchHeader.SIZE_BYTES) {
            throw new InvalidBatchException("records of size=" + batch.limit() + " cannot hold a batch header");
        }
        if (BatchHeader.getBatchSize(batch, 0) != batch.limit()) {
            throw new InvalidBatchException("a partition takes exactly one batch, but a batch of size="
                    + BatchHeader.getBatchSize(batch, 0) + " came in records of size=" + batch.limit());
        }
        if (batch.getInt(DefaultRecordBatch.CRC_OFFSET) != computeCrc(batch)) {
            throw new InvalidBatchException(Errors.CORRUPT_MESSAGE, "the batch does not match its CRC");
        }
    }

    private static void checkHeader(ByteBuffer batch, int recordCount) throws InvalidBatchException {
        int flags = batch.getShort(ATTRIBUTES_POSITION) & 0xFFFF & ~COMPRESSION_MASK;
        if ((flags & TRANSACTIONAL_FLAG) != 0) {
            throw new InvalidBatchException("transactional batches are not supported; remove transactional.id");
        }
        if (flags != 0) {
            throw new InvalidBatchException(
                    "a producer cannot set the control, log append time, delete horizon or unused flags, but flags=0x"
                            + Integer.toHexString(flags));
        }
        if (BatchHeader.getBaseOffset(batch, 0) != 0) {
            throw new InvalidBatchException("baseOffset=" + BatchHeader.getBaseOffset(batch, 0) + " must be 0");
        }
        if (recordCount <= 0 || BatchHeader.getOffsetCount(batch, 0) != recordCount) {
            throw new InvalidBatchException("recordCount=" + recordCount
                    + " must be positive and one above lastOffsetDelta=" + (BatchHeader.getOffsetCount(batch, 0) - 1));
        }
        long producerId = BatchHeader.getProducerId(batch, 0);
        short producerEpoch = BatchHeader.getProducerEpoch(batch, 0);
        int firstSequence = BatchHeader.getFirstSequence(batch, 0);
        if (producerId != BatchHeader.NO_PRODUCER_ID && (producerId < 0 || producerEpoch < 0 || firstSequence < 0)) {
            throw new InvalidBatchException("producerId=" + producerId + ", producerEpoch=" + producerEpoch
                    + " and baseSequence=" + firstSequence + " must not be negative");
        }
    }

    private long validateRecords(ByteBuffer batch, int recordCount) throws InvalidBatchException {
        if (requestDecompressedBytes > maxDecompressedBytes && RecordCursor.isCompressed(batch)) {
            // The batch itself may be valid, so the error is one that clients retry unchanged.
            throw new InvalidBatchException(
                    Errors.REQUEST_TIMED_OUT,
                    "earlier batches of the request decompressed to more than maxBytes=" + maxDecompressedBytes);
        }
        try (RecordCursor cursor = new RecordCursor(batch, scanBuffer, bufferSupplier, maxDecompressedBytes)) {
            try {
                return scanRecords(cursor, recordCount);
            } finally {
                requestDecompressedBytes += cursor.getDecompressedBytes();
            }
        } catch (RecordFormatException e) {
            Errors error = switch (e.getReason()) {
                case MALFORMED -> Errors.INVALID_RECORD;
                case TOO_LARGE -> Errors.MESSAGE_TOO_LARGE;
                case UNSUPPORTED_CODEC -> Errors.UNSUPPORTED_COMPRESSION_TYPE;
            };
            throw new InvalidBatchException(error, String.valueOf(e.getMessage()));
        }
    }

    /** Requires exactly {@code recordCount} records with consecutive offset deltas. Returns their largest timestamp. */
    private static long scanRecords(RecordCursor cursor, int recordCount) throws RecordFormatException {
        long maxTimestampMs = Long.MIN_VALUE;
        for (int index = 0; index < recordCount; index++) {
            cursor.beginRecord();
            if (cursor.getOffsetDelta() != index) {
                throw new RecordFormatException(
                        "the record at index=" + index + " has offsetDelta=" + cursor.getOffsetDelta());
            }
            cursor.validateContent();
            maxTimestampMs = Math.max(maxTimestampMs, cursor.getTimestampMs());
        }
        if (cursor.hasRemaining()) {
            throw new RecordFormatException("the batch has more data than its recordCount=" + recordCount);
        }
        return maxTimestampMs;
    }

    private static int computeCrc(ByteBuffer batch) {
        return (int) Crc32C.compute(batch, ATTRIBUTES_POSITION, batch.limit() - ATTRIBUTES_POSITION);
    }
}
