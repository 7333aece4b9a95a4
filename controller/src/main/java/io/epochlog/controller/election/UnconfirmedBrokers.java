package io.epochlog.controller.election;

import io.epochlog.controller.common.BrokerReports;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.FeatureVersion;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * R16: after a restart of all controllers, their log may be a backup that lacks elections and ISR changes. No majority
 * persists those, so only a partition's own replicas can reveal that. A broker is <i>unconfirmed</i> until it has compared its
 * metadata with the log, or is declared lost. From feature version 4, {@link RollbackGuard} replaces this class. Confined to the state thread.
 */
public final class UnconfirmedBrokers {
    private final BrokerReports reports;
    private final LeaderElections elections;

    public UnconfirmedBrokers(BrokerReports reports, LeaderElections elections) {
        this.reports = reports;
        this.elections = elections;
    }

    /**
     * Returns the unconfirmed replicas that can have formed an ISR of which no other replica knows, or an empty list. That takes
     * a recorded member, and a second replica that is unconfirmed too or has lost its data.
     */
    public static List<Integer> listAwaitedReplicas(ControllerState state, PartitionId partitionId) {
        Set<Integer> unconfirmedIds = state.getUnconfirmedBrokerIds();
        PartitionState partition =
                unconfirmedIds.isEmpty() ? null : state.getImage().findPartition(partitionId);
        if (partition == null || !hasUnconfirmedMember(state, partition)) {
            return List.of();
        }
        List<Integer> awaitedIds = partition.getCombinedReplicas().stream()
                .filter(unconfirmedIds::contains)
                .toList();
        boolean hasMemberWithoutData = partition.isr().stream()
                .anyMatch(member -> !unconfirmedIds.contains(member.brokerId())
                        && state.getEvidence(member.brokerId())
                                .losses()
                                .hasLossAfter(partitionId, member.incarnation()));
        return awaitedIds.size() >= 2 || hasMemberWithoutData ? awaitedIds : List.of();
    }

    /**
     * Returns whether a clean election must not take place. An unconfirmed leader can have removed a member before the others
     * learned of that, so the replicas compare their positions in a recovery election instead.
     */
    static boolean preventsCleanElection(ControllerState state, PartitionId partitionId, PartitionState partition) {
        BrokerIncarnation leader = partition.leader();
        return hasUnconfirmedMember(state, partition)
                && (!listAwaitedReplicas(state, partitionId).isEmpty()
                        || leader == null
                        || state.getUnconfirmedBrokerIds().contains(leader.brokerId()));
    }

    public void recordRestart(WriteBatch batch) {
        putUnconfirmed(
                batch,
                batch.getImage().getBrokers().stream()
                        .map(broker -> broker.identity().brokerId())
                        .toList());
    }

    public void runRound(WriteBatch batch) {
        if (!batch.getState().getUnconfirmedBrokerIds().isEmpty()) {
            putUnconfirmed(batch, batch.getState().getUnconfirmedBrokerIds());
        }
    }

    private void putUnconfirmed(WriteBatch batch, Collection<Integer> candidateIds) {
        if (batch.getImage().getFeatureVersion() >= FeatureVersion.V4) {
            return;
        }
        Set<Integer> previousIds = batch.getState().getUnconfirmedBrokerIds();
        Set<Integer> brokerIds = new TreeSet<>(candidateIds);
        brokerIds.removeAll(
                reports.selectReports(report -> report.clusterId() == null || report.acceptsImage(batch.getImage()))
                        .keySet());
        brokerIds.removeIf(brokerId -> batch.getImage().findBroker(brokerId) == null
                || batch.getState().getEvidence(brokerId).declaredLost());
        if (!brokerIds.equals(previousIds)) {
            batch.addVersion3Record(new ControllerRecord.SetUnconfirmedBrokers(brokerIds));
            previousIds.stream()
                    .filter(brokerId -> !brokerIds.contains(brokerId))
                    .forEach(brokerId -> elections.reconcileBroker(batch, brokerId));
        }
    }

    private static boolean hasUnconfirmedMember(ControllerState state, PartitionState partition) {
        return state.getImage().getFeatureVersion() < FeatureVersion.V4
                && !state.getUnconfirmedBrokerIds().isEmpty()
                && partition.isr().stream()
                        .anyMatch(member -> state.getUnconfirmedBrokerIds().contains(member.brokerId()));
    }
}
