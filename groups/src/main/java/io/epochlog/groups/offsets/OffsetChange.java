package io.epochlog.groups.offsets;

import java.util.List;
import org.apache.kafka.common.Uuid;

/**
 * A commit or a removal of offsets of one group and topic. Of several entries for one partition, the last one counts. A
 * removal uses only the partition indexes, and applies to any topic of that name.
 */
public record OffsetChange(
        String groupId, String topicName, Uuid topicId, List<CommittedOffset> offsets, boolean removal) {
    public static OffsetChange createRemoval(String groupId, String topicName, List<Integer> partitionIndexes) {
        return new OffsetChange(
                groupId,
                topicName,
                Uuid.ZERO_UUID,
                partitionIndexes.stream()
                        .map(index -> new CommittedOffset(index, 0, 0, ""))
                        .toList(),
                true);
    }

    public List<Integer> listPartitionIndexes() {
        return offsets.stream().map(CommittedOffset::partitionIndex).toList();
    }
}
