package io.epochlog.metadata;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Identifies a partition by topic ID, never by name (R12). */
public record PartitionId(UUID topicId, int index) implements Comparable<PartitionId> {
    @Override
    public int compareTo(PartitionId other) {
        int topicOrder = topicId.compareTo(other.topicId);
        return topicOrder != 0 ? topicOrder : Integer.compare(index, other.index);
    }

    /** Written out for the same reason as {@link BrokerIncarnation#equals}. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PartitionId that && index == that.index && topicId.equals(that.topicId);
    }

    @Override
    public int hashCode() {
        return 31 * topicId.hashCode() + index;
    }

    @Override
    public String toString() {
        return topicId + "-" + index;
    }
}
