package io.epochlog.server.client;

import io.epochlog.kafka.codec.RequestClassifier;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.runtime.Mailbox;
import java.nio.ByteBuffer;

/**
 * Takes Produce and Fetch requests undecoded from one network thread to the state thread, which handles them in place as
 * if it had read them itself. Confined to that network thread.
 */
final class RequestForwarder {
    /** About 20 ms of the requests that one thread can read. Further ones are decoded, as other requests are. */
    private static final int RING_BYTES = 1 << 20;

    private final RequestClassifier classifier = new RequestClassifier();
    private final RequestRing<ClientSession> ring =
            new RequestRing<>(RING_BYTES, ClientSession::prefetchState, RequestForwarder::handleRequest);
    private final Runnable handleTask = ring::handleNextRequest;
    private final Mailbox toStateLoop;

    RequestForwarder(Mailbox toStateLoop) {
        this.toStateLoop = toStateLoop;
    }

    /** Keeps no reference to {@code request}. Returns false, with no effect, if this thread has to decode it. */
    boolean tryForwardRequest(ClientSession session, ByteBuffer request) {
        if (!classifier.isCheapToDecode(request) || !ring.tryAddRequest(session, request)) {
            return false;
        }
        toStateLoop.execute(handleTask);
        return true;
    }

    /** Runs on the state thread. A request that is invalid, or has to wait, needs a copy that outlives the ring's entry. */
    private static void handleRequest(ClientSession session, ByteBuffer request) {
        if (!session.tryHandleInPlace(request)) {
            session.decodeRequest(ByteBuffer.allocate(request.remaining())
                            .put(request)
                            .flip())
                    .run();
        }
    }
}
