package io.epochlog.bench;

/** Combines values across the shards of a run. Every shard makes the same calls, and each blocks until all have. */
@FunctionalInterface
public interface ShardExchange {
    /** Returns the sum of all shards' values. */
    long computeSum(long value);

    default boolean isTrueInAll(boolean condition) {
        return computeSum(condition ? 0 : 1) == 0;
    }
}
