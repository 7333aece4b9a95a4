package io.epochlog.runtime.network;

import java.nio.ByteBuffer;

/** Receives the events of one {@link PeerConnection}. */
public interface PeerListener {
    /**
     * Handles a message. The buffer is valid only during this call. Throwing {@code MalformedDataException} closes
     * the connection, and {@link #handleClose} follows.
     */
    void handleMessage(ByteBuffer message);

    void handleClose(CloseReason reason);
}
