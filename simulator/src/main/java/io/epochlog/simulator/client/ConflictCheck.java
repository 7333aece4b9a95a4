package io.epochlog.simulator.client;

import io.epochlog.simulator.check.CommittedLog;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * P4: decides whether INVALID_RECORD is a correct answer to a batch of one producer ID. Each accepted case is a row of
 * the table in docs/producers.md, and needs its cause both in what the producer sent and in what the log holds.
 */
final class ConflictCheck {
    private static final int DESCRIBED_BATCH_COUNT = 24;

    private final CommittedLog committed;
    private final Set<SentBatch> sentBatches = new LinkedHashSet<>();
    private final Set<SentBatch> overtakenBatches = new LinkedHashSet<>();

    /** The producer epochs that continued after a final error, with skipped or reused sequences. */
    private final Set<Integer> discontinuousEpochs = new LinkedHashSet<>();

    private final Map<SentBatch, Long> lastArrivalIndexes = new HashMap<>();
    private long arrivalCount;

    /** When a request reached a broker: its index among the producer's arrivals, and that broker's log end offset. */
    record Arrival(long index, long logEndOffset) {}

    /** One numbering of a batch. A renumbered batch keeps its {@code firstRecordId} and {@code createdMs}. */
    record SentBatch(long firstRecordId, long createdMs, int epoch, int firstSequence, int recordCount) {
        boolean reusesSequencesOf(SentBatch other) {
            return firstRecordId != other.firstRecordId
                    && epoch == other.epoch
                    && firstSequence < other.firstSequence + other.recordCount
                    && other.firstSequence < firstSequence + recordCount;
        }
    }

    ConflictCheck(CommittedLog committed) {
        this.committed = committed;
    }

    void recordSend(SentBatch batch) {
        sentBatches.add(batch);
    }

    Arrival recordArrival(SentBatch batch, long logEndOffset) {
        lastArrivalIndexes.put(batch, arrivalCount);
        return new Arrival(arrivalCount++, logEndOffset);
    }

    /** Notes that a later batch was retried while {@code batch} was unacknowledged, so that a leader may skip it. */
    void recordOvertaking(SentBatch batch) {
        overtakenBatches.add(batch);
        recordDiscontinuity(batch.epoch());
    }

    void recordDiscontinuity(int epoch) {
        discontinuousEpochs.add(epoch);
    }

    /** {@code hasUnknownRecords} means that the leader can hold sent batches that {@code committed} lacks. */
    boolean isConflictPossible(SentBatch batch, Arrival arrival, boolean hasUnknownRecords) {
        boolean skipped = overtakenBatches.contains(batch) && (hasUnknownRecords || hasStoredSuccessor(batch));
        boolean storedInLowerEpoch = wasSentInLowerEpoch(batch) && (hasUnknownRecords || isStored(batch));
        return skipped
                || storedInLowerEpoch
                || mayPrecedeSkippedSequences(batch)
                || needsDeletedRecords(batch, arrival);
    }

    /** Lists the latest batches with their committed offsets, for the report of a violation. */
    String describeBatches() {
        return "firstRetainedOffset=" + committed.getFirstRetainedOffset()
                + sentBatches.stream()
                        .skip(Math.max(0, sentBatches.size() - DESCRIBED_BATCH_COUNT))
                        .map(batch -> "%n  %s offset=%d".formatted(batch, committed.findOffset(batch.firstRecordId())))
                        .collect(Collectors.joining());
    }

    private boolean hasStoredSuccessor(SentBatch batch) {
        return sentBatches.stream().anyMatch(other -> other.firstRecordId() > batch.firstRecordId() && isStored(other));
    }

    private boolean wasSentInLowerEpoch(SentBatch batch) {
        return sentBatches.stream()
                .anyMatch(other -> other.firstRecordId() == batch.firstRecordId() && other.epoch() < batch.epoch());
    }

    private boolean mayPrecedeSkippedSequences(SentBatch batch) {
        return sentBatches.stream()
                .anyMatch(other -> other.epoch() < batch.epoch()
                        && other.createdMs() >= batch.createdMs()
                        && isDiscontinuous(other.epoch()));
    }

    /** Returns whether only a comparison with deleted records could tell if the log has held {@code batch}. */
    private boolean needsDeletedRecords(SentBatch batch, Arrival arrival) {
        if (isDeleted(batch)) {
            return isDiscontinuous(batch.epoch());
        }
        // Retention can delete a record in the step in which it commits, before any checker has read it.
        boolean hasUnknownDeletions = !committed.knowsAllRecordsBelow(committed.getFirstRetainedOffset());
        if (hasUnknownDeletions && !isStored(batch) && isDiscontinuous(batch.epoch())) {
            return true;
        }
        boolean hasRetainedPredecessor = sentBatches.stream()
                .filter(other -> !isAppendedByLaterRequest(other, arrival))
                .anyMatch(other -> other.createdMs() < batch.createdMs() && isStored(other) && !isDeleted(other));
        return sentBatches.stream()
                .filter(other -> isStored(other) ? isDeleted(other) : hasUnknownDeletions)
                .anyMatch(other ->
                        batch.reusesSequencesOf(other) || (other.epoch() < batch.epoch() && !hasRetainedPredecessor));
    }

    /** A final error can wait for a commit, so a delayed request can append {@code batch} between the decision and the response. */
    private boolean isAppendedByLaterRequest(SentBatch batch, Arrival arrival) {
        return lastArrivalIndexes.getOrDefault(batch, -1L) > arrival.index()
                && committed.findOffset(batch.firstRecordId()) >= arrival.logEndOffset();
    }

    /** A forced election can remove sequences from any epoch. */
    private boolean isDiscontinuous(int epoch) {
        return discontinuousEpochs.contains(epoch) || committed.getForcedEpoch() >= 0;
    }

    private boolean isStored(SentBatch batch) {
        return committed.findOffset(batch.firstRecordId()) >= 0;
    }

    private boolean isDeleted(SentBatch batch) {
        return isStored(batch) && committed.findOffset(batch.firstRecordId()) < committed.getFirstRetainedOffset();
    }
}
