package io.epochlog.groups;

import com.google.re2j.Pattern;
import io.epochlog.groups.common.RegexMatcher;
import io.epochlog.groups.common.Responses;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.OffsetsPartition;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.groups.transaction.ProducerRegistration;
import io.epochlog.groups.transaction.Transaction;
import io.epochlog.metadata.PartitionId;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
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

/** Serves DescribeTransactions and ListTransactions. Called on the state thread; the static methods run on the group thread. */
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

    TransactionAdminApi(CoordinatorPartitionRouter router) {
        this.router = router;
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
