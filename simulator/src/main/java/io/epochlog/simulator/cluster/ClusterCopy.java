package io.epochlog.simulator.cluster;

import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A copy of all disks of a cluster, on a network of its own and with the same bucket (S18). Its time passes with that of the original. */
public final class ClusterCopy {
    private static final long STEP_MS = 5;
    private static final long RECOVERY_TIMEOUT_MS = 10_000;

    private final Simulation originalSimulation;
    private final SimulatedCluster cluster;
    private boolean running;

    /** Copies the disks at this instant, and starts no node. */
    public ClusterCopy(SimulatedCluster original, long seed) {
        originalSimulation = original.getSimulation();
        Simulation simulation = new Simulation(seed);
        cluster = new SimulatedCluster(simulation, original.getBrokerIds().size(), original.getSettings());
        cluster.setObjectStore(
                Objects.requireNonNull(original.findObjectStore()).createView(simulation));
        for (int nodeId : original.listNodeIds()) {
            SimulatedNode source = originalSimulation.getNode(nodeId);
            SimulatedNode target = simulation.getNode(nodeId);
            cluster.addShards(nodeId, source.getShardCount());
            target.shiftWallClock(source.getWallClockMs() - target.getWallClockMs());
            List<SimulatedDisk> disks = source.listDisks();
            for (int index = 0; index < disks.size(); index++) {
                target.getDisk(index).restoreSnapshot(disks.get(index).captureSnapshot());
            }
        }
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    /** Starts all nodes. If {@code recovered}, the controllers get empty disks and {@code cluster recover}, as in the restore of a backup. */
    public void startNodes(boolean recovered) {
        running = true;
        cluster.getBrokerIds().forEach(cluster::startNode);
        if (recovered) {
            cluster.restoreControllers(Map.of());
            CompletableFuture<?> recovery =
                    cluster.startRecovery(cluster.getControllerIds().getFirst(), Set.of(), RECOVERY_TIMEOUT_MS);
            var _ = recovery.whenComplete((_, _) -> cluster.getSimulation().scheduleMs(0, cluster::endRecovery));
        } else {
            cluster.getControllerIds().forEach(cluster::startNode);
        }
        advanceTime();
    }

    public void stopNodes() {
        running = false;
    }

    private void advanceTime() {
        if (running) {
            cluster.getSimulation().runForMs(STEP_MS);
            originalSimulation.scheduleMs(STEP_MS, this::advanceTime);
        }
    }
}
