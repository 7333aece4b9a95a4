package io.epochlog.groups;

import io.epochlog.groups.common.Responses;
import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.group.GroupMachine;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.TopicOffsets;
import io.epochlog.groups.partition.AbsentTopicOffsets;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.groups.partition.RestorableOffsets;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;

/** Serves OffsetFetch. Confined to the state thread; the static methods run on the group thread. */
final class OffsetFetchApi {
    /** Without a controller quorum, a request is served from the local image after at most twice this time. */
    private static final int REFRESH_TIMEOUT_MS = 400;

    /** The first version whose clients know {@code UNSTABLE_OFFSET_COMMIT}. */
    private static final short UNSTABLE_OFFSET_MIN_VERSION = 7;

    /** Some earlier clients repeat a request only a few times, and most transactions end within these attempts. */
    private static final int MAX_ATTEMPT_COUNT = 10;

    private static final int ATTEMPT_INTERVAL_MS = 40;

    private final EventLoop loop;
    private final ControllerChannel controller;
    private final CoordinatorPartitionRouter router;
    /** Each takes whether a controller confirmed the metadata. */
    private List<Consumer<Boolean>> refreshWaiters = new ArrayList<>();

    private boolean refreshInFlight;

    OffsetFetchApi(EventLoop loop, ControllerChannel controller, CoordinatorPartitionRouter router) {
        this.loop = loop;
        this.controller = controller;
        this.router = router;
    }

    void fetchOffsets(short version, OffsetFetchRequestData request, Consumer<ApiMessage> callback) {
        List<OffsetFetchRequestGroup> groups =
                version >= OffsetFetchRequest.BATCH_MIN_VERSION ? request.groups() : List.of(convertToGroup(request));
        ResponseBudget budget = new ResponseBudget(OffsetFetchRequest.BATCH_MIN_VERSION);
        Consumer<Boolean> fetch =
                mayTrustAbsence -> Responses.<OffsetFetchRequestGroup, OffsetFetchResponseGroup>gatherResponses(
                        groups,
                        (group, onResponse) -> {
                            if (version >= UNSTABLE_OFFSET_MIN_VERSION) {
                                fetchGroup(
                                        version, group, request.requireStable(), mayTrustAbsence, budget, onResponse);
                            } else {
                                awaitStableOffsets(version, group, mayTrustAbsence, MAX_ATTEMPT_COUNT, onResponse);
                            }
                        },
                        responses -> callback.accept(new OffsetFetchResponse.Builder(responses)
                                .build(version)
                                .data()));
        if (version >= OffsetFetchRequest.TOPIC_ID_MIN_VERSION
                && groups.stream().allMatch(group -> group.topics() != null)) {
            fetch.accept(true);
        } else {
            refreshWaiters.add(fetch);
            refreshMetadata();
        }
    }

    /** A topic name can denote a recreated topic that the client already knows and this broker does not (R12), and "all topics" an undeleted one. */
    private void refreshMetadata() {
        if (refreshInFlight || refreshWaiters.isEmpty()) {
            return;
        }
        refreshInFlight = true;
        List<Consumer<Boolean>> waiters = refreshWaiters;
        refreshWaiters = new ArrayList<>();
        controller.sendRequest(new ControllerRequest.RefreshMetadata(), REFRESH_TIMEOUT_MS, reply -> {
            refreshInFlight = false;
            waiters.forEach(waiter -> waiter.accept(reply instanceof ControllerReply.Success));
            refreshMetadata();
        });
    }

    /** These versions cannot ask for stable offsets, so every request that names partitions can be a consumer's. */
    private void awaitStableOffsets(
            short version,
            OffsetFetchRequestGroup group,
            boolean mayTrustAbsence,
            int remainingAttemptCount,
            Consumer<OffsetFetchResponseGroup> callback) {
        ResponseBudget budget = new ResponseBudget(OffsetFetchRequest.BATCH_MIN_VERSION);
        fetchGroup(version, group, group.topics() != null, mayTrustAbsence, budget, response -> {
            if (response.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .noneMatch(partition -> partition.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code())) {
                callback.accept(response);
            } else if (remainingAttemptCount > 1) {
                loop.scheduleMs(
                        ATTEMPT_INTERVAL_MS,
                        () -> awaitStableOffsets(version, group, mayTrustAbsence, remainingAttemptCount - 1, callback));
            } else {
                callback.accept(OffsetFetchResponse.groupError(group, Errors.COORDINATOR_LOAD_IN_PROGRESS, version));
            }
        });
    }

    private void fetchGroup(
            short version,
            OffsetFetchRequestGroup group,
            boolean requireStable,
            boolean mayTrustAbsence,
            ResponseBudget budget,
            Consumer<OffsetFetchResponseGroup> callback) {
        PendingRequest<OffsetFetchResponseGroup> pending = new PendingRequest<>(
                (coordinatorPartition, reply) -> {
                    if (mayOmitOffsets(coordinatorPartition, group, mayTrustAbsence)) {
                        throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
                    }
                    reply.complete(budget.readWithinBudget(
                            () -> readOffsets(coordinatorPartition, version, group, requireStable)));
                },
                error -> OffsetFetchResponse.groupError(group, error.error(), version),
                callback);
        pending.acceptEarlierTopics((earlier, current) -> group.topics() != null
                && group.topics().stream()
                        .allMatch(topic -> earlier.hasSameExistingTopic(current, topic.topicId(), topic.name())));
        router.submitRequest(group.groupId(), pending.requireConfirmation());
    }

    /** R17: the client may know that a topic was undeleted or recreated, and would skip its records if it got no offsets. */
    private static boolean mayOmitOffsets(
            CoordinatorPartition coordinatorPartition, OffsetFetchRequestGroup group, boolean mayTrustAbsence) {
        RestorableOffsets restorableOffsets = coordinatorPartition.getRestorableOffsets();
        if (group.topics() == null) {
            return !mayTrustAbsence && restorableOffsets.hasHiddenOffsets(group.groupId());
        }
        TopicCatalog topics = coordinatorPartition.getTopics();
        List<String> absentNames = group.topics().stream()
                .filter(topic -> topics.findTopic(topic.topicId(), topic.name()) == null)
                .map(OffsetFetchRequestTopics::name)
                .toList();
        if (absentNames.stream().anyMatch(topics::isUndeletionUnstable)) {
            return true;
        }
        return !mayTrustAbsence
                && !absentNames.isEmpty()
                && (restorableOffsets.hasHiddenOffsets(group.groupId())
                        || absentNames.stream()
                                .anyMatch(name -> coordinatorPartition
                                        .getSuccessorOffsets()
                                        .hasMarker(group.groupId(), name)));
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

    private static OffsetFetchResponseGroup readOffsets(
            CoordinatorPartition coordinatorPartition,
            short version,
            OffsetFetchRequestGroup request,
            boolean requireStable) {
        coordinatorPartition.updateGroup(request.groupId(), machine -> {
            Group group = machine.findGroup();
            if (group instanceof ConsumerGroup && request.memberId() == null && request.memberEpoch() >= 0) {
                throw Errors.UNKNOWN_MEMBER_ID.exception();
            }
            if (group != null) {
                group.validateOffsetFetch(request.memberId(), request.memberEpoch(), GroupMachine.LATEST_STATE);
            }
        });
        OffsetFetchResponseGroup response = new OffsetFetchResponseGroup().setGroupId(request.groupId());
        if (request.topics() == null) {
            for (TopicOffsets topic : coordinatorPartition.getOffsets().listTopics(request.groupId())) {
                if (coordinatorPartition
                        .getTopics()
                        .topicMetadata(topic.getTopicId())
                        .isPresent()) {
                    response.topics()
                            .add(new OffsetFetchResponseTopics()
                                    .setName(topic.getTopicName())
                                    .setTopicId(topic.getTopicId())
                                    .setPartitions(topic.listOffsets().stream()
                                            .map(OffsetFetchApi::describeOffset)
                                            .toList()));
                }
            }
        } else {
            Map<String, Set<Integer>> answeredIndexes = new HashMap<>();
            boolean namesExistingTopic = request.topics().stream()
                    .anyMatch(
                            topic -> coordinatorPartition.getTopics().findTopic(topic.topicId(), topic.name()) != null);
            request.topics()
                    .forEach(topic -> response.topics()
                            .add(readTopic(
                                    coordinatorPartition,
                                    version,
                                    request.groupId(),
                                    topic,
                                    namesExistingTopic,
                                    answeredIndexes)));
        }
        response.topics().forEach(topic -> resolveOffsets(coordinatorPartition.getTopics(), topic));
        if (requireStable) {
            response.topics().forEach(topic -> withholdUnstableOffsets(coordinatorPartition, request.groupId(), topic));
        }
        return response;
    }

    private static void resolveOffsets(TopicCatalog topics, OffsetFetchResponseTopics topic) {
        topic.partitions()
                .forEach(partition -> partition.setCommittedOffset(topics.resolveOffset(
                        topic.topicId(), partition.partitionIndex(), partition.committedOffset())));
    }

    /** A consumer that resumed at an offset which a transaction is about to replace would process records twice. */
    private static void withholdUnstableOffsets(
            CoordinatorPartition coordinatorPartition, String groupId, OffsetFetchResponseTopics topic) {
        topic.setPartitions(topic.partitions().stream()
                .map(partition -> coordinatorPartition
                                .getTransactions()
                                .getPendingOffsets()
                                .isPending(groupId, topic.name(), partition.partitionIndex())
                        ? describeUnstableOffset(partition.partitionIndex())
                        : partition)
                .toList());
    }

    /**
     * R12: omits the offsets of an earlier topic with the same name. A partition that the request repeats is answered once,
     * since its metadata can be a thousand times larger than its index. That also holds for an absent topic, which a client
     * must not be able to tell from a denied one.
     */
    private static OffsetFetchResponseTopics readTopic(
            CoordinatorPartition coordinatorPartition,
            short version,
            String groupId,
            OffsetFetchRequestTopics requested,
            boolean namesExistingTopic,
            Map<String, Set<Integer>> answeredIndexes) {
        String topicKey = version >= OffsetFetchRequest.TOPIC_ID_MIN_VERSION
                ? requested.topicId().toString()
                : requested.name();
        List<Integer> indexes = requested.partitionIndexes().stream()
                .filter(answeredIndexes.computeIfAbsent(topicKey, _ -> new HashSet<>())::add)
                .toList();
        TopicMetadata topic = coordinatorPartition.getTopics().findTopic(requested.topicId(), requested.name());
        if (topic == null) {
            return new OffsetFetchResponseTopics()
                    .setTopicId(requested.topicId())
                    .setName(requested.name())
                    .setPartitions(
                            version >= OffsetFetchRequest.TOPIC_ID_MIN_VERSION
                                    ? indexes.stream()
                                            .map(index -> describeAbsentOffset(index)
                                                    .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code()))
                                            .toList()
                                    : readAbsentTopic(
                                            coordinatorPartition,
                                            groupId,
                                            requested.name(),
                                            indexes,
                                            namesExistingTopic));
        }
        Map<Integer, CommittedOffset> offsets = new HashMap<>(
                coordinatorPartition.getOffsets().findOffsets(groupId, topic.name(), topic.id(), indexes));
        coordinatorPartition
                .getSuccessorOffsets()
                .listFirstOffsets(groupId, topic, indexes)
                .forEach(entry -> offsets.put(entry.partitionIndex(), entry));
        return new OffsetFetchResponseTopics()
                .setTopicId(topic.id())
                .setName(topic.name())
                .setPartitions(indexes.stream()
                        .map(index -> offsets.containsKey(index)
                                ? describeOffset(offsets.get(index))
                                : describeAbsentOffset(index))
                        .toList());
    }

    private static List<OffsetFetchResponsePartitions> readAbsentTopic(
            CoordinatorPartition coordinatorPartition,
            String groupId,
            String topicName,
            List<Integer> indexes,
            boolean namesExistingTopic) {
        Map<Integer, CommittedOffset> offsets =
                AbsentTopicOffsets.findOffsets(coordinatorPartition, groupId, topicName, indexes, namesExistingTopic);
        return indexes.stream()
                .map(index ->
                        offsets.containsKey(index) ? describeOffset(offsets.get(index)) : describeUnstableOffset(index))
                .toList();
    }

    private static OffsetFetchResponsePartitions describeUnstableOffset(int partitionIndex) {
        return describeAbsentOffset(partitionIndex).setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code());
    }

    private static OffsetFetchResponsePartitions describeOffset(CommittedOffset entry) {
        return new OffsetFetchResponsePartitions()
                .setPartitionIndex(entry.partitionIndex())
                .setCommittedOffset(entry.offset())
                .setCommittedLeaderEpoch(entry.leaderEpoch())
                .setMetadata(entry.metadata());
    }

    private static OffsetFetchResponsePartitions describeAbsentOffset(int partitionIndex) {
        return describeOffset(new CommittedOffset(
                partitionIndex, OffsetFetchResponse.INVALID_OFFSET, -1, OffsetFetchResponse.NO_METADATA));
    }
}
