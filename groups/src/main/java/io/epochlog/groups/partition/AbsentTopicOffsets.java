package io.epochlog.groups.partition;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.SavedOffsets;
import io.epochlog.metadata.Topic;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/**
 * R12, R17: a group's offsets under a name that has no topic. A consumer asks once and uses the answer whenever the name has a topic
 * again, so an offset must be right both after an undeletion and in a successor.
 */
public final class AbsentTopicOffsets {
    private AbsentTopicOffsets() {}

    /**
     * Omits the partitions for which no offset is right in both cases yet. A hidden topic's offsets are below a successor's first
     * offset, like offset 0, and so stand for its earliest record.
     *
     * @param namesExistingTopic whether the request does. Clients use none of its offsets while one is withheld, and a topic stays
     *     hidden for a day, so its partitions without an offset then get offset 0, which skips nothing
     */
    public static Map<Integer, CommittedOffset> findOffsets(
            CoordinatorPartition coordinatorPartition,
            String groupId,
            String topicName,
            List<Integer> indexes,
            boolean namesExistingTopic) {
        TopicCatalog topics = coordinatorPartition.getTopics();
        Topic hiddenTopic = topics.findLastDeletedTopic(topicName);
        Map<Integer, CommittedOffset> offsets = new TreeMap<>();
        if (!coordinatorPartition.getSuccessorOffsets().hasMarker(groupId, topicName)) {
            indexes.forEach(index -> offsets.put(index, createOffset(index, OffsetFetchResponse.INVALID_OFFSET)));
        } else if (hiddenTopic != null) {
            offsets.putAll(coordinatorPartition
                    .getRestorableOffsets()
                    .findHiddenOffsets(new SavedOffsets.Key(groupId, hiddenTopic.id())));
            if (namesExistingTopic) {
                indexes.forEach(index -> offsets.putIfAbsent(index, createOffset(index, 0)));
            }
        } else if (topics.isStable()) {
            indexes.forEach(index -> offsets.put(index, createOffset(index, 0)));
        }
        return offsets;
    }

    private static CommittedOffset createOffset(int partitionIndex, long offset) {
        return new CommittedOffset(partitionIndex, offset, -1, OffsetFetchResponse.NO_METADATA);
    }
}
