package io.epochlog.replication.transaction;

import io.epochlog.replication.api.AppendResult;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.transaction.TransactionReply.Status;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.StepQueue;
import io.epochlog.storage.api.LogTransactions;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leadership's part in transactions. It opens a transaction in the log only with the coordinator's consent, and writes a
 * marker only for the transaction that the coordinator decided. Confined to the state thread.
 *
 * <p>A producer of protocol version 1 keeps its epoch across transactions, so a batch or a marker that arrives late would pass
 * for part of the next one. The coordinator's transaction number prevents that for markers. It is not in the log: a leader
 * that inherits an open transaction asks for it.
 */
final class Participant {
    private static final Logger LOG = LoggerFactory.getLogger(Participant.class);
    private static final long RECHECK_INTERVAL_MS = 60_000;
    private static final long RECOMPUTATION_TIMEOUT_MS = 60_000;

    private final EventLoop loop;
    private final TransactionChannel channel;
    private final PartitionLeader leader;
    private final LogTransactions transactions;
    private final Metrics.Counter orphanCounter;
    private final ParticipantOrder order;
    private final VerificationWaits waits;
    private final Map<Long, Admission> admissionsByProducerId = new HashMap<>();
    private final Map<Long, Verification> verificationsByProducerId = new HashMap<>();

    /** The first offsets of the transactions that have waited for an operator. */
    private final Set<Long> unknownOutcomeOffsets = new HashSet<>();

    private long lastCompleteMs;
    private long nextWarningMs = Long.MIN_VALUE;

    /** The coordinator's answer that a transaction is ongoing, which no marker has followed. */
    private record Admission(int producerEpoch, long transactionNumber, long timeMs) {}

    /** The batches of one producer ID that wait for the coordinator. Other producers do not wait. */
    private final class Verification implements VerificationWaits.Waiter {
        private final long startMs = loop.getMonotonicMs();
        private final List<TransactionalBatch> batches = new ArrayList<>();

        /** The highest producer epoch that has got a marker meanwhile. */
        private int endedEpoch = -1;

        /** Whether the batch that caused the request has been answered without the reply. */
        private boolean firstBatchRefused;

        void addBatch(TransactionalBatch batch) {
            batches.add(batch);
            waits.addBatch(batch, this);
        }

        List<TransactionalBatch> removeBatches() {
            List<TransactionalBatch> removed = List.copyOf(batches);
            batches.clear();
            removed.forEach(waits::removeBatch);
            return removed;
        }

        @Override
        public long getStartMs() {
            return startMs;
        }

        @Override
        public int refuseBatches() {
            firstBatchRefused = true;
            List<TransactionalBatch> removed = removeBatches();
            removed.forEach(Participant.this::passToLeader);
            return removed.size();
        }
    }

    Participant(
            EventLoop loop,
            TransactionChannel channel,
            PartitionLeader leader,
            ParticipantOrder order,
            VerificationWaits waits,
            Metrics.Counter orphanCounter) {
        this.order = order;
        this.waits = waits;
        this.loop = loop;
        this.channel = channel;
        this.leader = leader;
        this.orphanCounter = orphanCounter;
        transactions = leader.getLog().getTransactions();
        lastCompleteMs = loop.getMonotonicMs();
    }

    boolean hasEnded() {
        return leader.hasEnded();
    }

    /** Returns whether the open transactions stay unknown, as after damage on all replicas, which only a deletion gets past. */
    boolean isRecomputationStuck() {
        return !transactions.isComplete() && loop.getMonotonicMs() - lastCompleteMs >= RECOMPUTATION_TIMEOUT_MS;
    }

    boolean isOutcomeUnknown(TransactionRange open) {
        return unknownOutcomeOffsets.contains(open.firstOffset());
    }

    void submitBatch(TransactionalBatch batch) {
        ProducerIdentity producer = batch.getProducer();
        Verification running = verificationsByProducerId.get(producer.producerId());
        if (running != null) {
            running.addBatch(batch);
        } else if (isAdmitted(producer) || !waits.tryBeginVerification()) {
            passToLeader(batch);
        } else {
            Verification verification = new Verification();
            verificationsByProducerId.put(producer.producerId(), verification);
            verification.addBatch(batch);
            channel.sendRequest(
                    new TransactionRequest.Verify(
                            producer, leader.getPartitionId(), batch.transactionalId(), batch.addsPartition()),
                    reply -> completeVerification(producer, verification, reply));
        }
    }

    void endTransaction(TransactionRequest.End request, Consumer<TransactionReply> callback) {
        if (!transactions.isComplete()) {
            callback.accept(TransactionReply.RETRY);
            return;
        }
        ProducerIdentity producer = request.producer();
        TransactionRange open = transactions.findOpenTransaction(producer.producerId());
        Admission admission = admissionsByProducerId.get(producer.producerId());
        if (open == null
                || (admission != null
                        && admission.producerEpoch() == producer.epoch()
                        && admission.transactionNumber() == request.transactionNumber())) {
            // Without an open transaction the marker changes nothing, but its commit proves that this broker still
            // leads.
            appendMarker(producer, request.committed(), callback);
        } else {
            resolveTransaction(open, callback);
        }
    }

    /** Ends {@code open} as its coordinator has decided. The answer is also {@code ENDED} if it is still ongoing, or its outcome is unknown. */
    private void resolveTransaction(TransactionRange open, Consumer<TransactionReply> callback) {
        channel.sendRequest(createReviewRequest(open), reply -> applyResolution(open, reply, callback));
    }

    private TransactionRequest.Resolve createReviewRequest(TransactionRange open) {
        return new TransactionRequest.Resolve(
                new ProducerIdentity(open.producerId(), open.producerEpoch()),
                leader.getPartitionId(),
                selectReason(open, TransactionRequest.Reason.REVIEW));
    }

    private void applyResolution(TransactionRange open, TransactionReply reply, Consumer<TransactionReply> callback) {
        ProducerIdentity producer = new ProducerIdentity(open.producerId(), open.producerEpoch());
        if (leader.hasEnded() || !open.equals(transactions.findOpenTransaction(open.producerId()))) {
            callback.accept(TransactionReply.RETRY);
            return;
        }
        if (reply.status() != Status.RETRY && UploadedOutcome.findFor(leader, open) != UploadedOutcome.NOT_UPLOADED) {
            // The answer can concern a later transaction with the same identity.
            appendMarker(producer, false, callback);
            return;
        }
        switch (reply.status()) {
            case ONGOING -> {
                admitProducer(producer, reply);
                callback.accept(TransactionReply.ENDED);
            }
            case COMMITTED, ABORTED -> appendMarker(producer, reply.status() == Status.COMMITTED, callback);
            case NO_TRANSACTION, UNKNOWN_OUTCOME -> handleUnknownOutcome(open, callback);
            default -> callback.accept(TransactionReply.RETRY);
        }
    }

    /** Removes the old admissions, except those of open transactions, whose markers would otherwise each need a {@code Resolve}. */
    void expireState() {
        if (leader.hasEnded()) {
            return;
        }
        long nowMs = loop.getMonotonicMs();
        boolean complete = transactions.isComplete();
        admissionsByProducerId
                .entrySet()
                .removeIf(entry -> isRecheckDue(entry.getValue(), nowMs)
                        && !(complete && transactions.findOpenTransaction(entry.getKey()) != null));
        if (complete) {
            lastCompleteMs = nowMs;
        }
    }

    /**
     * Returns a step for each open transaction without a recent admission. An empty step precedes them, so that a time slice can
     * end after each listing.
     *
     * @param postponedProducers shared by all partitions of a pass; a producer is added when its transaction is ongoing or its
     *     coordinator does not answer, so that a pass asks about few of that transaction's partitions
     */
    List<StepQueue.Step> listReviewSteps(Set<ProducerIdentity> postponedProducers) {
        List<StepQueue.Step> steps = new ArrayList<>(List.of(StepQueue.createStep(() -> {})));
        if (canReview()) {
            for (TransactionRange open : transactions.listOpenTransactions()) {
                if (isReviewDue(open, postponedProducers)) {
                    steps.add(onFinished -> reviewTransaction(open, postponedProducers, onFinished));
                }
            }
        }
        return steps;
    }

    private void reviewTransaction(
            TransactionRange open, Set<ProducerIdentity> postponedProducers, Runnable onFinished) {
        // A request about a transaction that has ended since the listing could abort its producer's next one.
        if (!canReview()
                || !open.equals(transactions.findOpenTransaction(open.producerId()))
                || !isReviewDue(open, postponedProducers)) {
            onFinished.run();
            return;
        }
        TransactionRequest.Resolve request = createReviewRequest(open);
        channel.sendRequest(request, reply -> {
            if (reply.status() == Status.ONGOING || reply.status() == Status.RETRY) {
                postponedProducers.add(request.producer());
            }
            applyResolution(open, reply, _ -> onFinished.run());
        });
    }

    private boolean canReview() {
        return !leader.hasEnded() && leader.isEpochCommitted() && transactions.isComplete();
    }

    /** A transaction that may have lost records is never postponed, since its review aborts it. */
    private boolean isReviewDue(TransactionRange open, Set<ProducerIdentity> postponedProducers) {
        if (postponedProducers.contains(new ProducerIdentity(open.producerId(), open.producerEpoch()))
                && !mayHaveLostRecords(open)) {
            return false;
        }
        Admission admission = admissionsByProducerId.get(open.producerId());
        return admission == null || isRecheckDue(admission, loop.getEventMs());
    }

    private static boolean isRecheckDue(Admission admission, long nowMs) {
        return nowMs - admission.timeMs() >= RECHECK_INTERVAL_MS;
    }

    /**
     * An operator's abort or commit, which never overrides a decision. The coordinator aborts an ongoing transaction in all partitions.
     * Only a transaction with an unknown outcome can be committed, and it ends only in this partition.
     */
    void declareOutcome(TransactionRange open, boolean committed, Consumer<TransactionReply> callback) {
        ProducerIdentity producer = new ProducerIdentity(open.producerId(), open.producerEpoch());
        TransactionRequest.Reason reason = selectReason(
                open, committed ? TransactionRequest.Reason.REVIEW : TransactionRequest.Reason.OPERATOR_ABORT);
        channel.sendRequest(new TransactionRequest.Resolve(producer, leader.getPartitionId(), reason), reply -> {
            if (!reply.isOutcomeUnknown()) {
                callback.accept(reply);
            } else if (!leader.hasEnded() && open.equals(transactions.findOpenTransaction(open.producerId()))) {
                appendMarker(producer, committed, callback);
            } else {
                callback.accept(TransactionReply.RETRY);
            }
        });
    }

    private TransactionRequest.Reason selectReason(TransactionRange open, TransactionRequest.Reason usualReason) {
        if (!mayHaveLostRecords(open)) {
            return usualReason;
        }
        return leader.getGaps().listWithoutRestores().stream().anyMatch(gap -> open.firstOffset() < gap.endOffset())
                ? TransactionRequest.Reason.FORCED_ELECTION
                : TransactionRequest.Reason.RESTORE;
    }

    /**
     * Only an operator can end {@code open}. No later transaction of its producer gets a batch admitted meanwhile, so none needs a
     * marker here. On a deposed leader, any transaction looks like this.
     */
    private void handleUnknownOutcome(TransactionRange open, Consumer<TransactionReply> callback) {
        leader.confirmLeadership(current -> {
            if (!current || leader.hasEnded() || !open.equals(transactions.findOpenTransaction(open.producerId()))) {
                callback.accept(TransactionReply.RETRY);
                return;
            }
            admissionsByProducerId.remove(open.producerId());
            if (unknownOutcomeOffsets.add(open.firstOffset())) {
                orphanCounter.increment();
            }
            if (loop.getMonotonicMs() >= nextWarningMs) {
                nextWarningMs = loop.getMonotonicMs() + RECHECK_INTERVAL_MS;
                LOG.warn(
                        "The transaction of producerId={} blocks read_committed consumers at offset={} of partition={}: a forced election may have removed its outcome; run 'epochlog transaction list'",
                        open.producerId(),
                        open.firstOffset(),
                        leader.getPartitionId());
            }
            callback.accept(TransactionReply.ENDED);
        });
    }

    private void completeVerification(ProducerIdentity producer, Verification verification, TransactionReply reply) {
        verificationsByProducerId.remove(producer.producerId());
        waits.endVerification();
        if (reply.status() == Status.ONGOING
                && verification.endedEpoch < producer.epoch()
                && !leader.hasEnded()
                && transactions.isComplete()) {
            TransactionRange open = transactions.findOpenTransaction(producer.producerId());
            if (open == null) {
                admitProducer(producer, reply);
            } else {
                resolveTransaction(open, _ -> {});
            }
        }
        AppendResult.Status refusal = switch (reply.status()) {
            case FENCED -> AppendResult.Status.STALE_PRODUCER_EPOCH;
            case NO_TRANSACTION -> AppendResult.Status.NO_TRANSACTION;
            case UNKNOWN_PRODUCER -> AppendResult.Status.UNKNOWN_PRODUCER;
            default -> null;
        };
        List<TransactionalBatch> batches = verification.removeBatches();
        for (int index = 0; index < batches.size(); index++) {
            TransactionalBatch batch = batches.get(index);
            // A batch that arrived after the question can belong to a transaction that began after the answer.
            boolean followsQuestion = index > 0 || verification.firstBatchRefused;
            if (!batch.getProducer().equals(producer) || (followsQuestion && reply.status() == Status.NO_TRANSACTION)) {
                submitBatch(batch);
            } else if (refusal != null) {
                batch.callback().handleResult(refusal, -1, false);
            } else {
                passToLeader(batch);
            }
        }
    }

    /** A batch that is not admitted gets the leader's retriable error, since the leader must note each arrival. */
    private void passToLeader(TransactionalBatch batch) {
        ProducerIdentity producer = batch.getProducer();
        leader.appendIfAdmitted(
                batch.bytes(),
                batch.request().connectionId(),
                () -> isAdmitted(producer) && order.admitBatch(batch),
                batch.callback());
    }

    private boolean isAdmitted(ProducerIdentity producer) {
        if (!transactions.isComplete()) {
            return false;
        }
        TransactionRange open = transactions.findOpenTransaction(producer.producerId());
        if (open != null) {
            return open.producerEpoch() == producer.epoch()
                    && !mayHaveLostRecords(open)
                    && UploadedOutcome.findFor(leader, open) == UploadedOutcome.NOT_UPLOADED
                    && !isOutcomeUnknown(open);
        }
        Admission admission = admissionsByProducerId.get(producer.producerId());
        return admission != null && admission.producerEpoch() == producer.epoch();
    }

    private void admitProducer(ProducerIdentity producer, TransactionReply reply) {
        order.recordOpening(producer.producerId());
        admissionsByProducerId.put(
                producer.producerId(),
                new Admission(producer.epoch(), reply.transactionNumber(), loop.getMonotonicMs()));
    }

    /** Returns whether the transaction was open at a forced election or a restore gap. */
    private boolean mayHaveLostRecords(TransactionRange open) {
        return open.firstOffset() < leader.getGaps().getMinRecordOffset();
    }

    /** S17: the outcome of a transaction with uploaded records overrides {@code committed}. */
    private void appendMarker(ProducerIdentity producer, boolean committed, Consumer<TransactionReply> callback) {
        TransactionRange open = transactions.findOpenTransaction(producer.producerId());
        UploadedOutcome uploaded = open == null ? UploadedOutcome.NOT_UPLOADED : UploadedOutcome.findFor(leader, open);
        if (uploaded == UploadedOutcome.UNKNOWN) {
            callback.accept(TransactionReply.RETRY);
            return;
        }
        admissionsByProducerId.remove(producer.producerId());
        if (!committed) {
            order.recordAbort(producer);
        }
        Verification running = verificationsByProducerId.get(producer.producerId());
        if (running != null) {
            running.endedEpoch = Math.max(running.endedEpoch, producer.epoch());
        }
        leader.appendMarker(
                producer.producerId(),
                producer.epoch(),
                uploaded == UploadedOutcome.NOT_UPLOADED ? committed : uploaded == UploadedOutcome.COMMITTED,
                (status, _, _) -> callback.accept(
                        status == AppendResult.Status.COMMITTED ? TransactionReply.ENDED : TransactionReply.RETRY));
    }
}
