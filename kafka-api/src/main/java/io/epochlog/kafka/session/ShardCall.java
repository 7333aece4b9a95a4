package io.epochlog.kafka.session;

import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The part of a request that runs on the shard {@code owner}, for a connection on the shard {@code origin}. A task never sees an
 * older image than its sender did. If both are the same shard, every task runs inside its call.
 */
public record ShardCall(Session session, BrokerContext origin, BrokerContext owner) {
    /** Creates a call to the owner of a partition. */
    public static ShardCall selectOwner(Session session, @Nullable Topic topic, int partitionIndex) {
        BrokerContext origin = session.getContext();
        return new ShardCall(
                session,
                origin,
                origin.shards()
                        .getShard(origin.shards().findOwnerIndex(topic, partitionIndex))
                        .context());
    }

    /** Runs {@code onLeader} on the partition's owner if that serves it in {@code clientEpoch}, and otherwise {@code onError} on the origin. */
    public static void callLeader(
            Session session,
            @Nullable Topic topic,
            int partitionIndex,
            int clientEpoch,
            Consumer<Errors> onError,
            BiConsumer<ShardCall, PartitionLeader> onLeader) {
        ShardCall call = selectOwner(session, topic, partitionIndex);
        call.start(() -> {
            LeaderResolver leaders = call.owner().leaders();
            PartitionLeader leader = leaders.findServingLeader(topic, partitionIndex, clientEpoch);
            if (leader == null) {
                call.replyTo(onError).accept(leaders.explainRefusal(topic, partitionIndex, clientEpoch));
            } else {
                onLeader.accept(call, leader);
            }
        });
    }

    /** Runs {@code query} on every online shard, and passes the results to {@code callback} in the order of the shards. */
    public static <T> void queryShards(
            Session session, BiConsumer<ShardRouter.Shard, Consumer<T>> query, Consumer<List<T>> callback) {
        SortedMap<Integer, T> results = new TreeMap<>();
        CompletionBarrier barrier = new CompletionBarrier(() -> callback.accept(List.copyOf(results.values())));
        for (ShardRouter.Shard shard : session.getContext().shards().listShards()) {
            ShardCall call = new ShardCall(session, session.getContext(), shard.context());
            barrier.addPart();
            call.start(() -> query.accept(shard, call.replyTo(result -> {
                results.put(shard.getIndex(), result);
                barrier.completePart();
            })));
        }
        barrier.completePart();
    }

    /** Runs the call's first task on the owner. Call on the origin. */
    public void start(Runnable task) {
        origin.shards().submitWork(owner.runtime().shardIndex(), session, 0, bindToImage(origin, owner, task));
    }

    /** Call on the origin. */
    public void continueOnOwner(Runnable task) {
        origin.shards().executeOn(owner.runtime().shardIndex(), bindToImage(origin, owner, task));
    }

    /** Call on the owner. */
    public void continueOnOrigin(Runnable task) {
        owner.shards().executeOn(origin.runtime().shardIndex(), bindToImage(owner, origin, task));
    }

    /** Returns a callback for the owner that runs {@code callback} on the origin. */
    public <T> Consumer<T> replyTo(Consumer<T> callback) {
        return result -> continueOnOrigin(() -> callback.accept(result));
    }

    /** Like {@link DiskReadQueue#submitRead} of the connection, for a read on the owner. Call on the owner. */
    public void submitDiskRead(Consumer<Runnable> read) {
        continueOnOrigin(() -> session.getDiskReads()
                .submitRead(onEnd -> continueOnOwner(() -> read.accept(() -> continueOnOrigin(onEnd)))));
    }

    private Runnable bindToImage(BrokerContext source, BrokerContext target, Runnable task) {
        long imageIndex = source.getImage().getIndex();
        return () -> target.shards().awaitImage(imageIndex, () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                target.failureGuard().containUnlessStateIsAffected("answer a request", e);
                target.shards().executeOn(origin.runtime().shardIndex(), session::closeConnection);
            }
        });
    }
}
