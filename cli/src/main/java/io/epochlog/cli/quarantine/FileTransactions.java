package io.epochlog.cli.quarantine;

import io.epochlog.cli.quarantine.RemovedBatch.Outcome;
import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Matches the transactional batches of one quarantined file with their markers. */
final class FileTransactions {
    private final Map<LogPosition, Outcome> outcomesByPosition = new HashMap<>();
    private final Map<Long, List<LogPosition>> openPositionsByProducerId = new HashMap<>();
    private final Set<LogPosition> markerPositions = new HashSet<>();
    private final Map<Long, Marker> firstMarkersByProducerId = new HashMap<>();
    private long endOffset;

    record Marker(int producerEpoch, boolean committed) {}

    /** Takes the file's intact batches in order. */
    void addBatch(ByteBuffer batch) {
        LogPosition position = RemovedBatch.readPosition(batch);
        if (position.offset() != endOffset) {
            // A missing batch may be a marker, and the next marker would then belong to another transaction.
            openPositionsByProducerId.clear();
        }
        endOffset = BatchHeader.getEndOffset(batch, 0);
        TransactionBatches.Kind kind = TransactionBatches.getKind(batch, 0);
        if (kind == TransactionBatches.Kind.NONE) {
            return;
        }
        List<LogPosition> openPositions =
                openPositionsByProducerId.computeIfAbsent(BatchHeader.getProducerId(batch, 0), _ -> new ArrayList<>());
        if (kind == TransactionBatches.Kind.RECORDS) {
            openPositions.add(position);
            outcomesByPosition.put(position, Outcome.UNKNOWN);
        } else {
            markerPositions.add(position);
            firstMarkersByProducerId.putIfAbsent(
                    BatchHeader.getProducerId(batch, 0),
                    new Marker(BatchHeader.getProducerEpoch(batch, 0), kind == TransactionBatches.Kind.COMMIT));
            Outcome outcome = kind == TransactionBatches.Kind.COMMIT ? Outcome.COMMITTED : Outcome.ABORTED;
            openPositions.forEach(open -> outcomesByPosition.put(open, outcome));
            openPositions.clear();
        }
    }

    @Nullable
    Marker findFirstMarker(long producerId) {
        return firstMarkersByProducerId.get(producerId);
    }

    boolean isMarker(LogPosition position) {
        return markerPositions.contains(position);
    }

    Outcome getOutcome(LogPosition position) {
        return outcomesByPosition.getOrDefault(position, Outcome.COMMITTED);
    }
}
