package io.epochlog.groups.offsets;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The latest appended offsets of one offsets partition. Kafka's state machine never holds them, because it needs several
 * objects for each. Confined to the group thread.
 */
public final class OffsetStore {
    private static final int GROUP_OVERHEAD_BYTES = 200;

    private final Map<String, GroupOffsets> groups = new LinkedHashMap<>();
    private final KeyCounts<Uuid> topicIds = new KeyCounts<>();
    private final KeyCounts<String> topicNames = new KeyCounts<>();
    private long offsetCount;
    private long keyBytes;
    private long heapBytes;

    /** Its topics share one instance of {@code groupId}. */
    private record GroupOffsets(String groupId, Map<String, TopicOffsets> topicsByName) {}

    /** Visits the topics that existed at its creation, and reads each block when it reaches it. */
    public static final class Cursor {
        private final Queue<TopicOffsets> topics;
        private int blockIndex;

        private Cursor(Queue<TopicOffsets> topics) {
            this.topics = topics;
        }

        public boolean hasNextBlock() {
            return !topics.isEmpty();
        }

        /** The result has no offsets if they were removed. */
        public OffsetChange readNextBlock() {
            TopicOffsets topic = topics.element();
            List<CommittedOffset> offsets = topic.readBlock(blockIndex++);
            if (blockIndex >= topic.getBlockCount()) {
                topics.remove();
                blockIndex = 0;
            }
            return new OffsetChange(topic.getGroupId(), topic.getTopicName(), topic.getTopicId(), offsets, false);
        }
    }

    /** A commit for a recreated topic discards the offsets of the earlier topic of that name. */
    public void applyChange(OffsetChange change) {
        TopicOffsets topic = findTopic(change.groupId(), change.topicName());
        if (topic != null && (change.removal() || topic.getTopicId().equals(change.topicId()))) {
            addToTotals(topic, -1);
        } else if (change.removal()) {
            return;
        } else {
            if (topic != null) {
                removeTopic(topic);
            }
            GroupOffsets group = groups.computeIfAbsent(change.groupId().intern(), groupId -> {
                heapBytes += computeGroupBytes(groupId);
                return new GroupOffsets(groupId, new TreeMap<>());
            });
            topic = new TopicOffsets(group.groupId(), change.topicName(), change.topicId());
            group.topicsByName().put(change.topicName(), topic);
            topicIds.addKey(change.topicId());
            topicNames.addKey(change.topicName());
        }
        topic.applyChange(change);
        addToTotals(topic, 1);
        if (topic.getOffsetCount() == 0) {
            removeTopic(topic);
        }
    }

    /** Returns by how many bytes {@code commit} would raise {@link #getHeapBytes}, apart from creating its group. */
    public long computeGrowthBytes(OffsetChange commit) {
        TopicOffsets topic = findTopic(commit.groupId(), commit.topicName());
        TopicOffsets result = topic == null
                ? new TopicOffsets(commit.groupId(), commit.topicName(), commit.topicId())
                : topic.createCopy();
        result.applyChange(commit);
        return result.getHeapBytes() - (topic == null ? 0 : topic.getHeapBytes());
    }

    /** Returns whether each partition of {@code commit} already has an offset. */
    public boolean containsPartitions(OffsetChange commit) {
        TopicOffsets topic = findTopic(commit.groupId(), commit.topicName());
        List<Integer> indexes =
                commit.offsets().stream().map(CommittedOffset::partitionIndex).toList();
        return topic != null && topic.findOffsets(indexes).keySet().containsAll(indexes);
    }

    public @Nullable TopicOffsets findTopic(String groupId, String topicName) {
        GroupOffsets group = groups.get(groupId);
        return group == null ? null : group.topicsByName().get(topicName);
    }

    /** See {@link TopicOffsets#findOffsets}. R12: omits the offsets of another topic with the same name. */
    public Map<Integer, CommittedOffset> findOffsets(
            String groupId, String topicName, Uuid topicId, List<Integer> partitionIndexes) {
        TopicOffsets topic = findTopic(groupId, topicName);
        return topic != null && topic.getTopicId().equals(topicId) ? topic.findOffsets(partitionIndexes) : Map.of();
    }

    public List<TopicOffsets> listTopics(String groupId) {
        GroupOffsets group = groups.get(groupId);
        return group == null ? List.of() : List.copyOf(group.topicsByName().values());
    }

    public Stream<TopicOffsets> streamTopics() {
        return groups.values().stream().flatMap(group -> group.topicsByName().values().stream());
    }

    /** Includes groups whose last offset was removed, until {@link #removeEmptyGroups}. */
    public Set<String> getGroupIds() {
        return Collections.unmodifiableSet(groups.keySet());
    }

    /** Visits no group unless a topic meets {@code condition}. */
    public List<TopicOffsets> selectTopicsById(Predicate<Uuid> condition) {
        return topicIds.selectElements(condition, this::streamTopics, TopicOffsets::getTopicId);
    }

    /** Returns the size of the result of {@link #selectTopicsById}, and visits no group. */
    public long countTopicsById(Predicate<Uuid> condition) {
        return topicIds.countElements(condition);
    }

    /** Like {@link #selectTopicsById}. */
    public List<TopicOffsets> selectTopicsByName(Predicate<String> condition) {
        return topicNames.selectElements(condition, this::streamTopics, TopicOffsets::getTopicName);
    }

    public void removeTopics(Predicate<Uuid> isDeleted) {
        selectTopicsById(isDeleted).forEach(this::removeTopic);
    }

    public void removeEmptyGroups() {
        List.copyOf(groups.keySet()).forEach(this::removeGroupIfEmpty);
    }

    public void removeGroupIfEmpty(String groupId) {
        GroupOffsets group = groups.get(groupId);
        if (group != null && group.topicsByName().isEmpty()) {
            groups.remove(groupId);
            heapBytes -= computeGroupBytes(groupId);
        }
    }

    public Cursor createCursor() {
        return new Cursor(streamTopics().collect(Collectors.toCollection(ArrayDeque::new)));
    }

    public long getOffsetCount() {
        return offsetCount;
    }

    /** Returns the size of the group ID and the topic name, summed over all offsets. */
    public long getKeyBytes() {
        return keyBytes;
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    /** Returns one group's part of {@link #getHeapBytes}. */
    public long computeHeapBytes(String groupId) {
        GroupOffsets group = groups.get(groupId);
        return group == null
                ? 0
                : computeGroupBytes(groupId)
                        + group.topicsByName().values().stream()
                                .mapToLong(TopicOffsets::getHeapBytes)
                                .sum();
    }

    private void removeTopic(TopicOffsets topic) {
        addToTotals(topic, -1);
        topic.discardBlocks();
        topicIds.removeKey(topic.getTopicId());
        topicNames.removeKey(topic.getTopicName());
        Objects.requireNonNull(groups.get(topic.getGroupId())).topicsByName().remove(topic.getTopicName());
    }

    private void addToTotals(TopicOffsets topic, long sign) {
        offsetCount += sign * topic.getOffsetCount();
        keyBytes += sign
                * topic.getOffsetCount()
                * (Utils.utf8Length(topic.getGroupId()) + topic.getTopicName().length());
        heapBytes += sign * topic.getHeapBytes();
    }

    private static int computeGroupBytes(String groupId) {
        return GROUP_OVERHEAD_BYTES + Character.BYTES * groupId.length();
    }
}
