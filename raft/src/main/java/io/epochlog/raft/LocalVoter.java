package io.epochlog.raft;

import io.epochlog.raft.common.FileRecord;
import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.ProofVersions;
import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.raft.common.RecoveredState;
import io.epochlog.raft.common.RunIds;
import io.epochlog.raft.peer.PeerLink;
import io.epochlog.raft.peer.PeerLinks;
import io.epochlog.raft.peer.PeerMessage;
import io.epochlog.raft.peer.PeerMessage.CatchUpState;
import io.epochlog.raft.peer.PeerMessage.Status;
import io.epochlog.raft.store.AsyncStore;
import io.epochlog.raft.store.MembershipHistory;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller from the moment it has read its disk: it exchanges statuses with its peers, and joins the quorum once
 * {@link CatchUpGuard} allows it. Confined to the state thread.
 */
final class LocalVoter implements PeerLink.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalVoter.class);

    private final VoterContext context;
    private final ClusterIdGuard clusterIdGuard;
    private final RunHistory runs;
    /** Exactly one of {@code recovered} and {@code joined} is set. */
    private @Nullable RecoveredState recovered;

    private @Nullable JoinedVoter joined;
    /** Whether the disk lacks the record that this controller has caught up on it. */
    private boolean diskFlagged;

    private int featureVersion;

    LocalVoter(
            NodeRuntime runtime,
            QuorumConfig config,
            MetadataLog.Listener listener,
            AsyncStore store,
            RecoveredState state) {
        recovered = state;
        diskFlagged = state.flagged();
        featureVersion = state.featureVersion();
        clusterIdGuard = new ClusterIdGuard(config);
        clusterIdGuard.setClusterId(state.clusterId());
        runs = new RunHistory(config.localId(), store, runtime.random(), this::broadcastStatus);
        context = new VoterContext(
                runtime,
                config,
                listener,
                store,
                new CatchUpGuard(config, runs, this::createStatus),
                new MembershipHistory(state, store),
                new PeerLinks(runtime, config, this));
        store.setEntryListener(this::handleAppendedEntry);
        context.links().addLinks(context.memberships().getLatest().endpoints());
    }

    void connectToPeers() {
        NodeRuntime runtime = context.runtime();
        runs.beginRun();
        runtime.network().listen(PeerService.RAFT, context.links()::acceptConnection);
        runtime.loop().repeatEveryMs(context.config().settings().heartbeatIntervalMs(), this::handleTick);
        handleTick();
        advanceStart();
    }

    VoterContext getContext() {
        return context;
    }

    ClusterIdGuard getClusterIdGuard() {
        return clusterIdGuard;
    }

    @Nullable
    JoinedVoter findJoinedVoter() {
        return joined;
    }

    @Override
    public List<Integer> listMemberIds() {
        return context.memberships().getLatest().listMemberIds();
    }

    @Override
    public int getFeatureVersion() {
        return featureVersion;
    }

    @Override
    public Status createStatus() {
        Membership membership = context.memberships().getLatest();
        LogPosition lastPosition =
                joined == null ? Objects.requireNonNull(recovered).getLastPosition() : joined.getLastPosition();
        return new Status(
                isInQuorum(),
                context.store().getTerm(),
                // A learner cannot become a candidate, so nobody may wait for a candidate with its log.
                membership.isVoter(context.config().localId()) ? lastPosition : LogPosition.EMPTY,
                joined == null ? -1 : joined.getLeaderId(),
                joined != null && context.store().hasPendingWrites(),
                clusterIdGuard.getClusterId(),
                new CatchUpState(
                        context.guard().getFenceTerm(),
                        context.store().getDurableTerm(),
                        joined != null
                                && joined.isCaughtUp()
                                && !context.store().isWriteHung(),
                        diskFlagged,
                        membership,
                        context.memberships().isLatestDurable(),
                        context.store().isProven(),
                        context.store().getProofVersions(),
                        runs.getDurableRunIds(),
                        context.store().isPossiblyRestored()));
    }

    @Override
    public void handleStatus(int peerId, Status status) {
        clusterIdGuard.recordReport(peerId, status.clusterId());
        if (clusterIdGuard.isForeignPeer(peerId)) {
            context.links().removeStatus(peerId);
            return;
        }
        Status previousStatus = context.links().putStatus(peerId, status);
        if (status.catchUpState() != null) {
            context.links().addLinks(status.catchUpState().membership().endpoints());
        }
        mergeProofVersions(status.getProofVersions());
        runs.mergeRunIds(Objects.requireNonNullElse(status.findRunIds(), RunIds.EMPTY), isInQuorum());
        raiseTerm(status.getFenceTerm());
        if (status.getFenceTerm() > (previousStatus == null ? 0 : previousStatus.getFenceTerm())) {
            context.store().runWhenDurable(context.getLink(peerId)::sendStatus);
        }
        context.guard().recordReport(peerId, status);
        advanceStart();
        if (joined != null) {
            joined.handleStatus(peerId, status);
        }
    }

    @Override
    public void handleMessage(int peerId, PeerMessage message) {
        if (clusterIdGuard.isForeignPeer(peerId)) {
            return;
        }
        if (message instanceof PeerMessage.Rejoin) {
            rejoinQuorum();
        } else if (joined != null) {
            joined.handleMessage(peerId, message);
            persistAppliedState();
        }
    }

    @Override
    public void handleReconnect(int peerId) {
        if (joined != null) {
            joined.retransmitRequest(peerId);
        }
    }

    @Override
    public void handleRefusal(int peerId) {
        if (joined != null) {
            joined.handleRefusal(peerId);
        }
    }

    /** R16: a peer that knows a higher version of the local proof has seen this voter run on another host since the file was written. */
    private void mergeProofVersions(ProofVersions peerVersions) {
        AsyncStore store = context.store();
        int localId = context.config().localId();
        ProofVersions versions = store.getProofVersions().mergeVersions(peerVersions);
        if (versions.getVersion(localId) > store.getProofVersions().getVersion(localId)) {
            versions = versions.incrementVersion(localId);
            if (joined == null || !joined.isCaughtUp()) {
                store.setProven(false);
            }
        }
        store.setProofVersions(versions);
    }

    private void broadcastStatus() {
        context.links().broadcastStatus();
    }

    private boolean isInQuorum() {
        return joined != null && !joined.isSuspended();
    }

    /** Votes that wait for a write belong to the present incarnation, so a later request of the peer is awaited then. */
    private void rejoinQuorum() {
        if (context.store().hasPendingWrites()) {
            return;
        }
        LOGGER.warn(
                "Another process has run as nodeId={}; catching up again",
                context.config().localId());
        context.guard().restartRounds();
        context.store().setProven(false);
        runs.invalidateProof();
        runs.beginRun();
        if (joined != null) {
            joined.suspendVoting();
        }
        context.links().changeIncarnation();
    }

    private void handleTick() {
        persistAppliedState();
        if (joined != null) {
            joined.handleTick();
        }
        context.links().handleTick();
    }

    private void persistAppliedState() {
        // A log without a stored ID passes as any cluster's, so the ID is stored as soon as it is applied.
        UUID committedId = context.listener().getClusterId();
        if (committedId != null && clusterIdGuard.getClusterId() == null) {
            clusterIdGuard.setClusterId(committedId);
            context.store().persistRecord(new FileRecord.ClusterId(committedId));
        }
        raiseFeatureVersion(context.listener().getFeatureVersion());
        if (joined == null || !joined.isCaughtUp()) {
            return;
        }
        boolean persistsRuns = context.listener().getFeatureVersion() >= FeatureVersion.V4;
        // Only five voters and the confirmation of a proof consult the flag, and feature version 1 lacks the record.
        if (diskFlagged && (persistsRuns || context.memberships().getLatest().isLarge())) {
            diskFlagged = false;
            context.store().persistRecord(new FileRecord.CaughtUp());
        }
        if (persistsRuns) {
            runs.recordCatchUp();
        }
    }

    /** An earlier release must not start on this log, because it could commit an entry that it cannot decode. */
    private void handleAppendedEntry(FileRecord.Entry entry) {
        context.memberships().recordEntry(entry);
        if (entry.payload() != null && !RollbackDetector.isMarker(entry.payload())) {
            raiseFeatureVersion(context.listener().readFormatVersion(entry.payload()));
        }
    }

    private void raiseFeatureVersion(int version) {
        if (version > featureVersion) {
            featureVersion = version;
            context.store().persistRecord(new FileRecord.Version(version));
        }
    }

    private void raiseTerm(int term) {
        if (term <= context.store().getTerm()) {
            return;
        }
        if (joined == null) {
            context.store().persistTerm(term);
        } else {
            joined.raiseTerm(term);
        }
    }

    /** R13: the first round of reports selects the fence term, and the second lets this controller join. */
    private void advanceStart() {
        CatchUpGuard guard = context.guard();
        if (!guard.hasFenceTerm() && guard.isRoundComplete()) {
            if (!context.store().isProven()) {
                // The peers persist the new version with the fence term.
                context.store()
                        .setProofVersions(context.store()
                                .getProofVersions()
                                .incrementVersion(context.config().localId()));
            }
            raiseTerm(guard.selectFenceTerm(context.store().getTerm()));
            context.links().broadcastStatus();
        }
        if (isInQuorum() || !guard.hasFenceTerm() || !guard.isRoundComplete()) {
            return;
        }
        if (joined != null) {
            joined.resumeVoting();
            return;
        }
        LOGGER.info(
                "Joining the controller quorum with fenceTerm={}, lastPosition={} and voterIds={}; proofConfirmed={}",
                guard.getFenceTerm(),
                Objects.requireNonNull(recovered).getLastPosition(),
                context.memberships().getLatest().voterIds(),
                guard.isProofConfirmed());
        joined = new JoinedVoter(context, recovered, new RollbackDetector(context.guard(), this::getFeatureVersion));
        recovered = null;
        context.links().broadcastStatus();
        joined.startNode();
    }
}
