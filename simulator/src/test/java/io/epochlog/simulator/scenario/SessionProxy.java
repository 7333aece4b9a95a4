package io.epochlog.simulator.scenario;

import io.epochlog.replication.protocol.FollowerMessage;
import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Sits between one follower and its leaders. It records the truncation protocol, and can delay or change messages. */
final class SessionProxy {
    private final List<String> trace = new ArrayList<>();
    private final Map<Integer, Predicate<LeaderMessage.Response>> holdConditions = new HashMap<>();
    private final List<Link> links = new ArrayList<>();
    private UnaryOperator<ByteBuffer> requestEditor = UnaryOperator.identity();
    private UnaryOperator<ByteBuffer> responseEditor = UnaryOperator.identity();

    /** Returns lookups, answers and fetch starts as they were sent, such as {@code "lookup [2, 1]"}. */
    List<String> getTrace() {
        return trace;
    }

    /** Returns how many connections the follower's current process has opened. */
    int getConnectionCount() {
        return links.size();
    }

    /** Holds back every message from {@code leaderId}. */
    void holdResponses(int leaderId) {
        holdConditions.put(leaderId, _ -> true);
    }

    /** Lets the lookup complete, and holds back messages from the first one that continues the log. */
    void holdRecords(int leaderId) {
        holdConditions.put(leaderId, response -> !response.partitions().isEmpty());
    }

    /** Delivers the held messages of the connections that are still open. */
    void releaseResponses() {
        holdConditions.clear();
        List.copyOf(links).forEach(Link::releaseResponses);
    }

    void editRequests(UnaryOperator<ByteBuffer> editor) {
        requestEditor = editor;
    }

    void editResponses(UnaryOperator<ByteBuffer> editor) {
        responseEditor = editor;
    }

    /** Returns the network for a new process of the follower. */
    PeerNetwork wrapNetwork(PeerNetwork network) {
        links.clear();
        return new PeerNetwork() {
            @Override
            public PeerConnection connectToShard(
                    int nodeId, int shardIndex, Endpoint endpoint, PeerService service, PeerListener listener) {
                Link link =
                        new Link(listener, self -> network.connectToShard(nodeId, shardIndex, endpoint, service, self));
                links.add(link);
                return link;
            }

            @Override
            public void listen(PeerService service, Function<PeerConnection, PeerListener> acceptor) {
                network.listen(service, acceptor);
            }

            @Override
            public void listenForExits(Consumer<ExitReport> listener) {
                network.listenForExits(listener);
            }
        };
    }

    private final class Link implements PeerConnection, PeerListener {
        private final PeerListener follower;
        private final PeerConnection connection;
        private final Deque<ByteBuffer> heldResponses = new ArrayDeque<>();

        Link(PeerListener follower, Function<PeerListener, PeerConnection> connector) {
            this.follower = follower;
            connection = connector.apply(this);
        }

        @Override
        public int getRemoteNodeId() {
            return connection.getRemoteNodeId();
        }

        @Override
        public int getProtocolVersion() {
            return connection.getProtocolVersion();
        }

        @Override
        public void send(ByteBuffer message) {
            if (FollowerMessage.CODEC.decode(message.duplicate(), getProtocolVersion())
                    instanceof FollowerMessage.Fetch fetch) {
                fetch.lookups().forEach(lookup -> trace.add("lookup " + lookup.epochs()));
                fetch.starts().forEach(start -> trace.add("fetch " + start.position()));
            }
            connection.send(requestEditor.apply(message));
        }

        @Override
        public void close() {
            heldResponses.clear();
            connection.close();
        }

        @Override
        public void handleConnect() {
            follower.handleConnect();
        }

        @Override
        public void handleMessage(ByteBuffer message) {
            ByteBuffer copy =
                    ByteBuffer.allocate(message.remaining()).put(message).flip();
            boolean held = !heldResponses.isEmpty();
            if (LeaderMessage.CODEC.decode(copy.duplicate(), getProtocolVersion())
                    instanceof LeaderMessage.Response response) {
                response.answers().forEach(answer -> trace.add("answer " + answer.epochEnds()));
                held |= holdConditions
                        .getOrDefault(getRemoteNodeId(), _ -> false)
                        .test(response);
            }
            if (held) {
                heldResponses.add(copy);
            } else {
                follower.handleMessage(responseEditor.apply(copy));
            }
        }

        @Override
        public void handleClose(CloseReason reason) {
            heldResponses.clear();
            follower.handleClose(reason);
        }

        void releaseResponses() {
            try {
                while (!heldResponses.isEmpty()) {
                    follower.handleMessage(responseEditor.apply(heldResponses.removeFirst()));
                }
            } catch (MalformedDataException e) {
                close();
                follower.handleClose(CloseReason.CLOSED);
            }
        }
    }
}
