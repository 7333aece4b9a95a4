package io.epochlog.raft;

import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.RaftModels;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.raft.common.RecoveredState;
import io.epochlog.raft.common.VoterId;
import io.epochlog.raft.peer.MessageConverter;
import io.epochlog.raft.peer.PeerLink;
import io.epochlog.raft.peer.PeerMessage;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.PacedTask;
import io.epochlog.runtime.network.Endpoint;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter from the moment it joins the quorum: a MicroRaft node, its executor and its transport, on the state thread.
 *
 * <p>Only a leader's requests are sent before the local writes are durable, and the leader counts its own copy of an
 * entry only once that is durable. This needs MicroRaft's implementation classes, so its version is pinned.
 */
final class JoinedVoter implements RaftNodeExecutor, Transport {
    private static final Logger LOG = LoggerFactory.getLogger(JoinedVoter.class);

    /** Stretches MicroRaft's retransmission timeout to 10 to 20 heartbeats: only a reconnect loses messages. */
    private static final int RETRANSMISSION_MULTIPLIER = 10;

    private final VoterContext context;
    private final RollbackDetector rollbackDetector;
    private final EventLoop loop;
    private final ScaledClock clock;
    private final MemberView members;
    private final QuorumGrowth growth;
    private final MessageConverter converter;
    private final StateMachineAdapter stateMachine;
    private final RaftNodeImpl node;
    private final ElectionPolicy elections;
    private final ProposalQueue proposals;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Set<Integer> joinedPeerIds = new HashSet<>();
    private final Set<Integer> divergedPeerIds = new HashSet<>();
    private final PacedTask proposalTask;
    private final Metrics.Counter ineligibleCounter;
    private boolean draining;
    private boolean suspended;
    private int divergenceTerm;
    private @Nullable String divergenceReason;

    JoinedVoter(VoterContext context, RecoveredState recovered, RollbackDetector rollbackDetector) {
        this.context = context;
        this.rollbackDetector = rollbackDetector;
        loop = context.runtime().loop();
        clock = new ScaledClock(loop, context.config().settings());
        members = new MemberView(context);
        converter = new MessageConverter(context.config().settings(), members, recovered.initialMembership());
        growth = new QuorumGrowth(context);
        proposals = new ProposalQueue(context.config().settings(), growth);
        proposalTask = new PacedTask(loop, 0, () -> runTask(() -> {}));
        ineligibleCounter = context.runtime()
                .metrics()
                .createCounter(
                        "raft_ineligible_ballots_total",
                        "Vote requests dropped because the candidate may lack committed entries");
        stateMachine = new StateMachineAdapter(
                context,
                rollbackDetector,
                this::getState,
                recovered.snapshot().position().index());
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(RaftModels.GROUP_ID)
                .setRestoredState(RaftModels.createRestoredState(
                        new VoterId(context.config().localId()),
                        members,
                        recovered,
                        context.store().getTerm()))
                .setConfig(createRaftConfig(
                        context.config().settings(), recovered.entries().size()))
                .setExecutor(this)
                .setTransport(this)
                .setStateMachine(stateMachine)
                .setStore(context.store())
                .setClock(clock)
                .setRandom(new Random(context.runtime().random().nextLong()))
                .build();
        context.store()
                .setCompactionListener(
                        index -> RingBufferShortcut.skipToIndex(getState().log(), index));
        elections = new ElectionPolicy(context, node, clock, this::runTask);
    }

    private static RaftConfig createRaftConfig(RaftSettings settings, int recoveredEntryCount) {
        // The pending limit sizes MicroRaft's fixed ring buffer, which must hold everything after a delayed snapshot.
        int ringBufferReserve =
                recoveredEntryCount + 8 * (settings.snapshotIntervalEntries() + ProposalQueue.MAX_UNCOMMITTED_ENTRIES);
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(settings.missedHeartbeatLimit())
                .setLeaderElectionTimeoutMillis(1_500)
                .setCommitCountToTakeSnapshot(settings.snapshotIntervalEntries())
                .setMaxPendingLogEntryCount(ringBufferReserve)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
                .build();
    }

    void startNode() {
        runTask(() -> awaitAcceptance(node.start()));
    }

    RaftState getState() {
        return node.state();
    }

    LogPosition getLastPosition() {
        return RaftModels.getPosition(getState().log().lastLogOrSnapshotEntry());
    }

    int getLeaderId() {
        return VoterId.toNodeId(getState().leader());
    }

    boolean isCaughtUp() {
        return stateMachine.isCaughtUp();
    }

    /** Returns the cause and the remedy if a follower acknowledged more than this voter's log in the current term, or null. */
    @Nullable
    String findDivergenceReason() {
        return divergenceTerm == getState().term() ? divergenceReason : null;
    }

    void appendEntry(ByteBuffer entry) {
        proposals.addEntry(stateMachine.getActiveTerm(), entry);
        proposalTask.requestRun();
    }

    void confirmLeadership(Runnable callback) {
        proposals.addConfirmation(stateMachine.getActiveTerm(), callback);
        proposalTask.requestRun();
    }

    void addVoters(Map<Integer, Endpoint> addedVoters) {
        growth.requestGrowth(stateMachine.getActiveTerm(), addedVoters);
        proposalTask.requestRun();
    }

    /** Runs later, because no callback of the listener may run inside its call. */
    void transferLeadership(int successorId) {
        loop.execute(() -> runTask(() -> elections.transferLeadership(successorId)));
    }

    /** Leaves the quorum as a restart would, but keeps the applied state, which is committed. */
    void suspendVoting() {
        suspended = true;
        stateMachine.resetCatchUp(Integer.MAX_VALUE);
        runTask(() -> node.toFollower(getState().term()));
    }

    /** Joins again after R13's two rounds, without a vote in the current term. */
    void resumeVoting() {
        suspended = false;
        stateMachine.resetCatchUp(context.guard().getFenceTerm());
        if (getState().votedEndpoint() == null) {
            getState().grantVote(getState().term(), node.getLocalEndpoint());
        }
    }

    boolean isSuspended() {
        return suspended;
    }

    void raiseTerm(int term) {
        runTask(() -> elections.raiseTerm(term));
    }

    void handleTick() {
        clock.handleTick();
        elections.handleTick();
    }

    void handleStatus(int peerId, PeerMessage.Status status) {
        runTask(() -> elections.handleStatus(peerId, status));
        if (!status.joined()) {
            joinedPeerIds.remove(peerId);
        } else if (joinedPeerIds.add(peerId)) {
            retransmitRequest(peerId);
        }
    }

    void handleRefusal(int peerId) {
        runTask(() -> elections.handleLeaderLoss(peerId));
    }

    void retransmitRequest(int peerId) {
        runTask(() -> {
            FollowerState follower = findFollower(peerId);
            if (follower != null) {
                follower.resetRequestBackoff();
                node.sendAppendEntriesRequest(new VoterId(peerId));
            }
        });
    }

    void handleMessage(int peerId, PeerMessage message) {
        if (message instanceof PeerMessage.Handover handover) {
            elections.handleHandover(handover.successorId());
            return;
        }
        if (suspended
                || isStaleChunkRequest(message)
                || exceedsLeaderLog(peerId, message)
                || !isEligible(message)
                || !elections.admitInbound(peerId, message)) {
            return;
        }
        PeerMessage adjusted =
                message instanceof PeerMessage.AppendRejected rejected ? skipMissingEntries(peerId, rejected) : message;
        RaftMessage raftMessage = converter.toRaftMessage(new VoterId(peerId), adjusted);
        if (message instanceof PeerMessage.Ballot ballot && ballot.preVote()) {
            // R13: a majority persists the candidate's current term, so that a starting voter learns of it.
            raiseTerm(ballot.term() - 1);
        }
        runTask(() -> {
            rollbackDetector.recordInbound(message);
            node.handle(raftMessage);
        });
        // After a response that acknowledges nothing new, MicroRaft would hold new entries until its next heartbeat.
        FollowerState follower = findFollower(peerId);
        if (message instanceof PeerMessage.AppendAccepted
                && follower != null
                && follower.nextIndex() <= getState().log().lastLogOrSnapshotIndex()) {
            runTask(() -> node.sendAppendEntriesRequest(new VoterId(peerId)));
        }
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage raftMessage) {
        int peerId = VoterId.toNodeId(target);
        PeerLink link = context.getLink(peerId);
        PeerMessage message =
                converter.toPeerMessage(raftMessage, getState().log().lastLogOrSnapshotIndex());
        if (message instanceof PeerMessage.Append || message instanceof PeerMessage.SnapshotOffer) {
            link.sendMessage(message);
        } else if (message != null && !suspended && isEligible(message) && elections.admitOutbound(peerId, message)) {
            PeerMessage markedMessage = rollbackDetector.markOutbound(message);
            context.store().runWhenDurable(() -> {
                if (!elections.isSuppressedPreVote(markedMessage)) {
                    link.sendMessage(markedMessage);
                }
            });
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return context.getLink(VoterId.toNodeId(endpoint)).isResponsive();
    }

    /** Queues a task of MicroRaft, which is only ever called inside {@link #runTask}. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task instanceof FlushTask ? this::awaitLeaderSync : task);
    }

    @Override
    public void submit(Runnable task) {
        execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        long delayMs = clock.toRealMs(unit.toMillis(delay));
        if (task instanceof LeaderElectionTimeoutTask) {
            elections.startElectionTimer();
        } else {
            loop.scheduleMs(
                    task instanceof LeaderBackoffResetTask ? delayMs * RETRANSMISSION_MULTIPLIER : delayMs,
                    () -> runTask(task));
        }
    }

    /** Runs {@code task} and all that follows from it: MicroRaft's tasks, the listener's events and proposals. */
    private void runTask(Runnable task) {
        tasks.add(task);
        if (draining) {
            return;
        }
        draining = true;
        members.updateNode(node);
        do {
            while (!tasks.isEmpty()) {
                tasks.remove().run();
                members.updateNode(node);
            }
            stateMachine.deliverEvents();
            proposals
                    .submitNextProposal(
                            node, stateMachine.getActiveTerm(), stateMachine.isSnapshotDue(loop.getMonotonicMs()))
                    .ifPresent(this::awaitAcceptance);
        } while (!tasks.isEmpty());
        draining = false;
    }

    /** Stops the process if MicroRaft refuses a request: after a skipped entry, commits would not form a prefix. */
    private void awaitAcceptance(CompletableFuture<?> result) {
        tasks.add(() -> {
            if (result.isCompletedExceptionally()) {
                throw new IllegalStateException("MicroRaft refused a request", result.exceptionNow());
            }
        });
    }

    /** Replaces MicroRaft's flush task, which counts the leader's entries as durable as soon as the store returns. */
    private void awaitLeaderSync() {
        LeaderState leaderState = getState().leaderState();
        if (leaderState == null) {
            return;
        }
        leaderState.flushTaskSubmitted(false);
        long lastIndex = getState().log().lastLogOrSnapshotIndex();
        context.store()
                .runWhenDurable(() -> runTask(() -> {
                    if (leaderState.equals(getState().leaderState())) {
                        leaderState.flushedLogIndex(lastIndex);
                        node.tryAdvanceCommitIndex();
                    }
                }));
    }

    /** MicroRaft answers chunk requests in any role and term, even for a snapshot that it has lost since. */
    private boolean isStaleChunkRequest(PeerMessage message) {
        return message instanceof PeerMessage.ChunkRequest request
                && (getState().leaderState() == null
                        || request.term() != getState().term());
    }

    /**
     * A follower acknowledges its own commit index without comparing entries. That exceeds the leader's log only if a majority
     * was restored from older backups, and MicroRaft would count it for the leader's entries, and then crash.
     */
    private boolean exceedsLeaderLog(int peerId, PeerMessage message) {
        long lastIndex = getState().log().lastLogOrSnapshotIndex();
        if (!(message instanceof PeerMessage.AppendAccepted accepted)
                || getState().leaderState() == null
                || accepted.term() != getState().term()
                || accepted.lastIndex() <= lastIndex) {
            return false;
        }
        divergenceTerm = accepted.term();
        divergenceReason = "controller " + peerId + " has committed index=" + accepted.lastIndex()
                + ", but the leader's log ends at index=" + lastIndex
                + ", as after a restore from backups; stop all controllers and run 'epochlog cluster recover'";
        if (divergedPeerIds.add(peerId)) {
            LOG.error("Ignoring a follower: {}", divergenceReason);
        }
        return true;
    }

    private boolean isEligible(PeerMessage message) {
        if (message instanceof PeerMessage.Ballot ballot
                && !context.guard().isCandidateEligible(ballot.term(), ballot.lastPosition())) {
            ineligibleCounter.increment();
            return false;
        }
        return true;
    }

    /** MicroRaft steps back one index per rejection. This makes its next step land on the end of the follower's log. */
    private PeerMessage skipMissingEntries(int peerId, PeerMessage.AppendRejected rejected) {
        FollowerState follower = findFollower(peerId);
        long skippedIndex = rejected.lastIndex() + 2;
        if (follower == null
                || rejected.term() != getState().term()
                || rejected.rejectedIndex() != follower.nextIndex()
                || skippedIndex >= follower.nextIndex()
                || rejected.lastIndex() < follower.matchIndex()) {
            return rejected;
        }
        follower.nextIndex(skippedIndex);
        return new PeerMessage.AppendRejected(
                rejected.term(), skippedIndex, rejected.lastIndex(), rejected.sequences());
    }

    private @Nullable FollowerState findFollower(int peerId) {
        LeaderState leaderState = getState().leaderState();
        return leaderState == null ? null : leaderState.getFollowerState(new VoterId(peerId));
    }
}
