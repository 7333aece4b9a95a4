package io.epochlog.storage.producer;

import io.epochlog.storage.RecordCursor;
import io.epochlog.storage.RecordFormatException;
import java.nio.ByteBuffer;

/** Locates a record in another batch without holding its content. */
record RecordFingerprint(long timestampMs, long contentChecksum) {
    static RecordFingerprint readFirstRecord(ByteBuffer batch) throws RecordFormatException {
        try (RecordCursor cursor = new RecordCursor(batch)) {
            cursor.beginRecord();
            return new RecordFingerprint(cursor.getTimestampMs(), cursor.computeContentChecksum());
        }
    }

    /** Advances {@code cursor} past the first record with this fingerprint, and returns whether there is one. */
    boolean findRecord(RecordCursor cursor) throws RecordFormatException {
        while (cursor.hasRemaining()) {
            cursor.beginRecord();
            if (cursor.computeContentChecksum() == contentChecksum && cursor.getTimestampMs() == timestampMs) {
                return true;
            }
        }
        return false;
    }
}
