package io.epochlog.runtime.network;

import io.epochlog.runtime.codec.Codec;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * A message stream between two nodes. The receiver gets a prefix of what was sent, in order. A connection can become
 * silent for any length of time without closing, so each protocol has its own timeout and its own flow control.
 */
public interface PeerConnection {
    int getRemoteNodeId();

    /** Returns the negotiated version. It is known once a message has arrived, and at once on an accepted connection. */
    int getProtocolVersion();

    /**
     * Queues a copy of the remaining bytes of {@code message}, which is encoded in {@link #getProtocolVersion}.
     * No-op once closed.
     */
    void send(ByteBuffer message);

    /**
     * Like {@link #send}, without the copy: inside this call, {@code encoder} writes at most {@code maxBytes} at the
     * position of the socket's output buffer.
     */
    default void sendInPlace(int maxBytes, Consumer<ByteBuffer> encoder) {
        ByteBuffer message = ByteBuffer.allocate(maxBytes);
        encoder.accept(message);
        send(message.flip());
    }

    /** Queues {@code message} in the negotiated version, also if that is not known yet. Returns its size in bytes. */
    default <T> int sendMessage(Codec<T> codec, T message) {
        ByteBuffer bytes = codec.encode(message, getProtocolVersion());
        int sizeBytes = bytes.remaining();
        send(bytes);
        return sizeBytes;
    }

    /** Decodes a message that arrived on this connection. */
    default <T> T decodeMessage(Codec<T> codec, ByteBuffer bytes) {
        return codec.decode(bytes, getProtocolVersion());
    }

    /** Closes the connection. The local listener gets no further callback. */
    void close();
}
