package io.epochlog.bench.client.light;

import io.epochlog.bench.client.ConsumerTask;
import io.epochlog.bench.client.RunContext;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/** The OffsetFetch and OffsetCommit requests of one member. Owned by the consumer's event loop. */
final class CommittedOffsets {
    private final ClientNetwork network;
    private final MetadataUpdater metadata;
    private final GroupMembership membership;
    private final ConsumerTask task;

    CommittedOffsets(ClientNetwork network, MetadataUpdater metadata, GroupMembership membership, ConsumerTask task) {
        this.network = network;
        this.metadata = metadata;
        this.membership = membership;
        this.task = task;
    }

    void fetchMissingOffsets(BrokerConnection coordinator, Collection<AssignedPartition> assigned) {
        Map<Integer, AssignedPartition> requested = new HashMap<>();
        for (AssignedPartition partition : assigned) {
            if (partition.getNextStep() == AssignedPartition.Step.FETCH_COMMITTED_OFFSET
                    && network.isDue(partition.requestTimeUs)) {
                partition.requestTimeUs = ClientNetwork.NEVER;
                requested.put(partition.partitionIndex, partition);
            }
        }
        if (requested.isEmpty()) {
            return;
        }
        OffsetFetchRequestData.OffsetFetchRequestGroup group = new OffsetFetchRequestData.OffsetFetchRequestGroup()
                .setGroupId(membership.getGroupId())
                .setTopics(AssignedPartition.groupByTopic(requested.values()).stream()
                        .map(topic -> new OffsetFetchRequestData.OffsetFetchRequestTopics()
                                .setName(topic.getFirst().topicPartition.topic())
                                .setTopicId(topic.getFirst().topicId)
                                .setPartitionIndexes(topic.stream()
                                        .map(partition -> partition.topicPartition.partition())
                                        .toList()))
                        .toList());
        membership.identifyMember(group);
        Runnable retryRemaining =
                () -> requested.values().forEach(partition -> partition.requestTimeUs = network.computeRetryTimeUs(0));
        coordinator.send(
                OffsetFetchRequest.Builder.forTopicIdsOrNames(
                        new OffsetFetchRequestData().setRequireStable(true).setGroups(List.of(group)), false),
                OffsetFetchResponse.class,
                response -> {
                    handleFetchedOffsets(response.group(membership.getGroupId()), requested);
                    retryRemaining.run();
                },
                retryRemaining);
    }

    /** Commits every known position. {@code onCompletion} runs whatever the outcome; the next commit supersedes a failure. */
    void commitPositions(BrokerConnection coordinator, Collection<AssignedPartition> assigned, Runnable onCompletion) {
        List<AssignedPartition> positioned =
                assigned.stream().filter(partition -> partition.offset >= 0).toList();
        if (positioned.isEmpty()) {
            onCompletion.run();
            return;
        }
        Map<Integer, Long> offsets = positioned.stream()
                .collect(Collectors.toMap(partition -> partition.partitionIndex, partition -> partition.offset));
        OffsetCommitRequestData request = new OffsetCommitRequestData()
                .setGroupId(membership.getGroupId())
                .setMemberId(membership.getMemberId())
                .setGenerationIdOrMemberEpoch(membership.getMemberEpoch())
                .setTopics(AssignedPartition.groupByTopic(positioned).stream()
                        .map(CommittedOffsets::createCommitTopic)
                        .toList());
        RunContext context = network.getContext();
        long requestTimeUs = context.clock().getTimeUs();
        coordinator.send(
                OffsetCommitRequest.Builder.forTopicIdsOrNames(request),
                OffsetCommitResponse.class,
                response -> {
                    context.statistics()
                            .recordOffsetCommit(requestTimeUs, context.clock().getTimeUs());
                    handleCommitted(response.data(), offsets);
                    onCompletion.run();
                },
                onCompletion);
    }

    private static OffsetCommitRequestData.OffsetCommitRequestTopic createCommitTopic(List<AssignedPartition> topic) {
        return new OffsetCommitRequestData.OffsetCommitRequestTopic()
                .setName(topic.getFirst().topicPartition.topic())
                .setTopicId(topic.getFirst().topicId)
                .setPartitions(topic.stream()
                        .map(partition -> new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setPartitionIndex(partition.topicPartition.partition())
                                .setCommittedOffset(partition.offset)
                                .setCommittedLeaderEpoch(partition.offsetEpoch))
                        .toList());
    }

    /** Removes the answered partitions from {@code requested}. */
    private void handleFetchedOffsets(
            OffsetFetchResponseData.OffsetFetchResponseGroup group, Map<Integer, AssignedPartition> requested) {
        if (!checkSuccess("OffsetFetch", group.errorCode())) {
            return;
        }
        for (OffsetFetchResponseData.OffsetFetchResponseTopics topic : group.topics()) {
            for (OffsetFetchResponseData.OffsetFetchResponsePartitions committed : topic.partitions()) {
                if (checkSuccess("OffsetFetch", committed.errorCode())) {
                    AssignedPartition partition = Objects.requireNonNull(requested.remove(
                            getPartitionIndex(topic.topicId(), topic.name(), committed.partitionIndex())));
                    partition.hasFetchedCommittedOffset = true;
                    partition.requestTimeUs = 0;
                    partition.setPosition(committed.committedOffset(), committed.committedLeaderEpoch());
                    if (committed.committedLeaderEpoch() > partition.leader.getEpoch()) {
                        partition.leader.update(-1, committed.committedLeaderEpoch());
                    }
                }
            }
        }
    }

    private void handleCommitted(OffsetCommitResponseData response, Map<Integer, Long> offsets) {
        for (OffsetCommitResponseData.OffsetCommitResponseTopic topic : response.topics()) {
            for (OffsetCommitResponseData.OffsetCommitResponsePartition partition : topic.partitions()) {
                if (checkSuccess("OffsetCommit", partition.errorCode())) {
                    int partitionIndex = getPartitionIndex(topic.topicId(), topic.name(), partition.partitionIndex());
                    task.handleConfirmedCommit(partitionIndex, Objects.requireNonNull(offsets.get(partitionIndex)));
                }
            }
        }
    }

    private boolean checkSuccess(String requestName, short errorCode) {
        Errors error = Errors.forCode(errorCode);
        if (error != Errors.NONE) {
            membership.handleCoordinatorError(requestName, error);
        }
        return error == Errors.NONE;
    }

    private int getPartitionIndex(Uuid topicId, String topicName, int partition) {
        return network.getContext()
                .workload()
                .topology()
                .getPartitionIndex(metadata.getSnapshot().getTopicIndex(topicId, topicName), partition);
    }
}
