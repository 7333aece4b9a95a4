package io.epochlog.kafka.connection;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Prefetchable;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The transport of one Kafka client. Called on the state thread. */
public interface ClientConnection extends Prefetchable {
    InetAddress getClientAddress();

    /** Returns null for {@link ClientListener#createDefault}. */
    default @Nullable ClientListener findListener() {
        return null;
    }

    /** Returns the subject of the client's verified certificate, if any. Also called on the network thread. */
    default @Nullable String getCertificateSubject() {
        return null;
    }

    /** Counts the connection for {@code principal} in place of an earlier one. Returns false if that has its share of the connections. */
    default boolean admitPrincipal(String principal) {
        return true;
    }

    /**
     * Returns by how much the client can have considered the connection established before the broker did. That is 0 unless the
     * handshake's last packet was lost or delayed for longer than a second, which is below any request timeout.
     */
    default long getMaxHandshakeMs() {
        return 0;
    }

    /** Serializes {@code response} inside the call. */
    void send(ResponseFrame response);

    /** Passes the responses since the last call to the socket, in one write. */
    default void flushResponses() {}

    /**
     * Returns whether the thread that writes to the socket is behind. If so, {@code retryTask} runs on the state thread
     * once it has caught up, which does not depend on any client.
     */
    default boolean deferIfTransportIsBehind(Runnable retryTask) {
        return false;
    }

    /** Closes the connection if the client has taken no byte during the last few seconds of such calls. */
    default void closeIfOutputStalled() {}

    /** Stops or resumes reading. Requests that were already read can still arrive. */
    void setReadingPaused(boolean paused);

    /** Makes the connection end with a TCP reset in place of a FIN, also if the process is killed or frozen. */
    default void enableResetOnClose() {}

    /** Closes the connection after the queued responses. {@link ClientSession#handleClose} follows. */
    void close();

    /**
     * Continues the connection on another shard's {@code loop}, with the session that {@code sessionFactory} creates there. That gets
     * {@code heldFrames}, then all further input, and the close. Reading resumes. The calling session has no unsent bytes, makes no
     * further call, and gets none.
     */
    default void moveToLoop(
            EventLoop loop, Function<ClientConnection, ClientSession> sessionFactory, List<ByteBuffer> heldFrames) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot move between shards");
    }

    /** Returns whether a request, or a part of one, has been read but not passed to the session. */
    default boolean hasPendingInput() {
        return false;
    }
}
