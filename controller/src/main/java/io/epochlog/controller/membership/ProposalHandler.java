package io.epochlog.controller.membership;

import io.epochlog.controller.admin.FirstOffsets;
import io.epochlog.controller.balance.Reassignments;
import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.ElectionKind;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.Credibility;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.election.PartitionTransitions;
import io.epochlog.controller.election.RecoveryElections;
import io.epochlog.controller.election.RollbackGuard;
import io.epochlog.controller.health.FailureDetector;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.EpochLineage;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.FeatureVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides the proposals of replicas. Confined to the state thread. */
public final class ProposalHandler {
    private static final int MAX_DEFERRED_STARTS = 5_000;

    private final LeaderElections elections;
    private final RecoveryElections recoveries;
    private final FailureDetector detector;
    private final FirstOffsets firstOffsets;
    private final Reassignments reassignments;
    private final ControllerMetrics metrics;
    private final HandOverBackoff handOverBackoff = new HandOverBackoff();
    private final IsrChangeLog isrChanges = new IsrChangeLog();
    private final int lineageEpochCount;
    private final Map<PartitionId, DeferredStart> deferredStarts = new LinkedHashMap<>();

    public ProposalHandler(
            ControllerMetrics metrics,
            int lineageEpochCount,
            LeaderElections elections,
            RecoveryElections recoveries,
            Reassignments reassignments,
            FailureDetector detector,
            FirstOffsets firstOffsets) {
        this.firstOffsets = firstOffsets;
        this.metrics = metrics;
        this.lineageEpochCount = lineageEpochCount;
        this.elections = elections;
        this.recoveries = recoveries;
        this.reassignments = reassignments;
        this.detector = detector;
    }

    public void handleProposal(WriteBatch batch, BrokerIncarnation sender, PartitionProposal proposal) {
        PartitionId partitionId = proposal.partitionId();
        PartitionState partition = batch.getImage().findPartition(partitionId);
        if (proposal instanceof PartitionProposal.ReportDeletedEnd report) {
            firstOffsets.handleReport(batch, sender, report);
            return;
        }
        if (partition == null) {
            return;
        }
        if (RollbackGuard.isUnconfirmed(batch.getState(), partition)) {
            // The sender repeats its proposal.
            return;
        }
        boolean fromLeader = sender.equals(partition.leader());
        switch (proposal) {
            case PartitionProposal.StartEpoch start -> {
                if (isStartPremature(batch, partitionId, partition)) {
                    if (deferredStarts.size() < MAX_DEFERRED_STARTS) {
                        deferredStarts.put(partitionId, new DeferredStart(sender, start));
                    }
                } else if (start.version() == partition.version()) {
                    settleProposal(
                            batch,
                            partitionId,
                            fromLeader && isValidStart(partition, sender, start),
                            start.isr(),
                            start);
                }
            }
            case PartitionProposal.ChangeIsr change -> {
                if (change.version() == partition.version()) {
                    boolean valid = fromLeader && isValidIsrChange(batch.getImage(), partition, sender, change);
                    settleProposal(batch, partitionId, valid, change.isr(), null);
                    metrics.isrChanges.add(valid ? 1 : 0);
                    if (valid) {
                        partition.isr().stream()
                                .filter(member -> !change.isr().contains(member))
                                .forEach(detector::recordIsrRemoval);
                    }
                }
            }
            case PartitionProposal.ReportPosition report -> recoveries.handleReport(batch, sender, report);
            case PartitionProposal.ReportDeletedEnd _ -> {}
            case PartitionProposal.IncrementEpoch increment -> {
                boolean current = fromLeader && increment.epoch() == partition.epoch();
                if (current && increment.minEpoch() > partition.epoch()) {
                    batch.putPartition(partitionId, PartitionTransitions.raiseEpoch(partition, increment.minEpoch()));
                } else if (current && partition.isEpochStarted()) {
                    elections.electLeader(batch, partitionId, sender, ElectionKind.PLANNED);
                }
            }
            case PartitionProposal.HandOver handOver -> {
                if (partition.leader() == null) {
                    recoveries.recordIncompleteLog(batch, sender, handOver);
                } else if (fromLeader
                        && handOver.epoch() == partition.epoch()
                        && (handOver.diskFull() || !handOverBackoff.isDelayed(partitionId, detector.getObservedMs()))
                        && handOverLeadership(batch, handOver, sender)) {
                    handOverBackoff.recordHandOver(partitionId, partition.isr().size(), detector.getObservedMs());
                    detector.recordHandOver(sender);
                }
            }
        }
    }

    public void logIsrChanges() {
        isrChanges.logSummary();
    }

    /** Follows a stable barrier, so that a new topic need not wait for its leaders to repeat their proposals. */
    public void retryDeferredStarts(WriteBatch batch) {
        List<DeferredStart> starts = List.copyOf(deferredStarts.values());
        deferredStarts.clear();
        starts.forEach(start -> handleProposal(batch, start.sender(), start.proposal()));
    }

    /** R16: no record is written to a partition, or after a forced election or a restore gap, that a recovery could forget. */
    private static boolean isStartPremature(WriteBatch batch, PartitionId partitionId, PartitionState partition) {
        LineageEntry lastStart = partition.lastStart();
        return (lastStart == null || partition.isForcedElectionPending() || partition.isRestorePending())
                && batch.getState().isAwaitingBarrier(partitionId);
    }

    /** R16: a store holds no committed record for the ISR while a recovery could assign the replica to its previous store. */
    private static boolean isJoinPremature(
            WriteBatch batch, PartitionId partitionId, PartitionState partition, List<BrokerIncarnation> isr) {
        return !partition.targetReplicas().isEmpty()
                && batch.getState().isAwaitingBarrier(partitionId)
                && isr.stream()
                        .anyMatch(member -> partition.findIsrMember(member.brokerId()) == null
                                && batch.getBroker(member.brokerId()).profile().shardCount() > 1);
    }

    /**
     * A leader with a full disk is replaced only if two other members have space. With fewer, writes are refused under
     * any leader, and a new epoch might not commit, which would stop reads and retention too.
     */
    private boolean handOverLeadership(
            WriteBatch batch, PartitionProposal.HandOver handOver, BrokerIncarnation leader) {
        PartitionId partitionId = handOver.partitionId();
        if (!handOver.diskFull()) {
            return elections.moveLeadership(batch, partitionId, _ -> true);
        }
        List<Integer> writableBrokerIds =
                LeaderElections.listCleanCandidates(batch.getImage(), batch.getPartition(partitionId)).stream()
                        .map(BrokerIncarnation::brokerId)
                        .filter(brokerId -> brokerId != leader.brokerId()
                                && !detector.isDiskFull(
                                        brokerId,
                                        batch.getPartition(partitionId).getShardIndex(brokerId)))
                        .toList();
        return writableBrokerIds.size() >= 2
                && elections.moveLeadership(batch, partitionId, writableBrokerIds::contains);
    }

    /** R3: an epoch starts once, with the leader's current pair and otherwise only recorded pairs. */
    private static boolean isValidStart(
            PartitionState partition, BrokerIncarnation leader, PartitionProposal.StartEpoch proposal) {
        LineageEntry start = proposal.start();
        return !partition.isEpochStarted()
                && start.epoch() == partition.epoch()
                && start.parentEpoch() >= -1
                && start.parentEpoch() < start.epoch()
                && start.startOffset() >= 0
                && isWellFormedIsr(proposal.isr(), leader)
                && proposal.isr().stream()
                        .allMatch(member ->
                                member.equals(leader) || partition.isr().contains(member));
    }

    /** R4: a member is added only as an assigned replica in its current, live incarnation. */
    private static boolean isValidIsrChange(
            MetadataImage image,
            PartitionState partition,
            BrokerIncarnation leader,
            PartitionProposal.ChangeIsr proposal) {
        return partition.isEpochStarted()
                && proposal.epoch() == partition.epoch()
                && isWellFormedIsr(proposal.isr(), leader)
                && proposal.isr().stream()
                        .allMatch(member -> partition.isr().contains(member)
                                || LeaderElections.listLiveReplicas(image, partition)
                                        .contains(member));
    }

    /** R4: the ISR holds the leader and at least one other broker, each once. */
    private static boolean isWellFormedIsr(List<BrokerIncarnation> isr, BrokerIncarnation leader) {
        return isr.size() >= 2
                && isr.contains(leader)
                && isr.stream().mapToInt(BrokerIncarnation::brokerId).distinct().count() == isr.size();
    }

    private void settleProposal(
            WriteBatch batch,
            PartitionId partitionId,
            boolean valid,
            List<BrokerIncarnation> isr,
            PartitionProposal.@Nullable StartEpoch start) {
        PartitionState partition = batch.getPartition(partitionId);
        if (valid && isJoinPremature(batch, partitionId, partition, isr)) {
            // The sender repeats its proposal.
            return;
        }
        if (!valid) {
            metrics.rejectedProposals.increment();
            batch.putPartition(partitionId, PartitionTransitions.rejectProposal(partition));
            return;
        }
        for (BrokerIncarnation member : isr) {
            if (!partition.isr().contains(member)) {
                // A joining member has its incarnation on disk, so a copy of the disk from before it is old (R8).
                Credibility.recordWalPosition(
                        batch,
                        member.brokerId(),
                        partition.getShardIndex(member.brokerId()),
                        new WalPosition(member.incarnation(), 0));
            }
        }
        batch.putPartition(
                partitionId,
                start == null
                        ? PartitionTransitions.changeIsr(partition, isr)
                        : PartitionTransitions.startEpoch(
                                partition,
                                invalidateMembersWithoutPrefix(batch.getImage(), partitionId, partition, isr),
                                start.start(),
                                start.tail(),
                                batch.getState().getLineage(partitionId)));
        if (!isr.equals(partition.isr())) {
            batch.addCommitCallback(() -> isrChanges.recordChange(partition, isr));
        }
        if (batch.getImage().getFeatureVersion() >= FeatureVersion.V2) {
            pruneLineage(batch, partitionId, start != null);
        }
        reassignments.reviewReassignment(batch, partitionId);
        elections.reconcilePartition(batch, partitionId);
    }

    /** R4: after a forced election, a member that only reconnects must copy the leader's compacted range, and then join like any other replica. */
    private static List<BrokerIncarnation> invalidateMembersWithoutPrefix(
            MetadataImage image, PartitionId partitionId, PartitionState partition, List<BrokerIncarnation> isr) {
        if (!partition.isForcedElectionPending() || image.getFeatureVersion() < FeatureVersion.V4) {
            return isr;
        }
        Topic topic = RequestException.requireStoredTopic(image, partitionId.topicId());
        return topic.isInternal() || !topic.config().mayHaveCompactedRecords()
                ? isr
                : isr.stream()
                        .map(member -> member.equals(partition.leader()) ? member : member.markInvalid())
                        .toList();
    }

    /**
     * An absent replica that is forced to lead needs the lineage back to its own last epoch, to keep what was committed. The
     * controller does not know that epoch, so a lineage, like the replicas' histories, is pruned only while none is absent.
     */
    private void pruneLineage(WriteBatch batch, PartitionId partitionId, boolean hasNewEntry) {
        EpochLineage lineage = batch.getState().getLineage(partitionId);
        if (batch.getImage().areAllReplicasInSync(batch.getPartition(partitionId))
                && ((hasNewEntry && lineage.isPruningDue(lineageEpochCount))
                        || lineage.hasMoreUnpinnedEntriesThan(lineageEpochCount * 3 / 2))) {
            batch.addRecord(new ControllerRecord.PruneLineage(partitionId, lineageEpochCount));
        }
    }

    private record DeferredStart(BrokerIncarnation sender, PartitionProposal.StartEpoch proposal) {}
}
