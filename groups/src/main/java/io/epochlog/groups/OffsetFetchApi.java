package io.epochlog.groups;

import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;

/** Serves OffsetFetch. Confined to the state thread; the static methods run on the group thread. */
final class OffsetFetchApi {
    /** Without a controller quorum, a request is served from the local image after at most twice this time. */
    private static final int REFRESH_TIMEOUT_MS = 400;

    private final ControllerChannel controller;
    private final ShardRouter router;
    private List<Runnable> refreshWaiters = new ArrayList<>();
    private boolean refreshInFlight;

    OffsetFetchApi(ControllerChannel controller, ShardRouter router) {
        this.controller = controller;
        this.router = router;
    }

    void fetchOffsets(short version, OffsetFetchRequestData request, Consumer<ApiMessage> callback) {
        List<OffsetFetchRequestGroup> groups =
                version >= OffsetFetchRequest.BATCH_MIN_VERSION ? request.groups() : List.of(convertToGroup(request));
        Runnable fetch = () -> Responses.<OffsetFetchRequestGroup, OffsetFetchResponseGroup>gatherResponses(
                groups,
                (group, onResponse) -> fetchGroup(version, group, onResponse),
                responses -> callback.accept(new OffsetFetchResponse.Builder(responses)
                        .build(version)
                        .data()));
        if (version >= OffsetFetchRequest.TOPIC_ID_MIN_VERSION) {
            fetch.run();
        } else {
            refreshWaiters.add(fetch);
            refreshMetadata();
        }
    }

    /** A topic name can denote a recreated topic that the client already knows and this broker does not (R12). */
    private void refreshMetadata() {
        if (refreshInFlight || refreshWaiters.isEmpty()) {
            return;
        }
        refreshInFlight = true;
        List<Runnable> waiters = refreshWaiters;
        refreshWaiters = new ArrayList<>();
        controller.sendRequest(new ControllerRequest.RefreshMetadata(), REFRESH_TIMEOUT_MS, _ -> {
            refreshInFlight = false;
            waiters.forEach(Runnable::run);
            refreshMetadata();
        });
    }

    private void fetchGroup(short version, OffsetFetchRequestGroup group, Consumer<OffsetFetchResponseGroup> callback) {
        PendingRequest<OffsetFetchResponseGroup> pending = new PendingRequest<>(
                (shard, reply) -> reply.complete(
                        group.topics() == null ? readAllOffsets(shard, group) : readOffsets(shard, version, group)),
                error -> OffsetFetchResponse.groupError(group, error.error(), version),
                callback);
        router.submitRequest(group.groupId(), pending.requireConfirmation());
    }

    private static OffsetFetchRequestGroup convertToGroup(OffsetFetchRequestData request) {
        return new OffsetFetchRequestGroup()
                .setGroupId(request.groupId())
                .setTopics(
                        request.topics() == null
                                ? null
                                : request.topics().stream()
                                        .map(topic -> new OffsetFetchRequestTopics()
                                                .setName(topic.name())
                                                .setPartitionIndexes(topic.partitionIndexes()))
                                        .toList());
    }

    /** R12: reads by the current topic ID, for which Kafka omits the offsets of an earlier topic with the same name. */
    private static OffsetFetchResponseGroup readOffsets(Shard shard, short version, OffsetFetchRequestGroup group) {
        List<OffsetFetchRequestTopics> knownTopics = new ArrayList<>();
        List<OffsetFetchResponseTopics> unknownTopics = new ArrayList<>();
        for (OffsetFetchRequestTopics requested : group.topics()) {
            TopicMetadata topic = shard.getTopics().findTopic(requested.topicId(), requested.name());
            if (topic == null) {
                unknownTopics.add(describeUnknownTopic(version, requested));
            } else {
                knownTopics.add(new OffsetFetchRequestTopics()
                        .setTopicId(topic.id())
                        .setName(topic.name())
                        .setPartitionIndexes(requested.partitionIndexes()));
            }
        }
        OffsetFetchRequestGroup resolvedGroup = new OffsetFetchRequestGroup()
                .setGroupId(group.groupId())
                .setMemberId(group.memberId())
                .setMemberEpoch(group.memberEpoch())
                .setTopics(knownTopics);
        OffsetFetchResponseGroup response = shard.getStateMachine().fetchOffsets(resolvedGroup, Shard.LATEST_STATE);
        response.topics().addAll(unknownTopics);
        return response;
    }

    /** A shard removes the offsets of a deleted topic before any operation sees the deletion, so all others are current. */
    private static OffsetFetchResponseGroup readAllOffsets(Shard shard, OffsetFetchRequestGroup group) {
        OffsetFetchResponseGroup response = shard.getStateMachine().fetchOffsets(group, Shard.LATEST_STATE);
        for (OffsetFetchResponseTopics topic : response.topics()) {
            shard.getTopics().topicMetadata(topic.name()).ifPresent(metadata -> topic.setTopicId(metadata.id()));
        }
        return response;
    }

    private static OffsetFetchResponseTopics describeUnknownTopic(short version, OffsetFetchRequestTopics topic) {
        Errors error = version >= OffsetFetchRequest.TOPIC_ID_MIN_VERSION ? Errors.UNKNOWN_TOPIC_ID : Errors.NONE;
        return new OffsetFetchResponseTopics()
                .setTopicId(topic.topicId())
                .setName(topic.name())
                .setPartitions(topic.partitionIndexes().stream()
                        .map(partitionIndex -> new OffsetFetchResponsePartitions()
                                .setPartitionIndex(partitionIndex)
                                .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                                .setMetadata(OffsetFetchResponse.NO_METADATA)
                                .setErrorCode(error.code()))
                        .toList());
    }
}
