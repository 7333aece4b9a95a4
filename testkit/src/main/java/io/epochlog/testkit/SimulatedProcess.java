package io.epochlog.testkit;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One run of a {@link SimulatedNode}, from its start to its stop. No task of a stopped process runs. */
final class SimulatedProcess {
    private final ExitReport exitReport;
    private final Set<Integer> exitRecipientIds = new TreeSet<>();
    private final Simulation simulation;
    private final SimulatedNode node;
    private final long clockOriginNanos;
    private final SimulatedLoop stateLoop;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final Map<Integer, SimulatedShard> shards = new TreeMap<>();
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

    /** Shard 0 has the thread that the process starts with. */
    SimulatedShard startShard(int shardIndex) {
        EventLoop loop = shardIndex == 0
                ? stateLoop
                : startLoop(
                        NodeRuntime.formatThreadName(SimulatedNode.STATE_THREAD_NAME, shardIndex),
                        node::drawShardDelayNanos);
        SimulatedShard shard = new SimulatedShard(simulation.getNetwork(), this, loop);
        shards.put(shardIndex, shard);
        return shard;
    }

    void setExitListener(Consumer<ExitReport> listener) {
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
    SimulatedShard findShard(int shardIndex) {
        return shards.get(shardIndex);
    }

    EventLoop startLoop(String threadName) {
        return startLoop(threadName, node::drawThreadDelayNanos);
    }

    private EventLoop startLoop(String threadName, LongSupplier delayNanos) {
        SimulatedLoop loop = new SimulatedLoop(simulation, this, threadName, delayNanos);
        loops.add(loop);
        return loop;
    }

    void stallLoops(Predicate<String> threadFilter, long untilNanos) {
        for (SimulatedLoop loop : loops) {
            if (threadFilter.test(loop.getThreadName())) {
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
