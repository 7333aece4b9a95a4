package io.epochlog.simulator.client;

import io.epochlog.simulator.check.CommittedLog;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * P4: decides whether INVALID_RECORD is a correct answer to a batch of one producer ID. Each accepted case is a row of
 * the table in docs/internals/producers.md, and needs its cause both in what the producer sent and in what the log holds.
 */
final class ConflictCheck {
    private static final int DESCRIBED_BATCH_COUNT = 24;
    private static final int MAX_REORDERING_EPOCH_COUNT = 8;
    private static final int DIGEST_COUNT = 5;
    private static final int MIN_SUCCESSOR_COUNT = 10;

    private final CommittedLog committed;
    private final boolean storesTimestampBound;
    private final boolean namesJavaClient;
    private final Set<SentBatch> sentBatches = new LinkedHashSet<>();
    private final Set<SentBatch> overtakenBatches = new LinkedHashSet<>();
    private final SortedMap<Long, SentBatch> acknowledgedBatches = new TreeMap<>();

    /** The lowest committed end offset at which each record was sent, below which it cannot be stored. */
    private final Map<Long, Long> minOffsetsByRecordId = new HashMap<>();

    /** The producer epochs that continued after a final error, with skipped or reused sequences. */
    private final Set<Integer> discontinuousEpochs = new LinkedHashSet<>();

    /** One numbering of some records. Renumbered records keep their IDs and timestamps. */
    record SentBatch(List<Long> recordIds, long minTimestampMs, long maxTimestampMs, int epoch, int firstSequence) {
        boolean sharesSequencesWith(SentBatch other) {
            return epoch == other.epoch
                    && firstSequence < other.firstSequence + other.recordIds.size()
                    && other.firstSequence < firstSequence + recordIds.size();
        }
    }

    /** {@code storesTimestampBound} means that the log has had feature version 3 from its creation. */
    ConflictCheck(CommittedLog committed, boolean storesTimestampBound, boolean namesJavaClient) {
        this.namesJavaClient = namesJavaClient;
        this.storesTimestampBound = storesTimestampBound;
        this.committed = committed;
    }

    void recordSend(SentBatch batch) {
        sentBatches.add(batch);
        batch.recordIds()
                .forEach(recordId -> minOffsetsByRecordId.merge(recordId, committed.getEndOffset(), Math::min));
    }

    /** Notes that a later batch was retried while {@code batch} was unacknowledged, so that a leader may skip it. */
    void recordOvertaking(SentBatch batch) {
        overtakenBatches.add(batch);
        recordDiscontinuity(batch.epoch());
    }

    void recordAcknowledgement(SentBatch batch, long baseOffset) {
        acknowledgedBatches.put(baseOffset, batch);
    }

    void recordDiscontinuity(int epoch) {
        discontinuousEpochs.add(epoch);
    }

    /** {@code isUncommitted} accepts the IDs of the records that the leader holds above its high watermark. */
    boolean isConflictPossible(SentBatch batch, LongPredicate isUncommitted) {
        LongPredicate isStored = isUncommitted.or(
                recordId -> committed.findOffset(recordId) >= 0 || mayBeBelow(recordId, committed.getEndOffset()));
        return needsDeletedRecords(batch)
                || sentBatches.stream().anyMatch(other -> conflictsWith(batch, other, isStored));
    }

    /** Returns whether only a comparison with deleted records could tell if the log has held {@code batch}. */
    boolean needsDeletedRecords(SentBatch batch) {
        long logStartOffset = committed.getHighestLogStartOffset();
        boolean mayHaveDeletedTimestamp = mayHaveDeletedTimestamp(batch);
        for (SentBatch other : sentBatches) {
            boolean deleted = mayBeBelow(other.recordIds().getFirst(), logStartOffset);
            if (deleted && batch.sharesSequencesWith(other) && !(batch.equals(other) && hasDigest(batch))) {
                return true;
            }
            // If the log has skipped the epoch's sequence 0, that can as well have been deleted.
            if (other.epoch() < batch.epoch()
                    && mayHaveDeletedTimestamp
                    && (deleted || (isDiscontinuous(other.epoch()) && !hasStoredEpochStart(other.epoch())))) {
                return !hasAnsweredDeletedBatches(batch);
            }
        }
        return false;
    }

    private boolean mayHaveDeletedTimestamp(SentBatch batch) {
        return committed.getHighestLogStartOffset() > 0
                && (!storesTimestampBound || batch.minTimestampMs() <= committed.computeMaxDeletedTimestampMs());
    }

    /** Lists the latest batches with their committed offsets, for the report of a violation. */
    String describeBatches() {
        return "logStartOffset=" + committed.getHighestLogStartOffset()
                + sentBatches.stream()
                        .skip(Math.max(0, sentBatches.size() - DESCRIBED_BATCH_COUNT))
                        .map(batch -> "%n  %s offsets=%s"
                                .formatted(
                                        batch,
                                        batch.recordIds().stream()
                                                .map(committed::findOffset)
                                                .toList()))
                        .collect(Collectors.joining());
    }

    private boolean conflictsWith(SentBatch batch, SentBatch other, LongPredicate isStored) {
        List<Long> storedIds = other.recordIds().stream().filter(isStored::test).toList();
        if (storedIds.isEmpty()) {
            return false;
        }
        boolean repeatsRecord = storedIds.stream().anyMatch(batch.recordIds()::contains);
        if (other.epoch() == batch.epoch()) {
            // With other boundaries, the records need not have consecutive offsets.
            return (repeatsRecord && batch.sharesSequencesWith(other) && !batch.equals(other))
                    || (overtakenBatches.contains(batch) && other.firstSequence() > batch.firstSequence());
        }
        boolean mayPrecedeSkippedSequences = isDiscontinuous(other.epoch())
                && other.maxTimestampMs() >= batch.minTimestampMs()
                && batch.epoch() - other.epoch() <= MAX_REORDERING_EPOCH_COUNT;
        return other.epoch() < batch.epoch() && (repeatsRecord || mayPrecedeSkippedSequences);
    }

    /** A retained sequence 0 shows that the client renumbers no earlier batch, and so do ten of Java's at one leader. */
    private boolean hasAnsweredDeletedBatches(SentBatch batch) {
        long limitOffset = minOffsetsByRecordId.getOrDefault(batch.recordIds().getFirst(), 0L);
        List<SentBatch> retained = acknowledgedBatches.tailMap(committed.getHighestLogStartOffset()).entrySet().stream()
                .filter(entry ->
                        entry.getKey() < limitOffset && entry.getValue().epoch() < batch.epoch())
                .map(Map.Entry::getValue)
                .toList();
        return committed.getForcedEpoch() < 0
                && (retained.stream().anyMatch(other -> other.firstSequence() == 0)
                        || (namesJavaClient
                                && committed.hasOneLeaderEpoch()
                                && retained.size() >= MIN_SUCCESSOR_COUNT));
    }

    /** A producer entry has the digests of the last five batches of its epoch. */
    private boolean hasDigest(SentBatch batch) {
        return storesTimestampBound
                && !isDiscontinuous(batch.epoch())
                && sentBatches.stream().dropWhile(other -> !other.equals(batch)).count() <= DIGEST_COUNT;
    }

    private boolean hasStoredEpochStart(int epoch) {
        return sentBatches.stream()
                .anyMatch(batch -> batch.epoch() == epoch
                        && batch.firstSequence() == 0
                        && committed.holdsEverySentRecord(batch.recordIds().getFirst()));
    }

    /** A forced election can remove sequences from any epoch. */
    private boolean isDiscontinuous(int epoch) {
        return discontinuousEpochs.contains(epoch) || committed.getForcedEpoch() >= 0;
    }

    /** A record that no checker has read can only be at a committed offset that none has read, and that was free when it was sent. */
    private boolean mayBeBelow(long recordId, long limitOffset) {
        long offset = committed.findOffset(recordId);
        return offset >= 0
                ? offset < limitOffset
                : committed.hasUnknownRecordsBetween(minOffsetsByRecordId.getOrDefault(recordId, 0L), limitOffset);
    }
}
