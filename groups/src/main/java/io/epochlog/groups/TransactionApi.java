package io.epochlog.groups;

import io.epochlog.groups.api.RequestSource;
import io.epochlog.groups.api.TransactionService;
import io.epochlog.groups.partition.CoordinatorOrder;
import io.epochlog.groups.partition.CoordinatorPartition.TopicCondition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.groups.transaction.Transaction;
import io.epochlog.groups.transaction.TransactionCoordinator;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.common.MetadataRefresher;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionChannel;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.order.OrderKey;
import io.epochlog.runtime.order.RequestSender;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests of transactional producers. Confined to the state thread; the coordinator partition operations
 * run on the group thread.
 */
final class TransactionApi implements TransactionService {
    private static final int MAX_TRANSACTIONAL_ID_LENGTH = 1_000;
    private static final long MAX_TIMEOUT_MS = TimeUnit.DAYS.toMillis(1);
    private static final int FIRST_INIT_VERSION_WITH_FENCED = 4;
    private static final int FIRST_VERSION_WITH_FENCED = 2;
    private static final int FIRST_END_VERSION_RAISING_EPOCH = 5;

    private final ControllerChannel controller;
    private final CoordinatorPartitionRouter router;
    private final MetadataRefresher refresher;
    private final TransactionOffsetApi offsets;
    private final TransactionAdminApi admin;

    TransactionApi(ControllerChannel controller, CoordinatorPartitionRouter router, TransactionChannel channel) {
        this.controller = controller;
        this.router = router;
        refresher = new MetadataRefresher(controller);
        offsets = new TransactionOffsetApi(router, channel);
        admin = new TransactionAdminApi(router, channel);
        channel.setCoordinatorHandler(new TransactionPeerApi(controller, router, offsets));
    }

    @Override
    public void handleRequest(ApiMessage request, Client client) {
        if (isEnabled()) {
            dispatchRequest(request, client);
            return;
        }
        // A refusal ends the producer, and other brokers may already have seen the finalization.
        refresher.refreshMetadata(imageCurrent -> {
            if (imageCurrent) {
                dispatchRequest(request, client);
            } else {
                client.closeConnection();
            }
        });
    }

    @Override
    public void listPendingProducers(PartitionId partitionId, Consumer<@Nullable List<ProducerIdentity>> callback) {
        admin.listPendingProducers(partitionId, callback);
    }

    @Override
    public void endPendingTransaction(
            PartitionId partitionId,
            ProducerIdentity producer,
            boolean committed,
            RequestSource source,
            Consumer<TransactionReply> callback) {
        admin.endPendingTransaction(partitionId, producer, committed, source, callback);
    }

    private void dispatchRequest(ApiMessage request, Client client) {
        switch (request) {
            case InitProducerIdRequestData data -> initProducer(data, client);
            case AddPartitionsToTxnRequestData data -> addPartitions(data, client);
            case AddOffsetsToTxnRequestData data -> addOffsets(data, client);
            case EndTxnRequestData data -> endTransaction(data, client);
            case TxnOffsetCommitRequestData data
            when !isEnabled() ->
                client.sendResponse(TxnOffsetCommitRequest.getErrorResponse(data, Errors.INVALID_PRODUCER_ID_MAPPING));
            case TxnOffsetCommitRequestData data -> offsets.commitOffsets(data, client);
            case DescribeTransactionsRequestData data -> admin.describeTransactions(data, client::sendResponse);
            case ListTransactionsRequestData data -> admin.listTransactions(data, client::sendResponse);
            default -> throw new IllegalArgumentException("apiKey=" + request.apiKey() + " is not a transaction API");
        }
    }

    /** Earlier releases can read neither the coordinator's records nor its requests. */
    private boolean isEnabled() {
        return controller.getImage().getFeatureVersion() >= FeatureVersion.V4;
    }

    private void initProducer(InitProducerIdRequestData request, Client client) {
        String id = request.transactionalId();
        Function<Errors, InitProducerIdResponseData> errorResponse = error -> new InitProducerIdResponseData()
                .setErrorCode(adaptError(error, client, FIRST_INIT_VERSION_WITH_FENCED))
                .setProducerEpoch((short) -1);
        if (!isEnabled()) {
            client.sendResponse(errorResponse.apply(Errors.UNSUPPORTED_VERSION));
        } else if (id.isEmpty()
                || id.length() > MAX_TRANSACTIONAL_ID_LENGTH
                || (request.producerId() < 0) != (request.producerEpoch() < 0)) {
            client.sendResponse(errorResponse.apply(Errors.INVALID_REQUEST));
        } else if (request.transactionTimeoutMs() <= 0 || request.transactionTimeoutMs() > MAX_TIMEOUT_MS) {
            client.sendResponse(errorResponse.apply(Errors.INVALID_TRANSACTION_TIMEOUT));
        } else {
            ProducerIdentity claimed = request.producerId() < 0
                    ? null
                    : new ProducerIdentity(request.producerId(), request.producerEpoch());
            long spareProducerId;
            try {
                spareProducerId = takeProducerId(id, client);
            } catch (ApiException refusal) {
                client.sendResponse(errorResponse.apply(Errors.forException(refusal)));
                return;
            }
            LongPredicate isOwnId = client.createOwnerTest();
            RequestSender sender = client.getSource().getSender();
            List<OrderKey> keys = List.of(CoordinatorOrder.createProducerInstanceKey(id));
            submitOperation(
                    id,
                    client,
                    (coordinator, order) -> {
                        order.checkKeys(sender, keys);
                        order.recordKeys(sender, keys);
                        ProducerIdentity producer = coordinator.initProducer(
                                id, request.transactionTimeoutMs(), claimed, spareProducerId, isOwnId);
                        return new InitProducerIdResponseData()
                                .setProducerId(producer.producerId())
                                .setProducerEpoch((short) producer.epoch());
                    },
                    errorResponse,
                    client::sendResponse);
        }
    }

    private void addPartitions(AddPartitionsToTxnRequestData request, Client client) {
        if (client.getContext().apiVersion() >= TransactionService.FIRST_ADD_PARTITIONS_BROKER_VERSION) {

            client.sendResponse(
                    new AddPartitionsToTxnResponseData().setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code()));
            return;
        }
        TransactionService.removeRepeatedPartitions(request);
        AddPartitionsToTxnResponseData response = new AddPartitionsToTxnResponseData();
        List<AddPartitionsToTxnPartitionResult> validResults = new ArrayList<>();
        List<PartitionId> partitionIds = new ArrayList<>();
        boolean allValid = true;
        for (AddPartitionsToTxnTopic requested : request.v3AndBelowTopics()) {
            Topic topic = controller.getImage().findTopic(requested.name());
            AddPartitionsToTxnTopicResult topicResult = new AddPartitionsToTxnTopicResult().setName(requested.name());
            response.resultsByTopicV3AndBelow().add(topicResult);
            for (int index : requested.partitions()) {
                AddPartitionsToTxnPartitionResult result =
                        new AddPartitionsToTxnPartitionResult().setPartitionIndex(index);
                topicResult.resultsByPartition().add(result);
                if (topic == null || index < 0 || index >= topic.partitions().size() || topic.isInternal()) {
                    allValid = false;
                    result.setPartitionErrorCode((topic != null && topic.isInternal()
                                    ? Errors.TOPIC_AUTHORIZATION_FAILED
                                    : Errors.UNKNOWN_TOPIC_OR_PARTITION)
                            .code());
                } else {
                    validResults.add(result);
                    partitionIds.add(new PartitionId(topic.id(), index));
                }
            }
        }
        Consumer<Errors> completion = error -> {
            validResults.forEach(
                    result -> result.setPartitionErrorCode(adaptError(error, client, FIRST_VERSION_WITH_FENCED)));
            client.sendResponse(response);
        };
        if (allValid && !partitionIds.isEmpty()) {
            submitAddition(
                    request.v3AndBelowTransactionalId(),
                    new ProducerIdentity(request.v3AndBelowProducerId(), request.v3AndBelowProducerEpoch()),
                    partitionIds,
                    client,
                    completion);
        } else {
            completion.accept(Errors.OPERATION_NOT_ATTEMPTED);
        }
    }

    private void addOffsets(AddOffsetsToTxnRequestData request, Client client) {
        Consumer<Errors> completion = error -> client.sendResponse(
                new AddOffsetsToTxnResponseData().setErrorCode(adaptError(error, client, FIRST_VERSION_WITH_FENCED)));
        PartitionId partitionId =
                CoordinatorPartitionRouter.findOffsetsPartition(controller.getImage(), request.groupId());
        if (partitionId == null) {
            completion.accept(Errors.NOT_COORDINATOR);
        } else {
            submitAddition(
                    request.transactionalId(),
                    new ProducerIdentity(request.producerId(), request.producerEpoch()),
                    List.of(partitionId),
                    client,
                    completion);
        }
    }

    private void submitAddition(
            String id,
            ProducerIdentity claimed,
            List<PartitionId> partitionIds,
            Client client,
            Consumer<Errors> callback) {
        RequestSender sender = client.getSource().getSender();
        boolean neverRepeated =
                client.getContext().header.apiKey() == ApiKeys.ADD_OFFSETS_TO_TXN && client.neverRepeatsRequest();
        submitOperation(
                id,
                client,
                (coordinator, order) -> {
                    order.checkAndRecordAddition(sender, claimed, coordinator.hasOngoingTransaction(id), neverRepeated);
                    coordinator.addPartitions(id, claimed, partitionIds);
                    return Errors.NONE;
                },
                Function.identity(),
                callback);
    }

    private void endTransaction(EndTxnRequestData request, Client client) {
        String id = request.transactionalId();
        ProducerIdentity claimed = new ProducerIdentity(request.producerId(), request.producerEpoch());
        Transaction.Outcome outcome = request.committed() ? Transaction.Outcome.COMMITTED : Transaction.Outcome.ABORTED;
        boolean raisesEpoch = client.getContext().apiVersion() >= FIRST_END_VERSION_RAISING_EPOCH;
        long spareProducerId;
        try {
            spareProducerId = raisesEpoch && claimed.epoch() == TransactionCoordinator.MAX_CLIENT_EPOCH
                    ? takeProducerId(id, client)
                    : -1;
        } catch (ApiException refusal) {
            client.sendResponse(new EndTxnResponseData()
                    .setErrorCode(Errors.forException(refusal).code()));
            return;
        }
        RequestSender sender = client.getSource().getSender();
        boolean abandonsEpoch = client.neverRepeatsRequest();
        submitOperation(
                id,
                client,
                (coordinator, order) -> {
                    if (!raisesEpoch) {
                        order.checkAndRecordEnd(sender, claimed, abandonsEpoch);
                    }
                    ProducerIdentity next =
                            coordinator.endTransaction(id, claimed, outcome, raisesEpoch, spareProducerId);
                    return new EndTxnResponseData()
                            .setProducerId(next.producerId())
                            .setProducerEpoch((short) next.epoch());
                },
                error -> new EndTxnResponseData().setErrorCode(adaptError(error, client, FIRST_VERSION_WITH_FENCED)),
                client::sendResponse);
    }

    private <T> void submitOperation(
            String id,
            Client client,
            BiFunction<TransactionCoordinator, CoordinatorOrder, T> operation,
            Function<Errors, T> errorResponse,
            Consumer<T> callback) {
        router.submitRequest(
                id, createRequest(id, operation, errorResponse, callback).reportLateRequestTo(client.getSource()));
    }

    /** Most refusals end the producer, so only a confirmed coordinator sends one. */
    static <T> PendingRequest<T> createRequest(
            String id,
            BiFunction<TransactionCoordinator, CoordinatorOrder, T> operation,
            Function<Errors, T> errorResponse,
            Consumer<T> callback) {
        return new PendingRequest<T>(
                        (coordinatorPartition, reply) -> {
                            TransactionCoordinator coordinator =
                                    coordinatorPartition.getTransactions().getCoordinator();
                            coordinator.runOperation(
                                    id, () -> operation.apply(coordinator, coordinatorPartition.getOrder()), reply);
                        },
                        error -> errorResponse.apply(error.error()),
                        callback)
                .acceptEarlierTopics(TopicCondition.ALWAYS)
                .requireConfirmationOfErrors();
    }

    private long takeProducerId(String id, Client client) {
        Topic topic = controller.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME);
        PartitionId partitionId = CoordinatorPartitionRouter.findOffsetsPartition(controller.getImage(), id);
        return topic == null || partitionId == null
                ? -1
                : client.takeProducerId(topic.partitions().size(), partitionId.index());
    }

    private static short adaptError(Errors error, Client client, int firstVersionWithFenced) {
        return (error == Errors.PRODUCER_FENCED && client.getContext().apiVersion() < firstVersionWithFenced
                        ? Errors.INVALID_PRODUCER_EPOCH
                        : error)
                .code();
    }
}
