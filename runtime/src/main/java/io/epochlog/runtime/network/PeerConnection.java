package io.epochlog.runtime.network;

import java.nio.ByteBuffer;

/**
 * A message stream between two nodes. The receiver gets a prefix of what was sent, in order. A connection can become
 * silent for any length of time without closing, so each protocol has its own timeout and its own flow control.
 */
public interface PeerConnection {
    int getRemoteNodeId();

    /** Queues the remaining bytes of {@code message}, which the caller must not modify afterwards. No-op once closed. */
    void send(ByteBuffer message);

    /** Closes the connection. The local listener gets no further callback. */
    void close();
}
