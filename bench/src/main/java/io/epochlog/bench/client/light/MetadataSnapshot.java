package io.epochlog.bench.client.light;

import io.epochlog.bench.client.RunNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;

/** A decoded Metadata response. Immutable, and shared by all clients that received the same bytes. */
final class MetadataSnapshot {
    static final MetadataSnapshot EMPTY = new MetadataSnapshot(new MetadataResponseData());

    private final List<Node> brokers;
    private final Map<Integer, TopicLeaders> topicsByIndex = new HashMap<>();
    private final Map<Uuid, Integer> topicIndexesById = new HashMap<>();

    MetadataSnapshot(MetadataResponseData response) {
        brokers = response.brokers().stream()
                .map(broker -> new Node(broker.nodeId(), broker.host(), broker.port()))
                .toList();
        for (MetadataResponseData.MetadataResponseTopic topic : response.topics()) {
            Errors error = Errors.forCode(topic.errorCode());
            if (error == Errors.NONE) {
                int topicIndex = RunNames.parseTopicIndex(topic.name());
                topicsByIndex.put(topicIndex, new TopicLeaders(topic));
                topicIndexesById.put(topic.topicId(), topicIndex);
            } else {
                RequestErrors.requireRetriable("Metadata", error);
            }
        }
    }

    List<Node> getBrokers() {
        return brokers;
    }

    int getTopicCount() {
        return topicsByIndex.size();
    }

    Uuid getTopicId(int topicIndex) {
        return Objects.requireNonNull(topicsByIndex.get(topicIndex)).topicId;
    }

    /** Resolves a topic of a response, which carries its ID or its name depending on the version. */
    int getTopicIndex(Uuid topicId, String name) {
        return name.isEmpty()
                ? Objects.requireNonNull(topicIndexesById.get(topicId), "the response has an unknown topic ID")
                : RunNames.parseTopicIndex(name);
    }

    /** Applies this snapshot's leader of a partition to {@code leader}. */
    void updateLeader(int topicIndex, int partition, PartitionLeader leader) {
        TopicLeaders topic = topicsByIndex.get(topicIndex);
        if (topic != null && partition < topic.leaderIds.length) {
            leader.update(topic.leaderIds[partition], topic.leaderEpochs[partition]);
        }
    }

    private static final class TopicLeaders {
        final Uuid topicId;
        final int[] leaderIds;
        final int[] leaderEpochs;

        TopicLeaders(MetadataResponseData.MetadataResponseTopic topic) {
            topicId = topic.topicId();
            leaderIds = new int[topic.partitions().size()];
            leaderEpochs = new int[leaderIds.length];
            for (MetadataResponseData.MetadataResponsePartition partition : topic.partitions()) {
                leaderIds[partition.partitionIndex()] = partition.leaderId();
                leaderEpochs[partition.partitionIndex()] = partition.leaderEpoch();
            }
        }
    }
}
