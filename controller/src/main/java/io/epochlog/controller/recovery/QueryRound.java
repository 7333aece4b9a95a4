package io.epochlog.controller.recovery;

import io.epochlog.controller.protocol.RecoveryMessage;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.runtime.Timer;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Sends one query to several nodes and collects the answers that arrive in time. Confined to the state thread. */
final class QueryRound {
    private final Map<Integer, PeerConnection> openConnections = new TreeMap<>();
    private final Map<Integer, RecoveryMessage> answers = new TreeMap<>();
    private final Consumer<Map<Integer, RecoveryMessage>> callback;
    private final Timer timer;

    private QueryRound(EventLoop loop, long timeoutMs, Consumer<Map<Integer, RecoveryMessage>> callback) {
        this.callback = callback;
        timer = loop.scheduleMs(timeoutMs, this::completeRound);
    }

    /** Runs {@code callback} exactly once, with the answers by node ID, and never inside this call. */
    static void queryNodes(
            NodeRuntime runtime,
            Map<Integer, Endpoint> nodes,
            RecoveryMessage.Query query,
            long timeoutMs,
            Consumer<Map<Integer, RecoveryMessage>> callback) {
        QueryRound round = new QueryRound(runtime.loop(), nodes.isEmpty() ? 0 : timeoutMs, callback);
        nodes.forEach((nodeId, endpoint) -> {
            PeerConnection connection =
                    runtime.network().connect(nodeId, endpoint, PeerService.RECOVERY, round.new AnswerListener(nodeId));
            round.openConnections.put(nodeId, connection);
            connection.sendMessage(RecoveryMessage.CODEC, query);
        });
    }

    private void completeRound() {
        timer.cancel();
        openConnections.values().forEach(PeerConnection::close);
        callback.accept(answers);
    }

    private final class AnswerListener implements PeerListener {
        private final int nodeId;

        AnswerListener(int nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public void handleMessage(ByteBuffer bytes) {
            PeerConnection connection = Objects.requireNonNull(openConnections.get(nodeId));
            ByteBuffer copy = ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
            answers.put(nodeId, connection.decodeMessage(RecoveryMessage.CODEC, copy));
            connection.close();
            handleClose(CloseReason.CLOSED);
        }

        @Override
        public void handleClose(CloseReason reason) {
            openConnections.remove(nodeId);
            if (openConnections.isEmpty()) {
                completeRound();
            }
        }
    }
}
