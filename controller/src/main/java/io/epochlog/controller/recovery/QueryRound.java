package io.epochlog.controller.recovery;

import io.epochlog.controller.protocol.RecoveryMessage;
import io.epochlog.controller.protocol.RecoveryMessage.StoredImage;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Sends one query to several nodes and collects the answers that arrive in time. Confined to the state thread. */
final class QueryRound<M> {
    private final Map<Integer, PeerConnection> openConnections = new TreeMap<>();
    private final Map<Integer, M> answers = new TreeMap<>();
    private final Codec<M> codec;
    private final Consumer<Map<Integer, M>> callback;
    private final Timer timer;

    /** Runs {@code callback} exactly once, with the answers by node ID, and never inside a call of this class. */
    QueryRound(EventLoop loop, Codec<M> codec, long timeoutMs, Consumer<Map<Integer, M>> callback) {
        this.codec = codec;
        this.callback = callback;
        timer = loop.scheduleMs(timeoutMs, this::completeRound);
    }

    /** Runs one round on the RECOVERY service. */
    static void queryNodes(
            NodeRuntime runtime,
            Map<Integer, Endpoint> nodes,
            RecoveryMessage.Query query,
            long timeoutMs,
            Consumer<Map<Integer, RecoveryMessage>> callback) {
        new QueryRound<>(
                        runtime.loop(),
                        RecoveryMessage.CODEC,
                        nodes.isEmpty() ? 0 : timeoutMs,
                        answers -> callback.accept(omitAbandonedImages(answers)))
                .sendQuery(runtime.network(), nodes, PeerService.RECOVERY, query);
    }

    /** R16: an image that another broker's history shows as abandoned counts as none, however high its index is. */
    private static Map<Integer, RecoveryMessage> omitAbandonedImages(Map<Integer, RecoveryMessage> answers) {
        Map<Integer, RecoveryMessage> remainingAnswers = new TreeMap<>(answers);
        remainingAnswers.replaceAll((brokerId, answer) -> answer instanceof StoredImage stored
                        && answers.values().stream()
                                .anyMatch(other -> other instanceof StoredImage witness
                                        && witness.showsAsAbandoned(brokerId, stored))
                ? new RecoveryMessage.NoImage()
                : answer);
        return remainingAnswers;
    }

    void sendQuery(PeerNetwork network, Map<Integer, Endpoint> nodes, PeerService service, M query) {
        nodes.forEach((nodeId, endpoint) -> {
            PeerConnection connection = network.connect(nodeId, endpoint, service, new AnswerListener(nodeId));
            openConnections.put(nodeId, connection);
            connection.sendMessage(codec, query);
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
            answers.put(nodeId, connection.decodeMessage(codec, copy));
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
