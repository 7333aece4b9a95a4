package io.epochlog.replication.repair;

import io.epochlog.replication.call.ShardCalls;
import io.epochlog.replication.common.LogHolders;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.api.RepairSource;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** R14: answers repairs from the logs that a broker keeps in other stores than the metadata names. Thread-safe. */
public final class SiblingStores {
    private final LogHolders holders;
    private final ShardCalls<RangeRequest, Optional<RangeCopy>> calls = new ShardCalls<>();

    public SiblingStores(LogHolders holders) {
        this.holders = holders;
    }

    void registerStore(NodeRuntime shard, RepairSource source) {
        calls.registerHandler(
                shard,
                (request, callback) -> source.readRange(request, copy -> callback.accept(Optional.ofNullable(copy))));
    }

    /** Passes {@code ownCopy} to {@code callback}, unless only the copy of another store has the first requested batch. */
    void selectCopy(
            NodeRuntime shard,
            RangeRequest request,
            @Nullable RangeCopy ownCopy,
            Consumer<@Nullable RangeCopy> callback) {
        if (ownCopy != null && hasFirstBatch(request, ownCopy)) {
            callback.accept(ownCopy);
            return;
        }
        Iterator<Integer> shardIndexes = calls.listShardIndexes().stream()
                .filter(index -> index != shard.shardIndex() && holders.isHolder(request.partitionId(), index))
                .toList()
                .iterator();
        readNextStore(shard, request, shardIndexes, copy -> callback.accept(copy.orElse(ownCopy)));
    }

    private void readNextStore(
            NodeRuntime shard,
            RangeRequest request,
            Iterator<Integer> shardIndexes,
            Consumer<Optional<RangeCopy>> callback) {
        if (!shardIndexes.hasNext()) {
            callback.accept(Optional.empty());
            return;
        }
        calls.sendRequest(shard, shardIndexes.next(), request, copy -> {
            if (copy.isPresent() && hasFirstBatch(request, copy.get())) {
                callback.accept(copy);
            } else {
                readNextStore(shard, request, shardIndexes, callback);
            }
        });
    }

    private static boolean hasFirstBatch(RangeRequest request, RangeCopy copy) {
        return !copy.batches().isEmpty()
                && copy.batches().getFirst().getBaseOffset() <= request.range().startOffset();
    }
}
