package io.epochlog.kafka.produce;

import io.epochlog.replication.api.RecordSummary;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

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

    /** Opening a codec takes about as long as decoding this many bytes. */
    private static final int CODEC_COST_BYTES = 1024;

    private final int maxDecompressedBytes;
    private final RecordCursor cursor;
    private final CRC32C crc = new CRC32C();
    private final RecordSummary records = new RecordSummary();
    private long requestDecompressedBytes;
    private boolean limitExceeded;

    BatchValidator(int maxDecompressedBytes) {
        this.maxDecompressedBytes = maxDecompressedBytes;
        cursor = new RecordCursor(new byte[RecordCursor.BUFFER_BYTES], maxDecompressedBytes);
    }

    /** Starts a new request, whose batches share a bound on decompression work. */
    void beginRequest() {
        requestDecompressedBytes = 0;
        limitExceeded = false;
    }

    /** Returns whether a batch of the request was refused because of {@code maxDecompressedBytes}. */
    boolean isLimitExceeded() {
        return limitExceeded;
    }

    /**
     * Validates the one batch between the position and the limit of {@code batch}, a heap buffer. A wrong maximum timestamp, which some
     * clients leave unset, is corrected.
     */
    void validateBatch(ByteBuffer batch) throws InvalidBatchException {
        checkFraming(batch);
        int recordCount = batch.getInt(batch.position() + DefaultRecordBatch.RECORDS_COUNT_OFFSET);
        checkHeader(batch, recordCount);
        long maxTimestampMs = validateRecords(batch, recordCount);
        if (maxTimestampMs != BatchHeader.getMaxTimestampMs(batch, batch.position())) {
            batch.putLong(batch.position() + MAX_TIMESTAMP_POSITION, maxTimestampMs);
            batch.putInt(batch.position() + DefaultRecordBatch.CRC_OFFSET, computeCrc(batch));
        }
    }

    /** Describes the last validated batch. */
    RecordSummary getRecordSummary() {
        return records;
    }

    private void checkFraming(ByteBuffer batch) throws InvalidBatchException {
        if (batch.remaining() > MAGIC_POSITION
                && batch.get(batch.position() + MAGIC_POSITION) != RecordBatch.MAGIC_VALUE_V2) {
            throw new InvalidBatchException(
                    "magic=" + batch.get(batch.position() + MAGIC_POSITION) + " is not supported; use record format 2");
        }
        if (batch.remaining() < BatchHeader.SIZE_BYTES) {
            throw new InvalidBatchException("records of size=" + batch.remaining() + " cannot hold a batch header");
        }
        if (BatchHeader.getBatchSize(batch, batch.position()) != batch.remaining()) {
            throw new InvalidBatchException("a partition takes exactly one batch, but a batch of size="
                    + BatchHeader.getBatchSize(batch, batch.position()) + " came in records of size="
                    + batch.remaining());
        }
        if (batch.getInt(batch.position() + DefaultRecordBatch.CRC_OFFSET) != computeCrc(batch)) {
            throw new InvalidBatchException(Errors.CORRUPT_MESSAGE, "the batch does not match its CRC");
        }
    }

    private static void checkHeader(ByteBuffer batch, int recordCount) throws InvalidBatchException {
        int flags = batch.getShort(batch.position() + ATTRIBUTES_POSITION)
                & 0xFFFF
                & ~(COMPRESSION_MASK | TRANSACTIONAL_FLAG);
        if (TransactionBatches.isTransactional(batch, batch.position())
                && BatchHeader.getProducerId(batch, batch.position()) == BatchHeader.NO_PRODUCER_ID) {
            throw new InvalidBatchException("a transactional batch needs a producerId");
        }
        if (flags != 0) {
            throw new InvalidBatchException(
                    "a producer cannot set the control, log append time, delete horizon or unused flags, but flags=0x"
                            + Integer.toHexString(flags));
        }
        // A restored batch can state the offset that it must get.
        if (BatchHeader.getBaseOffset(batch, batch.position()) != 0
                && !ProducerIdTags.isRestoreId(BatchHeader.getProducerId(batch, batch.position()))) {
            throw new InvalidBatchException(
                    "baseOffset=" + BatchHeader.getBaseOffset(batch, batch.position()) + " must be 0");
        }
        if (recordCount <= 0 || BatchHeader.getOffsetCount(batch, batch.position()) != recordCount) {
            throw new InvalidBatchException(
                    "recordCount=" + recordCount + " must be positive and one above lastOffsetDelta="
                            + (BatchHeader.getOffsetCount(batch, batch.position()) - 1));
        }
        long producerId = BatchHeader.getProducerId(batch, batch.position());
        short producerEpoch = BatchHeader.getProducerEpoch(batch, batch.position());
        int firstSequence = BatchHeader.getFirstSequence(batch, batch.position());
        if (producerId != BatchHeader.NO_PRODUCER_ID && (producerId < 0 || producerEpoch < 0 || firstSequence < 0)) {
            throw new InvalidBatchException("producerId=" + producerId + ", producerEpoch=" + producerEpoch
                    + " and baseSequence=" + firstSequence + " must not be negative");
        }
    }

    private long validateRecords(ByteBuffer batch, int recordCount) throws InvalidBatchException {
        if (requestDecompressedBytes > maxDecompressedBytes && RecordCursor.isCompressed(batch)) {
            limitExceeded = true;
            // The batch itself may be valid, so the error is one that clients retry unchanged.
            throw new InvalidBatchException(
                    Errors.REQUEST_TIMED_OUT,
                    "earlier batches of the request decompressed to more than maxBytes=" + maxDecompressedBytes);
        }
        requestDecompressedBytes += RecordCursor.isCompressed(batch) ? CODEC_COST_BYTES : 0;
        try {
            cursor.openBatch(batch);
            try (cursor) {
                return scanRecords(recordCount);
            } finally {
                requestDecompressedBytes += cursor.getDecompressedBytes();
            }
        } catch (RecordFormatException e) {
            limitExceeded |= e.getReason() == RecordFormatException.Reason.TOO_LARGE;
            Errors error = switch (e.getReason()) {
                case MALFORMED -> Errors.INVALID_RECORD;
                case TOO_LARGE -> Errors.MESSAGE_TOO_LARGE;
                case UNSUPPORTED_CODEC -> Errors.UNSUPPORTED_COMPRESSION_TYPE;
            };
            throw new InvalidBatchException(error, String.valueOf(e.getMessage()));
        }
    }

    /** Requires exactly {@code recordCount} records with consecutive offset deltas. Returns their largest timestamp. */
    private long scanRecords(int recordCount) throws RecordFormatException {
        long maxTimestampMs = Long.MIN_VALUE;
        records.clearRecords();
        for (int index = 0; index < recordCount; index++) {
            cursor.beginRecord();
            if (cursor.getOffsetDelta() != index) {
                throw new RecordFormatException(
                        "the record at index=" + index + " has offsetDelta=" + cursor.getOffsetDelta());
            }
            int contentBytes = cursor.getContentBytes();
            records.addRecord(cursor.validateContent(), cursor.getTimestampMs(), contentBytes);
            maxTimestampMs = Math.max(maxTimestampMs, cursor.getTimestampMs());
        }
        if (cursor.hasRemaining()) {
            throw new RecordFormatException("the batch has more data than its recordCount=" + recordCount);
        }
        return maxTimestampMs;
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private int computeCrc(ByteBuffer batch) {
        crc.reset();
        crc.update(
                batch.array(),
                batch.arrayOffset() + batch.position() + ATTRIBUTES_POSITION,
                batch.remaining() - ATTRIBUTES_POSITION);
        return (int) crc.getValue();
    }
}
