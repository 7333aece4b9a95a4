package io.epochlog.storage.producer;

import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;

/**
 * What a producer entry keeps of a batch's records after their segment is dropped.
 *
 * @param firstContentHash of the first record's content; other content under that sequence shows a reuse
 * @param recordsHash of all that makes records {@linkplain BatchMatch equal}; the same value shows a retry
 * @param corrected whether the source was {@linkplain BatchCopy.Evidence#CORRECTED corrected}; equal hashes confirm the
 *     correction, and unequal ones prove nothing
 */
public record BatchDigest(long firstContentHash, long recordsHash, boolean corrected) {
    /** Consumes as many records as {@code batch} has, or all that remain. */
    public static BatchDigest computeFrom(RecordCursor cursor, ProducerBatch batch) throws RecordFormatException {
        long firstContentHash = 0;
        long recordsHash = 0;
        for (int index = 0; index < batch.recordCount() && cursor.hasRemaining(); index++) {
            cursor.beginRecord();
            long contentHash = cursor.computeContentChecksum();
            firstContentHash = index == 0 ? contentHash : firstContentHash;
            recordsHash = RecordFingerprint.addToHash(recordsHash, contentHash);
            recordsHash = RecordFingerprint.addToHash(recordsHash, batch.epoch() == 0 ? 0 : cursor.getTimestampMs());
        }
        return new BatchDigest(firstContentHash, recordsHash, false);
    }

    public BatchDigest withCorrected(boolean newCorrected) {
        return new BatchDigest(firstContentHash, recordsHash, newCorrected);
    }

    boolean hasSameHashes(BatchDigest other) {
        return firstContentHash == other.firstContentHash && recordsHash == other.recordsHash;
    }
}
