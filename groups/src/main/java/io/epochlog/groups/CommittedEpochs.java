package io.epochlog.groups;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.metadata.OffsetGaps;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;

/** Decides which leader epoch is stored with a committed offset. Runs on the group thread. */
final class CommittedEpochs {
    private CommittedEpochs() {}

    /** A reset replaces the stored epoch, which can be wrong. */
    static void correctEpochs(CoordinatorPartition coordinatorPartition, OffsetChange commit, boolean isReset) {
        if (!isReset) {
            keepStoredEpochs(coordinatorPartition, commit);
        }
        clearPredecessorEpochs(coordinatorPartition.getTopics(), commit);
    }

    /**
     * P3: Java's {@code nextOffsets()} repeats the offset of a partition without new records, and omits its epoch. The group would
     * then miss a divergence. An epoch above the partition's is foreign, and such a commit is the way to remove it.
     */
    private static void keepStoredEpochs(CoordinatorPartition coordinatorPartition, OffsetChange commit) {
        List<Integer> indexes = commit.offsets().stream()
                .filter(entry -> entry.leaderEpoch() < 0)
                .map(CommittedOffset::partitionIndex)
                .toList();
        if (indexes.isEmpty()) {
            return;
        }
        Map<Integer, CommittedOffset> storedOffsets = coordinatorPartition
                .getOffsets()
                .findOffsets(commit.groupId(), commit.topicName(), commit.topicId(), indexes);
        commit.offsets().replaceAll(entry -> {
            CommittedOffset stored = storedOffsets.get(entry.partitionIndex());
            return entry.leaderEpoch() < 0
                            && stored != null
                            && stored.offset() == entry.offset()
                            && stored.leaderEpoch()
                                    <= coordinatorPartition
                                            .getTopics()
                                            .getLeaderEpoch(commit.topicId(), entry.partitionIndex())
                    ? new CommittedOffset(
                            entry.partitionIndex(), entry.offset(), stored.leaderEpoch(), entry.metadata())
                    : entry;
        });
    }

    /**
     * R12: a consumer that resumed with a deleted topic's epoch would be sent back to the first offset. A position in a deleted
     * topic is stored unchanged, for {@link TopicCatalog#resolveOffset}.
     */
    private static void clearPredecessorEpochs(TopicCatalog topics, OffsetChange commit) {
        TopicMetadata topic = topics.topicMetadata(commit.topicId()).orElseThrow();
        OffsetGaps gaps = topics.getGaps(topic.name(), 0);
        int firstEpoch = topics.getFirstEpoch(topic);
        commit.offsets().replaceAll(entry -> {
            int epoch = entry.leaderEpoch();
            return gaps.isPredecessorPosition(entry.offset())
                            || (epoch >= 0 && (epoch < firstEpoch || gaps.isPredecessorEpoch(epoch)))
                    ? new CommittedOffset(
                            entry.partitionIndex(),
                            entry.offset(),
                            RecordBatch.NO_PARTITION_LEADER_EPOCH,
                            entry.metadata())
                    : entry;
        });
    }
}
