package io.epochlog.bench.client.light;

import io.epochlog.bench.client.RunNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;

/** A decoded Metadata response. Immutable. */
final class MetadataSnapshot {
    static final MetadataSnapshot EMPTY = new MetadataSnapshot(List.of(), Map.of());

    private final List<Node> brokers;
    private final Map<Integer, TopicLeaders> topicsByIndex;
    private final Map<Uuid, Integer> topicIndexesById = new HashMap<>();

    MetadataSnapshot(List<Node> brokers, Map<Integer, TopicLeaders> topicsByIndex) {
        this.brokers = brokers;
        this.topicsByIndex = topicsByIndex;
        topicsByIndex.forEach((topicIndex, topic) -> topicIndexesById.put(topic.topicId, topicIndex));
    }

    List<Node> getBrokers() {
        return brokers;
    }

    boolean hasPartitionError() {
        return topicsByIndex.values().stream().anyMatch(topic -> topic.hasPartitionError);
    }

    int getTopicCount() {
        return topicsByIndex.size();
    }

    boolean containsTopics(Set<Uuid> topicIds) {
        return topicIndexesById.keySet().containsAll(topicIds);
    }

    /** Returns this snapshot with the topics that only {@code earlier} has. Responses about revoked topics still need their IDs. */
    MetadataSnapshot addEarlierTopics(MetadataSnapshot earlier) {
        if (topicsByIndex.keySet().containsAll(earlier.topicsByIndex.keySet())) {
            return this;
        }
        Map<Integer, TopicLeaders> topics = new HashMap<>(earlier.topicsByIndex);
        topics.putAll(topicsByIndex);
        return new MetadataSnapshot(brokers, topics);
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
}
