package io.epochlog.replication.call;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One broker's connection to another for a {@link CallProtocol}. Confined to the state thread. */
final class CallLink<Q, R> implements PeerListener {
    /** Longer than a handler takes to give up, so that only a silent connection reaches it. */
    private static final long TIMEOUT_MS = 5_000;

    private final EventLoop loop;
    private final CallProtocol<Q, R> protocol;
    private final BrokerIncarnation peer;
    private final PeerConnection connection;
    private final SequencedMap<Long, Call<Q, R>> callsById = new LinkedHashMap<>();
    private long nextCallId;
    private long lastReplyMs = Long.MIN_VALUE;
    private boolean closed;

    private record Call<Q, R>(Q request, boolean relayed, long sendMs, Consumer<@Nullable R> callback) {}

    CallLink(NodeRuntime runtime, CallProtocol<Q, R> protocol, BrokerState broker) {
        this.protocol = protocol;
        loop = runtime.loop();
        peer = broker.identity();
        connection =
                runtime.network().connect(peer.brokerId(), broker.profile().peerEndpoint(), protocol.service(), this);
    }

    @Override
    public void handleMessage(ByteBuffer bytes) {
        CallProtocol.Frame frame = connection.decodeMessage(CallProtocol.Frame.CODEC, bytes);
        lastReplyMs = loop.getMonotonicMs();
        R reply = frame.body().hasRemaining() ? protocol.replyCodec().decode(frame.body()) : null;
        Call<Q, R> call = callsById.remove(frame.callId());
        if (call != null) {
            call.callback().accept(reply);
        }
    }

    @Override
    public void handleClose(CloseReason reason) {
        closed = true;
        failCalls(_ -> true);
    }

    BrokerIncarnation getPeer() {
        return peer;
    }

    boolean isClosed() {
        return closed;
    }

    boolean hasCalls() {
        return !callsById.isEmpty();
    }

    /** Returns for how long calls have been waiting without any reply. */
    long getSilenceMs() {
        return hasCalls()
                ? loop.getMonotonicMs()
                        - Math.max(
                                lastReplyMs, callsById.firstEntry().getValue().sendMs())
                : 0;
    }

    /** {@code callback} gets null if no reply of the destination arrives. */
    void sendRequest(Q request, boolean relayed, Consumer<@Nullable R> callback) {
        callsById.put(nextCallId, new Call<>(request, relayed, loop.getMonotonicMs(), callback));
        connection.sendMessage(
                CallProtocol.Frame.CODEC,
                new CallProtocol.Frame(
                        nextCallId++, relayed, protocol.requestCodec().encode(request)));
    }

    void closeIfSilent() {
        if (hasCalls()
                && loop.getMonotonicMs() - callsById.firstEntry().getValue().sendMs() >= TIMEOUT_MS) {
            close();
        }
    }

    /** Nothing probes an idle connection, so one that has gone silent would hold its next call for {@link #TIMEOUT_MS}. */
    void closeIfIdle(long idleTimeoutMs) {
        if (!closed && !hasCalls() && lastReplyMs < loop.getMonotonicMs() - idleTimeoutMs) {
            close();
        }
    }

    void close() {
        connection.close();
        handleClose(CloseReason.CLOSED);
    }

    void failDirectCalls(Predicate<Q> condition) {
        failCalls(call -> !call.relayed() && condition.test(call.request()));
    }

    private void failCalls(Predicate<Call<Q, R>> condition) {
        callsById.values().removeIf(call -> {
            boolean failed = condition.test(call);
            if (failed) {
                loop.execute(() -> call.callback().accept(null));
            }
            return failed;
        });
    }
}
