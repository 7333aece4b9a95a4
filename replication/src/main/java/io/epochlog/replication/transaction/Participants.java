package io.epochlog.replication.transaction;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.call.ShardCalls;
import io.epochlog.replication.common.MetadataRefresher;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.StepQueue;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.runtime.order.RequestSender;
import io.epochlog.storage.api.LogTransactions;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The partition side of transactions on one shard: a {@link Participant} for each leadership that needs one. State thread only. */
public final class Participants {
    private final EventLoop loop;
    private final ControllerChannel controller;
    private final Function<PartitionId, @Nullable PartitionLeader> leaderFinder;
    private final TransactionChannel channel;
    private final MetadataRefresher refresher;
    private final Metrics.Counter orphanCounter;
    private final VerificationWaits waits;
    private final StepQueue markerSteps;
    private final ParticipantOrder.Stamps stamps = ParticipantOrder.Stamps.createEmpty();
    private final Map<PartitionLeader, Long> takeoverNanosByLeader = new WeakHashMap<>();
    private final Map<PartitionId, Participant> participants = new LinkedHashMap<>();

    public Participants(
            NodeRuntime runtime,
            ControllerChannel controller,
            ShardCalls<TransactionRequest, TransactionReply> shardCalls,
            Function<PartitionId, @Nullable PartitionLeader> leaderFinder) {
        this.controller = controller;
        this.leaderFinder = leaderFinder;
        loop = runtime.loop();
        refresher = new MetadataRefresher(controller);
        channel = new TransactionChannel(runtime, controller, shardCalls, this::submitRequest);
        orphanCounter = runtime.metrics()
                .createCounter(
                        "transaction_orphans_total",
                        "Open transactions whose coordinator did not know their outcome, so that an operator must end them.");
        waits = new VerificationWaits(loop, runtime.metrics());
        markerSteps = new StepQueue(loop, StepQueue.NO_WINDOW);
        new TransactionReview(loop, participants.values()).start();
    }

    public TransactionChannel getChannel() {
        return channel;
    }

    /** Has the transactions that a new leader inherits reviewed. */
    public void handleLeadership(PartitionLeader leader) {
        getOrRecordTakeoverNanos(leader);
        LogTransactions transactions = leader.getLog().getTransactions();
        if (!transactions.isComplete() || !transactions.listOpenTransactions().isEmpty()) {
            getOrCreateParticipant(leader);
        }
    }

    /** Appends {@code batch} once its coordinator has confirmed that the partition is part of an ongoing transaction. */
    public void submitBatch(PartitionLeader leader, TransactionalBatch batch) {
        if (isEnabled()) {
            getOrCreateParticipant(leader).submitBatch(batch);
        } else {
            // The coordinator can see the finalization before this broker does.
            refresher.refreshMetadata(imageCurrent -> batch.callback()
                    .handleResult(
                            imageCurrent && !isEnabled()
                                    ? AppendResult.Status.UNKNOWN_PRODUCER
                                    : AppendResult.Status.NOT_ENOUGH_REPLICAS,
                            -1,
                            false));
        }
    }

    /**
     * Precedes the final error of a transactional batch, since some clients would commit without that batch. {@code callback} gets
     * whether the producer's transaction can no longer commit, and never runs inside the call.
     *
     * @param beginsTransaction whether the batch would have begun one, as in protocol version 2
     */
    public void reportRefusal(
            ProducerIdentity producer, String transactionalId, boolean beginsTransaction, Consumer<Boolean> callback) {
        if (isEnabled()
                && TransactionChannel.findCoordinatorPartition(controller.getImage(), producer.producerId()) != null) {
            channel.sendRequest(
                    TransactionRequest.Verify.createRefusalReport(producer, transactionalId, beginsTransaction),
                    reply -> callback.accept(reply.status() != TransactionReply.Status.RETRY));
        } else {
            loop.execute(() -> callback.accept(true));
        }
    }

    /**
     * Precedes the deletion of the records below {@code offset}, so that no transaction commits without its first records. {@code
     * callback} gets whether none of those can still commit. It runs inside the call if no transaction is open there.
     */
    public void reportDeletion(PartitionLeader leader, long offset, Consumer<Boolean> callback) {
        LogTransactions transactions = leader.getLog().getTransactions();
        if (!transactions.isComplete()) {
            callback.accept(offset <= leader.getLog().getStableOffset()
                    || getOrCreateParticipant(leader).isRecomputationStuck());
            return;
        }
        reportDeletions(
                transactions,
                transactions.listOpenTransactions().stream()
                        .filter(open -> open.firstOffset() < offset)
                        .toList()
                        .iterator(),
                callback);
    }

    /** Sends one report at a time. That of a transaction which has ended meanwhile would apply to its producer's next one. */
    private void reportDeletions(
            LogTransactions transactions, Iterator<TransactionRange> remaining, Consumer<Boolean> callback) {
        while (remaining.hasNext()) {
            TransactionRange open = remaining.next();
            if (open.equals(transactions.findOpenTransaction(open.producerId()))) {
                channel.sendRequest(
                        TransactionRequest.Resolve.createDeletionReport(
                                new ProducerIdentity(open.producerId(), open.producerEpoch())),
                        reply -> {
                            if (reply.status() == TransactionReply.Status.RETRY || !transactions.isComplete()) {
                                callback.accept(false);
                            } else {
                                reportDeletions(transactions, remaining, callback);
                            }
                        });
                return;
            }
        }
        callback.accept(true);
    }

    /** Returns whether the partition's leader has logged that only an operator can end {@code open}. */
    public boolean isOutcomeUnknown(PartitionId partitionId, TransactionRange open) {
        Participant participant = participants.get(partitionId);
        return participant != null && !participant.hasEnded() && participant.isOutcomeUnknown(open);
    }

    /** See {@link Participant#declareOutcome}. */
    public void endTransaction(
            PartitionLeader leader, TransactionRange open, boolean committed, Consumer<TransactionReply> callback) {
        getOrCreateParticipant(leader).declareOutcome(open, committed, callback);
    }

    /** Returns whether an operator's request of {@code sender} can have been meant for an earlier transaction than {@code open}. */
    public boolean mayPrecedeTransaction(PartitionLeader leader, TransactionRange open, RequestSender sender) {
        return createOrder(leader).mayPrecedeOpening(sender, open.producerId());
    }

    private ParticipantOrder createOrder(PartitionLeader leader) {
        return new ParticipantOrder(loop, stamps, leader.getPartitionId(), getOrRecordTakeoverNanos(leader));
    }

    private long getOrRecordTakeoverNanos(PartitionLeader leader) {
        return takeoverNanosByLeader.computeIfAbsent(
                leader, _ -> leader.computeTakeoverNanos(loop.getMonotonicNanos()));
    }

    private boolean isEnabled() {
        return controller.getImage().getFeatureVersion() >= FeatureVersion.V4;
    }

    /** Each coordinator has a window, but all of them together can fill more than a time slice. */
    private void submitRequest(TransactionRequest request, Consumer<TransactionReply> callback) {
        markerSteps.submitStep(StepQueue.createStep(() -> handleRequest(request, callback)));
    }

    private void handleRequest(TransactionRequest request, Consumer<TransactionReply> callback) {
        PartitionLeader leader = leaderFinder.apply(request.partitionId());
        if (isEnabled() && leader != null && leader.isServing() && request instanceof TransactionRequest.End end) {
            getOrCreateParticipant(leader).endTransaction(end, callback);
        } else {
            callback.accept(TransactionReply.RETRY);
        }
    }

    private Participant getOrCreateParticipant(PartitionLeader leader) {
        Participant participant = participants.get(leader.getPartitionId());
        if (participant == null || participant.hasEnded()) {
            participant = new Participant(loop, channel, leader, createOrder(leader), waits, orphanCounter);
            participants.put(leader.getPartitionId(), participant);
        }
        return participant;
    }
}
