package io.epochlog.cli.quarantine;

import io.epochlog.metadata.LogPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Finds the removed records of a compacted topic whose key has a newer record in the log. */
final class NewerKeys {
    private static final BinaryOperator<LogPosition> NEWER_POSITION = BinaryOperator.maxBy(Comparator.naturalOrder());

    private final Set<Long> removedKeyHashes = new HashSet<>();
    /** By restore producer ID, the position of the original batch, or of its first copy that a file holds. */
    private final Map<Long, LogPosition> originalPositions = new HashMap<>();

    private final Map<Long, LogPosition> newestPositionsByKeyHash = new HashMap<>();
    /** The newest positions by key hash, for each transaction whose marker has not been added yet. */
    private final Map<Long, Map<Long, LogPosition>> openTransactionsByProducerId = new HashMap<>();

    /** {@code batches} are in the order of their positions. */
    NewerKeys(List<RemovedBatch> batches) {
        for (RemovedBatch batch : batches) {
            originalPositions.putIfAbsent(batch.restoreProducerId(), batch.position());
            batch.identities().forEach(identity -> removedKeyHashes.add(identity.keyHash()));
        }
    }

    /** Takes the log's batches in order. */
    void addLogBatch(RecordBatch batch) {
        if (batch.isControlBatch()) {
            Map<Long, LogPosition> positionsByKeyHash = openTransactionsByProducerId.remove(batch.producerId());
            if (positionsByKeyHash != null && LaterMarkers.isCommitMarker(batch)) {
                positionsByKeyHash.forEach(
                        (keyHash, position) -> newestPositionsByKeyHash.merge(keyHash, position, NEWER_POSITION));
            }
            return;
        }
        // If a restored record's file is not available, its own position is an upper bound of the original's.
        LogPosition position = originalPositions.getOrDefault(
                batch.producerId(), new LogPosition(batch.partitionLeaderEpoch(), batch.baseOffset()));
        Map<Long, LogPosition> positionsByKeyHash = batch.isTransactional()
                ? openTransactionsByProducerId.computeIfAbsent(batch.producerId(), _ -> new HashMap<>())
                : newestPositionsByKeyHash;
        RecordIdentity.listIdentities(batch).stream()
                .map(RecordIdentity::keyHash)
                .filter(removedKeyHashes::contains)
                .forEach(keyHash -> positionsByKeyHash.merge(keyHash, position, NEWER_POSITION));
    }

    /** A record of an open transaction counts, since it can still be committed. */
    boolean hasNewerRecord(RemovedBatch batch, int recordIndex) {
        long keyHash = batch.identities().get(recordIndex).keyHash();
        LogPosition originalPosition = Objects.requireNonNull(originalPositions.get(batch.restoreProducerId()));
        return Stream.concat(Stream.of(newestPositionsByKeyHash), openTransactionsByProducerId.values().stream())
                .map(positionsByKeyHash -> positionsByKeyHash.get(keyHash))
                .anyMatch(position -> position != null && position.compareTo(originalPosition) > 0);
    }
}
