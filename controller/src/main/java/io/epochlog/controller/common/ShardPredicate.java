package io.epochlog.controller.common;

/** A condition on one shard of a broker. */
@FunctionalInterface
public interface ShardPredicate {
    boolean testShard(int brokerId, int shardIndex);
}
