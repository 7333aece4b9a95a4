package io.epochlog.groups.offsets;

import java.util.List;
import org.apache.kafka.common.cache.LRUCache;

/**
 * The commit times of the partitions that recent OffsetDelete requests have named. Other partitions share that of their topic,
 * since a time takes more memory than an offset. Confined to the group thread.
 */
public final class PartitionCommitTimes {
    /** R15: the most entries that one request can have. */
    private static final int MAX_PARTITION_COUNT = 50_000;

    private final LRUCache<GroupPartition, Long> commitNanosByPartition = new LRUCache<>(MAX_PARTITION_COUNT);

    /** Returns an upper bound of the partitions' last commit time, which later commits of other partitions do not raise. */
    public long trackPartitions(TopicOffsets topic, List<Integer> partitionIndexes) {
        long lastCommitNanos = Long.MIN_VALUE;
        for (int index : partitionIndexes) {
            GroupPartition partition = new GroupPartition(topic.getGroupId(), topic.getTopicName(), index);
            if (commitNanosByPartition.get(partition) == null) {
                commitNanosByPartition.put(partition, topic.getLastCommitNanos());
            }
            lastCommitNanos = Math.max(lastCommitNanos, commitNanosByPartition.get(partition));
        }
        return lastCommitNanos;
    }

    public void recordCommit(OffsetChange commit, long timeNanos) {
        if (commitNanosByPartition.size() == 0) {
            return;
        }
        for (CommittedOffset entry : commit.offsets()) {
            GroupPartition partition = new GroupPartition(commit.groupId(), commit.topicName(), entry.partitionIndex());
            if (commitNanosByPartition.get(partition) != null) {
                commitNanosByPartition.put(partition, timeNanos);
            }
        }
    }

    private record GroupPartition(String groupId, String topicName, int partitionIndex) {}
}
