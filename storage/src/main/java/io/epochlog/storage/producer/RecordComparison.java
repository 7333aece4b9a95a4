package io.epochlog.storage.producer;

import io.epochlog.storage.producer.RecordDigests.RecordDigest;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * The records of a received batch compared with those of one stored batch. The bits are indexes of the received batch.
 *
 * @param sameContent the records with the same key, value and headers
 * @param identical those of them that also have the same timestamp
 * @param decodedBytes the cost of the comparison
 */
record RecordComparison(BitSet sameContent, BitSet identical, long decodedBytes) {
    /** Compares each received record with the stored one whose index is higher by {@code indexShift}, if there is one. */
    static RecordComparison compareRecords(ByteBuffer receivedBatch, ByteBuffer storedBatch, int indexShift)
            throws RecordFormatException {
        RecordDigests digests = RecordDigests.findIn(storedBatch);
        if (digests != null) {
            return compareDigests(receivedBatch, digests.getRecords(), indexShift);
        }
        BitSet sameContent = new BitSet();
        BitSet identical = new BitSet();
        int firstIndex = Math.max(0, -indexShift);
        try (RecordCursor received = new RecordCursor(receivedBatch);
                RecordCursor stored = new RecordCursor(storedBatch)) {
            received.skipRecords(firstIndex);
            stored.skipRecords(firstIndex + indexShift);
            for (int index = firstIndex; received.hasRemaining() && stored.hasRemaining(); index++) {
                received.beginRecord();
                stored.beginRecord();
                if (received.compareContent(stored)) {
                    sameContent.set(index);
                    identical.set(index, received.getTimestampMs() == stored.getTimestampMs());
                }
            }
            return new RecordComparison(sameContent, identical, received.getPosition() + stored.getPosition());
        }
    }

    private static RecordComparison compareDigests(ByteBuffer receivedBatch, List<RecordDigest> stored, int indexShift)
            throws RecordFormatException {
        BitSet sameContent = new BitSet();
        BitSet identical = new BitSet();
        int firstIndex = Math.max(0, -indexShift);
        try (RecordCursor received = new RecordCursor(receivedBatch)) {
            received.skipRecords(firstIndex);
            for (int index = firstIndex; received.hasRemaining() && index + indexShift < stored.size(); index++) {
                received.beginRecord();
                RecordDigest digest = stored.get(index + indexShift);
                if (received.computeContentChecksum() == digest.contentHash()) {
                    sameContent.set(index);
                    identical.set(index, received.getTimestampMs() == digest.timestampMs());
                }
            }
            return new RecordComparison(sameContent, identical, received.getPosition());
        }
    }
}
