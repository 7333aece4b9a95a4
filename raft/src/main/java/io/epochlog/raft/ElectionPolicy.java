package io.epochlog.raft;

import io.epochlog.raft.common.RaftModels;
import io.epochlog.raft.common.VoterId;
import io.epochlog.raft.peer.PeerMessage;
import io.epochlog.raft.peer.PeerMessage.Ballot;
import io.epochlog.raft.peer.PeerMessage.BallotResult;
import io.epochlog.raft.peer.PeerMessage.Status;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Metrics;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * Decides when elections start, on the state thread. Heartbeats do not wait for the disk,
 * a leader known to be gone is replaced at once, and two voters rarely become candidates together.
 */
final class ElectionPolicy {
    private static final int HANDOVER_INTERVALS = 3;
    private static final int MAX_BACKOFF_EXPONENT = 2;
    private static final int MAX_TIMEOUT_EXTENSIONS = 16;
    private static final int MAX_CANDIDATE_SYNC_INTERVALS = 30;

    private final VoterContext context;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final ScaledClock clock;
    private final Executor executor;
    private final EventLoop loop;
    private final int intervalMs;
    private final Metrics.Counter electionCounter;
    private final PauseTracker pauses;
    private final Set<Integer> syncingPeerIds = new TreeSet<>();
    private int failedElectionCount;
    private long yieldDeadlineMs;
    private long peerSyncDeadlineMs;
    private int awaitedSyncCount;
    private boolean requesterHasPriority;

    ElectionPolicy(VoterContext context, RaftNodeImpl node, ScaledClock clock, Executor executor) {
        this.context = context;
        this.node = node;
        this.clock = clock;
        state = node.state();
        this.executor = executor;
        loop = context.runtime().loop();
        intervalMs = context.config().settings().heartbeatIntervalMs();
        pauses = new PauseTracker(context.config().settings());
        electionCounter =
                context.runtime().metrics().createCounter("raft_elections_total", "Candidacies of this voter");
    }

    void handleStatus(int peerId, Status status) {
        VoterId peer = new VoterId(peerId);
        if (status.syncing()) {
            syncingPeerIds.add(peerId);
        } else {
            syncingPeerIds.remove(peerId);
        }
        if (status.joined()) {
            pauses.recordStatus(peerId, loop.getMonotonicMs());
            raiseTerm(status.term());
        } else {
            pauses.removePeer(peerId);
        }
        boolean sameTerm = status.joined() && status.term() == state.term();
        if (state.role() == RaftRole.LEADER) {
            if (sameTerm && status.leaderId() == context.config().localId()) {
                state.leaderState().getFollowerState(peer).responseReceived(-1, clock.millis());
            }
        } else if (sameTerm && status.leaderId() == peerId) {
            followLeader(peer);
        } else if (sameTerm || !status.joined()) {
            handleLeaderLoss(peerId);
        }
    }

    /** Starts an election without waiting for the timeout, if {@code peerId} is the leader. */
    void handleLeaderLoss(int peerId) {
        if (VoterId.toNodeId(state.leader()) != peerId) {
            return;
        }
        node.leader(null);
        clock.skipLeaderTimeout();
        // Both followers notice at the same time. The delay lets each hear of the loss before the other's request.
        int rank = (int) context.memberships().getLatest().voterIds().stream()
                .filter(id -> id != peerId && id < context.config().localId())
                .count();
        loop.scheduleMs((1L + 4L * rank) * intervalMs / 20, () -> executor.execute(this::requestPreVotes));
    }

    void transferLeadership(int successorId) {
        if (state.role() != RaftRole.LEADER
                || !state.isVotingMember(new VoterId(successorId))
                || !context.links().hasStatus(successorId, Status::isCaughtUp)) {
            return;
        }
        for (int peerId : context.links().getPeerIds()) {
            if (context.getLink(peerId).getProtocolVersion() >= FeatureVersion.V2) {
                context.getLink(peerId).sendMessage(new PeerMessage.Handover(successorId));
            }
        }
        handleHandover(successorId);
        node.toFollower(state.term());
        clock.skipLeaderTimeout();
        context.links().broadcastStatus();
    }

    void handleHandover(int successorId) {
        yieldDeadlineMs = successorId == context.config().localId()
                ? 0
                : loop.getMonotonicMs() + (long) HANDOVER_INTERVALS * intervalMs;
    }

    /** Replaces MicroRaft's election timeout, which includes the time to sync and skips the pre-vote on a retry. */
    void startElectionTimer() {
        electionCounter.increment();
        int term = state.term();
        context.store().runWhenDurable(() -> scheduleElectionTimeout(term, MAX_TIMEOUT_EXTENSIONS));
    }

    void handleTick() {
        if (state.leader() != null) {
            failedElectionCount = 0;
        }
        if (state.role() == RaftRole.FOLLOWER
                && pauses.isSilenceTolerated(VoterId.toNodeId(state.leader()), loop.getMonotonicMs())) {
            node.leaderHeartbeatReceived();
        }
    }

    /** Returns whether MicroRaft may see {@code message}. */
    boolean admitInbound(int peerId, PeerMessage message) {
        if (message instanceof Ballot ballot) {
            int order = ballot.lastPosition()
                    .compareTo(RaftModels.getPosition(state.log().lastLogOrSnapshotEntry()));
            requesterHasPriority = state.preCandidateState() == null
                    || order > 0
                    || peerId < context.config().localId();
        }
        // MicroRaft would count a pre-vote for the previous term, whose sender has not persisted the current one (R13).
        return !(message instanceof BallotResult result
                && result.preVote()
                && (isYielding() || result.term() != state.term() + 1));
    }

    /** Returns whether {@code message} may be sent. After supporting a candidate, a voter does not compete with it. A learner never competes. */
    boolean admitOutbound(int peerId, PeerMessage message) {
        if (message instanceof BallotResult result
                && result.granted()
                && (requesterHasPriority || !result.preVote())
                && context.getLink(peerId).isResponsive()) {
            yieldDuringSync(_ -> yieldDeadlineMs = loop.getMonotonicMs() + intervalMs);
        }
        return !isSuppressedPreVote(message);
    }

    /** The result can change while {@code message} waits for a sync, during which this voter can support a candidate. */
    boolean isSuppressedPreVote(PeerMessage message) {
        return message instanceof Ballot ballot
                && ballot.preVote()
                && (isYielding() || !state.isVotingMember(state.localEndpoint()));
    }

    /**
     * Pre-vote rejections in MicroRaft do not propagate their term, which can prevent elections forever; statuses do.
     * A leader that a restarted voter deposes this way (R13) asks for a new term at once.
     */
    void raiseTerm(int term) {
        if (term <= state.term()) {
            return;
        }
        boolean wasLeader = state.role() == RaftRole.LEADER;
        node.toFollower(term);
        clock.skipLeaderTimeout();
        if (wasLeader) {
            requestPreVotes();
        } else {
            yieldDeadlineMs = Math.max(yieldDeadlineMs, loop.getMonotonicMs() + intervalMs / 2);
            // The candidate of this term sends its requests after its own sync, which can be slower than this voter's.
            yieldDuringSync(syncMs -> peerSyncDeadlineMs =
                    loop.getMonotonicMs() + Math.min(syncMs, (long) MAX_CANDIDATE_SYNC_INTERVALS * intervalMs));
        }
    }

    /** Extends the timeout while a peer is syncing, because its vote is sent only afterwards. */
    private void scheduleElectionTimeout(int term, int remainingExtensions) {
        long timeoutMs = (2L * intervalMs) << Math.min(failedElectionCount, MAX_BACKOFF_EXPONENT);
        Runnable expiration = () -> {
            if (state.role() != RaftRole.CANDIDATE || state.term() != term) {
                return;
            }
            if (remainingExtensions > 0 && isPeerSyncing()) {
                scheduleElectionTimeout(term, remainingExtensions - 1);
            } else {
                failedElectionCount++;
                node.toFollower(term);
                requestPreVotes();
            }
        };
        loop.scheduleMs(
                timeoutMs + context.runtime().random().nextLong(timeoutMs / 2), () -> executor.execute(expiration));
    }

    private void followLeader(VoterId leader) {
        if (state.role() != RaftRole.FOLLOWER) {
            node.toFollower(state.term());
        }
        if (state.leader() == null) {
            node.leader(leader);
        }
        node.leaderHeartbeatReceived();
    }

    private void requestPreVotes() {
        if (state.role() == RaftRole.FOLLOWER) {
            node.runPreVote();
        }
    }

    /** {@code onDurable} gets the milliseconds until the pending writes were durable. */
    private void yieldDuringSync(LongConsumer onDurable) {
        long startMs = loop.getMonotonicMs();
        awaitedSyncCount++;
        context.store().runWhenDurable(() -> {
            awaitedSyncCount--;
            onDurable.accept(loop.getMonotonicMs() - startMs);
        });
    }

    private boolean isYielding() {
        long nowMs = loop.getMonotonicMs();
        return awaitedSyncCount > 0 || nowMs < yieldDeadlineMs || (nowMs < peerSyncDeadlineMs && isPeerSyncing());
    }

    private boolean isPeerSyncing() {
        return syncingPeerIds.stream().anyMatch(id -> context.getLink(id).isResponsive());
    }
}
