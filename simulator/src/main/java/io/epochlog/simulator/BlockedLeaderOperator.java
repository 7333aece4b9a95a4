package io.epochlog.simulator;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedNode;
import java.util.List;

/**
 * R14: a leader with a damaged batch that no other replica holds needs an operator, unless a proven member lacks the batch. This
 * operator replaces the faulty disk. Unlike a forced election, that exempts no record from the checks.
 */
record BlockedLeaderOperator(SimulatedCluster cluster, int faultyBrokerId) {
    void checkPartition(PartitionId partitionId) {
        if (!isBlocked(partitionId)) {
            return;
        }
        ControllerRequest request =
                new ControllerRequest.GetLineage(partitionId, ControllerRequest.GetLineage.CREDIBLE_MEMBERS);
        cluster.sendRequest(faultyBrokerId, request, reply -> {
            if (reply instanceof ControllerReply.ControllerStatus status
                    && status.recoveries().getFirst().provenBrokerIds().equals(List.of(faultyBrokerId))) {
                cluster.getSimulation().scheduleMs(0, () -> replaceDiskIfBlocked(partitionId));
            }
        });
    }

    private boolean isBlocked(PartitionId partitionId) {
        SimulatedBroker broker = cluster.findBroker(faultyBrokerId);
        PartitionLeader leader = broker == null ? null : broker.findLeader(partitionId);
        return leader != null
                && !leader.isEpochCommitted()
                && getNode().getMetrics().readGauge("storage_damaged_ranges") > 0;
    }

    private void replaceDiskIfBlocked(PartitionId partitionId) {
        if (isBlocked(partitionId)) {
            cluster.getTimeline().recordEvent(partitionId, "emptying the blocked leader=" + faultyBrokerId);
            getNode().kill();
            cluster.getDisk(faultyBrokerId, partitionId).wipe();
            cluster.startNode(faultyBrokerId);
        }
    }

    private SimulatedNode getNode() {
        return cluster.getSimulation().getNode(faultyBrokerId);
    }
}
