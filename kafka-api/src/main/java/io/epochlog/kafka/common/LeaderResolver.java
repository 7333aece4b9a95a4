package io.epochlog.kafka.common;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.api.PartitionFollower;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Finds the leadership that a request addresses, or the reason why there is none. Confined to the state thread. */
public final class LeaderResolver {
    /** The epoch of a request that names none. */
    public static final int NO_EPOCH = -1;

    private final EventLoop loop;
    private final ControllerChannel controller;
    private final LocalReplicas replicas;

    /** KIP-951: where a client finds the partition, which saves it a Metadata request and its retry backoff. */
    public record LeaderHint(BrokerState broker, int epoch) {
        public int getBrokerId() {
            return broker.identity().brokerId();
        }
    }

    public LeaderResolver(EventLoop loop, ControllerChannel controller, LocalReplicas replicas) {
        this.loop = loop;
        this.controller = controller;
        this.replicas = replicas;
    }

    /** R1: returns the leadership if it is serving and its epoch is the one that the client named, if any. */
    public @Nullable PartitionLeader findServingLeader(@Nullable Topic topic, int partitionIndex, int clientEpoch) {
        PartitionLeader leader = topic != null && isVisible(topic)
                ? replicas.findLeader(new PartitionId(topic.id(), partitionIndex))
                : null;
        return leader != null && leader.isServing() && (clientEpoch < 0 || clientEpoch == leader.getEpoch())
                ? leader
                : null;
    }

    /** R17: returns the serving leadership also of a hidden topic, whose records no client may get. */
    public @Nullable PartitionLeader findStoredLeader(PartitionId partitionId) {
        PartitionLeader leader = replicas.findLeader(partitionId);
        return leader != null && leader.isServing() ? leader : null;
    }

    /** F2: returns the follower if its epoch is the one that the client named. */
    public @Nullable PartitionFollower findFollower(@Nullable Topic topic, int partitionIndex, int clientEpoch) {
        return topic != null && isVisible(topic)
                ? replicas.findFollower(new PartitionId(topic.id(), partitionIndex), clientEpoch)
                : null;
    }

    /** See {@link LocalReplicas#listReadReplicas}. */
    public List<BrokerState> listReadReplicas(PartitionId partitionId, String rack, long offset) {
        return replicas.listReadReplicas(partitionId, rack, offset);
    }

    /** Returns a consumer's retriable error for a partition that this broker cannot serve. */
    public Errors explainRefusal(@Nullable Topic topic, int partitionIndex, int clientEpoch) {
        PartitionState state = findState(topic, partitionIndex);
        if (state == null) {
            return Errors.UNKNOWN_TOPIC_OR_PARTITION;
        }
        if (clientEpoch < 0 || clientEpoch == state.epoch()) {
            return Errors.NOT_LEADER_OR_FOLLOWER;
        }
        return clientEpoch < state.epoch() ? Errors.FENCED_LEADER_EPOCH : Errors.UNKNOWN_LEADER_EPOCH;
    }

    /** Returns whether the client may have seen later metadata of the partition than this broker. */
    public boolean isClientAhead(@Nullable Topic topic, int partitionIndex, int clientEpoch) {
        PartitionState state = findState(topic, partitionIndex);
        return state == null || clientEpoch > state.epoch();
    }

    /** Waits for the elections that this broker's followers or the active controller expect. */
    public void awaitElections(Runnable task) {
        // A failed broker's peer connections close just before its clients'.
        // The second task runs after the loop has polled those connections again.
        loop.executeAtLowPriority(
                () -> loop.executeAtLowPriority(() -> replicas.awaitElections(() -> controller.awaitElections(task))));
    }

    /** Returns null if the image has no live leader. */
    public @Nullable LeaderHint findHint(@Nullable Topic topic, int partitionIndex) {
        PartitionState state = findState(topic, partitionIndex);
        MetadataImage image = controller.getImage();
        if (state == null || state.leader() == null || !image.isLive(state.leader())) {
            return null;
        }
        return new LeaderHint(
                Objects.requireNonNull(image.findBroker(state.leader().brokerId())), state.epoch());
    }

    /** R16: a recovery could hide an undeleted topic again, together with the records written since. */
    private boolean isVisible(Topic topic) {
        return !topic.isHidden() && !controller.getImage().isUndeletionUnstable(topic);
    }

    /** Reads the current image, since {@code topic} can be from an earlier one. */
    private @Nullable PartitionState findState(@Nullable Topic topic, int partitionIndex) {
        return topic == null ? null : controller.getImage().findPartition(new PartitionId(topic.id(), partitionIndex));
    }
}
