package io.epochlog.replication.leader;

import io.epochlog.replication.api.AppendCallback;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.replication.api.AppendResult.Status;
import io.epochlog.replication.append.RetryMemory;
import io.epochlog.replication.append.RetryState;
import io.epochlog.replication.append.WaitingBatch;
import io.epochlog.runtime.ActiveClock;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.transaction.TransactionRange;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * P4: decides what one leader does with a producer's batch. Sequences alone prove no duplicate, because after an error
 * clients reuse, skip and renumber them. docs/internals/producers.md has these rules as a table. Confined to the state thread.
 */
final class SequencePolicy {
    /** Java splits a batch after MESSAGE_TOO_LARGE, and does so forever if that leaves it unchanged. */
    private static final int MAX_SIZE_REFUSAL_COUNT = 3;

    private static final Decision APPEND = new Decision.Append();
    private static final Decision COMPARE = new Decision.Compare();
    private static final Decision RETRY = new Decision.Retry();
    private static final BatchMatch NO_SHARED_SEQUENCES = new BatchMatch.Absent(false);

    /** What to do with a batch. */
    sealed interface Decision {
        record Append() implements Decision {}

        record AppendRemainder(BatchMatch.StoredPrefix prefix) implements Decision {}

        /** Compare the batch with the log, and ask again. */
        record Compare() implements Decision {}

        /** Answer with an error that clients retry unchanged. */
        record Retry() implements Decision {}

        /** Report success without appending, once the log is committed up to {@code requiredOffset}. */
        record Acknowledge(long requiredOffset, AppendResult result) implements Decision {}

        /** Answer with a final error, after which clients renumber their other batches. */
        record Fail(Status status) implements Decision {}
    }

    private record Attempt(WaitingBatch waiting, ProducerBatch header, RetryState state, boolean repeated) {}

    private final Leader leader;
    private final RetryMemory memory;
    private final ActiveClock clock;

    /** Only for producers that recently had an error. */
    private final Map<Long, RetryState> statesByProducerId = new HashMap<>();

    SequencePolicy(Leader leader, RetryMemory memory, ActiveClock clock) {
        this.leader = leader;
        this.memory = memory;
        this.clock = clock;
    }

    /** Returns whether {@link #decideBatch} would append the batch and note nothing: its producer had no recent error. */
    boolean isPlainAppend(ByteBuffer batch, AppendCallback callback, SequenceCheck check) {
        return followsKnownBatches(check)
                && !startsHigherEpoch(batch)
                && findState(batch) == null
                && findViolation(batch, callback) == null;
    }

    Decision decideBatch(WaitingBatch waiting, SequenceCheck check) {
        RetryState knownState = findState(waiting.bytes());
        BatchMatch match = waiting.match();
        if (match != null) {
            Attempt attempt = beginAttempt(waiting);
            if (!isOutsideTransaction(waiting, match)) {
                return decideByContent(attempt, check, match);
            }
            if (mayRepeatUntrackedBatch(attempt, check, match)) {
                // The client aborts after the error, and the marker then proves that the stored batch's transaction has
                // ended.
                return waiting.callback().hasEpochPerTransaction()
                        ? decideByContent(attempt, check, match)
                        : failBatch(attempt, Status.CONFLICT);
            }
            if (mayStartDistantEpoch(waiting, check) && match.equals(NO_SHARED_SEQUENCES)) {
                return decideNewRecords(attempt, ProducerEntry.NEXT);
            }
            return attempt.repeated() ? decideNewRecords(attempt, check) : requestRetry(attempt);
        }
        if (followsKnownBatches(check) && !startsHigherEpoch(waiting.bytes())) {
            if (knownState != null
                    && knownState.hasReusedSequence()
                    && !knownState.isCurrentConnection(waiting.connectionId())) {
                // After a reuse, a delayed copy of a stored batch can have the next sequence.
                Attempt attempt = beginAttempt(waiting);
                return attempt.repeated() ? decideNewRecords(attempt, check) : requestRetry(attempt);
            }
            Status violation = findViolation(waiting.bytes(), waiting.callback());
            if (violation == null) {
                recordArrival(waiting);
                if (knownState != null) {
                    knownState.leaveOtherConnection(waiting.connectionId());
                }
                return APPEND;
            }
            return waiting.getProducerId() == BatchHeader.NO_PRODUCER_ID
                    ? new Decision.Fail(violation)
                    : failBatch(beginAttempt(waiting), violation);
        }
        boolean repeated = knownState != null
                && knownState.isRepeated(ProducerBatch.readFrom(waiting.bytes()), waiting.connectionId());
        // The missing batch is usually still to be retried.
        return check instanceof SequenceCheck.Gap && !repeated && !mayStartDistantEpoch(waiting, check)
                ? requestRetry(beginAttempt(waiting))
                : COMPARE;
    }

    /** Notes a batch that needs no decision. It can fill a gap, so the producer's higher batches are not repeated. */
    void recordArrival(WaitingBatch waiting) {
        RetryState state = findState(waiting.bytes());
        if (state != null) {
            state.removeRefusalsFrom(ProducerBatch.readFrom(waiting.bytes()));
        }
    }

    /** Notes a retriable error for a batch that is in the log below {@code endOffset}. */
    void recordUndecidedBatch(long producerId, long endOffset) {
        if (producerId != BatchHeader.NO_PRODUCER_ID) {
            getOrCreateState(producerId).markUndecided(endOffset);
        }
    }

    /** Notes the marker at {@code offset}, which ends any transaction of the producer that this log does not track. */
    void recordMarker(long producerId, long offset) {
        RetryState state = statesByProducerId.get(producerId);
        if (state != null) {
            state.setMarkerOffset(offset);
        }
    }

    /** Call when batches can be refused without reaching this policy, or final errors are replaced by retriable ones. */
    void clearRefusals() {
        statesByProducerId.values().forEach(RetryState::clearRefusals);
    }

    private static boolean followsKnownBatches(SequenceCheck check) {
        return check instanceof SequenceCheck.Next(boolean entryMayBeLost) && !entryMayBeLost;
    }

    void addWorkingSet(List<Object> objects) {
        Collections.addAll(objects, this, statesByProducerId);
    }

    /**
     * Returns whether the batch is transactional, and {@code match} can only refer to an earlier transaction. That one may have
     * been aborted, so its records do not stand for the batch.
     */
    private boolean isOutsideTransaction(WaitingBatch waiting, BatchMatch match) {
        if (match instanceof BatchMatch.Unreadable || !isTransactional(waiting)) {
            return false;
        }
        TransactionRange open = findOpenTransaction(waiting);
        return open == null || (match instanceof BatchMatch.Stored stored && stored.endOffset() <= open.firstOffset());
    }

    /** The log takes a distant producer epoch for a gap, but the coordinator has verified the epoch of a transactional batch. */
    private boolean mayStartDistantEpoch(WaitingBatch waiting, SequenceCheck check) {
        return check instanceof SequenceCheck.Gap
                && isTransactional(waiting)
                && BatchHeader.getFirstSequence(waiting.bytes(), waiting.bytes().position()) == 0
                && findOpenTransaction(waiting) == null;
    }

    /**
     * Returns whether a gap before the batch shows that its own transaction lacks a batch. Without an epoch per transaction, a gap
     * before the transaction's first batch is left by an aborted one, or by the topic's predecessor, and clients never fill it.
     */
    private boolean isGapInsideTransaction(WaitingBatch waiting) {
        return isTransactional(waiting)
                && (waiting.callback().hasEpochPerTransaction() || findOpenTransaction(waiting) != null);
    }

    private @Nullable TransactionRange findOpenTransaction(WaitingBatch waiting) {
        return leader.getLog().getTransactions().findOpenTransaction(waiting.getProducerId());
    }

    private static boolean isTransactional(WaitingBatch waiting) {
        return TransactionBatches.isTransactional(
                waiting.bytes(), waiting.bytes().position());
    }

    /** Returns whether {@code match} refers to a deleted batch of which it is unknown whether its transaction has ended. */
    private boolean mayRepeatUntrackedBatch(Attempt attempt, SequenceCheck check, BatchMatch match) {
        long storedOffset = switch (match) {
            case BatchMatch.Stored stored -> stored.endOffset() - 1;
            case BatchMatch.StoredPrefix prefix -> prefix.endOffset() - 1;
            case BatchMatch.Conflict _ when check instanceof SequenceCheck.Duplicate(long baseOffset) -> baseOffset;
            default -> -1;
        };
        return storedOffset > attempt.state().getMarkerOffset()
                && !leader.getLog().getTransactions().isTracked(storedOffset);
    }

    /**
     * An idempotent client renumbers its unacknowledged batches from 0 in a new epoch, although they may be stored. For a
     * transactional one, a new epoch is a new transaction.
     */
    private static boolean startsHigherEpoch(ByteBuffer bytes) {
        return BatchHeader.getProducerId(bytes, bytes.position()) != BatchHeader.NO_PRODUCER_ID
                && BatchHeader.getFirstSequence(bytes, bytes.position()) == 0
                && BatchHeader.getProducerEpoch(bytes, bytes.position()) > 0
                && !TransactionBatches.isTransactional(bytes, bytes.position());
    }

    private Decision decideByContent(Attempt attempt, SequenceCheck check, BatchMatch match) {
        return switch (match) {
            // Evidence for not appending: every record equals one in the log, or the digest of a deleted batch.
            case BatchMatch.Stored(long baseOffset, long endOffset) -> {
                attempt.state().markDecided(endOffset);
                yield new Decision.Acknowledge(endOffset, new AppendResult(Status.COMMITTED, baseOffset));
            }
            // Evidence for not appending the first records: they equal the producer's last ones in the log.
            case BatchMatch.StoredPrefix prefix -> {
                leader.fillOffsetGap();
                // A response has one base offset, so the remainder must directly follow the stored records.
                Status violation = !prefix.needsOffset()
                                || prefix.endOffset() == leader.getLog().getLogEndOffset()
                        ? leader.findLimitViolation(
                                prefix.remainder(), attempt.waiting().callback())
                        : Status.CONFLICT;
                yield violation == null ? new Decision.AppendRemainder(prefix) : failBatch(attempt, violation);
            }
            case BatchMatch.LowerEpoch() -> failBatch(attempt, Status.STALE_PRODUCER_EPOCH);
            case BatchMatch.Conflict _ -> failBatch(attempt, Status.CONFLICT);
            // On one connection the client has read the answer to the stored batch, so it is not retrying that.
            case BatchMatch.OtherTimestamp(long storedOffset) ->
                attempt.state()
                                        .wasAppendedOnConnection(
                                                storedOffset, attempt.waiting().connectionId())
                                && !attempt.state().hasUndecidedBatch()
                        ? decideNewRecords(attempt, check)
                        : failBatch(attempt, Status.CONFLICT);
            case BatchMatch.Absent _ -> decideNewRecords(attempt, check);
            case BatchMatch.Unreadable() -> requestRetry(attempt);
        };
    }

    /** Appends out of sequence only if the batch cannot be a delayed copy that its client has given up. */
    private Decision decideNewRecords(Attempt attempt, SequenceCheck check) {
        RetryState state = attempt.state();
        long connectionId = attempt.waiting().connectionId();
        boolean current = state.isCurrentConnection(connectionId) && !(check instanceof SequenceCheck.Gap);
        if (!(check instanceof SequenceCheck.Next || attempt.repeated() || current)) {
            return requestRetry(attempt);
        }
        ByteBuffer bytes = attempt.waiting().bytes();
        if (check instanceof SequenceCheck.Gap && isGapInsideTransaction(attempt.waiting())) {
            return failBatch(attempt, Status.CONFLICT);
        }
        Status violation = findViolation(bytes, attempt.waiting().callback());
        if (violation != null) {
            return failBatch(attempt, violation);
        }
        // A batch that reuses some sequences and extends past them is classified as a gap.
        if (!(check instanceof SequenceCheck.Next || check instanceof SequenceCheck.Gap)
                || (attempt.waiting().match() instanceof BatchMatch.Absent(boolean sequenceReused) && sequenceReused)) {
            state.markSequenceReused();
        }
        if (check instanceof SequenceCheck.Gap) {
            // Compaction can be turned on before the client renumbers the skipped batch.
            RetryEvidence.markSequenceGap(bytes.slice());
        }
        state.setConnection(connectionId, leader.getLog().getLogEndOffset());
        state.markDecided(Long.MAX_VALUE);
        return APPEND;
    }

    /**
     * A final error makes the client renumber its undecided batches, so it waits until the client has retried those. It also makes a
     * transaction rollback-only, which the conflict of a delayed copy must not do.
     */
    private static Decision failBatch(Attempt attempt, Status status) {
        RetryState state = attempt.state();
        if ((state.hasUndecidedBatch() || (status == Status.CONFLICT && isTransactional(attempt.waiting())))
                && !attempt.repeated()) {
            return requestRetry(attempt);
        }
        state.markDecided(Long.MAX_VALUE);
        boolean unsplittable =
                status == Status.TOO_LARGE && state.addSizeRefusal(attempt.header()) >= MAX_SIZE_REFUSAL_COUNT;
        return new Decision.Fail(unsplittable ? Status.UNSPLITTABLE : status);
    }

    private @Nullable Status findViolation(ByteBuffer batch, AppendCallback callback) {
        long expectedOffset = BatchHeader.getBaseOffset(batch, batch.position());
        return expectedOffset != 0
                        && expectedOffset
                                != leader.getGaps().skipForward(leader.getLog().getLogEndOffset())
                ? Status.OFFSET_MISMATCH
                : leader.findLimitViolation(batch, callback);
    }

    private static Decision requestRetry(Attempt attempt) {
        attempt.state().addRefusal(attempt.header(), attempt.waiting().connectionId());
        return RETRY;
    }

    private Attempt beginAttempt(WaitingBatch waiting) {
        ProducerBatch header = ProducerBatch.readFrom(waiting.bytes());
        RetryState state = getOrCreateState(waiting.getProducerId());
        boolean repeated = state.isRepeated(header, waiting.connectionId());
        state.removeRefusalsFrom(header);
        return new Attempt(waiting, header, state, repeated);
    }

    private @Nullable RetryState findState(ByteBuffer batch) {
        return statesByProducerId.isEmpty()
                ? null
                : statesByProducerId.get(BatchHeader.getProducerId(batch, batch.position()));
    }

    private RetryState getOrCreateState(long producerId) {
        // The expiry task refers only to the map, so that it does not retain an ended leader.
        Map<Long, RetryState> states = statesByProducerId;
        RetryState state = states.computeIfAbsent(producerId, _ -> new RetryState());
        memory.recordUse(state, clock.getActiveMs(), () -> states.remove(producerId));
        return state;
    }
}
