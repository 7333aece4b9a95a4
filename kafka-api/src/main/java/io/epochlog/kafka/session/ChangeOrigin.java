package io.epochlog.kafka.session;

import io.epochlog.metadata.control.RequestOrigin;

/** A connection's part of each {@link RequestOrigin}. Confined to the state thread. */
final class ChangeOrigin {
    private final ClientState session;
    private long imageIndex;
    private long connectionId;

    ChangeOrigin(ClientState session, long imageIndex) {
        this.session = session;
        this.imageIndex = imageIndex;
    }

    ChangeOrigin createCopy(ClientState successor) {
        ChangeOrigin copy = new ChangeOrigin(successor, imageIndex);
        copy.connectionId = connectionId;
        return copy;
    }

    /** Stays the same after {@link Session#renewConnectionId}, or the connection would conflict with its own changes. */
    long getConnectionId() {
        if (connectionId == 0) {
            connectionId = session.getConnectionId();
        }
        return connectionId;
    }

    /** Returns an image index that was committed before the client sent any request on this connection. */
    long getImageIndex() {
        return imageIndex;
    }

    /** For a client that sends its next request only after it has received the response to the current one. */
    void renewImageIndex() {
        imageIndex = session.getContext().getImage().getIndex();
    }
}
