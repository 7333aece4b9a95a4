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
import org.apache.kafka.common.record.internal.RecordBatch;

/** Finds the removed records of a compacted topic whose key has a newer record in the log. */
final class NewerKeys {
    /** Stands for a record that was written after the election, or restored from a file that is not available now. */
    private static final LogPosition LATEST_POSITION = new LogPosition(Integer.MAX_VALUE, Long.MAX_VALUE);

    private final Set<Long> removedKeyHashes = new HashSet<>();
    /** By restore producer ID, the position of the original batch, or of its first copy that a file holds. */
    private final Map<Long, LogPosition> originalPositions = new HashMap<>();

    private final Map<Long, LogPosition> newestPositionsByKeyHash = new HashMap<>();

    /** {@code batches} are in the order of their positions. */
    NewerKeys(List<RemovedBatch> batches) {
        for (RemovedBatch batch : batches) {
            originalPositions.putIfAbsent(batch.restoreProducerId(), batch.position());
            batch.identities().forEach(identity -> removedKeyHashes.add(identity.keyHash()));
        }
    }

    void addLogBatch(RecordBatch batch) {
        if (!batch.isControlBatch()) {
            LogPosition position = originalPositions.getOrDefault(batch.producerId(), LATEST_POSITION);
            RecordIdentity.listIdentities(batch).stream()
                    .map(RecordIdentity::keyHash)
                    .filter(removedKeyHashes::contains)
                    .forEach(keyHash -> newestPositionsByKeyHash.merge(
                            keyHash, position, BinaryOperator.maxBy(Comparator.naturalOrder())));
        }
    }

    boolean hasNewerRecord(RemovedBatch batch, int recordIndex) {
        LogPosition newestPosition =
                newestPositionsByKeyHash.get(batch.identities().get(recordIndex).keyHash());
        return newestPosition != null
                && newestPosition.compareTo(Objects.requireNonNull(originalPositions.get(batch.restoreProducerId())))
                        > 0;
    }
}
