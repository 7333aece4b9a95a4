package io.epochlog.kafka;

import java.net.InetAddress;

/** The transport of one Kafka client. Called on the state thread. */
public interface ClientConnection {
    InetAddress getClientAddress();

    /** Queues a response. Responses that are queued during one task of the state thread share a socket write. */
    void send(ResponseFrame response);

    /** Stops or resumes reading. Requests that were already read can still arrive. */
    void setReadingPaused(boolean paused);

    /** Closes the connection after the queued responses. {@link ClientSession#handleClose} follows. */
    void close();
}
