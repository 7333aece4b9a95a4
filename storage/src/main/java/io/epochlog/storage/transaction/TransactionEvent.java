package io.epochlog.storage.transaction;

import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.TransactionBatches;
import io.epochlog.storage.TransactionRange;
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

    boolean isMarker() {
        return kind != TransactionBatches.Kind.RECORDS;
    }

    TransactionRange beginRange() {
        return TransactionRange.createOpen(producerId, producerEpoch, offset);
    }

    TransactionRange endRange(TransactionRange range) {
        return range.withMarker(offset, kind == TransactionBatches.Kind.ABORT);
    }
}
