package io.epochlog.groups.transaction;

import io.epochlog.groups.common.TransactionMetrics;
import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.groups.transaction.ProducerRegistration.Cause;
import io.epochlog.groups.transaction.ProducerRegistration.Handover;
import io.epochlog.groups.transaction.Transaction.Outcome;
import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionReply.Status;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the transactional IDs of one offsets partition. Its state includes uncommitted changes, so the caller
 * holds each result until those are committed. A refusal is an {@link ApiException}. Confined to the group thread.
 */
public final class TransactionCoordinator {
    /** No client gets a higher epoch, so that a forced abort can always raise it without a new producer ID. */
    public static final int MAX_CLIENT_EPOCH = Short.MAX_VALUE - 1;

    private static final long MAX_WAIT_MS = 2_000;

    private final EventLoop clock;
    private final RecordTable<String, ProducerRegistration> table;
    private final TransactionHost host;
    private final TransactionMetrics metrics;
    private final Registrations registrations;
    private final PostponedMarkers postponedMarkers;
    private final Map<String, Timer> timeoutsById = new HashMap<>();
    private final Map<String, Set<Runnable>> waitersById = new HashMap<>();

    private final Map<String, Long> markerStartMsById = new HashMap<>();

    /** The IDs whose commit without a transaction has had its one retriable error. */
    private final Set<String> idsWithEmptyCommit = new HashSet<>();

    public TransactionCoordinator(
            EventLoop clock,
            RecordTable<String, ProducerRegistration> table,
            RecordTable<PostponedMarker.Key, PostponedMarker> postponedTable,
            TransactionHost host,
            TransactionMetrics metrics) {
        this.clock = clock;
        this.table = table;
        this.host = host;
        this.metrics = metrics;
        registrations = new Registrations(clock, table, host);
        postponedMarkers = new PostponedMarkers(postponedTable, host);
    }

    public boolean hasOngoingTransaction(String id) {
        ProducerRegistration known = table.findValue(id);
        return known != null && known.findOngoingTransaction() != null;
    }

    /** Finishes the decided transactions. Timeouts start anew, since another broker's clock measured them so far. */
    public void resumeTransactions() {
        postponedMarkers.resumeMarkers();
        for (ProducerRegistration registration : List.copyOf(table.getValues())) {
            Transaction transaction = registration.transaction();
            if (predatesForcedElection(registration)
                    && (transaction == null
                            || registration.findHandoverCause(transaction.producer()) != Cause.END_REQUEST)) {
                // Only the decision of a transaction with an identity of its own is still certain.
                registrations.removeRegistration(registration);
            } else if (transaction != null && transaction.isOngoing()) {
                startTimeout(registration);
            } else if (transaction != null && transaction.isEnding()) {
                sendMarkers(registration.transactionalId(), transaction);
            }
        }
    }

    public void cancelTimeouts() {
        timeoutsById.values().forEach(Timer::cancel);
    }

    /**
     * Throws if the markers of the previous transaction have taken longer than a request waits for them. A partition is then
     * probably unavailable, and a batch that waited would hold its request's memory in vain.
     */
    public void checkMarkersNotOverdue(String id, ProducerIdentity claimed) {
        getCheckedRegistration(id, claimed);
        Long startMs = markerStartMsById.get(id);
        if (startMs != null && clock.getMonotonicMs() - startMs >= MAX_WAIT_MS) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        }
    }

    /** Runs an operation on {@code id}. If it meets the previous transaction's markers, it waits, which spares the client a backoff. */
    public <T> void runOperation(String id, Supplier<T> operation, CompletableFuture<T> reply) {
        try {
            reply.complete(operation.get());
        } catch (ConcurrentTransactionsException exception) {
            Set<Runnable> waiters = waitersById.computeIfAbsent(id, _ -> new LinkedHashSet<>());
            Runnable waiter = () -> runOperation(id, operation, reply);
            waiters.add(waiter);
            host.scheduleTask(MAX_WAIT_MS, () -> {
                if (waiters.remove(waiter)) {
                    reply.completeExceptionally(exception);
                }
            });
        } catch (ApiException exception) {
            reply.completeExceptionally(exception);
        }
    }

    /**
     * InitProducerId: aborts any ongoing transaction, and returns an identity that fences all earlier ones.
     *
     * @param claimed the caller's identity if it recovers from an error, and null for a new instance
     * @param spareProducerId an unused ID, or -1 if the broker has none
     * @param isOwnId accepts the producer IDs of the caller's principal; any other is replaced
     */
    public ProducerIdentity initProducer(
            String id, int timeoutMs, @Nullable ProducerIdentity claimed, long spareProducerId, LongPredicate isOwnId) {
        ProducerRegistration known = table.findValue(id);
        Handover handover = claimed == null ? null : new Handover(claimed, Cause.INIT_REQUEST);
        if (known == null) {
            ProducerIdentity producer = createIdentity(spareProducerId);
            registrations.addRegistration(new ProducerRegistration(
                    id, producer, handover, timeoutMs, null, clock.getWallClockMs(), host.getLastForcedEpoch()));
            return producer;
        }
        Cause cause = known.findHandoverCause(claimed);
        Transaction last = known.transaction();
        // Once the current identity has been used, its holder has left the previous one, and the request is a delayed
        // copy.
        if (claimed != null
                && !claimed.equals(known.producer())
                && (cause == null || (last != null && last.producer().equals(known.producer())))) {
            throw Errors.PRODUCER_FENCED.exception();
        }
        if (last != null && !last.isComplete()) {
            if (last.isOngoing()) {
                forceAbort(known, last, claimed != null);
            }
            throw Errors.CONCURRENT_TRANSACTIONS.exception();
        }
        ProducerIdentity producer = known.producer();
        if (!isOwnId.test(producer.producerId()) || predatesForcedElection(known)) {
            producer = createIdentity(spareProducerId);
        } else if (cause == null || producer.epoch() > MAX_CLIENT_EPOCH) {
            producer = computeNextIdentity(producer, spareProducerId);
        }
        registrations.putRegistration(new ProducerRegistration(
                id,
                producer,
                handover,
                timeoutMs,
                predatesForcedElection(known) ? null : last,
                clock.getWallClockMs(),
                host.getLastForcedEpoch()));
        return producer;
    }

    /** Adds partitions to the ongoing transaction, or begins one with them. It always writes, which proves the leadership. */
    public Transaction addPartitions(String id, ProducerIdentity claimed, List<PartitionId> partitionIds) {
        ProducerRegistration known = getCheckedRegistration(id, claimed);
        checkNotEnding(known);
        postponedMarkers.checkNonePostponed(claimed.producerId(), partitionIds);
        Transaction ongoing = known.findOngoingTransaction();
        Transaction extended = (ongoing != null ? ongoing : createTransaction(known))
                .addPartitions(partitionIds, host::sumForcedEpochs);
        registrations.growRegistration(known, known.withTransaction(extended, clock.getWallClockMs()));
        if (ongoing == null) {
            startTimeout(known);
        }
        return extended;
    }

    /** Returns the ongoing transaction, which must include the partition. */
    public Transaction verifyPartition(String id, ProducerIdentity claimed, PartitionId partitionId) {
        Transaction ongoing = getCheckedRegistration(id, claimed).findOngoingTransaction();
        if (ongoing != null && ongoing.containsPartition(partitionId)) {
            return ongoing;
        }
        // The client added the partition by name, so the batch can be for the successor of a topic in the transaction.
        // Any other
        // batch is a delayed one of an earlier transaction.
        if (ongoing != null
                && ongoing.partitionIds().stream()
                        .anyMatch(added -> added.index() == partitionId.index() && host.hasTopicLostName(added))) {
            markRollbackOnly(id, claimed);
        }
        throw Errors.INVALID_TXN_STATE.exception();
    }

    /**
     * Makes the commit of the ongoing transaction fail, since one of its batches was refused. The epoch stays, because a client of
     * protocol version 1 could otherwise not abort and continue.
     */
    public void markRollbackOnly(String id, ProducerIdentity claimed) {
        markRollbackOnly(getCheckedRegistration(id, claimed));
    }

    private void markRollbackOnly(ProducerRegistration known) {
        Transaction ongoing = known.findOngoingTransaction();
        if (ongoing != null) {
            registrations.putRegistration(known.withTransaction(ongoing.withRollbackOnly(), clock.getWallClockMs()));
        }
    }

    /**
     * EndTxn: decides the transaction, and returns the identity for the next one. The markers follow the decision's commit.
     *
     * @param raisesEpoch true in protocol version 2
     */
    public ProducerIdentity endTransaction(
            String id, ProducerIdentity claimed, Outcome outcome, boolean raisesEpoch, long spareProducerId) {
        ProducerRegistration stored = table.findValue(id);
        if (stored != null && stored.findHandoverCause(claimed) != null) {
            return repeatEnd(stored, claimed, outcome, raisesEpoch, spareProducerId);
        }
        ProducerRegistration known = getCheckedRegistration(id, claimed);
        Transaction ongoing = known.findOngoingTransaction();
        if (ongoing == null) {
            Transaction last = known.transaction();
            Outcome lastOutcome = last != null && last.producer().equals(claimed) ? last.outcome() : null;
            if (!raisesEpoch && lastOutcome == outcome) {
                return claimed;
            }
            if (raisesEpoch && outcome == Outcome.COMMITTED && idsWithEmptyCommit.add(id)) {
                // Java's commit can overtake its first batch, which it then sends before it repeats the commit.
                throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
            }
            // In version 1, an abort after a commit can come from a client that has missed the commit's response.
            if (outcome == Outcome.COMMITTED || (!raisesEpoch && lastOutcome != null)) {
                idsWithEmptyCommit.remove(id);
                throw Errors.INVALID_TXN_STATE.exception();
            }
            // The client cannot know whether one of its requests began a transaction, and one may still arrive.
            checkNotEnding(known);
            ongoing = createTransaction(known);
        }
        if (outcome == Outcome.COMMITTED && mayHaveLostBatches(ongoing)) {
            // It is rollback-only, or a partition may have lost all of its batches, and cannot report that itself.
            forceAbort(known, ongoing, true);
            throw Errors.PRODUCER_FENCED.exception();
        }
        ProducerRegistration next = raisesEpoch
                ? known.withProducer(
                        computeNextIdentity(claimed, spareProducerId), new Handover(claimed, Cause.END_REQUEST))
                : known;
        decideTransaction(next, ongoing.withOutcome(outcome));
        return next.producer();
    }

    /** A purged topic no longer adds to the sum, which can hide the increase of another partition. */
    private boolean mayHaveLostBatches(Transaction ongoing) {
        long sum = host.sumForcedEpochs(ongoing.partitionIds());
        return sum > ongoing.forcedEpochSum()
                || (sum > 0 && ongoing.partitionIds().stream().anyMatch(host::isTopicPurged));
    }

    /** Answers a partition in which a transaction of the request's producer is open. */
    public TransactionReply resolveTransaction(TransactionRequest.Resolve request) {
        TransactionReply postponedOutcome = postponedMarkers.findOutcome(request);
        if (postponedOutcome != null) {
            return postponedOutcome;
        }
        ProducerRegistration known =
                registrations.findByTransactionOwner(request.producer().producerId());
        Transaction last = known == null ? null : known.transaction();
        if (known == null || last == null || !last.producer().equals(request.producer())) {
            boolean mayHaveLostDecision =
                    known == null ? host.getLastForcedEpoch() >= 0 : predatesForcedElection(known);
            return new TransactionReply(mayHaveLostDecision ? Status.UNKNOWN_OUTCOME : Status.NO_TRANSACTION, 0);
        }
        if (request.isDeletionReport()) {
            markRollbackOnly(known);
            return TransactionReply.ENDED;
        }
        boolean includesPartition = last.containsPartition(request.partitionId());
        if (last.isOngoing() && includesPartition && request.reason() != TransactionRequest.Reason.REVIEW) {
            forceAbort(known, last, request.reason() != TransactionRequest.Reason.OPERATOR_ABORT);
        }
        // A forced election can have opened an earlier transaction again, and a complete one lists no partitions. The
        // outcome then applies only if no other transaction had that identity.
        boolean describesOpenTransaction = hasUniqueIdentity(known, last)
                ? includesPartition || last.isComplete()
                : includesPartition && request.reason() != TransactionRequest.Reason.FORCED_ELECTION;
        if (!describesOpenTransaction) {
            return new TransactionReply(Status.NO_TRANSACTION, 0);
        }
        if (last.isOngoing() && request.reason() == TransactionRequest.Reason.REVIEW) {
            return new TransactionReply(Status.ONGOING, last.number());
        }
        return new TransactionReply(
                last.outcome() == Outcome.COMMITTED ? Status.COMMITTED : Status.ABORTED, last.number());
    }

    /** The numbers of release 0.4.0 do not show it, but an EndTxn that has raised the epoch does. */
    private static boolean hasUniqueIdentity(ProducerRegistration known, Transaction last) {
        return last.isFirstOfIdentity() || known.findHandoverCause(last.producer()) == Cause.END_REQUEST;
    }

    /** Answers an EndTxn that has the previous identity: a retry, or one that a forced abort has overtaken. */
    private ProducerIdentity repeatEnd(
            ProducerRegistration known,
            ProducerIdentity claimed,
            Outcome outcome,
            boolean raisesEpoch,
            long spareProducerId) {
        Transaction last = known.transaction();
        Cause cause = last != null && last.producer().equals(claimed) ? known.findHandoverCause(claimed) : null;
        if (cause == Cause.END_REQUEST) {
            if (Objects.requireNonNull(last).outcome() != outcome) {
                throw Errors.INVALID_TXN_STATE.exception();
            }
            return known.producer();
        }
        if (cause != Cause.FORCED_ABORT || !raisesEpoch || outcome == Outcome.COMMITTED) {
            throw Errors.PRODUCER_FENCED.exception();
        }
        if (known.producer().epoch() <= MAX_CLIENT_EPOCH) {
            return known.producer();
        }
        ProducerIdentity producer = createIdentity(spareProducerId);
        registrations.putRegistration(known.withProducer(producer, known.handover()));
        return producer;
    }

    /** Raises the epoch too, or the producer could continue as if its next batches began a transaction, and commit only those. */
    private void forceAbort(ProducerRegistration known, Transaction ongoing, boolean producerMayRecover) {
        ProducerIdentity producer = known.producer();
        decideTransaction(
                known.withProducer(
                        new ProducerIdentity(producer.producerId(), producer.epoch() + 1),
                        producerMayRecover ? new Handover(producer, Cause.FORCED_ABORT) : null),
                ongoing.withOutcome(Outcome.ABORTED));
    }

    private void decideTransaction(ProducerRegistration known, Transaction decided) {
        String id = known.transactionalId();
        idsWithEmptyCommit.remove(id);
        Timer timeout = timeoutsById.remove(id);
        if (timeout != null) {
            timeout.cancel();
        }
        registrations.putRegistration(known.withTransaction(decided, clock.getWallClockMs()));
        // A marker for a decision that is later truncated would split the transaction.
        host.runAfterCommit(() -> {
            (decided.outcome() == Outcome.COMMITTED ? metrics.commits() : metrics.aborts()).increment();
            if (decided.isEnding()) {
                sendMarkers(id, decided);
            }
        });
    }

    private void sendMarkers(String id, Transaction decided) {
        markerStartMsById.put(id, clock.getMonotonicMs());
        host.sendMarkers(decided, true, skippedIds -> {
            if (postponedMarkers.tryPostpone(Objects.requireNonNull(table.findValue(id)), skippedIds)) {
                completeTransaction(id, decided);
            } else {
                host.sendMarkers(decided.withPartitions(skippedIds), false, _ -> completeTransaction(id, decided));
            }
        });
    }

    private void completeTransaction(String id, Transaction decided) {
        markerStartMsById.remove(id);
        ProducerRegistration known = Objects.requireNonNull(table.findValue(id));
        registrations.putRegistration(known.withTransaction(decided.withPartitions(List.of()), clock.getWallClockMs()));
        Set<Runnable> waiters = waitersById.remove(id);
        if (waiters != null) {
            waiters.forEach(Runnable::run);
            waiters.clear();
        }
    }

    private void startTimeout(ProducerRegistration registration) {
        String id = registration.transactionalId();
        timeoutsById.put(id, host.scheduleTask(registration.timeoutMs(), () -> {
            ProducerRegistration known = Objects.requireNonNull(table.findValue(id));
            metrics.timeouts().increment();
            forceAbort(known, Objects.requireNonNull(known.findOngoingTransaction()), true);
        }));
    }

    private Transaction createTransaction(ProducerRegistration known) {
        return new Transaction(
                Transaction.computeNextNumber(known.transaction(), known.producer()),
                known.producer(),
                Outcome.UNDECIDED,
                clock.getWallClockMs(),
                List.of(),
                0);
    }

    private ProducerRegistration getCheckedRegistration(String id, ProducerIdentity claimed) {
        ProducerRegistration known = table.findValue(id);
        if (known == null
                || (known.producer().producerId() != claimed.producerId()
                        && known.findHandoverCause(claimed) == null)) {
            throw Errors.INVALID_PRODUCER_ID_MAPPING.exception();
        }
        if (!known.producer().equals(claimed) || claimed.epoch() > MAX_CLIENT_EPOCH || predatesForcedElection(known)) {
            throw Errors.PRODUCER_FENCED.exception();
        }
        return known;
    }

    /** The election can have removed later epochs of the producer ID, and decisions whose markers some partitions have. */
    private boolean predatesForcedElection(ProducerRegistration registration) {
        return registration.forcedEpoch() < host.getLastForcedEpoch();
    }

    private static void checkNotEnding(ProducerRegistration known) {
        if (known.transaction() != null && known.transaction().isEnding()) {
            throw Errors.CONCURRENT_TRANSACTIONS.exception();
        }
    }

    private static ProducerIdentity computeNextIdentity(ProducerIdentity producer, long spareProducerId) {
        return producer.epoch() < MAX_CLIENT_EPOCH
                ? new ProducerIdentity(producer.producerId(), producer.epoch() + 1)
                : createIdentity(spareProducerId);
    }

    private static ProducerIdentity createIdentity(long spareProducerId) {
        if (spareProducerId < 0) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        }
        return new ProducerIdentity(spareProducerId, 0);
    }
}
