package io.epochlog.groups;

import com.google.re2j.Pattern;
import io.epochlog.groups.api.RequestSource;
import io.epochlog.groups.common.RegexMatcher;
import io.epochlog.groups.common.Responses;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.CoordinatorPartitionTransactions;
import io.epochlog.groups.partition.OffsetsPartition;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.groups.transaction.PendingOffsets;
import io.epochlog.groups.transaction.ProducerRegistration;
import io.epochlog.groups.transaction.Transaction;
import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionChannel;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.runtime.order.RequestSender;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves the operators of transactions. Called on the state thread; the static methods run on the group thread. */
final class TransactionAdminApi {
    private static final Set<String> STATE_NAMES = Set.of(
            "Empty",
            "Ongoing",
            "PrepareCommit",
            "PrepareAbort",
            "CompleteCommit",
            "CompleteAbort",
            "PrepareEpochFence",
            "Dead");

    private final CoordinatorPartitionRouter router;
    private final TransactionChannel channel;

    TransactionAdminApi(CoordinatorPartitionRouter router, TransactionChannel channel) {
        this.router = router;
        this.channel = channel;
    }

    void listPendingProducers(PartitionId partitionId, Consumer<@Nullable List<ProducerIdentity>> callback) {
        router.submitToPartition(
                partitionId,
                new PendingRequest<Optional<List<ProducerIdentity>>>(
                                (coordinatorPartition, reply) -> reply.complete(Optional.of(
                                        coordinatorPartition.getTransactions().getPendingOffsets().listOwners().stream()
                                                .map(PendingOffsets.Owner::producer)
                                                .distinct()
                                                .toList())),
                                _ -> Optional.empty(),
                                producers -> callback.accept(producers.orElse(null)))
                        .requireConfirmation());
    }

    void endPendingTransaction(
            PartitionId partitionId,
            ProducerIdentity producer,
            boolean committed,
            RequestSource source,
            Consumer<TransactionReply> callback) {
        RequestSender sender = source.getSender();
        router.submitToPartition(
                partitionId,
                new PendingRequest<Runnable>(
                                (coordinatorPartition, reply) -> {
                                    coordinatorPartition.getOrder().checkOperatorEnd(sender, producer);
                                    reply.complete(() ->
                                            resolvePendingTransaction(partitionId, producer, committed, callback));
                                },
                                _ -> () -> callback.accept(TransactionReply.RETRY),
                                Runnable::run)
                        .reportLateRequestTo(source));
    }

    private void resolvePendingTransaction(
            PartitionId partitionId,
            ProducerIdentity producer,
            boolean committed,
            Consumer<TransactionReply> callback) {
        TransactionRequest.Reason reason =
                committed ? TransactionRequest.Reason.REVIEW : TransactionRequest.Reason.OPERATOR_ABORT;
        channel.sendRequest(new TransactionRequest.Resolve(producer, partitionId, reason), resolution -> {
            if (resolution.status() != TransactionReply.Status.UNKNOWN_OUTCOME) {
                callback.accept(resolution);
                return;
            }
            router.submitToPartition(
                    partitionId,
                    new PendingRequest<TransactionReply>(
                            (coordinatorPartition, reply) -> {
                                CoordinatorPartitionTransactions transactions = coordinatorPartition.getTransactions();
                                transactions.getPendingOffsets().listOwners().stream()
                                        .filter(owner -> owner.producer().equals(producer))
                                        .forEach(owner -> transactions.endPendingOffsets(owner, committed));
                                reply.complete(TransactionReply.ENDED);
                            },
                            _ -> TransactionReply.RETRY,
                            callback));
        });
    }

    void describeTransactions(DescribeTransactionsRequestData request, Consumer<ApiMessage> callback) {
        ResponseBudget budget = new ResponseBudget((short) 0);
        Responses.<String, TransactionState>gatherResponses(
                request.transactionalIds(),
                (id, onResponse) -> router.submitRequest(
                        id,
                        new PendingRequest<TransactionState>(
                                        (coordinatorPartition, reply) -> reply.complete(budget.readWithinBudget(
                                                () -> describeTransaction(coordinatorPartition, id))),
                                        error -> new TransactionState()
                                                .setTransactionalId(id)
                                                .setErrorCode(error.error().code()),
                                        onResponse)
                                .requireConfirmation()),
                states -> callback.accept(new DescribeTransactionsResponseData().setTransactionStates(states)));
    }

    /** The list is complete or an error: a partition that cannot answer makes the client retry. */
    void listTransactions(ListTransactionsRequestData request, Consumer<ApiMessage> callback) {
        Responses.<OffsetsPartition, ListTransactionsResponseData>gatherResponses(
                router.listLedPartitions(),
                (partition, onResponse) -> partition.submitRequest(new PendingRequest<ListTransactionsResponseData>(
                        (coordinatorPartition, reply) ->
                                new Listing(coordinatorPartition, request, reply).startListing(),
                        error -> new ListTransactionsResponseData()
                                .setErrorCode((error.is(Errors.NOT_COORDINATOR)
                                                ? Errors.COORDINATOR_LOAD_IN_PROGRESS
                                                : error.error())
                                        .code()),
                        onResponse)),
                responses -> callback.accept(responses.stream()
                        .filter(response -> response.errorCode() != Errors.NONE.code())
                        .findFirst()
                        .orElseGet(() -> new ListTransactionsResponseData()
                                .setUnknownStateFilters(request.stateFilters().stream()
                                        .filter(name -> !STATE_NAMES.contains(name))
                                        .distinct()
                                        .toList())
                                .setTransactionStates(responses.stream()
                                        .flatMap(response -> response.transactionStates().stream())
                                        .toList()))));
    }

    private static TransactionState describeTransaction(CoordinatorPartition coordinatorPartition, String id) {
        ProducerRegistration registration =
                coordinatorPartition.getTables().registrations().findValue(id);
        if (registration == null) {
            throw (id.isEmpty() ? Errors.INVALID_REQUEST : Errors.TRANSACTIONAL_ID_NOT_FOUND).exception();
        }
        Transaction transaction = registration.transaction();
        TransactionState state = new TransactionState()
                .setTransactionalId(id)
                .setTransactionState(registration.getStateName())
                .setTransactionTimeoutMs(registration.timeoutMs())
                .setTransactionStartTimeMs(transaction == null ? -1 : transaction.startTimeMs())
                .setProducerId(registration.producer().producerId())
                .setProducerEpoch((short) registration.producer().epoch());
        for (PartitionId partitionId : transaction == null ? List.<PartitionId>of() : transaction.partitionIds()) {
            String name = coordinatorPartition.getTopics().findTopicName(partitionId.topicId());
            if (name != null) {
                if (state.topics().find(name) == null) {
                    state.topics().add(new DescribeTransactionsResponseData.TopicData().setTopic(name));
                }
                state.topics().find(name).partitions().add(partitionId.index());
            }
        }
        return state;
    }

    /** One coordinator partition's part of a list. A pattern is matched in short steps. */
    private static final class Listing implements RegexMatcher.Job {
        private final CoordinatorPartition coordinatorPartition;
        private final CompletableFuture<ListTransactionsResponseData> reply;
        private final Iterator<ProducerRegistration> candidates;
        private final @Nullable Pattern pattern;
        private final ListTransactionsResponseData response = new ListTransactionsResponseData();

        Listing(
                CoordinatorPartition coordinatorPartition,
                ListTransactionsRequestData request,
                CompletableFuture<ListTransactionsResponseData> reply) {
            this.coordinatorPartition = coordinatorPartition;
            this.reply = reply;
            String regex = request.transactionalIdPattern();
            pattern = regex == null || regex.isEmpty() ? null : RegexMatcher.compileRegex(regex);
            Set<String> states = new HashSet<>(request.stateFilters());
            Set<Long> producerIds = new HashSet<>(request.producerIdFilters());
            long nowMs = coordinatorPartition.getThread().getLoop().getWallClockMs();
            candidates = coordinatorPartition.getTables().registrations().getValues().stream()
                    .filter(entry -> states.isEmpty() || states.contains(entry.getStateName()))
                    .filter(entry -> producerIds.isEmpty()
                            || producerIds.contains(entry.producer().producerId()))
                    .filter(entry -> request.durationFilter() < 0
                            || (entry.transaction() != null
                                    && !entry.transaction().isComplete()
                                    && nowMs - entry.transaction().startTimeMs() > request.durationFilter()))
                    .toList()
                    .iterator();
        }

        void startListing() {
            coordinatorPartition.getThread().getRegexMatcher().addJob(this);
        }

        @Override
        public boolean hasUnmatchedNames() {
            return candidates.hasNext();
        }

        @Override
        public int matchNextName() {
            ProducerRegistration entry = candidates.next();
            if (pattern == null || pattern.matches(entry.transactionalId())) {
                response.transactionStates()
                        .add(new ListTransactionsResponseData.TransactionState()
                                .setTransactionalId(entry.transactionalId())
                                .setProducerId(entry.producer().producerId())
                                .setTransactionState(entry.getStateName()));
            }
            return (pattern == null ? 1 : pattern.programSize())
                    * entry.transactionalId().length();
        }

        @Override
        public void handleCompletion() {
            reply.complete(response);
            coordinatorPartition.releaseReplies();
        }
    }
}
