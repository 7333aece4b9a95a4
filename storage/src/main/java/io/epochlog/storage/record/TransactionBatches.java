package io.epochlog.storage.record;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Classifies batches by their part in a transaction, and creates the markers that end one. */
public final class TransactionBatches {
    public static final int MARKER_SIZE_BYTES = 78;

    private static final int TRANSACTIONAL_FLAG = 0x10;
    private static final int CONTROL_FLAG = 0x20;

    /** The record's length, attributes, timestamp delta, offset delta and key length take a byte each; the key's version follows. */
    private static final int MARKER_TYPE_POSITION = BatchHeader.SIZE_BYTES + 5 + Short.BYTES;

    /** What a batch does to its producer's transaction. */
    public enum Kind {
        NONE,
        RECORDS,
        COMMIT,
        ABORT
    }

    private TransactionBatches() {}

    public static boolean isTransactional(ByteBuffer buffer, int position) {
        return (buffer.getShort(position + BatchHeader.ATTRIBUTES_POSITION) & TRANSACTIONAL_FLAG) != 0;
    }

    public static boolean isMarker(ByteBuffer buffer, int position) {
        return (buffer.getShort(position + BatchHeader.ATTRIBUTES_POSITION) & CONTROL_FLAG) != 0;
    }

    /** Reads the header, and of a marker also the record. */
    public static Kind getKind(ByteBuffer buffer, int position) {
        if (!isTransactional(buffer, position)) {
            return Kind.NONE;
        }
        if (!isMarker(buffer, position)) {
            return Kind.RECORDS;
        }
        return buffer.getShort(position + MARKER_TYPE_POSITION) == ControlRecordType.COMMIT.type()
                ? Kind.COMMIT
                : Kind.ABORT;
    }

    public static ByteBuffer createMarker(long producerId, int producerEpoch, boolean committed, long timestampMs) {
        EndTransactionMarker marker =
                new EndTransactionMarker(committed ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 0);
        return MemoryRecords.withEndTransactionMarker(timestampMs, producerId, (short) producerEpoch, marker)
                .buffer();
    }
}
