package io.epochlog.groups;

import io.epochlog.groups.api.GroupClient;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.BitSet;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Decides whether a ListGroups request can belong to a listing that began before this broker lost an offsets partition. The next
 * leader may then have answered without that partition's groups too. Confined to the state thread.
 */
final class CoordinatorMoves {
    /** Twice the longest default timeout of a listing, librdkafka's. */
    static final long MAX_LISTING_DURATION_MS = 120_000;

    /** The concurrent listings of one client wait for the same brokers, so their requests arrive together. */
    static final long CONCURRENT_LISTING_WINDOW_MS = 2_000;

    private final EventLoop loop;
    private final int brokerId;
    private final long startTimeMs;
    private final BitSet ledIndexes = new BitSet();

    /** The time of each connection's first final response since {@link #lastMoveTimeMs}. */
    private final Map<GroupClient, Long> firstResponseTimesMs = new WeakHashMap<>();

    private long lastMoveTimeMs = Long.MIN_VALUE;

    /** Whether this process was registered before the offsets topic existed. */
    private boolean precedesOffsetsTopic;

    CoordinatorMoves(NodeRuntime runtime) {
        loop = runtime.loop();
        brokerId = runtime.nodeId();
        startTimeMs = loop.getMonotonicMs();
    }

    void observeLeaders(ControllerChannel controller) {
        MetadataImage image = controller.getImage();
        Topic topic = image.findTopic(Topic.OFFSETS_TOPIC_NAME);
        BrokerIncarnation identity = controller.getIdentity();
        precedesOffsetsTopic |= topic == null && identity != null && image.isLive(identity);
        for (int index = 0; topic != null && index < topic.partitions().size(); index++) {
            PartitionState state = topic.partitions().get(index);
            boolean isLed = state.leader() != null && state.leader().brokerId() == brokerId;
            if (!isLed && ledIndexes.get(index)) {
                lastMoveTimeMs = loop.getMonotonicMs();
                firstResponseTimesMs.clear();
            } else if (!isLed && !precedesOffsetsTopic && state.epoch() > topic.firstEpoch()) {
                // The previous process of this broker may have led it.
                lastMoveTimeMs = Math.max(lastMoveTimeMs, startTimeMs);
            }
            ledIndexes.set(index, isLed);
        }
    }

    /** Returns whether the current listing of {@code client} can have begun before the last move. */
    boolean mayPrecedeMove(GroupClient client) {
        long nowMs = loop.getMonotonicMs();
        return lastMoveTimeMs > nowMs - MAX_LISTING_DURATION_MS
                && nowMs - firstResponseTimesMs.getOrDefault(client, nowMs) < CONCURRENT_LISTING_WINDOW_MS;
    }

    /** Call when a response has completed or failed the whole listing of {@code client}. */
    void recordFinalResponse(GroupClient client) {
        firstResponseTimesMs.putIfAbsent(client, loop.getMonotonicMs());
    }
}
