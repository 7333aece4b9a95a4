package io.epochlog.groups;

import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.TopicOffsets;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.kafka.common.Uuid;

/**
 * Classifies the offsets that a group had when their topic was deleted. A member cannot validate a position above 0 without
 * a leader epoch, so it continues there in a recreated topic, and then commits an epoch of that topic. A load finds such
 * offsets until a compaction or a commit in the recreated topic drops them. Confined to the group thread.
 */
final class DeletedOffsets {
    private static final int MAX_TOPIC_COUNT = 1_000;
    private static final int TOPIC_BYTES = 500;

    private final SequencedMap<String, DeletedTopic> topicsByName = new LinkedHashMap<>();

    /** A partition without an offset is in neither set. */
    private record DeletedTopic(Uuid topicId, BitSet indexesWithoutEpoch, BitSet verifiableIndexes) {}

    /** {@code isLatestDeletion} is false if a later topic of the same name may have been deleted too. */
    void recordDeletion(TopicOffsets offsets, boolean isLatestDeletion) {
        DeletedTopic topic = new DeletedTopic(offsets.getTopicId(), new BitSet(), new BitSet());
        for (CommittedOffset entry : offsets.listOffsets()) {
            if (entry.offset() > 0 && entry.leaderEpoch() < 0) {
                topic.indexesWithoutEpoch().set(entry.partitionIndex());
            } else if (entry.offset() >= 0 && isLatestDeletion) {
                topic.verifiableIndexes().set(entry.partitionIndex());
            }
        }
        topicsByName.putLast(offsets.getTopicName(), topic);
        if (topicsByName.size() > MAX_TOPIC_COUNT) {
            topicsByName.pollFirstEntry();
        }
    }

    /** The offsets of an earlier topic are no evidence of the positions in a deleted topic that had no offsets. */
    void handleTopicChanges(TopicCatalog.Delta delta) {
        for (Uuid topicId : delta.deletedTopicIds()) {
            DeletedTopic topic = topicsByName.get(
                    delta.image().topicMetadata(topicId).orElseThrow().name());
            if (topic != null && !topic.topicId().equals(topicId)) {
                topic.verifiableIndexes().clear();
            }
        }
    }

    boolean lacksEpoch(String topicName, int partitionIndex) {
        DeletedTopic topic = topicsByName.get(topicName);
        return topic != null && topic.indexesWithoutEpoch().get(partitionIndex);
    }

    /** Returns whether the offset is known to have been 0 or to have had a leader epoch. */
    boolean isOffsetVerifiable(String topicName, int partitionIndex) {
        DeletedTopic topic = topicsByName.get(topicName);
        return topic != null && topic.verifiableIndexes().get(partitionIndex);
    }

    long getHeapBytes() {
        return (long) TOPIC_BYTES * topicsByName.size();
    }
}
