package io.epochlog.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * R13: keeps a voter whose disk may be empty, old or damaged from contradicting what it did before its start. Confined
 * to the state thread.
 *
 * <p>Every vote and acknowledgement of an earlier process answered a peer's request, so some peer's term and log are at
 * least as high as anything that this voter has forgotten.
 */
final class CatchUpGuard {
    private final QuorumConfig config;
    private final Map<Integer, LogPosition> lowestReportedPositions = new TreeMap<>();
    private int highestReportedTerm;

    CatchUpGuard(QuorumConfig config) {
        this.config = config;
    }

    /**
     * Records a peer's report. Its first report bounds what this voter can have acknowledged. A lower one later shows
     * that the difference was never committed, and that waiting for it could last forever.
     */
    void recordReport(int peerId, PeerMessage.Status status) {
        highestReportedTerm = Math.max(highestReportedTerm, status.term());
        lowestReportedPositions.merge(
                peerId, status.lastPosition(), (previous, current) -> current.isBehind(previous) ? current : previous);
    }

    /** R13, step 1: returns the peers whose reports are needed before this voter joins. */
    List<Integer> getAwaitedPeerIds() {
        return config.getPeerIds().stream()
                .filter(id -> !lowestReportedPositions.containsKey(id))
                .filter(id -> !config.settings().lostVoterIds().contains(id))
                .toList();
    }

    /**
     * R13, step 2: returns the term in which this voter joins without a vote. It is above every term in which the voter
     * can have voted, and it deposes a leader that remembers the voter's earlier acknowledgements.
     */
    int computeFenceTerm(int storedTerm) {
        return Math.max(storedTerm, highestReportedTerm) + 1;
    }

    /** R13, step 3: returns whether this voter may support a candidate, itself included, whose log ends there. */
    boolean isCandidateEligible(LogPosition lastPosition) {
        return !lastPosition.isBehind(getRequiredPosition());
    }

    LogPosition getRequiredPosition() {
        return lowestReportedPositions.values().stream()
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.EMPTY);
    }
}
