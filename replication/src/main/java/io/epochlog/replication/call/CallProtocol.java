package io.epochlog.replication.call;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.PeerService;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Small requests between brokers that can be repeated. {@code failureReply} stands for a reply that did not arrive. */
public record CallProtocol<Q, R>(PeerService service, Codec<Q> requestCodec, Codec<R> replyCodec, R failureReply) {
    /** Answers each request exactly once, within a few seconds. */
    public interface Handler<Q, R> {
        void handleRequest(Q request, Consumer<R> callback);
    }

    /**
     * A request or a reply on the wire. The receiver passes a request with {@code relayed} on to its destination, and replies with
     * an empty {@code body} if that does not answer.
     */
    public record Frame(long callId, boolean relayed, ByteBuffer body) {
        static final Codec<Frame> CODEC = Codec.deriveFrom(Frame.class);
    }
}
