package io.epochlog.simulator.check;

import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One transaction of a simulated producer. Every observation of it, by any client, must imply the same outcome. */
public final class TransactionAttempt {
    private final int id;
    private final Map<Integer, NavigableMap<Integer, Long>> offsetsByPartitionAndBatch = new TreeMap<>();
    private final Set<Integer> guessedPartitionIndexes = new HashSet<>();
    private @Nullable TransactionAttempt repetition;
    private @Nullable String commitEvidence;
    private @Nullable String abortEvidence;
    private boolean commitSent;
    private boolean groupOffsetAcknowledged;

    TransactionAttempt(int id) {
        this.id = id;
    }

    /** The ID is also the offset that the transaction commits for its group. */
    public int getId() {
        return id;
    }

    public boolean isCommitted() {
        return commitEvidence != null;
    }

    public boolean isOutcomeUnknown() {
        return commitSent && commitEvidence == null && abortEvidence == null;
    }

    /** Notes that an operator aborts it in one partition although no client knows its outcome. */
    public void recordGuessedAbort(int partitionIndex) {
        guessedPartitionIndexes.add(partitionIndex);
    }

    boolean hasGuessedAbort(int partitionIndex) {
        return guessedPartitionIndexes.contains(partitionIndex);
    }

    public void recordCommitRequest() {
        commitSent = true;
    }

    /** Notes the start offset of each partition index at the first commit request. */
    public void recordStartOffsets(IntToLongFunction startOffsets) {
        offsetsByPartitionAndBatch.forEach((partitionIndex, offsets) -> {
            long startOffset = startOffsets.applyAsLong(partitionIndex);
            if (offsets.values().stream().anyMatch(offset -> offset < startOffset)) {
                recordOutcome(false, "its records below offset=" + startOffset + " were deleted while it was open");
            }
        });
    }

    public void recordGroupOffset() {
        groupOffsetAcknowledged = true;
    }

    /** Notes that {@code next} sends the same bytes again. All batches of this attempt must be acknowledged. */
    public void recordRepetition(TransactionAttempt next) {
        repetition = next;
    }

    /** Notes that a later instance of the transactional ID has been initialized. */
    public void recordFencing() {
        if (!commitSent) {
            recordOutcome(false, "its producer was fenced before it requested the commit");
        }
    }

    /** Notes the result of an OffsetFetch that required stable offsets, and was sent after this transaction had ended. */
    public void recordStableGroupOffset(long offset) {
        if (offset == id || (groupOffsetAcknowledged && offset < id)) {
            recordOutcome(offset == id, "its group has the stable offset=" + offset);
        }
    }

    public void recordOutcome(boolean committed, String evidence) {
        if (committed) {
            commitEvidence = evidence;
        } else {
            abortEvidence = evidence;
        }
        if (commitEvidence != null && (!commitSent || abortEvidence != null)) {
            throw createViolation(commitEvidence + ", but " + (commitSent ? abortEvidence : "no commit was requested"));
        }
    }

    /**
     * Notes where an acknowledgement or a delivery puts a batch. Each batch has one offset, and they are in sending order. Only a
     * forced election lets a retry follow a later batch, and the transaction must then abort.
     */
    void recordBatchOffset(int partitionIndex, int batchIndex, long offset, LongPredicate isRemoved) {
        NavigableMap<Integer, Long> offsets = getOffsets(partitionIndex);
        for (Map.Entry<Integer, Long> other : new TreeMap<>(offsets).entrySet()) {
            long otherOffset = other.getValue();
            if (Integer.compare(other.getKey(), batchIndex) == Long.compare(otherOffset, offset)) {
                continue;
            }
            if (!isRemoved.test(Math.min(offset, otherOffset)) || isRemoved.test(Math.max(offset, otherOffset))) {
                throw createViolation("batchIndex=" + batchIndex + " at offset=" + offset + " of partition="
                        + partitionIndex + " is a duplicate or out of order; offsetsByBatchIndex=" + offsets);
            }
            recordOutcome(false, "a forced election removed its offset=" + Math.min(offset, otherOffset));
            if (offset < otherOffset) {
                return;
            }
            offsets.remove(other.getKey());
        }
        offsets.put(batchIndex, offset);
    }

    /** Returns which of this attempt and its repetitions wrote the batch at {@code offset}. */
    TransactionAttempt findWriter(int partitionIndex, long offset) {
        NavigableMap<Integer, Long> offsets = getOffsets(partitionIndex);
        return repetition != null && offset > offsets.lastEntry().getValue()
                ? repetition.findWriter(partitionIndex, offset)
                : this;
    }

    public PromiseViolation createViolation(String detail) {
        return new PromiseViolation("transaction", null, "attemptId=" + id + ": " + detail);
    }

    private NavigableMap<Integer, Long> getOffsets(int partitionIndex) {
        return offsetsByPartitionAndBatch.computeIfAbsent(partitionIndex, _ -> new TreeMap<>());
    }
}
