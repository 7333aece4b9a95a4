package io.epochlog.groups.partition;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.groups.offsets.ReleasedOffset;
import io.epochlog.groups.offsets.TopicOffsets;
import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.retention.RetentionReply;
import io.epochlog.replication.retention.RetentionRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;

/**
 * R11: the released offsets of one coordinator partition's protected groups. A released offset never exceeds an offset
 * that its group has committed or may still commit in an open transaction, and no later commit may go below it.
 * Confined to the group thread.
 */
public final class ReleasedOffsets {
    private final CoordinatorPartition coordinatorPartition;
    private final RecordTable<ReleasedOffset.Key, ReleasedOffset> table;

    ReleasedOffsets(CoordinatorPartition coordinatorPartition, RecordTable<ReleasedOffset.Key, ReleasedOffset> table) {
        this.coordinatorPartition = coordinatorPartition;
        this.table = table;
    }

    /** The caller holds the reply until the changes are committed. */
    public RetentionReply raiseOffsets(RetentionRequest.Release request) {
        Map<PartitionId, Long> releasedOffsets = new LinkedHashMap<>();
        request.offsets().forEach((partitionId, requestedOffset) -> {
            ReleasedOffset.Key key = new ReleasedOffset.Key(request.groupId(), partitionId);
            ReleasedOffset stored = table.findValue(key);
            long limit = findReleasableOffset(key);
            long offset = Math.max(
                    stored == null ? 0 : stored.offset(),
                    request.partial() || requestedOffset <= limit ? Math.min(requestedOffset, limit) : 0);
            // An older index could belong to an earlier protection, whose end would void this release.
            boolean changed = stored == null
                    ? offset > 0
                    : offset > stored.offset()
                            || (request.metadataIndex() > stored.metadataIndex()
                                    && request.metadataIndex()
                                            > coordinatorPartition.getTopics().version());
            if (changed && !request.validatesOnly()) {
                table.putValue(
                        key,
                        new ReleasedOffset(
                                key,
                                offset,
                                Math.max(request.metadataIndex(), stored == null ? 0 : stored.metadataIndex())));
            }
            releasedOffsets.put(partitionId, limitToPosition(key, offset));
        });
        return new RetentionReply(releasedOffsets);
    }

    /** Throws if the group would resume below a released offset. */
    public void checkCommit(OffsetChange commit) {
        if (table.getValues().isEmpty()) {
            return;
        }
        for (CommittedOffset entry : commit.offsets()) {
            ReleasedOffset released = table.findValue(new ReleasedOffset.Key(
                    commit.groupId(),
                    new PartitionId(
                            coordinatorPartition.getTopics().resolveId(commit.topicId()), entry.partitionIndex())));
            if (released == null || entry.offset() >= released.offset() || !isInEffect(released)) {
                continue;
            }
            long releasedOffset = limitToPosition(released.key(), released.offset());
            long resumeOffset = coordinatorPartition
                    .getTopics()
                    .resolveOffset(commit.topicId(), entry.partitionIndex(), entry.offset());
            if (skipGap(released.key(), resumeOffset) < releasedOffset) {
                throw coordinatorPartition
                        .getThread()
                        .recordRefusal(
                                Errors.OFFSET_OUT_OF_RANGE,
                                "a protected group cannot commit offset=" + entry.offset() + " of " + commit.topicName()
                                        + "-" + entry.partitionIndex() + ", below its releasedOffset="
                                        + releasedOffset);
            }
        }
    }

    /** Throws if the group protects the topic: without its offsets, a default consumer would skip to the log end. */
    public void checkRemoval(String groupId, String topicName) {
        if (coordinatorPartition.getTopics().isProtectedBy(topicName, groupId)) {
            throw Errors.POLICY_VIOLATION.exception();
        }
    }

    void removeEndedReleases() {
        table.getValues().stream()
                .filter(released -> !isInEffect(released))
                .toList()
                .forEach(released -> table.putValue(released.key(), null));
    }

    private boolean isInEffect(ReleasedOffset released) {
        TopicCatalog topics = coordinatorPartition.getTopics();
        String topicName = topics.findTopicName(released.key().partitionId().topicId());
        return topics.version() < released.metadataIndex()
                || (topicName != null
                        && topics.isProtectedBy(topicName, released.key().groupId()));
    }

    /** A stored release can be from an earlier protection, after whose end the group was reset or deleted. */
    private long limitToPosition(ReleasedOffset.Key key, long releasedOffset) {
        return Math.min(releasedOffset, skipGap(key, Math.max(0, findReleasableOffset(key))));
    }

    private long skipGap(ReleasedOffset.Key key, long offset) {
        String topicName =
                coordinatorPartition.getTopics().findTopicName(key.partitionId().topicId());
        return topicName == null
                ? offset
                : coordinatorPartition
                        .getTopics()
                        .getGaps(topicName, key.partitionId().index())
                        .skipForward(offset);
    }

    private long findReleasableOffset(ReleasedOffset.Key key) {
        int index = key.partitionId().index();
        String topicName =
                coordinatorPartition.getTopics().findTopicName(key.partitionId().topicId());
        TopicOffsets stored =
                topicName == null ? null : coordinatorPartition.getOffsets().findTopic(key.groupId(), topicName);
        if (stored == null
                || !coordinatorPartition
                        .getTopics()
                        .resolveId(stored.getTopicId())
                        .equals(key.partitionId().topicId())) {
            return 0;
        }
        CommittedOffset committed = stored.findOffsets(List.of(index)).get(index);
        return committed == null
                ? 0
                : coordinatorPartition
                        .getTopics()
                        .resolveOffset(
                                stored.getTopicId(),
                                index,
                                Math.min(
                                        committed.offset(),
                                        coordinatorPartition
                                                .getTransactions()
                                                .getPendingOffsets()
                                                .findLowestOffset(key.groupId(), stored.getTopicName(), index)));
    }
}
