package io.epochlog.bench.client.light;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/**
 * Resets positions to the earliest offset (ListOffsets) and validates them after a leader change (OffsetForLeaderEpoch),
 * with one request per broker. Owned by the consumer's event loop.
 */
final class PositionResolver {
    private final ClientNetwork network;
    private final MetadataUpdater metadata;

    PositionResolver(ClientNetwork network, MetadataUpdater metadata) {
        this.network = network;
        this.metadata = metadata;
    }

    void resolvePositions(Collection<AssignedPartition> assigned) {
        selectDue(assigned, AssignedPartition.Step.RESET_OFFSET).forEach(this::resetOffsets);
        selectDue(assigned, AssignedPartition.Step.VALIDATE_OFFSET).forEach(this::validateOffsets);
    }

    private Map<BrokerConnection, Map<TopicPartition, AssignedPartition>> selectDue(
            Collection<AssignedPartition> assigned, AssignedPartition.Step step) {
        Map<BrokerConnection, Map<TopicPartition, AssignedPartition>> due = new HashMap<>();
        for (AssignedPartition partition : assigned) {
            if (partition.getNextStep() == step && network.isDue(partition.requestTimeUs)) {
                BrokerConnection connection = metadata.findLeaderConnection(partition.leader);
                if (connection != null && connection.ensureReady()) {
                    partition.requestTimeUs = ClientNetwork.NEVER;
                    due.computeIfAbsent(connection, _ -> new HashMap<>()).put(partition.topicPartition, partition);
                }
            }
        }
        return due;
    }

    private void resetOffsets(BrokerConnection connection, Map<TopicPartition, AssignedPartition> pending) {
        Map<TopicPartition, ListOffsetsRequestData.ListOffsetsPartition> targets = new HashMap<>();
        pending.forEach((key, partition) -> targets.put(
                key,
                new ListOffsetsRequestData.ListOffsetsPartition()
                        .setPartitionIndex(key.partition())
                        .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP)
                        .setCurrentLeaderEpoch(partition.leader.getEpoch())));
        ListOffsetsRequest.Builder request = ListOffsetsRequest.Builder.forConsumer(
                        false, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(targets))
                .setTimeoutMs(network.getSettings().requestTimeoutMs());
        connection.send(
                request,
                ListOffsetsResponse.class,
                response -> {
                    for (ListOffsetsResponseData.ListOffsetsTopicResponse topic : response.topics()) {
                        for (ListOffsetsResponseData.ListOffsetsPartitionResponse result : topic.partitions()) {
                            if (result.errorCode() == Errors.NONE.code() && result.offset() >= 0) {
                                takeAnswered(pending, topic.name(), result.partitionIndex())
                                        .setPosition(result.offset(), -1);
                            }
                        }
                    }
                    scheduleRetry(pending);
                },
                () -> scheduleRetry(pending));
    }

    private void validateOffsets(BrokerConnection connection, Map<TopicPartition, AssignedPartition> pending) {
        Map<AssignedPartition, Integer> requestEpochs = new HashMap<>();
        pending.values().forEach(partition -> requestEpochs.put(partition, partition.leader.getEpoch()));
        OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection topics =
                new OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection();
        for (List<AssignedPartition> topic : AssignedPartition.groupByTopic(pending.values())) {
            topics.add(new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                    .setTopic(topic.getFirst().topicPartition.topic())
                    .setPartitions(topic.stream()
                            .map(partition -> new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()
                                    .setPartition(partition.topicPartition.partition())
                                    .setLeaderEpoch(partition.offsetEpoch)
                                    .setCurrentLeaderEpoch(partition.leader.getEpoch()))
                            .toList()));
        }
        connection.send(
                OffsetsForLeaderEpochRequest.Builder.forConsumer(topics),
                OffsetsForLeaderEpochResponse.class,
                response -> {
                    for (OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult topic :
                            response.data().topics()) {
                        for (OffsetForLeaderEpochResponseData.EpochEndOffset result : topic.partitions()) {
                            if (result.errorCode() == Errors.NONE.code()) {
                                AssignedPartition partition = takeAnswered(pending, topic.topic(), result.partition());
                                partition.validatedEpoch = Objects.requireNonNull(requestEpochs.get(partition));
                                // The verifier reports the repeated offsets after a truncation or, for -1, a reset.
                                if (result.endOffset() < partition.offset) {
                                    partition.setPosition(result.endOffset(), result.leaderEpoch());
                                }
                            }
                        }
                    }
                    scheduleRetry(pending);
                },
                () -> scheduleRetry(pending));
    }

    private static AssignedPartition takeAnswered(
            Map<TopicPartition, AssignedPartition> pending, String topicName, int partitionNumber) {
        AssignedPartition partition =
                Objects.requireNonNull(pending.remove(new TopicPartition(topicName, partitionNumber)));
        partition.requestTimeUs = 0;
        return partition;
    }

    private void scheduleRetry(Map<TopicPartition, AssignedPartition> unanswered) {
        for (AssignedPartition partition : unanswered.values()) {
            partition.requestTimeUs = network.computeRetryTimeUs(0);
            metadata.requestUpdate();
        }
    }
}
