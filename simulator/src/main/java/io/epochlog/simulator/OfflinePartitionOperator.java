package io.epochlog.simulator;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * R16: after a recovery, two reports of a lost log also fit an ISR that lost acknowledged records, so the partition needs a forced
 * election. This operator forces it only if an earlier one can have emptied the second log, and only if it exempts no record from the checks.
 */
record OfflinePartitionOperator(SimulatedCluster cluster, ReplicaChecker checker) {
    /** Longer than the declarations take to commit. */
    private static final long DECLARATION_DELAY_MS = 1_000;

    void checkPartition(PartitionId partitionId) {
        PartitionState state = Objects.requireNonNull(cluster.getImage().findPartition(partitionId));
        if (state.leader() != null || !state.hasRecoveredMember() || state.lastForcedEpoch() < 0) {
            return;
        }
        List<SimulatedBroker> brokers = state.replicas().stream()
                .map(cluster::findBroker)
                .filter(Objects::nonNull)
                .toList();
        long lostLogCount = brokers.stream()
                .filter(broker -> broker.node().getController().isLogLost(partitionId))
                .count();
        if (lostLogCount >= 2 && isHighestLogComplete(partitionId, brokers)) {
            int senderId = brokers.getFirst().getBrokerId();
            ForcedElectionFault.declareReplacedProcessesStopped(cluster, senderId);
            cluster.getSimulation().scheduleMs(DECLARATION_DELAY_MS, () -> forceElection(partitionId, senderId));
        }
    }

    private void forceElection(PartitionId partitionId, int senderId) {
        cluster.sendRequest(
                senderId,
                new ControllerRequest.ForceElection(partitionId, -1),
                reply -> cluster.getTimeline().recordEvent(partitionId, "forced election after a recovery: " + reply));
    }

    private boolean isHighestLogComplete(PartitionId partitionId, List<SimulatedBroker> brokers) {
        return brokers.stream()
                .map(broker -> broker.findLog(partitionId))
                .filter(Objects::nonNull)
                .max(Comparator.comparing(PartitionLog::getEndPosition))
                .filter(checker.getCommittedLog(partitionId)::isHeldBy)
                .isPresent();
    }
}
