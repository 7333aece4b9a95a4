package io.epochlog.testkit;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One state thread of a {@link SimulatedProcess}, and its view of the network. */
final class SimulatedShard implements PeerNetwork {
    private final SimulatedNetwork network;
    private final SimulatedProcess process;
    private final EventLoop loop;
    private final Map<PeerService, Function<PeerConnection, PeerListener>> acceptors = new TreeMap<>();

    SimulatedShard(SimulatedNetwork network, SimulatedProcess process, EventLoop loop) {
        this.network = network;
        this.process = process;
        this.loop = loop;
    }

    @Override
    public PeerConnection connectToShard(
            int nodeId, int shardIndex, Endpoint endpoint, PeerService service, PeerListener listener) {
        return network.connect(this, nodeId, shardIndex, endpoint, service, listener);
    }

    @Override
    public void listen(PeerService service, Function<PeerConnection, PeerListener> acceptor) {
        acceptors.put(service, acceptor);
    }

    @Override
    public void listenForExits(Consumer<ExitReport> listener) {
        process.setExitListener(listener);
    }

    @Nullable
    Function<PeerConnection, PeerListener> findAcceptor(PeerService service) {
        return acceptors.get(service);
    }

    SimulatedProcess getProcess() {
        return process;
    }

    EventLoop getLoop() {
        return loop;
    }
}
