package io.epochlog.testkit;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run of a {@link SimulatedNode}, from its start to its stop. No task of a stopped process runs. */
final class SimulatedProcess implements PeerNetwork {
    private final ExitReport exitReport;
    private final Set<Integer> exitRecipientIds = new TreeSet<>();
    private final Simulation simulation;
    private final SimulatedNode node;
    private final long clockOriginNanos;
    private final SimulatedLoop stateLoop;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final Map<PeerService, Function<PeerConnection, PeerListener>> acceptors = new TreeMap<>();
    private boolean alive = true;
    private boolean paused;

    private Consumer<ExitReport> exitListener = _ -> {};

    SimulatedProcess(Simulation simulation, SimulatedNode node, ExitReport exitReport, long clockOriginNanos) {
        this.simulation = simulation;
        this.node = node;
        this.exitReport = exitReport;
        this.clockOriginNanos = clockOriginNanos;
        stateLoop = new SimulatedLoop(simulation, this, SimulatedNode.STATE_THREAD_NAME, () -> 0);
        loops.add(stateLoop);
    }

    @Override
    public PeerConnection connect(int nodeId, Endpoint endpoint, PeerService service, PeerListener listener) {
        return simulation.getNetwork().connect(this, nodeId, endpoint, service, listener);
    }

    @Override
    public void listen(PeerService service, Function<PeerConnection, PeerListener> acceptor) {
        acceptors.put(service, acceptor);
    }

    @Override
    public void listenForExits(Consumer<ExitReport> listener) {
        exitListener = listener;
    }

    void deliverExitReport(ExitReport report) {
        getStateLoop().execute(() -> exitListener.accept(report));
    }

    ExitReport getExitReport() {
        return exitReport;
    }

    /** Returns the nodes to which this process has established a CONTROL connection. */
    Set<Integer> getExitRecipientIds() {
        return exitRecipientIds;
    }

    @Nullable
    Function<PeerConnection, PeerListener> findAcceptor(PeerService service) {
        return acceptors.get(service);
    }

    EventLoop startLoop(String threadName) {
        SimulatedLoop loop = new SimulatedLoop(simulation, this, threadName, node::drawThreadDelayNanos);
        loops.add(loop);
        return loop;
    }

    void stallLoops(String threadNamePrefix, long untilNanos) {
        for (SimulatedLoop loop : loops) {
            if (loop.getThreadName().startsWith(threadNamePrefix)) {
                loop.stallUntil(untilNanos);
            }
        }
    }

    void setPaused(boolean paused) {
        this.paused = paused;
        loops.forEach(SimulatedLoop::scheduleWakeUp);
    }

    void stop() {
        alive = false;
    }

    void runTask(Runnable task) {
        try {
            task.run();
        } catch (SimulatedCrashError crash) {
            node.handleInjectedCrash();
        } catch (RuntimeException e) {
            if (node.isExpectedExit(e)) {
                node.kill();
                return;
            }
            if (!InjectedIoException.isCauseOf(e)) {
                throw new AssertionError(
                        "nodeId=" + node.getNodeId() + " failed at nowMs=" + simulation.getNowMs() + ", seed="
                                + simulation.getSeed() + ": " + e,
                        e);
            }
            node.handleIoFailure();
        }
    }

    boolean isAlive() {
        return alive;
    }

    boolean isRunnable() {
        return alive && !paused;
    }

    long getMonotonicNanos() {
        return clockOriginNanos + simulation.getNowNanos();
    }

    SimulatedNode getNode() {
        return node;
    }

    EventLoop getStateLoop() {
        return stateLoop;
    }
}
