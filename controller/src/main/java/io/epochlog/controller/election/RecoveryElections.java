package io.epochlog.controller.election;

import io.epochlog.controller.common.AbandonedDisks;
import io.epochlog.controller.common.ElectionKind;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.health.ExitEvidence;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.EpochLineage;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.runtime.FeatureVersion;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovery elections (R8) and forced elections (R9). Confined to the state thread.
 *
 * <p>Reports are not replicated. Brokers repeat them while the partition is leaderless, which supplies a new
 * active controller and repeats the decision. A report counts only for its epoch, and only while its incarnation is live.
 */
public final class RecoveryElections {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryElections.class);

    /** Clients ignore epochs below one that they have seen. Replicas need no margin, because of {@link AbandonedDisks}. */
    private static final int LOST_EPOCH_COUNT = 1 << 14;

    private final LeaderElections elections;
    private final LongSupplier wallClockMs;

    private final Map<PartitionId, Map<Integer, Report>> reports = new HashMap<>();
    private final Map<PartitionId, Map<Integer, IncompleteLog>> incompleteLogs = new HashMap<>();
    private final Set<PartitionId> ambiguousPartitionIds = new HashSet<>();
    private final Set<List<Integer>> loggedMovedBrokerIds = new HashSet<>();

    public RecoveryElections(LeaderElections elections, LongSupplier wallClockMs) {
        this.elections = elections;
        this.wallClockMs = wallClockMs;
    }

    /** Returns whether {@code proposal} only describes its sender's log for an election. */
    public static boolean isReport(MetadataImage image, PartitionProposal proposal) {
        if (proposal instanceof PartitionProposal.HandOver) {
            PartitionState partition = image.findPartition(proposal.partitionId());
            return partition != null && partition.leader() == null;
        }
        return proposal instanceof PartitionProposal.ReportPosition;
    }

    /** Records that the sender's offsets log lacks commits below the position that it reports next. */
    public void recordIncompleteLog(WriteBatch batch, BrokerIncarnation sender, PartitionProposal.HandOver proposal) {
        if (batch.getPartition(proposal.partitionId()).epoch() == proposal.epoch()
                && batch.getImage().isLive(sender)) {
            incompleteLogs
                    .computeIfAbsent(proposal.partitionId(), _ -> new TreeMap<>())
                    .put(sender.brokerId(), new IncompleteLog(sender, proposal.epoch()));
        }
    }

    public void handleReport(WriteBatch batch, BrokerIncarnation sender, PartitionProposal.ReportPosition proposal) {
        PartitionId partitionId = proposal.partitionId();
        PartitionState partition = batch.getPartition(partitionId);
        if (partition.leader() != null
                || partition.epoch() != proposal.epoch()
                || !partition.replicas().contains(sender.brokerId())
                || !batch.getImage().isLive(sender)) {
            return;
        }
        Map<Integer, Report> reportsByBroker = reports.computeIfAbsent(partitionId, _ -> new TreeMap<>());

        boolean incomplete = incompleteLogs
                .getOrDefault(partitionId, Map.of())
                .containsValue(new IncompleteLog(sender, proposal.epoch()));
        reportsByBroker.put(
                sender.brokerId(),
                new Report(
                        sender,
                        proposal.epoch(),
                        proposal.position(),
                        proposal.logLost(),
                        incomplete,
                        proposal.continuous(),
                        proposal.copyingPrefix() && !hasWholePrefix(partition, sender, proposal.logLost())));

        List<Report> validReports = listValidReports(batch.getImage(), partitionId, partition);
        if (UnconfirmedBrokers.listAwaitedReplicas(batch.getState(), partitionId)
                        .isEmpty()
                && (isDecidable(batch.getState(), partitionId, partition, validReports)
                        || isDecidableAfterRecovery(batch.getState(), partition, validReports))) {
            List<Integer> movedIds = ExitEvidence.listMovedMemberIds(batch.getState(), partition);
            if (!movedIds.isEmpty()) {
                logMovedMembers(partitionId, movedIds);
                return;
            }
            if (validReports.stream()
                    .anyMatch(report -> mayFollowLostForcedElection(
                            partition, batch.getState().getLineage(partitionId), report, validReports))) {
                logAmbiguousReports(partitionId, validReports);
                return;
            }
            List<Report> candidates = validReports.stream()
                    .filter(report ->
                            !report.incomplete() || isEvidence(batch.getState(), partitionId, partition, report))
                    .toList();
            List<Report> wholeCandidates = excludePrefixCopies(batch, partitionId, candidates);
            if (wholeCandidates.isEmpty()) {
                logLostPrefixSource(partitionId, partition);
                return;
            }
            completeElection(
                    batch,
                    partitionId,
                    selectHighest(batch, partition, wholeCandidates),
                    selectKind(batch.getState(), partitionId, partition, validReports));
        }
    }

    private void logMovedMembers(PartitionId partitionId, List<Integer> brokerIds) {
        if (loggedMovedBrokerIds.add(brokerIds)) {
            LOG.error(
                    "Electing no leader for partition={} and others of brokerIds={}: those brokers have restarted on other hosts, and their earlier processes may still acknowledge writes; make sure that they are stopped, and run 'epochlog broker declare-stopped'",
                    partitionId,
                    brokerIds);
        }
    }

    private void logAmbiguousReports(PartitionId partitionId, List<Report> validReports) {
        if (ambiguousPartitionIds.add(partitionId)) {
            LOG.error(
                    "Electing no leader for partition={}: one log has an epoch that the recovered metadata lacks, and two others are longer, so each may lack acknowledged records; run 'epochlog partition force-election', then 'epochlog quarantine restore'; reports={}",
                    partitionId,
                    validReports);
        }
    }

    private void logLostPrefixSource(PartitionId partitionId, PartitionState partition) {
        if (ambiguousPartitionIds.add(partitionId)) {
            LOG.error(
                    "Electing no leader for partition={}: after a forced election, its replicas have copied only a part of the compacted range of the first broker in isr={}, so a key can return to an older value; start that broker with its disk, or run 'epochlog partition force-election', then 'epochlog quarantine restore'",
                    partitionId,
                    partition.isr());
        }
    }

    /** Returns whether {@code report} counts toward a recovery election, which therefore must not elect a lower position. */
    private static boolean isEvidence(
            ControllerState state, PartitionId partitionId, PartitionState partition, Report report) {
        return Credibility.isCredible(
                        state, partitionId, partition, report.sender().brokerId())
                || (partition.hasRecoveredMember() && !report.logLost());
    }

    /**
     * R16: an election that is forced while one broker runs is lost with that broker's image. Its log then has the highest epoch but
     * lacks committed records, and would lead without an offset gap. A clean election yields the same reports if its follower was
     * restored from a backup, and that log then has the only copy of committed records. Only a forced election is safe in both cases.
     * A committed record is in two logs, so two must share records past its end. Tails of single logs are usual after clean elections.
     */
    private static boolean mayFollowLostForcedElection(
            PartitionState partition, EpochLineage lineage, Report report, List<Report> validReports) {
        LogPosition position = report.position();
        if (!isEpochLost(partition, position.epoch())) {
            return false;
        }
        List<LogPosition> olderEnds = validReports.stream()
                .filter(other -> !other.logLost() && other.position().epoch() < position.epoch())
                .map(Report::position)
                .sorted()
                .toList();
        return olderEnds.size() == partition.getCombinedReplicas().size() - 1
                && IntStream.range(1, olderEnds.size())
                        .anyMatch(index -> olderEnds.subList(0, index).stream()
                                .anyMatch(lowerEnd -> lineage.findMaxCommonOffset(lowerEnd, olderEnds.get(index))
                                        > position.offset()));
    }

    /** R16: returns whether {@code epoch} began after the image to which {@code partition} was recovered or rolled back. */
    private static boolean isEpochLost(PartitionState partition, int epoch) {
        LineageEntry lastStart = partition.lastStart();
        return partition.hasOutdatedMember()
                && epoch > Math.max(partition.lastForcedEpoch(), lastStart == null ? -1 : lastStart.epoch());
    }

    /** R8: a proven member with a whole compacted range has reported, or every replica has reported or is declared lost and one report is credible. */
    private static boolean isDecidable(
            ControllerState state, PartitionId partitionId, PartitionState partition, List<Report> validReports) {
        return hasProvenReport(
                        state,
                        partitionId,
                        partition,
                        validReports.stream()
                                .filter(report -> !report.copyingPrefix())
                                .toList())
                || (listMissingReplicas(state, partition, validReports).isEmpty()
                        && validReports.stream()
                                .anyMatch(report -> Credibility.isCredible(
                                        state,
                                        partitionId,
                                        partition,
                                        report.sender().brokerId())));
    }

    private static boolean hasProvenReport(
            ControllerState state, PartitionId partitionId, PartitionState partition, List<Report> validReports) {
        return validReports.stream()
                .anyMatch(report -> Credibility.isProven(
                        state, partitionId, partition, report.sender().brokerId()));
    }

    /** Only the mark of a recovery election tells a leader that it does not lead by a forced election that never started (R9). */
    private static ElectionKind selectKind(
            ControllerState state, PartitionId partitionId, PartitionState partition, List<Report> validReports) {
        LineageEntry lastStart = partition.lastStart();
        return lastStart != null
                        && lastStart.epoch() >= partition.lastForcedEpoch()
                        && hasProvenReport(state, partitionId, partition, validReports)
                ? ElectionKind.PROVEN
                : ElectionKind.RECOVERY;
    }

    /**
     * R16: the true ISR is unknown, but it had two members, so one of them is among any intact logs of all replicas but
     * one. That member has stopped following the old leader, which therefore commits nothing more. The
     * recovered state has no WAL positions, so a disk that was restored from a backup passes as intact. Only the other
     * replicas can contradict it, so each must report or be declared lost.
     */
    private static boolean isDecidableAfterRecovery(
            ControllerState state, PartitionState partition, List<Report> validReports) {
        return partition.hasRecoveredMember()
                && state.getImage().getHistory().isGenerationStable()
                && listMissingReplicas(state, partition, validReports).isEmpty()
                && validReports.stream().filter(report -> !report.logLost()).count()
                        >= partition.getCombinedReplicas().size() - 1;
    }

    /**
     * R4: a valid member is the forced leader or has completed its copy, also if a restart has lost its base epoch. Of an unknown ISR, that
     * is certain only for the last leader, which is first.
     */
    private static boolean hasWholePrefix(PartitionState partition, BrokerIncarnation sender, boolean logLost) {
        return !logLost
                && (partition.isIsrUnknown()
                        ? partition.isr().stream().limit(1).anyMatch(member -> member.brokerId() == sender.brokerId())
                        : partition.hasValidMember(sender.brokerId()));
    }

    /**
     * R4: once a replica copies a forced leader's compacted range, returns only the reports with that whole range, which may be none. The
     * copying replica is no valid member, so its longer log is irrelevant beside a credible one of a known ISR.
     */
    private static List<Report> excludePrefixCopies(
            WriteBatch batch, PartitionId partitionId, List<Report> candidates) {
        if (candidates.stream().noneMatch(Report::copyingPrefix)) {
            return candidates;
        }
        PartitionState partition = batch.getPartition(partitionId);
        List<Report> wholeReports = listWholeReports(partition, candidates);
        if (!partition.isIsrUnknown()
                && wholeReports.stream()
                        .anyMatch(report -> Credibility.isCredible(
                                batch.getState(),
                                partitionId,
                                partition,
                                report.sender().brokerId()))) {
            return wholeReports;
        }
        LogPosition highest =
                Collections.max(candidates.stream().map(Report::position).toList());
        return wholeReports.stream()
                .filter(report -> report.position().equals(highest))
                .toList();
    }

    private static List<Report> listWholeReports(PartitionState partition, List<Report> candidates) {
        return candidates.stream()
                .filter(report -> !report.copyingPrefix()
                        && (report.position().epoch() >= partition.lastForcedEpoch()
                                || hasWholePrefix(partition, report.sender(), report.logLost())))
                .toList();
    }

    /** R8: the highest position wins, credible or not, because it includes everything that a lower one has committed. */
    private BrokerIncarnation selectHighest(WriteBatch batch, PartitionState partition, List<Report> validReports) {
        LogPosition highest =
                Collections.max(validReports.stream().map(Report::position).toList());
        List<Report> highestReports = validReports.stream()
                .filter(report -> report.position().equals(highest))
                .toList();
        List<Report> wholeReports = highestReports.stream()
                .filter(report -> hasWholePrefix(partition, report.sender(), report.logLost()))
                .toList();
        // R4: a log without the last forced epoch does not report that it still copies an earlier forced leader's
        // range.
        if (highest.epoch() < partition.lastForcedEpoch() && !partition.isIsrUnknown() && !wholeReports.isEmpty()) {
            highestReports = wholeReports;
        }
        // S19: after a recovery, only a continuous log can lead without the bucket.
        boolean prefersContinuous =
                partition.hasRecoveredMember() && highestReports.stream().anyMatch(Report::continuous);
        return elections.selectLeader(
                batch,
                partition.replicas(),
                partition::getShardIndex,
                highestReports.stream()
                        .filter(report -> report.continuous() || !prefersContinuous)
                        .map(Report::sender)
                        .toList());
    }

    /** R9: the only election that may lose committed records. */
    public void forceElection(WriteBatch batch, ControllerRequest.ForceElection request) {
        if (request.ignoresUploads() && batch.getImage().getFeatureVersion() < FeatureVersion.V5) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST,
                    "--ignore-uploads needs feature version 5; run 'epochlog cluster finalize-upgrade'");
        }
        PartitionState previous = RequestException.requirePartition(batch.getImage(), request.partitionId());
        electForcedLeader(batch, request);
        if (request.ignoresUploads()) {
            // With a leader, only that leader can be forced. The gap of an earlier forced election keeps its meaning.
            boolean keepsRestoredLog = RestoreGaps.hasRestoredLeader(batch.getImage(), previous);
            batch.putPartition(
                    request.partitionId(),
                    PartitionTransitions.ignoreUploads(batch.getPartition(request.partitionId()), keepsRestoredLog));
        }
    }

    private void electForcedLeader(WriteBatch batch, ControllerRequest.ForceElection request) {
        PartitionId partitionId = request.partitionId();
        PartitionState partition = RequestException.requirePartition(batch.getImage(), partitionId);
        if (RollbackGuard.isUnconfirmed(batch.getState(), partition)) {
            throw new RequestException(
                    ControllerError.TIMED_OUT,
                    "the ISR members have not confirmed the restarted controllers yet; retry");
        }
        BrokerIncarnation currentLeader = partition.leader();
        if (currentLeader != null
                && request.brokerId() == currentLeader.brokerId()
                && RequestException.requireStoredTopic(batch.getImage(), partitionId.topicId())
                        .mayAwaitBucket(partitionId.index())) {
            // S19: its election has already established that it may lead.
            batch.addCommitCallback(() -> LOG.warn(
                    "Forced {} to choose between its log and the bucket: {}; committed records may be lost",
                    currentLeader,
                    request));
            elections.electLeader(batch, partitionId, currentLeader, ElectionKind.FORCED);
            return;
        }
        if (currentLeader != null) {
            boolean mayBeBlocked = mayBeBlockedByDamage(batch.getImage(), partition);
            if (!mayBeBlocked || request.brokerId() != currentLeader.brokerId()) {
                throw new RequestException(
                        ControllerError.ELECTION_NOT_NEEDED,
                        "the partition is led by broker " + currentLeader
                                + (mayBeBlocked
                                        ? "; if a damaged batch keeps its followers out of sync, name that broker"
                                        : ""));
            }
        }
        List<Integer> awaitedIds = UnconfirmedBrokers.listAwaitedReplicas(batch.getState(), partitionId);
        if (!awaitedIds.isEmpty()) {
            throw new RequestException(
                    ControllerError.NO_ELIGIBLE_LEADER,
                    "brokers " + awaitedIds
                            + " have not confirmed the metadata since all controllers restarted; start them, or run 'epochlog broker declare-lost', and retry");
        }
        List<BrokerIncarnation> liveReplicas = LeaderElections.listLiveReplicas(batch.getImage(), partition);
        List<Report> validReports = listValidReports(batch.getImage(), partitionId, partition);
        requireAllReportsIfIsrIsUnknown(batch.getState(), partition, validReports);
        boolean requiresNoInSyncReplica =
                request.brokerId() == ControllerRequest.ForceElection.HIGHEST_WITHOUT_IN_SYNC_REPLICA;
        if (requiresNoInSyncReplica
                && (validReports.isEmpty()
                        || !excludePrefixCopies(batch, partitionId, validReports)
                                .isEmpty())) {
            requireNoCredibleReplica(batch.getState(), partitionId, partition, liveReplicas);
        }
        BrokerIncarnation leader;
        if (request.brokerId() != -1 && !requiresNoInSyncReplica) {
            leader = RequestException.requireBroker(batch.getImage(), request.brokerId())
                    .identity();
            if (!liveReplicas.contains(leader)) {
                throw new RequestException(
                        ControllerError.NO_ELIGIBLE_LEADER,
                        "brokerId=" + request.brokerId() + " is not among the live replicas " + liveReplicas);
            }
            if (!isOffsetsLog(batch.getImage(), partitionId)) {
                requireLostEpoch(partition, leader, validReports);
            }
        } else if (liveReplicas.isEmpty()) {
            throw new RequestException(
                    ControllerError.NO_ELIGIBLE_LEADER, "none of replicas=" + partition.replicas() + " is live");
        } else if (validReports.size() < liveReplicas.size()) {
            throw new RequestException(
                    ControllerError.NO_ELIGIBLE_LEADER,
                    "only " + validReports.size() + " of the live replicas " + liveReplicas
                            + " have reported a position; retry, or name a broker");
        } else {
            List<Report> candidates = listForcedCandidates(batch, partitionId, validReports);
            List<Report> wholeCandidates = excludePrefixCopies(batch, partitionId, candidates);
            if (wholeCandidates.isEmpty()) {
                // The longer tail of a partial copy goes to quarantine, whereas the records that it lacks would not.
                wholeCandidates = listWholeReports(partition, candidates).stream()
                        .filter(report -> !report.logLost())
                        .toList();
            }
            leader = selectHighest(batch, partition, wholeCandidates.isEmpty() ? candidates : wholeCandidates);
        }
        batch.addCommitCallback(() -> LOG.warn(
                "Forced the election of {} on partition={} with reports={}; committed records may be lost",
                leader,
                partitionId,
                validReports));
        completeElection(batch, partitionId, leader, ElectionKind.FORCED);
    }

    /** R8: such a partition waits only for an operator's declaration, after which its election loses nothing. */
    private static void requireNoCredibleReplica(
            ControllerState state,
            PartitionId partitionId,
            PartitionState partition,
            List<BrokerIncarnation> liveReplicas) {
        List<Integer> credibleIds = liveReplicas.stream()
                .map(BrokerIncarnation::brokerId)
                .filter(brokerId -> Credibility.isCredible(state, partitionId, partition, brokerId))
                .toList();
        if (!credibleIds.isEmpty()) {
            throw new RequestException(
                    ControllerError.NO_ELIGIBLE_LEADER,
                    "brokerIds=" + credibleIds
                            + " have in-sync replicas, so no unclean election is needed; start the other replicas, or run the 'epochlog broker declare-lost' or 'declare-stopped' that 'epochlog cluster health' names");
        }
    }

    /** R16: a silent replica can hold the only evidence of the last epoch, at whose offsets the leader has other records. */
    private static void requireAllReportsIfIsrIsUnknown(
            ControllerState state, PartitionState partition, List<Report> validReports) {
        List<Integer> missingIds = listMissingReplicas(state, partition, validReports);
        if (partition.isIsrUnknown() && !missingIds.isEmpty()) {
            throw new RequestException(
                    ControllerError.NO_ELIGIBLE_LEADER,
                    "brokers " + missingIds
                            + " have not reported their logs, and may hold an epoch that the metadata has lost; start them, or run 'epochlog broker declare-lost', and retry");
        }
    }

    /**
     * R16: a forced leader truncates its log to the lineage. If both lack an epoch, the leader keeps its uncommitted records at
     * offsets where that epoch committed others.
     */
    private static void requireLostEpoch(
            PartitionState partition, BrokerIncarnation leader, List<Report> validReports) {
        int highestEpoch = validReports.stream()
                .mapToInt(report -> report.position().epoch())
                .max()
                .orElse(-1);
        List<Integer> brokerIds = validReports.stream()
                .filter(report -> report.position().epoch() == highestEpoch)
                .map(report -> report.sender().brokerId())
                .toList();
        if (isEpochLost(partition, highestEpoch) && !brokerIds.contains(leader.brokerId())) {
            throw new RequestException(
                    ControllerError.NO_ELIGIBLE_LEADER,
                    "brokerId=" + leader.brokerId() + " and the recovered metadata lack epoch=" + highestEpoch
                            + ", so that broker could serve other records at acknowledged offsets; elect one of brokerIds="
                            + brokerIds);
        }
    }

    private static boolean isOffsetsLog(MetadataImage image, PartitionId partitionId) {
        Topic topic = image.findTopic(partitionId.topicId());
        return topic != null && topic.isInternal();
    }

    /**
     * A stale offsets log returns groups to earlier commits, whereas an incomplete or empty one has no commit for some. Such a log
     * is a candidate only if every replica has reported one. A credible log has every committed record, so it is complete.
     */
    private static List<Report> listForcedCandidates(
            WriteBatch batch, PartitionId partitionId, List<Report> validReports) {
        PartitionState partition = batch.getPartition(partitionId);
        boolean isOffsetsLog = isOffsetsLog(batch.getImage(), partitionId);
        if (validReports.stream()
                .noneMatch(report -> report.incomplete()
                        || (isOffsetsLog
                                && report.logLost()
                                && report.position().offset() == 0))) {
            return validReports;
        }
        List<Report> completeReports = validReports.stream()
                .filter(report -> report.position().offset() > 0)
                .filter(report -> !report.incomplete()
                        || Credibility.isCredible(
                                batch.getState(),
                                partitionId,
                                partition,
                                report.sender().brokerId()))
                .toList();
        if (!completeReports.isEmpty()) {
            return completeReports;
        }
        if (validReports.size() < partition.replicas().size()) {
            throw new RequestException(
                    ControllerError.NO_ELIGIBLE_LEADER,
                    "each live replica, brokerIds="
                            + validReports.stream()
                                    .map(report -> report.sender().brokerId())
                                    .toList()
                            + ", has not finished copying the groups' commits; start another of replicas="
                            + partition.replicas() + " and retry, or name a broker");
        }
        return validReports;
    }

    /** R14: no follower gets past a batch without an intact copy, and only a forced leader may discard one that can be committed. */
    private static boolean mayBeBlockedByDamage(MetadataImage image, PartitionState partition) {
        return partition.isEpochStarted()
                && partition.lastForcedEpoch() < partition.epoch()
                && partition.isr().stream().filter(image::isLive).count() == 1
                && LeaderElections.listLiveReplicas(image, partition).size() > 1;
    }

    public ControllerReply.RecoveryStatus describeElection(WriteBatch batch, PartitionId partitionId) {
        PartitionState partition = batch.getPartition(partitionId);
        List<Report> validReports = listValidReports(batch.getImage(), partitionId, partition);
        Map<Integer, LogPosition> positions = new TreeMap<>();
        validReports.forEach(report -> positions.put(report.sender().brokerId(), report.position()));
        return new ControllerReply.RecoveryStatus(
                partitionId,
                positions,
                partition.replicas().stream()
                        .filter(brokerId -> Credibility.isCredible(batch.getState(), partitionId, partition, brokerId))
                        .toList(),
                listMissingReplicas(batch.getState(), partition, validReports),
                partition.replicas().stream()
                        .filter(brokerId -> Credibility.isProven(batch.getState(), partitionId, partition, brokerId))
                        .toList());
    }

    /** Frees the reports of partitions that were deleted or had a clean election. */
    public void pruneReports(ControllerState state) {
        Set<PartitionId> leaderless = state.getPartitionIndex().leaderless();
        incompleteLogs.keySet().retainAll(leaderless);
        ambiguousPartitionIds.retainAll(leaderless);
        if (leaderless.isEmpty()) {
            loggedMovedBrokerIds.clear();
        }
        if (reports.size() > leaderless.size()) {
            reports.keySet().removeIf(partitionId -> !leaderless.contains(partitionId));
        }
    }

    private void completeElection(
            WriteBatch batch, PartitionId partitionId, BrokerIncarnation leader, ElectionKind kind) {
        List<Report> validReports = listValidReports(batch.getImage(), partitionId, batch.getPartition(partitionId));
        long continuousCount = validReports.stream().filter(Report::continuous).count();
        skipLostEpochs(batch, partitionId);
        RestoreGaps.addGapIfRequired(
                batch,
                partitionId,
                continuousCount,
                validReports.stream().map(Report::position).toList(),
                wallClockMs.getAsLong());
        reports.remove(partitionId);
        elections.electLeader(batch, partitionId, leader, kind);
    }

    /**
     * R16: a rollback begins no generation, so the next epoch must exceed those that only the replicas still have. After a recovery, those can
     * be from a raise (S19) that no image had yet.
     */
    private void skipLostEpochs(WriteBatch batch, PartitionId partitionId) {
        PartitionState partition = batch.getPartition(partitionId);
        if (!partition.isIsrUnknown()) {
            return;
        }
        boolean isRolledBack = partition.isr().stream().allMatch(BrokerIncarnation::invalid);
        List<Report> validReports = listValidReports(batch.getImage(), partitionId, partition);
        int epoch = Math.addExact(
                validReports.stream()
                        .mapToInt(report -> report.position().epoch())
                        .reduce(partition.epoch(), Math::max),
                isRolledBack && validReports.size() < partition.replicas().size() ? LOST_EPOCH_COUNT : 0);
        if (epoch > partition.epoch()) {
            batch.putPartition(
                    partitionId,
                    PartitionTransitions.beginEpoch(
                            partition,
                            epoch,
                            null,
                            partition.isr(),
                            ElectionKind.FENCE,
                            batch.getImage().getFeatureVersion()));
        }
    }

    private List<Report> listValidReports(MetadataImage image, PartitionId partitionId, PartitionState partition) {
        return reports.getOrDefault(partitionId, Map.of()).values().stream()
                .filter(report -> report.epoch() == partition.epoch() && image.isLive(report.sender()))
                .toList();
    }

    private static List<Integer> listMissingReplicas(
            ControllerState state, PartitionState partition, List<Report> validReports) {
        return partition.replicas().stream()
                .filter(brokerId -> !state.getEvidence(brokerId).declaredLost()
                        && validReports.stream()
                                .noneMatch(report -> report.sender().brokerId() == brokerId))
                .toList();
    }

    private record Report(
            BrokerIncarnation sender,
            int epoch,
            LogPosition position,
            boolean logLost,
            boolean incomplete,
            boolean continuous,
            boolean copyingPrefix) {}

    private record IncompleteLog(BrokerIncarnation sender, int epoch) {}
}
