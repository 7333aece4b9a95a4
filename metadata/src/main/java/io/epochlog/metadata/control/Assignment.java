package io.epochlog.metadata.control;

import java.util.List;
import java.util.function.IntUnaryOperator;

/** The brokers of a partition's replicas, the preferred leader first, and the shard of each. */
public record Assignment(List<Integer> replicas, List<Integer> shardIndexes) {
    /** As a shard index, leaves the choice to the placement. */
    public static final int ANY_SHARD = -1;

    public static Assignment createFrom(List<Integer> replicas, IntUnaryOperator shardIndexByBrokerId) {
        return new Assignment(
                replicas,
                replicas.stream().map(shardIndexByBrokerId::applyAsInt).toList());
    }

    /** Returns {@link #ANY_SHARD} if {@code brokerId} is not among {@code replicas}. */
    public int getShardIndex(int brokerId) {
        int index = replicas.indexOf(brokerId);
        return index < 0 ? ANY_SHARD : shardIndexes.get(index);
    }
}
