package io.epochlog.runtime.network;

import java.nio.ByteBuffer;

/** Receives the events of one {@link PeerConnection}. */
public interface PeerListener {
    /** The host has accepted an outgoing connection. The handshakes take up to two more round trips. */
    default void handleConnect() {}

    /**
     * Handles a message. The buffer is valid only during this call. Throwing {@code MalformedDataException} closes
     * the connection, and {@link #handleClose} follows.
     */
    void handleMessage(ByteBuffer message);

    /** More bytes have arrived, and end inside a message. On a slow link they are the only sign of progress. */
    default void handlePartialMessage() {}

    void handleClose(CloseReason reason);
}
