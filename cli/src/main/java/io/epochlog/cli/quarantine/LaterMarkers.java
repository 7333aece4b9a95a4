package io.epochlog.cli.quarantine;

import io.epochlog.cli.quarantine.RemovedBatch.Outcome;
import io.epochlog.metadata.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds in the log the outcomes of removed batches that have no marker in any file. A commit is acknowledged before its markers, so
 * the leader after a forced election can get them. Several transactions can share a producer epoch, so such a marker can also belong to
 * a later one, if the batch's own marker is lost.
 */
final class LaterMarkers {
    private final Map<Long, List<RemovedBatch>> pendingBatchesByProducerId = new HashMap<>();
    private final Map<LogPosition, Outcome> outcomesByPosition = new HashMap<>();
    private final Function<RemovedBatch, FileTransactions.@Nullable Marker> earlierMarkers;

    /** {@code earlierMarkers} is {@link PartitionQuarantine#findEarlierMarker}. */
    LaterMarkers(
            List<RemovedBatch> batchesWithoutMarker,
            Function<RemovedBatch, FileTransactions.@Nullable Marker> earlierMarkers) {
        this.earlierMarkers = earlierMarkers;
        batchesWithoutMarker.forEach(batch -> pendingBatchesByProducerId
                .computeIfAbsent(batch.producerId(), _ -> new ArrayList<>())
                .add(batch));
    }

    /** Takes the log's batches in order. */
    void addLogBatch(RecordBatch logBatch) {
        List<RemovedBatch> pendingBatches = pendingBatchesByProducerId.get(logBatch.producerId());
        if (pendingBatches != null) {
            pendingBatches.removeIf(batch -> logBatch.baseOffset() >= batch.divergenceOffset()
                    && !tryApplyRepeatedMarker(batch, logBatch)
                    && logBatch.producerEpoch() == batch.identities().getFirst().getProducerEpoch()
                    && applyLogBatch(batch.position(), logBatch));
        }
    }

    static boolean isCommitMarker(RecordBatch controlBatch) {
        return ControlRecordType.parse(controlBatch.iterator().next().key()) == ControlRecordType.COMMIT;
    }

    Outcome getOutcome(LogPosition position) {
        return outcomesByPosition.getOrDefault(position, Outcome.UNKNOWN);
    }

    /**
     * Returns whether {@code logBatch} can replace the removed marker of an earlier transaction. While that one awaits an operator, the leader
     * writes no marker for the batch's own, so it can have committed.
     */
    private boolean tryApplyRepeatedMarker(RemovedBatch batch, RecordBatch logBatch) {
        return logBatch.isControlBatch()
                && new FileTransactions.Marker(logBatch.producerEpoch(), isCommitMarker(logBatch))
                        .equals(earlierMarkers.apply(batch))
                && outcomesByPosition.putIfAbsent(batch.position(), Outcome.PROBABLY_COMMITTED) == null;
    }

    /**
     * Returns whether the outcome is final. An abort is final only at the producer's next records, since it can also end an
     * earlier transaction that lost its marker.
     */
    private boolean applyLogBatch(LogPosition position, RecordBatch logBatch) {
        if (!logBatch.isControlBatch()) {
            return outcomesByPosition.containsKey(position);
        }
        boolean committed = isCommitMarker(logBatch);
        outcomesByPosition.put(position, committed ? Outcome.PROBABLY_COMMITTED : Outcome.ABORTED);
        return committed;
    }
}
