package io.epochlog.kafka.connection;

import io.epochlog.runtime.Prefetchable;
import java.net.InetAddress;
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

    /** Closes the connection after the queued responses. {@link ClientSession#handleClose} follows. */
    void close();
}
