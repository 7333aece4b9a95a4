package io.epochlog.groups.transaction;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.transaction.ProducerIdentity;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The latest transaction of a transactional ID.
 *
 * @param number counts the identities in its upper 32 bits, and the earlier transactions of {@code producer} in the others
 * @param producer the identity in its batches
 * @param partitionIds ascending; empty once each has its marker, or a {@link PostponedMarker}
 * @param forcedEpochSum {@link TransactionHost#sumForcedEpochs}, with each partition as it was when it was added. A commit
 *     requires that the current sum is not higher, so a negative value makes the transaction rollback-only, also for release 0.4.0.
 */
public record Transaction(
        long number,
        ProducerIdentity producer,
        Outcome outcome,
        long startTimeMs,
        List<PartitionId> partitionIds,
        long forcedEpochSum) {
    private static final long ROLLBACK_ONLY_SUM = Long.MIN_VALUE;

    /** Ordinals are stored: append only. */
    public enum Outcome {
        UNDECIDED,
        COMMITTED,
        ABORTED
    }

    static long computeNextNumber(@Nullable Transaction previous, ProducerIdentity nextProducer) {
        if (previous != null && previous.producer.equals(nextProducer)) {
            return previous.number + 1;
        }
        return ((previous == null ? 0 : previous.number >>> Integer.SIZE) + 1) << Integer.SIZE;
    }

    boolean isFirstOfIdentity() {
        return (int) number == 0;
    }

    public boolean isOngoing() {
        return outcome == Outcome.UNDECIDED;
    }

    /** Returns whether it is decided, but a partition may still lack its marker. */
    public boolean isEnding() {
        return !isOngoing() && !partitionIds.isEmpty();
    }

    public boolean isComplete() {
        return !isOngoing() && partitionIds.isEmpty();
    }

    boolean containsPartition(PartitionId partitionId) {
        return Collections.binarySearch(partitionIds, partitionId) >= 0;
    }

    Transaction withOutcome(Outcome newOutcome) {
        return new Transaction(number, producer, newOutcome, startTimeMs, partitionIds, forcedEpochSum);
    }

    Transaction withRollbackOnly() {
        return new Transaction(number, producer, outcome, startTimeMs, partitionIds, ROLLBACK_ONLY_SUM);
    }

    Transaction withPartitions(List<PartitionId> newPartitionIds) {
        return new Transaction(number, producer, outcome, startTimeMs, newPartitionIds, forcedEpochSum);
    }

    Transaction addPartitions(List<PartitionId> addedIds, ToLongFunction<List<PartitionId>> forcedEpochs) {
        List<PartitionId> newIds = addedIds.stream()
                .distinct()
                .filter(id -> !containsPartition(id))
                .sorted()
                .toList();
        if (newIds.isEmpty()) {
            return this;
        }
        return new Transaction(
                number,
                producer,
                outcome,
                startTimeMs,
                mergePartitions(newIds),
                forcedEpochSum + forcedEpochs.applyAsLong(newIds));
    }

    /** Protocol version 2 adds one partition at a time, so this copies the others without comparing them. */
    List<PartitionId> mergePartitions(List<PartitionId> sortedNewIds) {
        PartitionId[] oldIds = partitionIds.toArray(PartitionId[]::new);
        PartitionId[] allIds = new PartitionId[oldIds.length + sortedNewIds.size()];
        int startIndex = 0;
        for (int newIndex = 0; newIndex < sortedNewIds.size(); newIndex++) {
            int endIndex = -Arrays.binarySearch(oldIds, sortedNewIds.get(newIndex)) - 1;
            System.arraycopy(oldIds, startIndex, allIds, startIndex + newIndex, endIndex - startIndex);
            allIds[endIndex + newIndex] = sortedNewIds.get(newIndex);
            startIndex = endIndex;
        }
        System.arraycopy(oldIds, startIndex, allIds, startIndex + sortedNewIds.size(), oldIds.length - startIndex);
        return Collections.unmodifiableList(Arrays.asList(allIds));
    }
}
