package io.epochlog.replication.retention;

import io.epochlog.metadata.PartitionId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** One offset for each partition of the cluster, without an object for each. One thread fills it, and then hands it over. */
public final class PartitionBounds {
    private static final long[] NO_OFFSETS = new long[0];

    private final Map<UUID, long[]> offsetsByTopicId = new HashMap<>();

    void putOffset(PartitionId partitionId, long offset) {
        long[] offsets = offsetsByTopicId.getOrDefault(partitionId.topicId(), NO_OFFSETS);
        if (partitionId.index() >= offsets.length) {
            offsets = Arrays.copyOf(offsets, Math.max(partitionId.index() + 1, 2 * offsets.length));
            offsetsByTopicId.put(partitionId.topicId(), offsets);
        }
        offsets[partitionId.index()] = offset;
    }

    /** Returns 0 for a partition that no broker has reported. */
    public long getOffset(UUID topicId, int partitionIndex) {
        long[] offsets = offsetsByTopicId.getOrDefault(topicId, NO_OFFSETS);
        return partitionIndex >= 0 && partitionIndex < offsets.length ? offsets[partitionIndex] : 0;
    }

    public boolean isEmpty() {
        return offsetsByTopicId.isEmpty();
    }
}
