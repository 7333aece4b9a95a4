package io.epochlog.storage.producer;

import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import java.util.Arrays;

/** Hashes a record's content and timestamp to 64 bits, which locates it in another batch at any index. */
final class RecordFingerprint {
    /** Bounds the memory of {@link #sharesRecord}. librdkafka allows a million records in a batch. */
    static final int MAX_RECORD_COUNT = 1 << 20;

    private RecordFingerprint() {}

    /** Returns whether one of the {@code recordCount} records of {@code received} has a fingerprint that {@code stored} has. */
    static boolean sharesRecord(RecordCursor received, int recordCount, RecordCursor stored)
            throws RecordFormatException {
        long[] fingerprints = readSortedFingerprints(received, recordCount);
        while (stored.hasRemaining()) {
            if (Arrays.binarySearch(fingerprints, readFingerprint(stored)) >= 0) {
                return true;
            }
        }
        return false;
    }

    static boolean sharesRecord(RecordCursor received, int recordCount, RecordDigests stored)
            throws RecordFormatException {
        long[] fingerprints = readSortedFingerprints(received, recordCount);
        return stored.getRecords().stream()
                .anyMatch(record ->
                        Arrays.binarySearch(fingerprints, addToHash(record.contentHash(), record.timestampMs())) >= 0);
    }

    private static long[] readSortedFingerprints(RecordCursor cursor, int recordCount) throws RecordFormatException {
        long[] fingerprints = new long[recordCount];
        for (int index = 0; index < recordCount; index++) {
            fingerprints[index] = readFingerprint(cursor);
        }
        Arrays.sort(fingerprints);
        return fingerprints;
    }

    static long addToHash(long hash, long value) {
        return ProducerTable.computeHash(hash) + value;
    }

    private static long readFingerprint(RecordCursor cursor) throws RecordFormatException {
        cursor.beginRecord();
        return addToHash(cursor.computeContentChecksum(), cursor.getTimestampMs());
    }
}
