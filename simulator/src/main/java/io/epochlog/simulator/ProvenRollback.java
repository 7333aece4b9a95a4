package io.epochlog.simulator;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNetwork;
import io.epochlog.testkit.Simulation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * R8: starts all brokers on snapshots that only their proof files contradict, so that no partition may elect a leader. The true
 * disks then return, and the forced elections that follow remove no record.
 */
record ProvenRollback(SimulatedCluster cluster) {
    static final int DURATION_MS = 6_000;

    /** Below the timeout after which the controllers find a broker failed. */
    private static final int LOST_INTERVAL_MS = 400;

    private static final int RETURN_DELAY_MS = 2_000;
    private static final int ELECTION_INTERVAL_MS = 1_000;

    void start() {
        Simulation simulation = cluster.getSimulation();
        SimulatedNetwork network = simulation.getNetwork();
        Map<SimulatedDisk, SimulatedDisk.Snapshot> oldDisks = captureSnapshots();
        cluster.getBrokerIds()
                .forEach(brokerId -> cluster.getControllerIds().forEach(peerId -> network.partition(brokerId, peerId)));
        simulation.scheduleMs(LOST_INTERVAL_MS, () -> {
            Map<SimulatedDisk, SimulatedDisk.Snapshot> trueDisks = restartOnSnapshots(oldDisks);
            network.unblockAllLinks();
            simulation.scheduleMs(RETURN_DELAY_MS, () -> {
                var _ = restartOnSnapshots(trueDisks);
            });
        });
        simulation.scheduleMs(2 * RETURN_DELAY_MS, this::forceElections);
    }

    private Map<SimulatedDisk, SimulatedDisk.Snapshot> captureSnapshots() {
        Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots = new LinkedHashMap<>();
        for (int brokerId : cluster.getBrokerIds()) {
            cluster.getSimulation()
                    .getNode(brokerId)
                    .listDisks()
                    .forEach(disk -> snapshots.put(disk, disk.captureSnapshot()));
        }
        return snapshots;
    }

    /** Returns the replaced contents. */
    private Map<SimulatedDisk, SimulatedDisk.Snapshot> restartOnSnapshots(
            Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots) {
        cluster.getTimeline().recordEvent(null, "restarting all brokers on snapshots");
        cluster.getBrokerIds()
                .forEach(brokerId -> cluster.getSimulation().getNode(brokerId).kill());
        Map<SimulatedDisk, SimulatedDisk.Snapshot> replaced = captureSnapshots();
        snapshots.forEach(SimulatedDisk::restoreBlockSnapshot);
        cluster.getBrokerIds().forEach(cluster::startNode);
        return replaced;
    }

    private void forceElections() {
        for (Topic topic : cluster.getImage().getTopics()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionState state = topic.partitions().get(index);
                if (state.leader() == null) {
                    repeatElection(new PartitionId(topic.id(), index), state.lastStart());
                }
            }
        }
    }

    /** A request is refused or lost while a replica restarts, so it is repeated until an epoch after {@code lastStart} has started. */
    private void repeatElection(PartitionId partitionId, @Nullable LineageEntry lastStart) {
        PartitionState state = cluster.getImage().findPartition(partitionId);
        if (state != null && !Objects.equals(state.lastStart(), lastStart)) {
            return;
        }
        if (state != null && state.leader() == null) {
            cluster.sendRequest(
                    cluster.getBrokerIds().getFirst(),
                    new ControllerRequest.ForceElection(partitionId, -1),
                    reply -> cluster.getTimeline().recordEvent(partitionId, "forced election: " + reply));
        }
        cluster.getSimulation().scheduleMs(ELECTION_INTERVAL_MS, () -> repeatElection(partitionId, lastStart));
    }
}
