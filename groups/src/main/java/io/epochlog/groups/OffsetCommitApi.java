package io.epochlog.groups;

import io.epochlog.groups.offsets.OffsetChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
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
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.jspecify.annotations.Nullable;

/** Serves OffsetCommit and OffsetDelete. Called on the state thread; the static methods run on the group thread. */
final class OffsetCommitApi {
    private static final int FIRST_TOPIC_ID_VERSION = 10;

    private final ShardRouter router;

    OffsetCommitApi(ShardRouter router) {
        this.router = router;
    }

    void commitOffsets(RequestContext context, OffsetCommitRequestData request, Consumer<ApiMessage> callback) {
        router.submitRequest(
                request.groupId(),
                new PendingRequest<OffsetCommitResponseData>(
                        (shard, reply) -> reply.complete(runCommit(shard, context, request)),
                        error -> OffsetCommitRequest.getErrorResponse(request, error.error()),
                        callback::accept));
    }

    void deleteOffsets(RequestContext context, OffsetDeleteRequestData request, Consumer<ApiMessage> callback) {
        PendingRequest<OffsetDeleteResponseData> pending = new PendingRequest<>(
                (shard, reply) -> reply.complete(runDelete(shard, context, request)),
                error -> new OffsetDeleteResponseData()
                        .setErrorCode(error.error().code()),
                callback::accept);
        if (request.groupId().isEmpty()) {
            pending.fail(Errors.INVALID_GROUP_ID);
        } else {
            router.submitRequest(request.groupId(), pending);
        }
    }

    /**
     * R12: stores every offset with its topic ID, also for versions that send names. The retention time of versions 2 to 4
     * is ignored, since offsets never expire.
     */
    private static OffsetCommitResponseData runCommit(
            Shard shard, RequestContext context, OffsetCommitRequestData request) {
        OffsetCommitRequestData validRequest = new OffsetCommitRequestData()
                .setGroupId(request.groupId())
                .setMemberId(request.memberId())
                .setGroupInstanceId(request.groupInstanceId())
                .setGenerationIdOrMemberEpoch(request.generationIdOrMemberEpoch());
        boolean usesTopicIds = context.apiVersion() >= FIRST_TOPIC_ID_VERSION;
        OffsetCommitResponse.Builder response = OffsetCommitResponse.newBuilder(usesTopicIds);
        for (OffsetCommitRequestTopic requested : request.topics()) {
            TopicMetadata topic = shard.getTopics().findTopic(requested.topicId(), requested.name());
            Errors error = topic == null && usesTopicIds ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
            List<OffsetCommitRequestPartition> validPartitions = new ArrayList<>();
            for (OffsetCommitRequestPartition partition : requested.partitions()) {
                if (hasPartition(topic, partition.partitionIndex())) {
                    validPartitions.add(partition);
                } else {
                    response.addPartition(requested.topicId(), requested.name(), partition.partitionIndex(), error);
                }
            }
            if (topic != null && !validPartitions.isEmpty()) {
                validRequest
                        .topics()
                        .add(new OffsetCommitRequestTopic()
                                .setTopicId(topic.id())
                                .setName(topic.name())
                                .setPartitions(validPartitions));
            }
        }
        if (!validRequest.topics().isEmpty()) {
            response.merge(storeOffsets(shard, context, validRequest));
        }
        return response.build().data();
    }

    /** Kafka checks the member and builds the records, which go to the offset store instead of its state machine. */
    private static OffsetCommitResponseData storeOffsets(
            Shard shard, RequestContext context, OffsetCommitRequestData request) {
        // Entries that repeat a topic become one change, whose growth can then be computed.
        request.topics().sort(Comparator.comparing(OffsetCommitRequestTopic::name));
        CoordinatorResult<OffsetCommitResponseData, CoordinatorRecord> result = shard.callGroup(
                request.groupId(), machine -> machine.getStateMachine().commitOffset(context, request));
        convertWithinLimits(shard, request.groupId(), result.records()).forEach(shard::changeOffsets);
        return result.response();
    }

    /** Converts Kafka's offset records, and throws if they exceed a memory limit or are below a released offset. */
    static List<OffsetChange> convertWithinLimits(Shard shard, String groupId, List<CoordinatorRecord> records) {
        List<OffsetChange> commits = new ArrayList<>();
        records.forEach(record -> OffsetRecords.addKafkaRecord(record, commits));
        shard.getOffsetMemory().checkGroupCreation(groupId, Errors.INVALID_COMMIT_OFFSET_SIZE);
        shard.getOffsetMemory().checkCommits(commits);
        commits.forEach(shard.getReleasedOffsets()::checkCommit);
        return commits;
    }

    private static OffsetDeleteResponseData runDelete(
            Shard shard, RequestContext context, OffsetDeleteRequestData request) {
        request.topics().forEach(topic -> shard.getReleasedOffsets().checkRemoval(request.groupId(), topic.name()));
        OffsetDeleteResponseData response = shard.callGroup(
                request.groupId(),
                machine -> machine.getStateMachine()
                        .deleteOffsets(context, request)
                        .response());
        for (OffsetDeleteResponseTopic responseTopic : response.topics()) {
            TopicMetadata topic = shard.getTopics().findTopic(Uuid.ZERO_UUID, responseTopic.name());
            List<Integer> removedIndexes = new ArrayList<>();
            for (OffsetDeleteResponsePartition partition : responseTopic.partitions()) {
                if (!hasPartition(topic, partition.partitionIndex())) {
                    partition.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
                } else if (partition.errorCode() == Errors.NONE.code()) {
                    removedIndexes.add(partition.partitionIndex());
                }
            }
            OffsetChange removal = OffsetChange.createRemoval(request.groupId(), responseTopic.name(), removedIndexes);
            if (shard.getOffsets().findTopic(request.groupId(), responseTopic.name()) != null) {
                shard.changeOffsets(removal);
            } else {
                shard.getTransactions().getPendingOffsets().removeSuperseded(removal);
            }
        }
        return response;
    }

    static boolean hasPartition(@Nullable TopicMetadata topic, int partitionIndex) {
        return topic != null && partitionIndex >= 0 && partitionIndex < topic.partitionCount();
    }
}
