package io.epochlog.testkit;

import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Lets two simulated machines use one node ID: machine {@code id + DUPLICATE_OFFSET} appears as {@code id}, and
 * connections are routed by the endpoint's port, which is the machine's ID.
 */
public record AliasedNetwork(PeerNetwork delegate) implements PeerNetwork {
    public static final int DUPLICATE_OFFSET = 10_000;

    /** Starts a process on {@code node} that uses this network. */
    public static NodeRuntime startRuntime(SimulatedNode node) {
        NodeRuntime runtime = node.start();
        return new NodeRuntime(
                node.getNodeId() % DUPLICATE_OFFSET,
                runtime.processId(),
                runtime.loop(),
                runtime.threads(),
                runtime.disk(),
                runtime.proofDirectory(),
                new AliasedNetwork(runtime.network()),
                runtime.random(),
                runtime.metrics());
    }

    @Override
    public PeerConnection connectToShard(
            int nodeId, int shardIndex, Endpoint endpoint, PeerService service, PeerListener listener) {
        return delegate.connectToShard(endpoint.port(), shardIndex, endpoint, service, listener);
    }

    @Override
    public void listen(PeerService service, Function<PeerConnection, PeerListener> acceptor) {
        delegate.listen(service, connection -> acceptor.apply(new AliasedConnection(connection)));
    }

    @Override
    public void listenForExits(Consumer<ExitReport> listener) {
        delegate.listenForExits(
                report -> listener.accept(new ExitReport(report.nodeId() % DUPLICATE_OFFSET, report.token())));
    }

    private record AliasedConnection(PeerConnection delegate) implements PeerConnection {
        @Override
        public int getRemoteNodeId() {
            return delegate.getRemoteNodeId() % DUPLICATE_OFFSET;
        }

        @Override
        public int getProtocolVersion() {
            return delegate.getProtocolVersion();
        }

        @Override
        public void send(ByteBuffer message) {
            delegate.send(message);
        }

        @Override
        public void close() {
            delegate.close();
        }
    }
}
