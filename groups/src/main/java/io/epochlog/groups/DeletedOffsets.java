package io.epochlog.groups;

import io.epochlog.groups.offsets.TopicOffsets;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The partitions in which a group's offset was above 0 and had no leader epoch when their topic was deleted. A member cannot
 * validate that position, so it continues there in a recreated topic, and then commits an epoch of that topic. A load
 * finds such offsets until a compaction drops them. Confined to the group thread.
 */
final class DeletedOffsets {
    private static final int MAX_TOPIC_COUNT = 1_000;
    private static final int TOPIC_BYTES = 400;

    private final SequencedMap<String, BitSet> indexesByTopicName = new LinkedHashMap<>();

    void recordDeletion(TopicOffsets topic) {
        BitSet indexes = new BitSet();
        topic.listOffsets().stream()
                .filter(entry -> entry.offset() > 0 && entry.leaderEpoch() < 0)
                .forEach(entry -> indexes.set(entry.partitionIndex()));
        if (indexes.isEmpty()) {
            indexesByTopicName.remove(topic.getTopicName());
        } else {
            indexesByTopicName.putLast(topic.getTopicName(), indexes);
        }
        if (indexesByTopicName.size() > MAX_TOPIC_COUNT) {
            indexesByTopicName.pollFirstEntry();
        }
    }

    boolean lacksEpoch(String topicName, int partitionIndex) {
        BitSet indexes = indexesByTopicName.get(topicName);
        return indexes != null && indexes.get(partitionIndex);
    }

    long getHeapBytes() {
        return (long) TOPIC_BYTES * indexesByTopicName.size();
    }
}
