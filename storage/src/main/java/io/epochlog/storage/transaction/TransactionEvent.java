package io.epochlog.storage.transaction;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;

/** A transactional batch or a marker. */
public record TransactionEvent(TransactionBatches.Kind kind, long producerId, int producerEpoch, long offset) {
    public static TransactionEvent readFrom(ByteBuffer buffer, int position) {
        return new TransactionEvent(
                TransactionBatches.getKind(buffer, position),
                BatchHeader.getProducerId(buffer, position),
                BatchHeader.getProducerEpoch(buffer, position),
                BatchHeader.getBaseOffset(buffer, position));
    }

    public boolean isMarker() {
        return kind != TransactionBatches.Kind.RECORDS;
    }

    public TransactionRange beginRange() {
        return TransactionRange.createOpen(producerId, producerEpoch, offset);
    }

    public TransactionRange endRange(TransactionRange range) {
        return range.withMarker(offset, kind == TransactionBatches.Kind.ABORT);
    }
}
