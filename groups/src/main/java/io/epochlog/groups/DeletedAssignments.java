package io.epochlog.groups;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData.Assignment;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData.TopicPartitions;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;

/**
 * The names of the topics that were deleted while assigned in a KIP-848 group, until their successors are assigned. A load
 * restores none, since the metadata keeps no deleted names. Confined to the group thread.
 */
final class DeletedAssignments {
    private static final int MAX_TOPIC_COUNT = 1_000;
    private static final int TOPIC_BYTES = 400;

    private final GroupMachine machine;
    private final SequencedSet<String> topicNames = new LinkedHashSet<>();

    DeletedAssignments(GroupMachine machine) {
        this.machine = machine;
    }

    void handleTopicChanges(TopicCatalog.Delta delta) {
        if (!(machine.findGroup() instanceof ConsumerGroup group)) {
            return;
        }
        for (Uuid topicId : delta.deletedTopicIds()) {
            if (group.members().values().stream()
                    .anyMatch(member -> member.assignedPartitions().containsKey(topicId)
                            || member.partitionsPendingRevocation().containsKey(topicId))) {
                topicNames.addLast(
                        delta.image().topicMetadata(topicId).orElseThrow().name());
            }
            if (topicNames.size() > MAX_TOPIC_COUNT) {
                topicNames.removeFirst();
            }
        }
    }

    /** Must precede a new subscription, to which {@code auto.offset.reset} applies. A regex resolves to no deleted topic. */
    void removeUnsubscribedTopics() {
        if (!(machine.findGroup() instanceof ConsumerGroup group)
                || group.members().isEmpty()) {
            topicNames.clear();
        } else if (group.subscribedRegularExpressions().isEmpty()) {
            topicNames.removeIf(name -> !group.isSubscribedToTopic(name));
        }
    }

    /** Returns each successor once. */
    List<TopicMetadata> pollSuccessors(Assignment assignment) {
        List<TopicMetadata> successors = new ArrayList<>();
        for (TopicPartitions partitions : assignment.topicPartitions()) {
            TopicMetadata topic =
                    machine.getTopics().topicMetadata(partitions.topicId()).orElse(null);
            if (topic != null && topicNames.remove(topic.name())) {
                successors.add(topic);
            }
        }
        return successors;
    }

    long getHeapBytes() {
        return (long) TOPIC_BYTES * topicNames.size();
    }
}
