package io.epochlog.raft.peer;

import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.raft.peer.PeerMessage.Status;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The links to every controller that the configuration, the log or a peer has named, and their latest statuses. Confined
 * to the state thread.
 */
public final class PeerLinks {
    private final NodeRuntime runtime;
    private final QuorumConfig config;
    private final PeerLink.Listener listener;

    private final Map<Integer, PeerLink> linksByPeerId = new TreeMap<>();
    private final Map<Integer, Status> statusesByPeerId = new TreeMap<>();

    private long incarnation;

    public PeerLinks(NodeRuntime runtime, QuorumConfig config, PeerLink.Listener listener) {
        this.runtime = runtime;
        this.config = config;
        this.listener = listener;
        changeIncarnation();
        addLinks(config.endpoints());
    }

    /** Makes the peers regard this process as a new one. */
    public void changeIncarnation() {
        incarnation = runtime.random().nextLong(1, Long.MAX_VALUE);
        linksByPeerId.values().forEach(link -> link.changeIncarnation(incarnation));
    }

    /** Adds the missing links, which connect at the next tick. */
    public void addLinks(Map<Integer, Endpoint> endpoints) {
        endpoints.forEach((nodeId, endpoint) -> {
            if (nodeId != config.localId() && !linksByPeerId.containsKey(nodeId)) {
                linksByPeerId.put(nodeId, new PeerLink(runtime, config, nodeId, endpoint, incarnation, listener));
            }
        });
    }

    public Set<Integer> getPeerIds() {
        return linksByPeerId.keySet();
    }

    public PeerLink getLink(int peerId) {
        return Objects.requireNonNull(linksByPeerId.get(peerId));
    }

    public void handleTick() {
        linksByPeerId.values().forEach(PeerLink::handleTick);
    }

    public void broadcastStatus() {
        linksByPeerId.values().forEach(PeerLink::sendStatus);
    }

    /** Returns the previous status of the peer, or null. */
    public @Nullable Status putStatus(int peerId, Status status) {
        return statusesByPeerId.put(peerId, status);
    }

    public void removeStatus(int peerId) {
        statusesByPeerId.remove(peerId);
    }

    /** Returns whether the peer is responsive, and its latest status satisfies {@code condition}. */
    public boolean hasStatus(int peerId, Predicate<Status> condition) {
        Status status = statusesByPeerId.get(peerId);
        return status != null && getLink(peerId).isResponsive() && condition.test(status);
    }

    public PeerListener acceptConnection(PeerConnection connection) {
        PeerLink link = linksByPeerId.get(connection.getRemoteNodeId());
        if (link != null) {
            return link.acceptConnection(connection);
        }
        return new PeerListener() {
            @Override
            public void handleMessage(ByteBuffer message) {
                throw new MalformedDataException("nodeId=" + connection.getRemoteNodeId() + " is not in peerIds="
                        + getPeerIds() + "; 'epochlog cluster add-controllers' adds new controllers");
            }

            @Override
            public void handleClose(CloseReason reason) {}
        };
    }
}
