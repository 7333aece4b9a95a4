package io.epochlog.kafka.session;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.runtime.Mailbox;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One shard's access to the others. A connection's shard passes the work on a partition to the partition's <i>owner</i>, the shard
 * that has its replica. Confined to its shard's thread, once {@link #linkShards} has run.
 */
public final class ShardRouter {
    /** About 20 ms of a shard's work. With less, each pause of the target's thread would cost every producer two system calls. */
    static final int MAX_COST_IN_FLIGHT = 4_096;

    private final NodeRuntime runtime;
    private final ControllerChannel controller;
    private final SharedState shared;
    private final int ownIndex;
    private final List<ImageWaiter> imageWaiters = new ArrayList<>();
    private List<Shard> onlineShards = List.of();

    /** By shard index. An offline shard has no entry. */
    private @Nullable Shard[] shards = {};

    private @Nullable Mailbox[] mailboxes = {};
    private boolean sharded;

    /** The request handling of one shard. Only its own thread may use the components. */
    public record Shard(BrokerContext context, SessionRegistry sessions, Session.FrameDecoder decoder) {
        public int getIndex() {
            return context.runtime().shardIndex();
        }
    }

    private record ImageWaiter(long imageIndex, Runnable task) {}

    /** Create it after the replicas, whose metadata listener has to run first. */
    public ShardRouter(NodeRuntime runtime, ControllerChannel controller, SharedState shared) {
        this.runtime = runtime;
        this.controller = controller;
        this.shared = shared;
        ownIndex = runtime.shardIndex();
        controller.addMetadataListener(_ -> {
            List<ImageWaiter> waiters = List.copyOf(imageWaiters);
            imageWaiters.clear();
            waiters.forEach(waiter -> awaitImage(waiter.imageIndex(), waiter.task()));
        });
    }

    /** {@code allShards} are the online ones in ascending order, including this one. */
    public void linkShards(List<Shard> allShards) {
        onlineShards = List.copyOf(allShards);
        sharded = allShards.size() > 1;
        shards = new Shard[allShards.getLast().getIndex() + 1];
        mailboxes = new Mailbox[shards.length];
        for (Shard shard : allShards) {
            shards[shard.getIndex()] = shard;
            mailboxes[shard.getIndex()] =
                    new Mailbox(runtime.loop(), shard.context().getLoop(), MAX_COST_IN_FLIGHT);
        }
    }

    /** Returns whether another shard is online. */
    public boolean isSharded() {
        return sharded;
    }

    public int getOwnIndex() {
        return ownIndex;
    }

    public SharedState getSharedState() {
        return shared;
    }

    public List<Shard> listShards() {
        return onlineShards;
    }

    public Shard getShard(int shardIndex) {
        return Objects.requireNonNull(shards[shardIndex]);
    }

    /** Returns this shard if no online one has the replica, since any shard can refuse a request. */
    public int findOwnerIndex(@Nullable Topic topic, int partitionIndex) {
        if (!sharded
                || topic == null
                || partitionIndex < 0
                || partitionIndex >= topic.partitions().size()) {
            return ownIndex;
        }
        int shardIndex = topic.partitions().get(partitionIndex).getShardIndex(runtime.nodeId());
        return shardIndex >= 0 && shardIndex < shards.length && shards[shardIndex] != null ? shardIndex : ownIndex;
    }

    /** Returns false for a log that remains here while its replica moves to another shard. */
    public boolean isOwner(PartitionId partitionId) {
        return findOwnerIndex(controller.getImage().findTopic(partitionId.topicId()), partitionId.index()) == ownIndex;
    }

    /** Runs a reply, or the continuation of submitted work, on a shard: in call order, and inside the call if it is this one. */
    public void executeOn(int shardIndex, Runnable task) {
        if (shardIndex == ownIndex) {
            task.run();
        } else {
            Objects.requireNonNull(mailboxes[shardIndex]).execute(task);
        }
    }

    /** Like {@link #executeOn}, for new work that holds {@code sizeBytes}. While that shard is behind, {@code session} is not read. */
    public void submitWork(int shardIndex, Session session, int sizeBytes, Runnable task) {
        executeOn(shardIndex, task);
        if (shardIndex != ownIndex) {
            Mailbox mailbox = Objects.requireNonNull(mailboxes[shardIndex]);
            mailbox.addCost(sizeBytes / Mailbox.BYTES_PER_COST_UNIT);
            if (mailbox.isFull()) {
                session.getPlacement().pauseWhileFull(mailbox);
            }
        }
    }

    /** Runs {@code task} once this shard's image has {@code imageIndex}, which another shard's has; usually inside the call. */
    void awaitImage(long imageIndex, Runnable task) {
        if (controller.getImage().getIndex() >= imageIndex) {
            task.run();
        } else {
            imageWaiters.add(new ImageWaiter(imageIndex, task));
        }
    }
}
