package io.epochlog.broker;

import io.epochlog.runtime.EventLoop;
import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/** The online shards of a broker, as shard 0 sees them. Confined to the thread of shard 0. */
final class ShardSet {
    private final EventLoop loop;
    private final SortedMap<Integer, BrokerShard> shards = new TreeMap<>();

    ShardSet(EventLoop loop) {
        this.loop = loop;
    }

    void addShard(BrokerShard shard) {
        shards.put(shard.getRuntime().shardIndex(), shard);
    }

    BrokerShard getShard(int shardIndex) {
        return Objects.requireNonNull(shards.get(shardIndex));
    }

    SortedMap<Integer, BrokerShard> getShards() {
        return Collections.unmodifiableSortedMap(shards);
    }

    /**
     * Starts {@code operation} on the thread of each shard, behind all that was passed to it before, and on shard 0 inside the call.
     * {@code callback} gets the results by shard index once each has supplied one, possibly inside the call.
     */
    <T> void callShards(BiConsumer<BrokerShard, Consumer<T>> operation, Consumer<SortedMap<Integer, T>> callback) {
        SortedMap<Integer, T> results = new TreeMap<>();
        BiConsumer<Integer, T> collector = (shardIndex, result) -> {
            results.put(shardIndex, result);
            if (results.size() == shards.size()) {
                callback.accept(results);
            }
        };
        shards.tailMap(1)
                .forEach((shardIndex, shard) -> shard.getRuntime()
                        .loop()
                        .execute(() -> operation.accept(
                                shard, result -> loop.execute(() -> collector.accept(shardIndex, result)))));
        operation.accept(getShard(0), result -> collector.accept(0, result));
    }

    /** Like {@link #callShards}, for an operation without a result. */
    void awaitShards(BiConsumer<BrokerShard, Runnable> operation, Runnable callback) {
        this.<Boolean>callShards(
                (shard, onResult) -> operation.accept(shard, () -> onResult.accept(true)), _ -> callback.run());
    }

    /** Like {@link #callShards}, for an operation that completes inside its call. */
    void runOnShards(Consumer<BrokerShard> operation, Runnable callback) {
        awaitShards(
                (shard, onDone) -> {
                    operation.accept(shard);
                    onDone.run();
                },
                callback);
    }

    /** Like {@link #runOnShards}, and passes the sum of the results to {@code callback}. */
    void sumOverShards(ToLongFunction<BrokerShard> query, LongConsumer callback) {
        this.<Long>callShards(
                (shard, onResult) -> onResult.accept(query.applyAsLong(shard)),
                results -> callback.accept(
                        results.values().stream().mapToLong(Long::longValue).sum()));
    }
}
