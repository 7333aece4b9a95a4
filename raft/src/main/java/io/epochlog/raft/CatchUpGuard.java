package io.epochlog.raft;

import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.ProofVersions;
import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.raft.common.RunIds;
import io.epochlog.raft.peer.PeerMessage.CatchUpState;
import io.epochlog.raft.peer.PeerMessage.Status;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * R13: keeps a controller whose disk may be empty, old or damaged from contradicting what it did before its start.
 * Confined to the state thread.
 *
 * <p>Every vote or acknowledgement that mattered was part of a majority. A <em>sufficient</em> set of reports includes
 * another member of each such majority that still has its disk. The first sufficient set gives the terms, from which the
 * fence term follows. The second gives the log positions, from peers that have persisted the fence term: they complete no
 * majority of an earlier term afterwards.
 *
 * <p>A disk that matches its proof files has lost nothing, unless the controller has run on another host since. Such a run is known
 * to a sufficient set, so a majority that knows none <em>confirms</em> the proof. That majority then replaces both sets.
 */
final class CatchUpGuard {
    /** Of the four peers, three include one of any two others. */
    private static final int MIN_CREDIBLE_REPORT_COUNT = 3;

    private static final int NO_FENCE = 0;

    private final QuorumConfig config;
    private final RunHistory runs;
    private final Supplier<Status> localStatusSource;
    /** The latest report of each peer in the current round. */
    private final Map<Integer, Report> reports = new TreeMap<>();

    private int fenceTerm = NO_FENCE;
    private boolean confirmedByMajority;

    CatchUpGuard(QuorumConfig config, RunHistory runs, Supplier<Status> localStatusSource) {
        this.config = config;
        this.runs = runs;
        this.localStatusSource = localStatusSource;
    }

    void recordReport(int peerId, Status status) {
        if (isFenced(status)) {
            reports.put(peerId, createReport(peerId, status));
        }
        confirmedByMajority = confirmedByMajority || hasConfirmingMajority();
    }

    boolean isProofConfirmed() {
        return confirmedByMajority && runs.hasMatchingProof();
    }

    void restartRounds() {
        fenceTerm = NO_FENCE;
        confirmedByMajority = false;
        reports.clear();
    }

    boolean hasFenceTerm() {
        return fenceTerm != NO_FENCE;
    }

    /** Returns 0 during the first round. */
    int getFenceTerm() {
        return fenceTerm;
    }

    boolean isRoundComplete() {
        return isProofConfirmed() || hasSufficientReports(this::isCurrent);
    }

    /**
     * Ends the first round. Every candidacy follows a pre-vote, for which a majority persisted the term before it, so the
     * result is at least every term in which this controller can have voted.
     */
    int selectFenceTerm(int localTerm) {
        fenceTerm = 1 + reports.values().stream().mapToInt(Report::term).reduce(localTerm, Math::max);
        reports.clear();
        return fenceTerm;
    }

    /** Returns whether this controller may support a candidate for {@code term}, itself included. */
    boolean isCandidateEligible(int term, LogPosition lastPosition) {
        Predicate<Report> isCovered = report -> !lastPosition.isBehind(report.position());
        if (OfflineLog.isOfLaterGeneration(term, lastPosition.term())) {
            // R16: a recovered log is on one disk only, so a majority of the other logs could replace it.
            Set<Integer> controllerIds = listNamedVoterIds(createLocalReport());
            controllerIds.addAll(config.getVoterIds());
            if (!hasReportsOfAll(controllerIds, isCovered)) {
                return false;
            }
        }
        return localStatusSource.get().isCaughtUp() || isProofConfirmed() || hasSufficientReports(isCovered);
    }

    /**
     * R16: returns whether a log at {@code lastPosition} that this controller supports is proven to hold every entry that
     * committed with this controller's help. R13 only assumes that, since it trusts disks that may be old.
     */
    boolean isSupportProven(LogPosition lastPosition) {
        Report localReport = createLocalReport();
        List<Integer> peerIds = listVotingPeerIds();
        ProofVersions versions = localStatusSource.get().getProofVersions();
        long provenCount = peerIds.stream()
                .filter(peerId -> {
                    Report report = reports.get(peerId);
                    return report != null
                            && report.proven()
                            && report.proofVersion() >= versions.getVersion(peerId)
                            && !lastPosition.isBehind(report.position());
                })
                .count();
        return localReport.proven() || 2 * provenCount > peerIds.size() + 1;
    }

    /** Returns the other voters that the local log or a report names. Without any, they are the configured ones. */
    List<Integer> listVotingPeerIds() {
        Set<Integer> voterIds = listNamedVoterIds(createLocalReport());
        return voterIds.isEmpty()
                ? config.getPeerIds()
                : voterIds.stream().filter(id -> id != config.localId()).toList();
    }

    /** A flagged disk may have lost the IDs of the runs that it acknowledged. */
    private boolean hasConfirmingMajority() {
        Report localReport = createLocalReport();
        List<Integer> voterIds = localReport.voterIds();
        long peerCount = reports.values().stream()
                .filter(report -> voterIds.contains(report.nodeId())
                        && report.runIds() != null
                        && isCurrent(report)
                        && !report.diskFlagged()
                        && report.membershipDurable()
                        && report.voterIds().equals(voterIds))
                .count();
        return voterIds.contains(config.localId())
                && 2 * (peerCount + 1) > listNamedVoterIds(localReport).size();
    }

    /** A peer below protocol version 4 has no run IDs. No proof is confirmed in a cluster that admits it. */
    private boolean isCurrent(Report report) {
        return report.runIds() == null || runs.isReportCurrent(report.nodeId(), report.runIds());
    }

    private boolean hasSufficientReports(Predicate<Report> isCounted) {
        Report localReport = createLocalReport();
        Set<Integer> voterIds = listNamedVoterIds(localReport);
        if (voterIds.isEmpty()) {
            // A new cluster. Different configurations could form two disjoint majorities.
            return hasReportsOfAll(
                    config.getVoterIds(),
                    isCounted.and(report -> report.voterIds().equals(config.getVoterIds())));
        }
        return hasReportsOfAll(voterIds, isCounted)
                || countCredibleReports(isCounted, localReport.diskFlagged()) >= MIN_CREDIBLE_REPORT_COUNT;
    }

    private boolean hasReportsOfAll(Collection<Integer> voterIds, Predicate<Report> isCounted) {
        return voterIds.stream().filter(id -> id != config.localId()).allMatch(id -> {
            Report report = reports.get(id);
            return report == null ? config.settings().lostVoterIds().contains(id) : isCounted.test(report);
        });
    }

    /**
     * A peer that has not caught up may have an undetectably old disk. It counts only if the local disk is not lost too,
     * because those two and the absent controller can have been a majority.
     */
    private int countCredibleReports(Predicate<Report> isCounted, boolean localDiskFlagged) {
        int credibleCount = 0;
        for (Report report : reports.values()) {
            if (isCounted.test(report)
                    && report.holdsFiveVoters()
                    && (report.caughtUp() || (!localDiskFlagged && !report.diskFlagged()))) {
                credibleCount++;
            }
        }
        return credibleCount;
    }

    /** The local log alone may predate a growth of the quorum. */
    private Set<Integer> listNamedVoterIds(Report localReport) {
        return Stream.concat(Stream.of(localReport), reports.values().stream())
                .filter(report -> !report.logEmpty())
                .flatMap(report -> report.voterIds().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /**
     * A peer of protocol version 1 persists no fence term. It occurs only among three voters, which all report, and after
     * its report it accepts no message from an earlier local process.
     */
    private boolean isFenced(Status status) {
        return status.catchUpState() == null || status.catchUpState().durableTerm() >= fenceTerm;
    }

    private Report createLocalReport() {
        return createReport(config.localId(), localStatusSource.get());
    }

    private Report createReport(int nodeId, Status status) {
        CatchUpState state = status.catchUpState();
        // PeerLink admits a peer of protocol version 1 only if its voters are the local ones.
        List<Integer> voterIds = Objects.requireNonNull(
                        state != null ? state : localStatusSource.get().catchUpState())
                .membership()
                .voterIds();
        boolean logEmpty = voterIds.contains(nodeId) && status.lastPosition().equals(LogPosition.EMPTY);
        return new Report(
                nodeId,
                status.term(),
                status.lastPosition(),
                voterIds,
                logEmpty,
                !logEmpty && state != null && state.membershipDurable(),
                status.isCaughtUp(),
                state == null || state.diskFlagged(),
                state != null && state.proven(),
                status.getProofVersions().getVersion(nodeId),
                status.findRunIds());
    }

    /** If {@code logEmpty}, then {@code voterIds} come from the sender's configuration. */
    record Report(
            int nodeId,
            int term,
            LogPosition position,
            List<Integer> voterIds,
            boolean logEmpty,
            boolean membershipDurable,
            boolean caughtUp,
            boolean diskFlagged,
            boolean proven,
            int proofVersion,
            @Nullable RunIds runIds) {
        boolean holdsFiveVoters() {
            return membershipDurable && voterIds.size() == Membership.LARGE_SIZE;
        }
    }
}
