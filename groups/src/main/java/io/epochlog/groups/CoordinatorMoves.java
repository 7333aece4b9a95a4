package io.epochlog.groups;

import io.epochlog.groups.api.GroupClient;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which offsets partitions a listing can lack: those that have moved since the client fetched its list of brokers. The
 * creation of a partition and the start of this broker count as moves. Confined to the state thread.
 */
final class CoordinatorMoves {
    /** The longest default age of a client's list of brokers, sarama's, plus twice the longest default timeout, librdkafka's. */
    static final long MAX_BROKER_LIST_AGE_MS = 720_000;

    /** The concurrent listings of one client wait for the same brokers, so their requests arrive together. */
    private static final long CONCURRENT_LISTING_WINDOW_MS = 2_000;

    private final EventLoop loop;
    private final int brokerId;
    private final Map<Integer, Move> movesByIndex = new HashMap<>();

    /** The time of each connection's first refusal since {@link #lastLossTimeMs}. */
    private final Map<GroupClient, Long> refusalTimesMs = new WeakHashMap<>();

    /** When this broker, or possibly its previous process, last lost a partition. */
    private long lastLossTimeMs = Long.MIN_VALUE;

    private record Move(@Nullable BrokerIncarnation leader, long timeMs) {}

    CoordinatorMoves(NodeRuntime runtime) {
        loop = runtime.loop();
        brokerId = runtime.nodeId();
    }

    void observeLeaders(MetadataImage image) {
        Topic topic = image.findTopic(Topic.OFFSETS_TOPIC_NAME);
        for (int index = 0; topic != null && index < topic.partitions().size(); index++) {
            BrokerIncarnation leader = topic.partitions().get(index).leader();
            Move previous = movesByIndex.get(index);
            if (previous != null && Objects.equals(previous.leader(), leader)) {
                continue;
            }
            movesByIndex.put(index, new Move(leader, loop.getMonotonicMs()));
            boolean mayHaveLed = previous == null
                    ? topic.partitions().get(index).epoch() > topic.firstEpoch()
                    : isLocal(previous.leader());
            if (mayHaveLed && !isLocal(leader)) {
                lastLossTimeMs = loop.getMonotonicMs();
                refusalTimesMs.clear();
            }
        }
    }

    boolean hasMovedWithin(int partitionIndex, long durationMs) {
        Move move = movesByIndex.get(partitionIndex);
        return move == null || move.timeMs() > loop.getMonotonicMs() - durationMs;
    }

    /**
     * A client that asks one broker after another stops at a refusal, before it reaches the coordinator. It is therefore refused
     * only by a previous coordinator, and only once: its next listing has begun after the move.
     */
    boolean mayLackPartition(GroupClient client, int partitionIndex) {
        long nowMs = loop.getMonotonicMs();
        return hasMovedWithin(partitionIndex, MAX_BROKER_LIST_AGE_MS)
                && (client.mergesListings()
                        || client.listsConcurrently()
                        || (lastLossTimeMs > nowMs - MAX_BROKER_LIST_AGE_MS
                                && nowMs - refusalTimesMs.getOrDefault(client, nowMs) < CONCURRENT_LISTING_WINDOW_MS));
    }

    /** Call when a response has failed the whole listing of {@code client}. */
    void recordRefusal(GroupClient client) {
        refusalTimesMs.putIfAbsent(client, loop.getMonotonicMs());
    }

    private boolean isLocal(@Nullable BrokerIncarnation leader) {
        return leader != null && leader.brokerId() == brokerId;
    }
}
