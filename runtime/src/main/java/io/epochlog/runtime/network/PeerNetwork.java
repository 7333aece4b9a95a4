package io.epochlog.runtime.network;

import java.util.function.Consumer;
import java.util.function.Function;

/** The connections of one shard to other nodes. All calls and callbacks happen on its state thread; no callback runs inside a call. */
public interface PeerNetwork {
    /** Limit on the size of one message. */
    int MAX_MESSAGE_BYTES = 64 * 1024 * 1024;

    /** Starts to connect. Messages sent meanwhile are queued; a failure is reported through {@code listener}. */
    PeerConnection connectToShard(
            int nodeId, int shardIndex, Endpoint endpoint, PeerService service, PeerListener listener);

    /** Connects to a controller, or to shard 0 of a broker. */
    default PeerConnection connect(int nodeId, Endpoint endpoint, PeerService service, PeerListener listener) {
        return connectToShard(nodeId, 0, endpoint, service, listener);
    }

    /** Accepts the connections to this shard for {@code service}; until this call they are closed as {@link CloseReason#CLOSED}. */
    void listen(PeerService service, Function<PeerConnection, PeerListener> acceptor);

    /** Passes on the reports that reach this node. Their senders are not authenticated. */
    void listenForExits(Consumer<ExitReport> listener);
}
