package io.epochlog.raft;

import io.epochlog.raft.common.Membership;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Explains to the operator why a controller does not take part in a quorum. Confined to the state thread. */
final class WaitReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(WaitReporter.class);
    private static final long FIRST_REPORT_MS = 3_000;
    private static final long REPORT_INTERVAL_MS = 10_000;

    private final LocalVoter voter;
    private final VoterContext context;

    WaitReporter(LocalVoter voter) {
        this.voter = voter;
        context = voter.getContext();
        context.runtime().loop().scheduleMs(FIRST_REPORT_MS, this::logWarnings);
    }

    /** Returns the cause and the remedy if this controller leads a follower that is ahead, or knows no leader and waits for unresponsive controllers; otherwise null. */
    @Nullable
    String findWaitReason() {
        JoinedVoter joined = voter.findJoinedVoter();
        if (joined != null && joined.findDivergenceReason() != null) {
            return joined.findDivergenceReason();
        }
        if ((joined != null && (joined.isCaughtUp() || joined.getLeaderId() >= 0))
                || listUnresponsiveIds().isEmpty()
                || context.links().getPeerIds().stream()
                        .anyMatch(id -> context.links().hasStatus(id, status -> status.leaderId() == id))) {
            return null;
        }
        return describeWait();
    }

    private String describeWait() {
        List<Integer> unresponsiveIds = listUnresponsiveIds();
        String subject = "controller " + context.config().localId() + " has started and waits for ";
        if (unresponsiveIds.isEmpty()) {
            return subject + "the reports of controllers " + context.guard().listVotingPeerIds()
                    + ". Check that their disks complete writes and, in a new cluster, that all list the same controllers";
        }
        return subject + describeLinks(unresponsiveIds)
                + ", because a starting controller without a confirmed proof needs "
                + (context.guard().listVotingPeerIds().size() == Membership.LARGE_SIZE - 1
                        ? "three others with intact disks, or all four"
                        : "all others")
                + ". Start each missing controller, on an empty data directory if its machine is lost, or restart the waiting"
                + " controllers with controller.lost.voters="
                + unresponsiveIds.stream().map(String::valueOf).collect(Collectors.joining(","))
                + " if that is a minority";
    }

    private List<Integer> listUnresponsiveIds() {
        return context.guard().listVotingPeerIds().stream()
                .filter(id -> !context.links().hasStatus(id, _ -> true))
                .toList();
    }

    private String describeLinks(List<Integer> peerIds) {
        return peerIds.stream().map(id -> context.getLink(id).describeState()).collect(Collectors.joining(" and "));
    }

    private void logWarnings() {
        context.runtime().loop().scheduleMs(REPORT_INTERVAL_MS, this::logWarnings);
        JoinedVoter joined = voter.findJoinedVoter();
        if (joined == null) {
            LOGGER.warn("Not in the quorum: {}", describeWait());
        } else if (joined.getLeaderId() < 0) {
            LOGGER.warn(
                    "The controller quorum has no leader: lastPosition={}, caughtUp={}, unresponsive=[{}]",
                    joined.getLastPosition(),
                    joined.isCaughtUp(),
                    describeLinks(listUnresponsiveIds()));
        }
        ClusterIdGuard clusterIdGuard = voter.getClusterIdGuard();
        for (int peerId : context.links().getPeerIds()) {
            if (clusterIdGuard.isForeignPeer(peerId)) {
                LOGGER.warn(
                        "Ignoring voterId={}, whose data is not of clusterId={}",
                        peerId,
                        clusterIdGuard.getClusterId());
            }
            if (context.config().settings().lostVoterIds().contains(peerId)
                    && context.getLink(peerId).isResponsive()) {
                LOGGER.warn("voterId={} responds; remove it from controller.lost.voters", peerId);
            }
        }
    }
}
