package io.epochlog.replication.call;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One broker's connection to another for a {@link CallProtocol}. Confined to the state thread. */
final class CallLink<Q, R> implements PeerListener {
    /** Longer than a handler takes to give up, so that only a silent connection reaches it. */
    private static final long TIMEOUT_MS = 5_000;

    private final EventLoop loop;
    private final CallProtocol<Q, R> protocol;
    private final PeerConnection connection;
    private final SequencedMap<Long, Call<Q, R>> callsById = new LinkedHashMap<>();
    private long nextCallId;
    private boolean closed;

    private record Call<Q, R>(Q request, long sendMs, Consumer<R> callback) {}

    CallLink(NodeRuntime runtime, CallProtocol<Q, R> protocol, int brokerId, Endpoint endpoint) {
        this.protocol = protocol;
        loop = runtime.loop();
        connection = runtime.network().connect(brokerId, endpoint, protocol.service(), this);
    }

    @Override
    public void handleMessage(ByteBuffer bytes) {
        CallProtocol.Frame frame = connection.decodeMessage(CallProtocol.Frame.CODEC, bytes);
        R reply = protocol.replyCodec().decode(frame.body());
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

    boolean isClosed() {
        return closed;
    }

    boolean hasCalls() {
        return !callsById.isEmpty();
    }

    void sendRequest(Q request, Consumer<R> callback) {
        callsById.put(nextCallId, new Call<>(request, loop.getMonotonicMs(), callback));
        connection.sendMessage(
                CallProtocol.Frame.CODEC,
                new CallProtocol.Frame(nextCallId++, protocol.requestCodec().encode(request)));
    }

    void closeIfSilent() {
        if (hasCalls()
                && loop.getMonotonicMs() - callsById.firstEntry().getValue().sendMs() >= TIMEOUT_MS) {
            connection.close();
            handleClose(CloseReason.CLOSED);
        }
    }

    void failCalls(Predicate<Q> condition) {
        callsById.values().removeIf(call -> {
            boolean failed = condition.test(call.request());
            if (failed) {
                loop.execute(() -> call.callback().accept(protocol.failureReply()));
            }
            return failed;
        });
    }
}
