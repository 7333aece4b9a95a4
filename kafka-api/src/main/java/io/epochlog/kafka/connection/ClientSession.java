package io.epochlog.kafka.connection;

import io.epochlog.runtime.Prefetchable;
import java.nio.ByteBuffer;

/** The Kafka protocol state of one {@link ClientConnection}. */
public interface ClientSession extends Prefetchable {
    /**
     * Decodes and validates a request on the connection's network thread, and returns the task that handles it on the
     * state thread. Tasks must run in request order. Invalid input yields a task that answers or closes the connection.
     *
     * @param frame the request without its length prefix, in a heap buffer that the session takes over
     */
    Runnable decodeRequest(ByteBuffer frame);

    /**
     * Handles a request on the state thread without keeping a reference to {@code frame}, a heap buffer. Returns false,
     * with no effect, unless it is a valid Produce or Fetch request that can start now.
     */
    default boolean tryHandleInPlace(ByteBuffer frame) {
        return false;
    }

    /** Returns false while the client still has to authenticate. Any thread may call this. */
    default boolean isAuthenticated() {
        return true;
    }

    /** Called on the state thread with the size of the responses that wait for the client to read, when that changes. */
    void handleUnsentBytes(long sizeBytes);

    /** Like {@link #handleUnsentBytes}, for the responses that it omits because they wait as {@link ResponseFrame#encodeSharedBlocks shared blocks}. */
    default void handleUnsentSharedBytes(long sizeBytes) {}

    /** Counts and logs a failed TLS handshake. Called on the state thread. */
    default void recordAuthenticationFailure(String reason) {}

    /** Called once on the state thread, after the last request task. */
    void handleClose();

    /**
     * Runs {@code onAdmitted} once the broker has memory for the next request, which has {@code sizeBytes} and is mostly
     * unread. Called on the state thread, after the tasks of all earlier requests.
     *
     * @param resumed whether the request continues after {@link #suspendLargeRequest}; it then precedes new ones
     */
    default void admitLargeRequest(int sizeBytes, boolean resumed, Runnable onAdmitted) {
        onAdmitted.run();
    }

    /** Frees the memory of the admitted request, whose client has stopped sending. Called on the state thread. */
    default void suspendLargeRequest() {}
}
