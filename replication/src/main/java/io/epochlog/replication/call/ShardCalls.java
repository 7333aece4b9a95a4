package io.epochlog.replication.call;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/** Takes a request to the handler of another shard of this broker, and its reply back. Thread-safe. */
public final class ShardCalls<Q, R> {
    private record Target<Q, R>(EventLoop loop, CallProtocol.Handler<Q, R> handler) {}

    private final Map<Integer, Target<Q, R>> targets = new ConcurrentSkipListMap<>();

    /** {@code handler} runs on the loop of {@code shard}. */
    public void registerHandler(NodeRuntime shard, CallProtocol.Handler<Q, R> handler) {
        targets.put(shard.shardIndex(), new Target<>(shard.loop(), handler));
    }

    public List<Integer> listShardIndexes() {
        return List.copyOf(targets.keySet());
    }

    /** {@code callback} runs on the loop of {@code source}. Its own handler refuses a request for a shard that does not run. */
    public void sendRequest(NodeRuntime source, int shardIndex, Q request, Consumer<R> callback) {
        Target<Q, R> target = targets.get(shardIndex);
        if (target == null || shardIndex == source.shardIndex()) {
            Objects.requireNonNull(targets.get(source.shardIndex())).handler().handleRequest(request, callback);
        } else {
            target.loop()
                    .execute(() -> target.handler()
                            .handleRequest(request, reply -> source.loop().execute(() -> callback.accept(reply))));
        }
    }
}
