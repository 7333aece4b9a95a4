package io.epochlog.simulator;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.CompactionState;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * R16: after a recovery, two reports of a lost log also fit an ISR that lost acknowledged records, so the partition needs a forced
 * election. R8: so does one whose forced leader lost its disk before its emptied follower had rejoined the ISR, or failed before its epoch started.
 * This operator forces it only if an earlier one can have emptied the second log, if the logs are ambiguous, or if a compacted range is partly copied, and only if it exempts no record from the checks.
 */
record OfflinePartitionOperator(SimulatedCluster cluster, ReplicaChecker checker) {
    /** Longer than the declarations take to commit. */
    private static final long DECLARATION_DELAY_MS = 1_000;

    void checkPartition(PartitionId partitionId) {
        PartitionState state = Objects.requireNonNull(cluster.getImage().findPartition(partitionId));
        if (state.leader() != null) {
            return;
        }
        List<SimulatedBroker> brokers = state.replicas().stream()
                .map(cluster::findBroker)
                .filter(Objects::nonNull)
                .toList();
        long lostLogCount = brokers.stream()
                .filter(broker -> broker.node().getController().isLogLost(partitionId))
                .count();
        boolean needsElection = lostLogCount == 0
                ? state.hasOutdatedMember() && areLogsAmbiguous(state, listLogs(partitionId, brokers))
                : lostLogCount >= 2
                        && state.lastForcedEpoch() >= 0
                        && (state.hasRecoveredMember() || isForcedIsrLost(partitionId, state, brokers));
        if ((needsElection || isPrefixSourceLost(partitionId, state, brokers))
                && isHighestLogComplete(partitionId, brokers)) {
            int senderId = brokers.getFirst().getBrokerId();
            ForcedElectionFault.declareReplacedProcessesStopped(cluster, senderId);
            cluster.getSimulation().scheduleMs(DECLARATION_DELAY_MS, () -> forceElection(partitionId, senderId));
        }
    }

    /** Returns whether a forced election is pending or began the last started epoch, and each ISR member has lost its log. */
    private static boolean isForcedIsrLost(
            PartitionId partitionId, PartitionState state, List<SimulatedBroker> brokers) {
        boolean isForced = state.isForcedElectionPending()
                || (state.lastStart() != null && state.lastStart().epoch() == state.lastForcedEpoch());
        return isForced
                && brokers.stream()
                                .filter(broker -> state.findIsrMember(broker.getBrokerId()) != null
                                        && broker.node().getController().isLogLost(partitionId))
                                .count()
                        == state.isr().size();
    }

    /** R4: returns whether each valid member has lost its log while every most complete replica was copying its compacted range. */
    private static boolean isPrefixSourceLost(
            PartitionId partitionId, PartitionState state, List<SimulatedBroker> brokers) {
        List<PartitionLog> logs = listLogs(partitionId, brokers);
        if (logs.size() != state.replicas().size() || state.isr().isEmpty()) {
            return false;
        }
        return logs.stream()
                        .filter(log ->
                                log.getEndPosition().equals(logs.getLast().getEndPosition()))
                        .allMatch(log -> isCopyingPrefix(log, state))
                && brokers.stream()
                        .filter(broker -> state.isIsrUnknown()
                                ? broker.getBrokerId() == state.isr().getFirst().brokerId()
                                : state.hasValidMember(broker.getBrokerId()))
                        .allMatch(broker -> broker.node().getController().isLogLost(partitionId));
    }

    private static boolean isCopyingPrefix(PartitionLog log, PartitionState state) {
        CompactionState compaction = log.getCompaction().getState();
        return compaction.point() > log.getLogStartOffset()
                && compaction.baseEpoch() < state.lastForcedEpoch()
                && log.getEndPosition().epoch() >= state.lastForcedEpoch();
    }

    private void forceElection(PartitionId partitionId, int senderId) {
        cluster.sendRequest(
                senderId,
                new ControllerRequest.ForceElection(partitionId, -1),
                reply -> cluster.getTimeline()
                        .recordEvent(partitionId, "forced election of an offline partition: " + reply));
    }

    /** The case of docs/internals/metadata-recovery.md: two logs share a record at the end offset of the one with the only highest epoch. */
    private static boolean areLogsAmbiguous(PartitionState state, List<PartitionLog> logs) {
        if (logs.size() != state.replicas().size()) {
            return false;
        }
        LogPosition highestEnd = logs.getLast().getEndPosition();
        List<PartitionLog> olderLogs = logs.subList(0, logs.size() - 1);
        List<Integer> tailEpochs = olderLogs.stream()
                .filter(log -> log.getLogEndOffset() > highestEnd.offset())
                .map(log -> log.getEpochHistory().findEpochAt(highestEnd.offset()))
                .toList();
        return olderLogs.getLast().getEndPosition().epoch() < highestEnd.epoch()
                && (state.lastStart() == null || state.lastStart().epoch() < highestEnd.epoch())
                && Set.copyOf(tailEpochs).size() < tailEpochs.size();
    }

    private boolean isHighestLogComplete(PartitionId partitionId, List<SimulatedBroker> brokers) {
        List<PartitionLog> logs = listLogs(partitionId, brokers);
        return !logs.isEmpty() && checker.getCommittedLog(partitionId).isHeldBy(logs.getLast());
    }

    /** Returns the logs in ascending order of their end positions. */
    private static List<PartitionLog> listLogs(PartitionId partitionId, List<SimulatedBroker> brokers) {
        return brokers.stream()
                .map(broker -> broker.findLog(partitionId))
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(PartitionLog::getEndPosition))
                .toList();
    }
}
