package io.epochlog.replication;

import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.replication.AppendResult.Status;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.PartitionLog;
import io.epochlog.storage.SequenceCheck;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** A leader's batches from arrival to acknowledgement: admission (R4), deduplication (P4) and commit (R5). */
final class AppendQueue {
    private static final long HAND_OVER_INTERVAL_MS = 500;

    /** A batch that is neither committed nor refused by then gets a retriable error. */
    private static final long APPEND_TIMEOUT_MS = 4_000;

    private final LeaderSet leaderSet;
    private final ReplicationContext context;
    private final Leader leader;
    private final Deque<WaitingBatch> waitingBatches = new ArrayDeque<>(2);
    private final Deque<PendingAcknowledgement> pendingAcknowledgements = new ArrayDeque<>(2);
    private boolean loadingProducer;
    private long commitLatencyMs;
    private long nextHandOverMs = Long.MIN_VALUE;

    AppendQueue(LeaderSet leaderSet, Leader leader) {
        this.leaderSet = leaderSet;
        this.leader = leader;
        context = leaderSet.getContext();
    }

    boolean isEmpty() {
        return waitingBatches.isEmpty() && pendingAcknowledgements.isEmpty();
    }

    long getCommitLatencyMs() {
        return commitLatencyMs;
    }

    void submitBatch(ByteBuffer batch, Consumer<AppendResult> callback) {
        if (!leader.isServing()) {
            callback.accept(createRefusal(Status.NOT_LEADER));
            return;
        }
        waitingBatches.add(new WaitingBatch(batch, callback, context.clock().getActiveMs()));
        if (leaderSet.hasBackloggedQueues()) {
            // Queues take turns; otherwise new batches would use all room, and the waiting ones would time out.
            leaderSet.awaitDisk(this);
        } else {
            processWaiting();
        }
    }

    /** Appends or refuses batches in arrival order, until one has to wait. */
    void processWaiting() {
        while (!waitingBatches.isEmpty() && leader.isStarted() && !loadingProducer) {
            if (leader.isBacklogged()) {
                leaderSet.awaitDisk(this);
                return;
            }
            WaitingBatch next = waitingBatches.getFirst();
            SequenceCheck check = checkSequence(next.batch());
            if (check instanceof SequenceCheck.NotLoaded) {
                loadProducer(next.batch());
            } else {
                processBatch(waitingBatches.removeFirst(), check);
            }
        }
    }

    void acknowledgeCommitted() {
        long highWatermark = leader.getLog().getHighWatermark();
        PendingAcknowledgement oldest = pendingAcknowledgements.peekFirst();
        if (oldest != null && oldest.requiredOffset() <= highWatermark) {
            commitLatencyMs = context.clock().getActiveMs() - oldest.arrivalMs();
        }
        while (!pendingAcknowledgements.isEmpty()
                && pendingAcknowledgements.getFirst().requiredOffset() <= highWatermark) {
            PendingAcknowledgement committed = pendingAcknowledgements.removeFirst();
            committed.callback().accept(committed.result());
        }
    }

    void failOverdue() {
        long oldestArrivalMs = Math.min(
                waitingBatches.isEmpty()
                        ? Long.MAX_VALUE
                        : waitingBatches.getFirst().arrivalMs(),
                pendingAcknowledgements.isEmpty()
                        ? Long.MAX_VALUE
                        : pendingAcknowledgements.getFirst().arrivalMs());
        if (!isEmpty()
                && (!leader.hasEnoughReplicas()
                        || context.clock().getActiveMs() - oldestArrivalMs > APPEND_TIMEOUT_MS)) {
            failAll(Status.NOT_ENOUGH_REPLICAS, Status.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
        }
    }

    void failAll(Status waitingStatus, Status appendedStatus) {
        List<PendingAcknowledgement> appended = List.copyOf(pendingAcknowledgements);
        List<WaitingBatch> waiting = List.copyOf(waitingBatches);
        pendingAcknowledgements.clear();
        waitingBatches.clear();
        appended.forEach(pending -> pending.callback().accept(createRefusal(appendedStatus)));
        waiting.forEach(batch -> batch.callback().accept(createRefusal(waitingStatus)));
    }

    /** P4. */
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
        if (!leader.hasEnoughReplicas()) {
            waiting.callback().accept(createRefusal(Status.NOT_ENOUGH_REPLICAS));
            return;
        }
        int offsetCount =
                BatchHeader.getOffsetCount(waiting.batch(), waiting.batch().position());
        switch (check) {
            case SequenceCheck.Next() -> appendBatch(waiting, offsetCount);
            case SequenceCheck.Duplicate(long baseOffset) -> {
                context.metrics().duplicateBatches.increment();
                awaitCommit(waiting, baseOffset + offsetCount, new AppendResult(Status.COMMITTED, baseOffset));
            }
            case SequenceCheck.OldDuplicate(long requiredOffset) -> {
                context.metrics().duplicateBatches.increment();
                awaitCommit(waiting, requiredOffset, new AppendResult(Status.OLD_DUPLICATE, -1));
            }
            case SequenceCheck.Gap() -> waiting.callback().accept(createRefusal(Status.SEQUENCE_GAP));
            case SequenceCheck.StaleEpoch() -> waiting.callback().accept(createRefusal(Status.STALE_PRODUCER_EPOCH));
            case SequenceCheck.NotLoaded() -> throw new IllegalStateException("the producer entry is not loaded");
        }
    }

    private void appendBatch(WaitingBatch waiting, int offsetCount) {
        // P4: checked after deduplication, because the limit can have been lowered since the original was appended.
        if (waiting.batch().remaining() > leader.getMaxBatchBytes()) {
            waiting.callback().accept(createRefusal(Status.TOO_LARGE));
            return;
        }
        if (!leader.hasDiskSpace()) {
            requestHandOver();
            waiting.callback().accept(createRefusal(Status.DISK_FULL));
            return;
        }
        PartitionLog log = leader.getLog();
        leader.fillOffsetGap();
        long baseOffset = log.getLogEndOffset();
        BatchHeader.assignPosition(waiting.batch(), waiting.batch().position(), baseOffset, leader.getEpoch());
        log.append(waiting.batch(), context.getAppendTimeMs());
        context.metrics().appendedRecords.add(offsetCount);
        leader.handleAppend(waiting.batch().remaining());
        awaitCommit(waiting, baseOffset + offsetCount, new AppendResult(Status.COMMITTED, baseOffset));
    }

    /** P5: asks for a leader whose disk has space. */
    private void requestHandOver() {
        long nowMs = context.clock().getActiveMs();
        if (nowMs >= nextHandOverMs) {
            nextHandOverMs = nowMs + HAND_OVER_INTERVAL_MS;
            context.proposals()
                    .sendOnce(
                            new PartitionProposal.HandOver(leader.getLog().getPartitionId(), leader.getEpoch(), true));
        }
    }

    private void awaitCommit(WaitingBatch waiting, long requiredOffset, AppendResult result) {
        pendingAcknowledgements.add(
                new PendingAcknowledgement(requiredOffset, result, waiting.callback(), waiting.arrivalMs()));
        acknowledgeCommitted();
    }

    private static AppendResult createRefusal(Status status) {
        return new AppendResult(status, -1);
    }

    private record WaitingBatch(ByteBuffer batch, Consumer<AppendResult> callback, long arrivalMs) {}

    private record PendingAcknowledgement(
            long requiredOffset, AppendResult result, Consumer<AppendResult> callback, long arrivalMs) {}
}
