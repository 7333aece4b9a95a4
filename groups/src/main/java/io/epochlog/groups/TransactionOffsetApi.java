package io.epochlog.groups;

import io.epochlog.groups.api.TransactionService;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartition.TopicCondition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.OffsetsPartition;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.groups.transaction.PendingOffsets;
import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionChannel;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionReply.Status;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.runtime.order.RequestSender;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;

/** Serves TxnOffsetCommit, and the markers of offsets partitions. Confined to the state thread; static methods run on the group thread. */
final class TransactionOffsetApi {
    private static final int FIRST_VERSION_WITH_ABORTABLE_ERROR = 4;
    private static final int FIRST_VERSION_ADDING_PARTITION = 5;
    private static final int FIRST_TOPIC_ID_VERSION = 6;

    /** An abort ends their cause or lets the application retry later, but the Java producer would take them as fatal. */
    private static final Set<Errors> ABORTABLE_ERRORS =
            Set.of(Errors.INVALID_TXN_STATE, Errors.OFFSET_OUT_OF_RANGE, Errors.INVALID_COMMIT_OFFSET_SIZE);

    private final CoordinatorPartitionRouter router;
    private final TransactionChannel channel;

    private final Map<Writer, Verifications> verificationsByWriter = new HashMap<>();

    /** The commits of one writer that wait for their coordinator's answer, and whether a marker has arrived meanwhile. */
    private static final class Verifications {
        private int count;
        private boolean overtaken;
    }

    private record Writer(PartitionId partitionId, ProducerIdentity producer) {}

    TransactionOffsetApi(CoordinatorPartitionRouter router, TransactionChannel channel) {
        this.router = router;
        this.channel = channel;
    }

    void commitOffsets(TxnOffsetCommitRequestData request, TransactionService.Client client) {
        RequestContext context = client.getContext();
        RequestSender sender = client.getSource().getSender();
        Consumer<TxnOffsetCommitResponseData> onResponse =
                response -> client.sendResponse(convertAbortableErrors(response, context.apiVersion()));
        Consumer<Errors> onError = error -> onResponse.accept(TxnOffsetCommitRequest.getErrorResponse(request, error));
        // The commit stays with this leadership, because the marker can go to any other.
        OffsetsPartition partition = router.findLedPartition(request.groupId());
        if (partition == null) {
            onError.accept(Errors.NOT_COORDINATOR);
            return;
        }
        ProducerIdentity producer = new ProducerIdentity(request.producerId(), request.producerEpoch());
        Writer writer = new Writer(partition.getPartitionId(), producer);
        Verifications running = verificationsByWriter.computeIfAbsent(writer, _ -> new Verifications());
        running.count++;
        boolean adding = context.apiVersion() >= FIRST_VERSION_ADDING_PARTITION;
        boolean mayOutliveAbort = !adding && client.mayAbandonOffsetCommit();
        channel.sendRequest(
                new TransactionRequest.Verify(producer, partition.getPartitionId(), request.transactionalId(), adding),
                verdict -> {
                    if (--running.count == 0) {
                        verificationsByWriter.remove(writer, running);
                    }
                    if (verdict.status() != Status.ONGOING || running.overtaken) {
                        onError.accept(convertStatus(verdict.status()));
                        return;
                    }
                    PendingOffsets.Owner owner = new PendingOffsets.Owner(producer, verdict.transactionNumber());
                    partition.submitRequest(new PendingRequest<TxnOffsetCommitResponseData>(
                                    (coordinatorPartition, reply) -> reply.complete(runCommit(
                                            coordinatorPartition, context, request, owner, sender, mayOutliveAbort)),
                                    error -> TxnOffsetCommitRequest.getErrorResponse(request, error.error()),
                                    onResponse)
                            .acceptEarlierTopics((earlier, current) -> request.topics().stream()
                                    .allMatch(topic -> earlier.hasSameTopic(current, topic.topicId(), topic.name())))
                            .reportLateRequestTo(client.getSource()));
                });
    }

    void endTransaction(TransactionRequest.End request, Consumer<TransactionReply> callback) {
        Verifications running = verificationsByWriter.remove(new Writer(request.partitionId(), request.producer()));
        if (running != null) {
            running.overtaken = true;
        }
        router.submitToPartition(
                request.partitionId(),
                new PendingRequest<TransactionReply>(
                                (coordinatorPartition, reply) -> {
                                    coordinatorPartition
                                            .getTransactions()
                                            .endPendingOffsets(
                                                    new PendingOffsets.Owner(
                                                            request.producer(), request.transactionNumber()),
                                                    request.committed());
                                    // Only a write proves that no later leader holds offsets of this transaction.
                                    coordinatorPartition.getWriter().requestWrite();
                                    reply.complete(TransactionReply.ENDED);
                                },
                                _ -> TransactionReply.RETRY,
                                callback)
                        .acceptEarlierTopics(TopicCondition.ALWAYS));
    }

    private static TxnOffsetCommitResponseData convertAbortableErrors(
            TxnOffsetCommitResponseData response, short version) {
        if (version >= FIRST_VERSION_WITH_ABORTABLE_ERROR) {
            response.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .filter(partition -> ABORTABLE_ERRORS.contains(Errors.forCode(partition.errorCode())))
                    .forEach(partition -> partition.setErrorCode(Errors.TRANSACTION_ABORTABLE.code()));
        }
        return response;
    }

    private static Errors convertStatus(Status status) {
        return switch (status) {
            case FENCED -> Errors.INVALID_PRODUCER_EPOCH;
            case UNKNOWN_PRODUCER -> Errors.INVALID_PRODUCER_ID_MAPPING;
            case NO_TRANSACTION -> Errors.INVALID_TXN_STATE;
            default -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
        };
    }

    /** Kafka checks the member, as for OffsetCommit. */
    private static TxnOffsetCommitResponseData runCommit(
            CoordinatorPartition coordinatorPartition,
            RequestContext context,
            TxnOffsetCommitRequestData request,
            PendingOffsets.Owner owner,
            RequestSender sender,
            boolean mayOutliveAbort) {
        coordinatorPartition
                .getOrder()
                .checkPendingCommits(
                        sender,
                        owner.producer(),
                        mayOutliveAbort,
                        coordinatorPartition
                                .getTransactions()
                                .getPendingOffsets()
                                .hasOffsets(owner));
        boolean usesTopicIds = context.apiVersion() >= FIRST_TOPIC_ID_VERSION;
        TxnOffsetCommitResponse.Builder response = TxnOffsetCommitResponse.newBuilder(usesTopicIds);
        TxnOffsetCommitRequestData validRequest = request.duplicate();
        for (TxnOffsetCommitRequestTopic requested : validRequest.topics()) {
            TopicMetadata topic = coordinatorPartition.getTopics().findTopic(requested.topicId(), requested.name());
            Errors unknownError =
                    topic == null && usesTopicIds ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
            requested.partitions().removeIf(partition -> {
                int index = partition.partitionIndex();
                Errors error = topic == null || index < 0
                        ? unknownError
                        : OffsetCommitApi.findDeletionError(
                                coordinatorPartition.getTopics(),
                                topic,
                                index,
                                partition.committedOffset(),
                                partition.committedLeaderEpoch());
                if (error != Errors.NONE) {
                    response.addPartition(requested.topicId(), requested.name(), index, error);
                }
                return error != Errors.NONE;
            });
            if (topic != null) {
                requested.setTopicId(topic.id()).setName(topic.name());
            }
        }
        validRequest.topics().removeIf(topic -> topic.partitions().isEmpty());
        if (!validRequest.topics().isEmpty()) {
            CoordinatorResult<TxnOffsetCommitResponseData, CoordinatorRecord> result =
                    coordinatorPartition.callGroup(request.groupId(), machine -> {
                        validRequest.setGenerationIdOrMemberEpoch(
                                machine.translateGeneration(request.generationIdOrMemberEpoch()));
                        return machine.getStateMachine().commitTransactionalOffset(context, validRequest);
                    });
            List<OffsetChange> commits = OffsetCommitApi.convertWithinLimits(
                    coordinatorPartition, context.principal(), request.groupId(), result.records(), false);
            coordinatorPartition
                    .getOffsetMemory()
                    .checkPendingOffsets(commits.stream()
                            .mapToLong(PendingOffsets::estimateHeapBytes)
                            .sum());
            coordinatorPartition.getOrder().recordPendingCommits(sender, owner.producer(), request.groupId(), commits);
            commits.forEach(commit ->
                    coordinatorPartition.getTransactions().getPendingOffsets().addCommit(owner, commit));
            response.merge(result.response());
        }
        return response.build().data();
    }
}
