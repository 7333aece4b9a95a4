package io.epochlog.groups;

import io.epochlog.groups.api.GroupClient;
import io.epochlog.groups.api.RequestSource;
import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.log.OffsetRecords;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.TopicOffsets;
import io.epochlog.groups.partition.CoordinatorOrder;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.runtime.order.RequestSender;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.jspecify.annotations.Nullable;

/** Serves OffsetCommit and OffsetDelete. Called on the state thread; the static methods run on the group thread. */
final class OffsetCommitApi {
    private static final int FIRST_TOPIC_ID_VERSION = 10;

    private final CoordinatorPartitionRouter router;

    OffsetCommitApi(CoordinatorPartitionRouter router) {
        this.router = router;
    }

    void commitOffsets(
            RequestContext context,
            OffsetCommitRequestData request,
            GroupClient client,
            RequestSource source,
            Consumer<ApiMessage> callback) {
        boolean isReset = request.memberId().isEmpty() && !client.repeatsOffsetsWithoutEpoch();
        RequestSender sender = source.getSender();
        router.submitRequest(
                request.groupId(),
                new PendingRequest<OffsetCommitResponseData>(
                                (coordinatorPartition, reply) -> reply.complete(
                                        runCommit(coordinatorPartition, context, request, sender, isReset)),
                                error -> OffsetCommitRequest.getErrorResponse(request, error.error()),
                                callback::accept)
                        .acceptEarlierTopics((earlier, current) -> request.topics().stream()
                                .allMatch(topic -> earlier.hasSameTopic(current, topic.topicId(), topic.name())))
                        .reportLateRequestTo(source));
    }

    void deleteOffsets(
            RequestContext context,
            OffsetDeleteRequestData request,
            RequestSource source,
            Consumer<ApiMessage> callback) {
        RequestSender sender = source.getSender();
        PendingRequest<OffsetDeleteResponseData> pending = new PendingRequest<>(
                (coordinatorPartition, reply) ->
                        reply.complete(runDelete(coordinatorPartition, context, request, sender)),
                error -> new OffsetDeleteResponseData()
                        .setErrorCode(error.error().code()),
                callback::accept);
        if (request.groupId().isEmpty()) {
            pending.fail(Errors.INVALID_GROUP_ID);
        } else {
            router.submitRequest(request.groupId(), pending.reportLateRequestTo(source));
        }
    }

    /**
     * R12: stores every offset with its topic ID, also for versions that send names. The retention time of versions 2 to 4
     * is ignored, since offsets never expire.
     *
     * <p>One invalid partition refuses the whole commit. A position that may be in a deleted topic is refused alone,
     * since automatic commits repeat it indefinitely, and would then store no progress in any other topic.
     */
    private static OffsetCommitResponseData runCommit(
            CoordinatorPartition coordinatorPartition,
            RequestContext context,
            OffsetCommitRequestData request,
            RequestSender sender,
            boolean isReset) {
        OffsetCommitRequestData validRequest = new OffsetCommitRequestData()
                .setGroupId(request.groupId())
                .setMemberId(request.memberId())
                .setGroupInstanceId(request.groupInstanceId())
                .setGenerationIdOrMemberEpoch(request.generationIdOrMemberEpoch());
        boolean usesTopicIds = context.apiVersion() >= FIRST_TOPIC_ID_VERSION;
        OffsetCommitResponse.Builder response = OffsetCommitResponse.newBuilder(usesTopicIds);
        Errors error = Errors.NONE;
        for (OffsetCommitRequestTopic requested : request.topics()) {
            TopicMetadata topic = coordinatorPartition.getTopics().findTopic(requested.topicId(), requested.name());
            Errors unknownTopicError = usesTopicIds ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
            List<OffsetCommitRequestPartition> partitions = new ArrayList<>();
            for (OffsetCommitRequestPartition partition : requested.partitions()) {
                Errors deletionError = topic == null
                        ? unknownTopicError
                        : findDeletionError(
                                coordinatorPartition.getTopics(),
                                topic,
                                partition.partitionIndex(),
                                partition.committedOffset(),
                                partition.committedLeaderEpoch());
                if (deletionError != Errors.NONE) {
                    response.addPartition(
                            requested.topicId(), requested.name(), partition.partitionIndex(), deletionError);
                } else {
                    partitions.add(partition);
                    error = error == Errors.NONE ? findCommitError(partition) : error;
                }
            }
            if (topic != null && !partitions.isEmpty()) {
                validRequest
                        .topics()
                        .add(new OffsetCommitRequestTopic()
                                .setTopicId(topic.id())
                                .setName(topic.name())
                                .setPartitions(partitions));
            }
        }
        if (!validRequest.topics().isEmpty()) {
            response.merge(
                    error == Errors.NONE
                            ? storeOffsets(coordinatorPartition, context, validRequest, sender, isReset)
                            : OffsetCommitRequest.getErrorResponse(validRequest, error));
        }
        return response.build().data();
    }

    /**
     * R12: refuses a position in a deleted topic that has no equivalent in {@code topic}, because that has fewer partitions or
     * reuses the offsets. Offset 0 skips no record, and clients keep the deleted topic's epoch when they truncate to it.
     */
    static Errors findDeletionError(
            TopicCatalog topics, TopicMetadata topic, int partitionIndex, long offset, int leaderEpoch) {
        if (partitionIndex >= topic.partitionCount()) {
            return Errors.UNKNOWN_TOPIC_OR_PARTITION;
        }
        return partitionIndex >= 0
                        && offset > 0
                        && leaderEpoch >= 0
                        && leaderEpoch < topics.getFirstEpoch(topic)
                        && topics.mayReuseOffsets(topic)
                ? Errors.OFFSET_OUT_OF_RANGE
                : Errors.NONE;
    }

    private static Errors findCommitError(OffsetCommitRequestPartition partition) {
        if (partition.partitionIndex() < 0) {
            return Errors.UNKNOWN_TOPIC_OR_PARTITION;
        }
        String metadata = partition.committedMetadata();
        return metadata != null && metadata.length() > GroupCoordinatorConfig.OFFSET_METADATA_MAX_SIZE_DEFAULT
                ? Errors.OFFSET_METADATA_TOO_LARGE
                : Errors.NONE;
    }

    /** Kafka checks the member and builds the records, which go to the offset store instead of its state machine. */
    private static OffsetCommitResponseData storeOffsets(
            CoordinatorPartition coordinatorPartition,
            RequestContext context,
            OffsetCommitRequestData request,
            RequestSender sender,
            boolean isReset) {
        // Entries that repeat a topic become one change, whose growth can then be computed.
        request.topics().sort(Comparator.comparing(OffsetCommitRequestTopic::name));
        CoordinatorResult<OffsetCommitResponseData, CoordinatorRecord> result =
                coordinatorPartition.callGroup(request.groupId(), machine -> {
                    request.setGenerationIdOrMemberEpoch(
                            machine.translateGeneration(request.generationIdOrMemberEpoch()));
                    return machine.getStateMachine().commitOffset(context, request);
                });
        List<OffsetChange> commits = convertWithinLimits(
                coordinatorPartition, context.principal(), request.groupId(), result.records(), isReset);
        CoordinatorOrder order = coordinatorPartition.getOrder();
        order.checkCommits(sender, request.groupId(), request.memberId(), commits);
        order.recordCommits(sender, request.groupId(), request.memberId(), commits);
        commits.forEach(coordinatorPartition::changeOffsets);
        return result.response();
    }

    /** Converts Kafka's offset records, and throws if they exceed a memory limit or are below a released offset. */
    static List<OffsetChange> convertWithinLimits(
            CoordinatorPartition coordinatorPartition,
            KafkaPrincipal principal,
            String groupId,
            List<CoordinatorRecord> records,
            boolean isReset) {
        List<OffsetChange> commits = new ArrayList<>();
        records.forEach(record -> OffsetRecords.addKafkaRecord(record, commits));
        commits.forEach(commit -> CommittedEpochs.correctEpochs(coordinatorPartition, commit, isReset));
        coordinatorPartition
                .getOffsetMemory()
                .checkGroupCreation(principal, groupId, Errors.INVALID_COMMIT_OFFSET_SIZE);
        coordinatorPartition.getOffsetMemory().checkCommits(principal, groupId, commits);
        commits.forEach(coordinatorPartition.getReleasedOffsets()::checkCommit);
        return commits;
    }

    private static OffsetDeleteResponseData runDelete(
            CoordinatorPartition coordinatorPartition,
            RequestContext context,
            OffsetDeleteRequestData request,
            RequestSender sender) {
        request.topics()
                .forEach(topic ->
                        coordinatorPartition.getReleasedOffsets().checkRemoval(request.groupId(), topic.name()));
        request.topics()
                .forEach(topic ->
                        coordinatorPartition.getSuccessorOffsets().replaceMarker(request.groupId(), topic.name()));
        OffsetDeleteResponseData response = coordinatorPartition.callGroup(
                request.groupId(),
                machine -> machine.getStateMachine()
                        .deleteOffsets(context, request)
                        .response());
        List<OffsetChange> removals = new ArrayList<>();
        List<OffsetChange> pendingRemovals = new ArrayList<>();
        for (OffsetDeleteResponseTopic responseTopic : response.topics()) {
            TopicMetadata topic = coordinatorPartition.getTopics().findTopic(Uuid.ZERO_UUID, responseTopic.name());
            List<Integer> removedIndexes = new ArrayList<>();
            for (OffsetDeleteResponsePartition partition : responseTopic.partitions()) {
                if (!hasPartition(topic, partition.partitionIndex())) {
                    partition.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
                } else if (partition.errorCode() == Errors.NONE.code()) {
                    removedIndexes.add(partition.partitionIndex());
                }
            }
            TopicOffsets stored = coordinatorPartition.getOffsets().findTopic(request.groupId(), responseTopic.name());
            if (stored != null && !removedIndexes.isEmpty()) {
                removals.add(OffsetChange.createRemoval(request.groupId(), responseTopic.name(), removedIndexes));
            } else if (!removedIndexes.isEmpty()) {
                pendingRemovals.add(
                        OffsetChange.createRemoval(request.groupId(), responseTopic.name(), removedIndexes));
            }
        }
        List<OffsetChange> allRemovals =
                Stream.concat(removals.stream(), pendingRemovals.stream()).toList();
        coordinatorPartition.getOrder().checkOffsetChanges(sender, allRemovals);
        coordinatorPartition.getOrder().recordOffsetChanges(sender, allRemovals);
        removals.forEach(coordinatorPartition::changeOffsets);
        pendingRemovals.forEach(removal -> coordinatorPartition
                .getTransactions()
                .getPendingOffsets()
                .removeSuperseded(removal, coordinatorPartition.getTopics()));
        return response;
    }

    static boolean hasPartition(@Nullable TopicMetadata topic, int partitionIndex) {
        return topic != null && partitionIndex >= 0 && partitionIndex < topic.partitionCount();
    }
}
