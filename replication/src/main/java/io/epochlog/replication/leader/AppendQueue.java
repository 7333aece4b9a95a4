package io.epochlog.replication.leader;

import io.epochlog.replication.api.AppendCallback;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.replication.api.AppendResult.Status;
import io.epochlog.replication.append.AcknowledgementQueue;
import io.epochlog.replication.append.ComparisonQueue;
import io.epochlog.replication.append.WaitingBatch;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.leader.SequencePolicy.Decision;
import io.epochlog.storage.api.LogAccess;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A leader's batches from arrival to acknowledgement: admission (R4), deduplication (P4) and commit (R5). */
final class AppendQueue {

    /** A batch that is neither committed nor refused by then gets a retriable error. */
    private static final long APPEND_TIMEOUT_MS = 4_000;

    private final LeaderSet leaderSet;
    private final ReplicationContext context;
    private final Leader leader;
    private final Deque<WaitingBatch> waitingBatches = new ArrayDeque<>(2);
    private final AcknowledgementQueue acknowledgements;
    private final SequencePolicy policy;
    private final ComparisonQueue comparisons;
    private boolean loadingProducer;
    private long commitLatencyMs;

    AppendQueue(LeaderSet leaderSet, Leader leader) {
        this.leaderSet = leaderSet;
        this.leader = leader;
        context = leaderSet.getContext();
        acknowledgements = new AcknowledgementQueue(leaderSet.getAcknowledgementPool());
        policy = new SequencePolicy(leader, leaderSet.getRetryMemory(), context.clock());
        comparisons = new ComparisonQueue(leader, leaderSet.getRetryMemory(), batches -> {
            batches.reversed().forEach(waitingBatches::addFirst);
            processWaiting();
        });
    }

    boolean isEmpty() {
        return waitingBatches.isEmpty() && acknowledgements.isEmpty() && comparisons.isEmpty();
    }

    long getCommitLatencyMs() {
        return commitLatencyMs;
    }

    void addWorkingSet(List<Object> objects, LogAccess access) {
        Collections.addAll(objects, this, acknowledgements);
        if (access == LogAccess.APPEND) {
            objects.add(waitingBatches);
            policy.addWorkingSet(objects);
            comparisons.addWorkingSet(objects);
        }
    }

    void prefetchAcknowledgement(int depth) {
        acknowledgements.prefetchFirstNode(depth);
    }

    /**
     * Appends a batch that needs neither a wait nor a refusal, and keeps no reference to it. For any other batch it returns
     * false, and the caller uses {@link #submitBatch}.
     */
    boolean appendIfReady(ByteBuffer batch, AppendCallback callback) {
        long producerId = BatchHeader.getProducerId(batch, batch.position());
        leader.getLog().prefetchAppend(producerId);
        leaderSet.getAcknowledgementPool().prefetchNode();
        boolean nothingWaits = waitingBatches.isEmpty()
                && !loadingProducer
                && comparisons.isEmpty()
                && !leaderSet.hasBackloggedQueues();
        if (!nothingWaits
                || !leader.isAcceptingAppends()
                || !policy.isPlainAppend(batch, callback, checkSequence(batch))) {
            return false;
        }
        long nowMs = context.clock().getActiveMs();
        leader.fillOffsetGap();
        long baseOffset = leader.getLog().getLogEndOffset();
        writeBatch(batch, nowMs);
        AcknowledgementQueue.Node node =
                acknowledgements.addNode(callback, producerId, leader.getLog().getLogEndOffset(), nowMs);
        node.setResult(Status.COMMITTED, baseOffset, false);
        return true;
    }

    /** Takes over the buffer of {@code batch}. */
    void submitBatch(ByteBuffer batch, long connectionId, AppendCallback callback) {
        submitBatch(batch, connectionId, () -> true, callback);
    }

    void submitBatch(ByteBuffer batch, long connectionId, BooleanSupplier admission, AppendCallback callback) {
        if (!leader.isServing()) {
            callback.handleResult(Status.NOT_LEADER, -1, false);
            return;
        }
        waitingBatches.add(new WaitingBatch(
                batch, connectionId, admission, callback, context.clock().getActiveMs(), null));
        if (leaderSet.hasBackloggedQueues()) {
            // Queues are served in order; otherwise new batches would use all capacity, and the waiting ones would time
            // out.
            leaderSet.awaitDisk(this);
        } else {
            processWaiting();
        }
    }

    /** Markers are small, and few per admitted batch, so they need not wait for a backlog. */
    void appendMarker(long producerId, int producerEpoch, boolean committed, AppendCallback callback) {
        if (!leader.isServing()
                || !leader.isStarted()
                || !(leader.hasEnoughReplicas() || endsTransactionOnFullFollower(producerId))
                || !context.retentionClock().isReady()
                || context.store().isReserveExhausted()) {
            callback.handleResult(Status.NOT_ENOUGH_REPLICAS, -1, false);
            return;
        }
        long nowMs = context.clock().getActiveMs();
        leader.fillOffsetGap();
        long offset = leader.getLog().getLogEndOffset();
        writeBatch(
                TransactionBatches.createMarker(producerId, producerEpoch, committed, context.getMarkerTimestampMs()),
                nowMs);
        policy.recordMarker(producerId, offset);
        acknowledgements
                .addNode(callback, BatchHeader.NO_PRODUCER_ID, offset + 1, nowMs)
                .setResult(Status.COMMITTED, offset, false);
    }

    /** A full follower is no healthy member, but it takes such a marker. */
    private boolean endsTransactionOnFullFollower(long producerId) {
        return leader.hasFullFollower() && leader.getLog().getTransactions().findOpenTransaction(producerId) != null;
    }

    /** Appends or refuses batches in arrival order, until one has to wait. */
    void processWaiting() {
        while (!waitingBatches.isEmpty() && leader.isStarted() && !loadingProducer) {
            if (leader.isBacklogged()) {
                // A checkpoint that lacks space does not end the backlog, and the controller does not fail a full
                // broker.
                if (context.store().isDiskFull()) {
                    leader.reportFullDisk();
                }
                leaderSet.awaitDisk(this);
                return;
            }
            WaitingBatch next = waitingBatches.getFirst();
            if (comparisons.offerBatch(next)) {
                waitingBatches.removeFirst();
                continue;
            }
            SequenceCheck check = checkSequence(next.bytes());
            if (check instanceof SequenceCheck.NotLoaded) {
                loadProducer(next.bytes());
            } else {
                processBatch(waitingBatches.removeFirst(), check);
            }
        }
    }

    void acknowledgeCommitted() {
        long highWatermark = leader.getLog().getHighWatermark();
        if (acknowledgements.hasAnswerDue(highWatermark)) {
            commitLatencyMs = context.clock().getActiveMs() - acknowledgements.getOldestArrivalMs();
            if (context.metrics().commitSampler.selectEvent()) {
                context.metrics().commitSampler.recordNanos(TimeUnit.MILLISECONDS.toNanos(commitLatencyMs));
            }
            acknowledgements.answerCommitted(highWatermark);
        }
    }

    void failOverdue() {
        if (isEmpty()) {
            return;
        }
        long oldestArrivalMs = Math.min(
                waitingBatches.isEmpty()
                        ? Long.MAX_VALUE
                        : waitingBatches.getFirst().arrivalMs(),
                acknowledgements.getOldestArrivalMs());
        long minArrivalMs = context.clock().getActiveMs() - APPEND_TIMEOUT_MS;
        if (!leader.hasEnoughReplicas() || oldestArrivalMs < minArrivalMs) {
            failAll(Status.NOT_ENOUGH_REPLICAS, Status.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
        }
        if (!comparisons.isEmpty()) {
            comparisons.removeArrivedBefore(minArrivalMs).forEach(this::refuseUndecided);
        }
    }

    void failAll(Status waitingStatus, Status appendedStatus) {
        List<AcknowledgementQueue.Node> appended = acknowledgements.removeAll();
        List<WaitingBatch> waiting = new ArrayList<>(comparisons.removeArrivedBefore(Long.MAX_VALUE));
        waiting.addAll(waitingBatches);
        waitingBatches.clear();
        policy.clearRefusals();
        appended.stream()
                .filter(pending -> pending.getStatus() == Status.COMMITTED)
                .forEach(pending -> policy.recordUndecidedBatch(pending.getProducerId(), pending.getRequiredOffset()));
        appended.forEach(pending -> pending.getCallback().handleResult(appendedStatus, -1, false));
        waiting.forEach(batch -> batch.sendRefusal(waitingStatus));
    }

    private SequenceCheck checkSequence(ByteBuffer batch) {
        int position = batch.position();
        long producerId = BatchHeader.getProducerId(batch, position);
        if (producerId == BatchHeader.NO_PRODUCER_ID) {
            return new SequenceCheck.Next();
        }
        return leader.getLog()
                .checkSequence(
                        producerId,
                        BatchHeader.getProducerEpoch(batch, position),
                        BatchHeader.getFirstSequence(batch, position),
                        BatchHeader.getOffsetCount(batch, position));
    }

    private void loadProducer(ByteBuffer batch) {
        loadingProducer = true;
        leader.getLog().loadProducer(BatchHeader.getProducerId(batch, batch.position()), () -> {
            loadingProducer = false;
            processWaiting();
        });
    }

    private void processBatch(WaitingBatch waiting, SequenceCheck check) {
        if (!leader.hasEnoughReplicas() || !waiting.admission().getAsBoolean()) {
            refuseUndecided(waiting);
            return;
        }
        switch (policy.decideBatch(waiting, check)) {
            case Decision.Append() -> appendBatch(waiting, null);
            case Decision.AppendRemainder(BatchMatch.StoredPrefix prefix) -> appendBatch(waiting, prefix);
            case Decision.Compare() -> {
                BatchMatch match = comparisons.startComparison(waiting, check);
                if (match != null) {
                    processBatch(waiting.withMatch(match), check);
                }
            }
            case Decision.Retry() -> waiting.sendRefusal(Status.SEQUENCE_GAP);
            case Decision.Acknowledge(long requiredOffset, AppendResult result) -> {
                context.metrics().duplicateBatches.increment();
                awaitCommit(waiting, requiredOffset, result);
            }
            // If an earlier batch gets a retriable error, so does this one, or the client would renumber the earlier
            // one.
            case Decision.Fail(Status status) -> awaitCommit(waiting, 0, waiting.createResult(status, -1));
        }
    }

    private void refuseUndecided(WaitingBatch waiting) {
        policy.recordArrival(waiting);
        waiting.sendRefusal(Status.NOT_ENOUGH_REPLICAS);
    }

    private void appendBatch(WaitingBatch waiting, BatchMatch.@Nullable StoredPrefix prefix) {
        if (!leader.hasDiskSpace()) {
            leader.reportFullDisk();
            waiting.sendRefusal(Status.DISK_FULL);
            return;
        }
        PartitionLog log = leader.getLog();
        leader.fillOffsetGap();
        long reportedOffset = log.getLogEndOffset();
        if (prefix != null) {
            reportedOffset = prefix.endOffset() == reportedOffset ? prefix.baseOffset() : -1;
        }
        writeBatch(
                prefix == null ? waiting.bytes() : prefix.remainder(),
                context.clock().getActiveMs());
        awaitCommit(waiting, log.getLogEndOffset(), waiting.createResult(Status.COMMITTED, reportedOffset));
    }

    private void writeBatch(ByteBuffer batch, long nowMs) {
        PartitionLog log = leader.getLog();
        BatchHeader.assignPosition(batch, batch.position(), log.getLogEndOffset(), leader.getEpoch());
        log.append(batch, context.retentionClock().createStampMs(log));
        context.metrics().appendedRecords.add(BatchHeader.getOffsetCount(batch, batch.position()));
        leader.handleAppend(batch.remaining(), nowMs);
    }

    private void awaitCommit(WaitingBatch waiting, long requiredOffset, AppendResult result) {
        acknowledgements
                .addNode(waiting.callback(), waiting.getProducerId(), requiredOffset, waiting.arrivalMs())
                .setResult(result.status(), result.baseOffset(), result.sequenceReused());
        acknowledgeCommitted();
    }
}
