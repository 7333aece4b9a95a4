package io.epochlog.replication;

import io.epochlog.storage.BatchMatch;
import io.epochlog.storage.ProducerBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one leader remembers of its errors to one producer. The log alone decides what is stored, so losing this state
 * costs the producer a retry or a failed batch. Confined to the state thread.
 */
final class RetryState {
    private static final int MAX_ENTRY_COUNT = 16;

    /** More than the five batches that a client has in flight, and so may renumber. */
    private static final int MAX_RENUMBERED_BATCH_COUNT = 8;

    private record Refusal(ProducerBatch batch, long connectionId) {}

    /** Retriable refusals that no lower batch has followed, ascending. */
    private final List<Refusal> refusals = new ArrayList<>();

    /** The last batch that failed with this match, which names a stored record. */
    private final SequencedMap<BatchMatch, Refusal> failedCopies = new LinkedHashMap<>();

    /** The end of the appended batches whose last answer was an error, or -1. */
    private long undecidedEndOffset = -1;

    /** The connection of the last append that needed a comparison. */
    private long connectionId = PartitionLeader.NO_CONNECTION_ID;

    /** The offset of the first such append on that connection. */
    private long connectionStartOffset;

    /** The last producer epoch in which a batch with a nonzero sequence failed. */
    private short laterFailureEpoch = -1;

    /** The checksums of the batches that failed with {@code lastPossibleMatch}. */
    private final Set<Integer> failedChecksums = new HashSet<>();

    /** The highest producer epoch of a possibly renumbered batch. */
    private short highestPossibleEpoch;

    private @Nullable BatchMatch lastPossibleMatch;
    private boolean sequenceReused;
    private @Nullable ProducerBatch oversizedBatch;
    private int sizeRefusalCount;

    /**
     * Returns whether the batch was refused on this connection, and no lower batch has arrived since. Clients retry their
     * oldest undecided batch first, so no earlier one will follow. A delayed copy is never repeated: its client has left
     * that connection.
     */
    boolean isRepeated(ProducerBatch batch, long batchConnectionId) {
        return refusals.stream()
                .anyMatch(refusal -> refusal.connectionId() == batchConnectionId
                        && refusal.batch().compareStart(batch) == 0);
    }

    void removeRefusalsFrom(ProducerBatch batch) {
        refusals.removeIf(refusal -> refusal.batch().compareStart(batch) >= 0);
    }

    void clearRefusals() {
        refusals.clear();
        failedCopies.clear();
    }

    /** Follows {@link #removeRefusalsFrom}. The lowest batches are kept, because the client retries those first. */
    void addRefusal(ProducerBatch batch, long batchConnectionId) {
        refusals.removeIf(refusal ->
                refusal.connectionId() != batchConnectionId || refusal.batch().epoch() != batch.epoch());
        if (refusals.size() == MAX_ENTRY_COUNT) {
            refusals.removeLast();
        }
        refusals.add(new Refusal(batch, batchConnectionId));
    }

    boolean hasUndecidedBatch() {
        return undecidedEndOffset >= 0;
    }

    void markUndecided(long endOffset) {
        undecidedEndOffset = Math.max(undecidedEndOffset, endOffset);
    }

    void markDecided(long endOffset) {
        if (endOffset >= undecidedEndOffset) {
            undecidedEndOffset = -1;
        }
    }

    boolean hasReusedSequence() {
        return sequenceReused;
    }

    void markSequenceReused() {
        sequenceReused = true;
    }

    boolean isCurrentConnection(long batchConnectionId) {
        return connectionId == batchConnectionId;
    }

    boolean wasAppendedOnConnection(long offset, long batchConnectionId) {
        return isCurrentConnection(batchConnectionId) && offset >= connectionStartOffset;
    }

    void setConnection(long batchConnectionId, long logEndOffset) {
        if (!isCurrentConnection(batchConnectionId)) {
            connectionId = batchConnectionId;
            connectionStartOffset = logEndOffset;
        }
    }

    /**
     * Returns false, and adds nothing, if enough other batches have failed with this match. A delayed copy from an epoch
     * that the client has left precedes those failures, so they do not show that it is new.
     */
    boolean addPossiblyRenumbered(BatchMatch match, short epoch, int checksum) {
        if (epoch < highestPossibleEpoch) {
            return true;
        }
        highestPossibleEpoch = epoch;
        if (!match.equals(lastPossibleMatch)) {
            lastPossibleMatch = match;
            failedChecksums.clear();
        }
        return failedChecksums.contains(checksum)
                || (failedChecksums.size() < MAX_RENUMBERED_BATCH_COUNT && failedChecksums.add(checksum));
    }

    /** Returns whether a batch with this match has failed on this connection, in an epoch that the client has left. */
    boolean hasFailedCopy(BatchMatch match, ProducerBatch batch, long batchConnectionId) {
        Refusal failure = failedCopies.get(match);
        return failure != null
                && failure.batch().epoch() != batch.epoch()
                && failure.connectionId() == batchConnectionId;
    }

    /** The client can leave {@code epoch} for this failure, and renumber its first batch without reading that answer. */
    void addLaterFailure(short epoch) {
        laterFailureEpoch = epoch;
        failedCopies.values().removeIf(failure -> failure.batch().epoch() == epoch);
    }

    void addFailedCopy(BatchMatch match, ProducerBatch batch, long batchConnectionId) {
        if (batch.epoch() == laterFailureEpoch) {
            return;
        }
        failedCopies.put(match, new Refusal(batch, batchConnectionId));
        if (failedCopies.size() > MAX_ENTRY_COUNT) {
            failedCopies.pollFirstEntry();
        }
    }

    /** Returns how often in a row a batch with these sequences was too large. */
    int addSizeRefusal(ProducerBatch batch) {
        sizeRefusalCount = batch.equals(oversizedBatch) ? sizeRefusalCount + 1 : 1;
        oversizedBatch = batch;
        return sizeRefusalCount;
    }
}
