package io.epochlog.metadata;

import java.util.UUID;

/** Identifies a partition by topic ID, never by name (R12). */
public record PartitionId(UUID topicId, int index) implements Comparable<PartitionId> {
    @Override
    public int compareTo(PartitionId other) {
        int topicOrder = topicId.compareTo(other.topicId);
        return topicOrder != 0 ? topicOrder : Integer.compare(index, other.index);
    }

    @Override
    public String toString() {
        return topicId + "-" + index;
    }
}
