package io.epochlog.simulator;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNetwork;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * R8, R16: rolls several disks back at once, to snapshots that no WAL position of the controllers contradicts. The brokers
 * that keep the acknowledged records return last, so only the missing proofs make the elections wait for them.
 */
final class UndetectedRollbacks {
    static final int DURATION_MS = 5_000;

    /** Below the timeout after which the controllers find a broker failed. */
    private static final int LOST_INTERVAL_MS = 400;

    private final SimulatedCluster cluster;
    private final RestoreOperator restoreOperator;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final List<Integer> staleBrokerIds;
    private final Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots = new LinkedHashMap<>();
    private final Map<Integer, List<Integer>> diskIndexesByNodeId = new TreeMap<>();

    UndetectedRollbacks(SimulatedCluster cluster, RestoreOperator restoreOperator, int faultyBrokerId) {
        this.cluster = cluster;
        this.restoreOperator = restoreOperator;
        simulation = cluster.getSimulation();
        network = simulation.getNetwork();
        random = simulation.getRandom();
        staleBrokerIds = List.of(
                faultyBrokerId, (faultyBrokerId + 1) % cluster.getBrokerIds().size());
    }

    void start() {
        boolean restoresControllers = cluster.getImage().getFeatureVersion() >= FeatureVersion.V4
                && restoreOperator.isRecoveryPossible()
                && random.nextInt(3) > 0;
        if (restoresControllers) {
            captureSnapshot(staleBrokerIds.getFirst());
            // The lost metadata removes this broker from the ISRs.
            cluster.getControllerIds().forEach(this::captureSnapshot);
            simulation.getNode(staleBrokerIds.getLast()).kill();
            simulation.scheduleMs(20, () -> isolateBroker(staleBrokerIds.getLast(), cluster.listNodeIds()));
            simulation.scheduleMs(LOST_INTERVAL_MS - 1, restoreOperator::recordRestore);
        } else {
            // Shard 0 can keep its records and its proof, which say nothing about the other stores.
            staleBrokerIds.forEach(brokerId -> captureSnapshot(
                    brokerId, new StoreFaults(cluster).pickAllOrFurtherDisks(simulation.getNode(brokerId))));
            staleBrokerIds.forEach(brokerId -> isolateBroker(brokerId, cluster.getControllerIds()));
        }
        simulation.scheduleMs(LOST_INTERVAL_MS, () -> restoreSnapshots(restoresControllers));
        // A proven restart must not make up for the unproven one.
        simulation.scheduleMs(DURATION_MS / 2, () -> staleBrokerIds.forEach(this::restartProcess));
        simulation.scheduleMs(DURATION_MS, network::unblockAllLinks);
    }

    private void captureSnapshot(int nodeId) {
        captureSnapshot(nodeId, simulation.getNode(nodeId).listDisks());
    }

    private void captureSnapshot(int nodeId, List<SimulatedDisk> disks) {
        disks.forEach(disk -> snapshots.put(disk, disk.captureSnapshot()));
        diskIndexesByNodeId.put(
                nodeId,
                disks.stream()
                        .map(simulation.getNode(nodeId).listDisks()::indexOf)
                        .toList());
    }

    private void restoreSnapshots(boolean restoresControllers) {
        cluster.getTimeline().recordEvent(null, "rolling back the disks of nodes " + diskIndexesByNodeId);
        boolean losesPower = random.nextBoolean();
        // Brokers that reboot without the controllers leave neither a proof file nor a rollback marker as evidence.
        boolean controllersLosePower = losesPower && (restoresControllers || random.nextInt(4) == 0);
        for (int nodeId : cluster.listNodeIds()) {
            SimulatedNode node = simulation.getNode(nodeId);
            if (cluster.getControllerIds().contains(nodeId) ? controllersLosePower : losesPower) {
                node.losePower();
            } else {
                node.kill();
            }
        }
        snapshots.forEach(SimulatedDisk::restoreBlockSnapshot);
        network.unblockAllLinks();
        cluster.getBrokerIds().stream()
                .filter(brokerId -> !staleBrokerIds.contains(brokerId))
                .forEach(brokerId -> isolateBroker(brokerId, cluster.listNodeIds()));
        cluster.listNodeIds().forEach(cluster::startNode);
    }

    private void restartProcess(int brokerId) {
        simulation.getNode(brokerId).kill();
        cluster.startNode(brokerId);
    }

    private void isolateBroker(int brokerId, List<Integer> peerIds) {
        peerIds.forEach(peerId -> network.partition(brokerId, peerId));
    }
}
