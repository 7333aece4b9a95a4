package io.epochlog.storage.producer;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.record.RetryEvidence;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** The digests in the {@link RetryEvidence} of a batch, which describe the records that its producer sent. */
public final class RecordDigests {
    /** librdkafka's default limit for a batch. A larger batch keeps only its {@link BatchDigest}. */
    static final int MAX_RECORD_COUNT = 10_000;

    private static final int MAX_VARLONG_BYTES = 10;

    private final BatchDigest batchDigest;
    private final List<RecordDigest> records = new ArrayList<>();

    record RecordDigest(long contentHash, long timestampMs) {}

    private RecordDigests(ByteBuffer bytes) {
        batchDigest = new BatchDigest(bytes.getLong(), bytes.getLong(), false);
        for (long timestampMs = 0; bytes.hasRemaining(); ) {
            timestampMs += ByteUtils.readVarlong(bytes);
            records.add(new RecordDigest(bytes.getLong(), timestampMs));
        }
    }

    public static @Nullable RecordDigests findIn(ByteBuffer batch) {
        ByteBuffer bytes = RetryEvidence.getDigests(batch);
        return bytes.hasRemaining() ? new RecordDigests(bytes) : null;
    }

    /** Returns the digests of the original records of {@code batch}, or an empty buffer if it has neither. */
    public static ByteBuffer encodeDigests(ByteBuffer batch) throws RecordFormatException {
        if (BatchHeader.lacksRecords(batch, 0)) {
            return RetryEvidence.getDigests(batch);
        }
        ProducerBatch header = ProducerBatch.readFrom(batch);
        int recordCount = header.recordCount() > MAX_RECORD_COUNT ? 0 : header.recordCount();
        ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES + recordCount * (MAX_VARLONG_BYTES + Long.BYTES));
        try (RecordCursor cursor = new RecordCursor(batch)) {
            BatchDigest digest = BatchDigest.computeFrom(cursor, header);
            bytes.putLong(digest.firstContentHash()).putLong(digest.recordsHash());
        }
        try (RecordCursor cursor = new RecordCursor(batch)) {
            long previousTimestampMs = 0;
            for (int index = 0; index < recordCount; index++) {
                cursor.beginRecord();
                ByteUtils.writeVarlong(cursor.getTimestampMs() - previousTimestampMs, bytes);
                previousTimestampMs = cursor.getTimestampMs();
                bytes.putLong(cursor.computeContentChecksum());
            }
        }
        return bytes.flip();
    }

    public BatchDigest getBatchDigest() {
        return batchDigest;
    }

    /** Is empty for a batch of more than {@link #MAX_RECORD_COUNT} records. */
    List<RecordDigest> getRecords() {
        return records;
    }
}
