package io.epochlog.raft;

import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link MetadataLog} on MicroRaft, confined to the state thread. A voter reads its disk, waits for its peers' reports
 * (R13), and then joins the quorum. Its files are in the directory {@code raft}.
 */
public final class RaftMetadataLog implements MetadataLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftMetadataLog.class);
    private static final long FIRST_WAIT_REPORT_MS = 3_000;
    private static final long WAIT_REPORT_INTERVAL_MS = 10_000;

    private final VoterContext context;
    private final ClusterIdGuard clusterIdGuard;
    private final Set<Integer> joinedPeerIds = new TreeSet<>();
    private @Nullable RecoveredState recovered;
    private @Nullable JoinedVoter voter;

    private RaftMetadataLog(NodeRuntime runtime, QuorumConfig config, Listener listener) {
        clusterIdGuard = new ClusterIdGuard(config);
        context = new VoterContext(
                runtime, config, listener, new AsyncStore(runtime, config), new CatchUpGuard(config), new TreeMap<>());
    }

    /**
     * Starts a voter and returns at once. Call on the state thread. The listener first receives the stored snapshot, if
     * any, and then the entries after it.
     *
     * @param voters the peer endpoints of all controllers, one or three, including this one
     */
    public static RaftMetadataLog start(
            NodeRuntime runtime, Map<Integer, Endpoint> voters, RaftSettings settings, Listener listener) {
        RaftMetadataLog log = new RaftMetadataLog(
                runtime, new QuorumConfig(runtime.nodeId(), new TreeMap<>(voters), settings), listener);
        log.registerGauges(runtime.metrics());
        log.context.store().recoverState(log::connectToPeers);
        return log;
    }

    /** Copies {@code entry}, whose size must not exceed {@link RaftSettings#MAX_ENTRY_BYTES}. */
    @Override
    public void appendEntry(ByteBuffer entry) {
        if (entry.remaining() > RaftSettings.MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "entryBytes=" + entry.remaining() + " exceeds maxEntryBytes=" + RaftSettings.MAX_ENTRY_BYTES);
        }
        if (voter != null) {
            voter.appendEntry(RaftModels.copyBuffer(entry));
        }
    }

    @Override
    public void confirmLeadership(Runnable callback) {
        if (voter != null) {
            voter.confirmLeadership(callback);
        }
    }

    @Override
    public int getLeaderId() {
        return voter == null ? -1 : VoterId.toNodeId(voter.getState().leader());
    }

    @Override
    public boolean isCaughtUp() {
        return voter != null && voter.isCaughtUp();
    }

    @Override
    public List<Integer> listFailedPeerIds() {
        return context.config().getPeerIds().stream()
                .filter(peerId -> !joinedPeerIds.contains(peerId)
                        || !context.getLink(peerId).isResponsive())
                .toList();
    }

    @Override
    public List<Integer> listPeerIdsWithoutVersion(int protocolVersion) {
        List<Integer> failedIds = listFailedPeerIds();
        return context.config().getPeerIds().stream()
                .filter(peerId ->
                        failedIds.contains(peerId) || context.getLink(peerId).getProtocolVersion() < protocolVersion)
                .toList();
    }

    private void registerGauges(Metrics metrics) {
        metrics.registerGauge(
                "raft_term",
                "Current term",
                () -> voter == null ? 0 : voter.getState().term());
        metrics.registerGauge(
                "raft_commit_index",
                "Last committed index",
                () -> voter == null ? 0 : voter.getState().commitIndex());
        metrics.registerGauge(
                "raft_failed_peers",
                "Other voters that are silent or have not joined",
                () -> listFailedPeerIds().size());
        metrics.registerGauge("raft_leader_id", "Node ID of the presumed leader, or -1", this::getLeaderId);
        metrics.registerGauge("raft_caught_up", "1 once caught up since the start", () -> isCaughtUp() ? 1 : 0);
    }

    private void connectToPeers(RecoveredState state) {
        NodeRuntime runtime = context.runtime();
        recovered = state;
        clusterIdGuard.setClusterId(state.clusterId());
        runtime.metrics()
                .createCounter("raft_damaged_starts_total", "Starts that found a damaged log or snapshot")
                .add(state.damaged() ? 1 : 0);
        long incarnation = runtime.random().nextLong(1, Long.MAX_VALUE);
        for (int peerId : context.config().getPeerIds()) {
            context.links()
                    .put(peerId, new PeerLink(runtime, context.config(), peerId, incarnation, new LinkListener()));
        }
        runtime.network().listen(PeerService.RAFT, this::acceptConnection);
        runtime.loop().repeatEveryMs(context.config().settings().heartbeatIntervalMs(), this::handleTick);
        runtime.loop().scheduleMs(FIRST_WAIT_REPORT_MS, this::logWaitReason);
        handleTick();
        joinQuorumIfReported();
    }

    private PeerListener acceptConnection(PeerConnection connection) {
        PeerLink link = context.links().get(connection.getRemoteNodeId());
        if (link != null) {
            return link.acceptConnection(connection);
        }
        return new PeerListener() {
            @Override
            public void handleMessage(ByteBuffer message) {
                throw new MalformedDataException("nodeId=" + connection.getRemoteNodeId() + " is not in peerIds="
                        + context.links().keySet());
            }

            @Override
            public void handleClose(CloseReason reason) {}
        };
    }

    /** A log without a stored ID passes as any cluster's, so the ID is stored as soon as it is applied. */
    private void storeClusterIdIfNew() {
        UUID committedId = context.listener().getClusterId();
        if (committedId != null && clusterIdGuard.getClusterId() == null) {
            clusterIdGuard.setClusterId(committedId);
            context.store().persistClusterId(committedId);
        }
    }

    private void handleTick() {
        storeClusterIdIfNew();
        if (voter != null) {
            voter.handleTick();
        }
        context.links().values().forEach(PeerLink::handleTick);
    }

    private void joinQuorumIfReported() {
        if (recovered == null || !context.guard().getAwaitedPeerIds().isEmpty()) {
            return;
        }
        int fenceTerm = context.guard().computeFenceTerm(recovered.term());
        LOGGER.info(
                "Joining the controller quorum in term={} with lastPosition={}; candidates need {}",
                fenceTerm,
                recovered.getLastPosition(),
                context.guard().getRequiredPosition());
        context.store().persistTerm(fenceTerm);
        voter = new JoinedVoter(context, recovered, fenceTerm);
        recovered = null;
        context.links().values().forEach(PeerLink::sendStatus);
        voter.startNode();
    }

    private void logWaitReason() {
        context.runtime().loop().scheduleMs(WAIT_REPORT_INTERVAL_MS, this::logWaitReason);
        if (voter == null) {
            LOGGER.warn(
                    "A starting controller needs a report from every other controller; waiting for {}. If one is"
                            + " permanently dead, start an empty node with its ID or name it in controller.lost.voters",
                    context.guard().getAwaitedPeerIds().stream()
                            .map(id -> context.getLink(id).describeState())
                            .toList());
        } else if (getLeaderId() < 0) {
            LOGGER.warn(
                    "The controller quorum has no leader: lastPosition={}, candidates need {}, unresponsive={}",
                    voter.getLastPosition(),
                    context.guard().getRequiredPosition(),
                    context.links().values().stream()
                            .filter(link -> !link.isResponsive())
                            .map(PeerLink::describeState)
                            .toList());
        }
        for (int peerId : context.config().getPeerIds()) {
            if (clusterIdGuard.isForeignPeer(peerId)) {
                LOGGER.warn(
                        "Ignoring voterId={}, whose data is not of clusterId={}",
                        peerId,
                        clusterIdGuard.getClusterId());
            }
        }
        for (int lostId : context.config().settings().lostVoterIds()) {
            if (lostId != context.config().localId() && context.getLink(lostId).isResponsive()) {
                LOGGER.warn("voterId={} responds; remove it from controller.lost.voters", lostId);
            }
        }
    }

    private final class LinkListener implements PeerLink.Listener {
        @Override
        public PeerMessage.Status createStatus() {
            if (voter != null) {
                return new PeerMessage.Status(
                        true,
                        voter.getState().term(),
                        voter.getLastPosition(),
                        getLeaderId(),
                        context.store().hasPendingWrites(),
                        clusterIdGuard.getClusterId());
            }
            RecoveredState state = Objects.requireNonNull(recovered);
            return new PeerMessage.Status(
                    false, state.term(), state.getLastPosition(), -1, false, clusterIdGuard.getClusterId());
        }

        @Override
        public void handleStatus(int peerId, PeerMessage.Status status) {
            clusterIdGuard.recordReport(peerId, status.clusterId());
            joinedPeerIds.remove(peerId);
            if (clusterIdGuard.isForeignPeer(peerId)) {
                return;
            }
            if (status.joined()) {
                joinedPeerIds.add(peerId);
            }
            context.guard().recordReport(peerId, status);
            joinQuorumIfReported();
            if (voter != null) {
                voter.handleStatus(peerId, status);
            }
        }

        @Override
        public void handleMessage(int peerId, PeerMessage message) {
            if (voter != null && !clusterIdGuard.isForeignPeer(peerId)) {
                voter.handleMessage(peerId, message);
                storeClusterIdIfNew();
            }
        }

        @Override
        public void handleReconnect(int peerId) {
            if (voter != null) {
                voter.retransmitRequest(peerId);
            }
        }

        @Override
        public void handleRefusal(int peerId) {
            if (voter != null) {
                voter.handleRefusal(peerId);
            }
        }
    }
}
