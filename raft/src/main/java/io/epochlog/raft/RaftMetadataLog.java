package io.epochlog.raft;

import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.raft.common.RaftModels;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.raft.peer.PeerMessage;
import io.epochlog.raft.store.AsyncStore;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * {@link MetadataLog} on MicroRaft, confined to the state thread. A voter reads its disk, waits for its peers' reports
 * (R13), and then joins the quorum. Its files are in the directory {@code raft}.
 */
public final class RaftMetadataLog implements MetadataLog {
    private final QuorumConfig config;
    /** Both are null until the disk has been read. */
    private @Nullable LocalVoter voter;

    private @Nullable WaitReporter waitReporter;

    private RaftMetadataLog(QuorumConfig config) {
        this.config = config;
    }

    /**
     * Starts a voter and returns at once. Call on the state thread. The listener first receives the stored snapshot, if
     * any, and then the entries after it.
     *
     * @param voters the peer endpoints of one, three or five controllers, including this one. They are the voters of a
     *     new cluster; later the log names the voters
     */
    public static RaftMetadataLog start(
            NodeRuntime runtime, Map<Integer, Endpoint> voters, RaftSettings settings, Listener listener) {
        QuorumConfig config = new QuorumConfig(runtime.nodeId(), new TreeMap<>(voters), settings);
        RaftMetadataLog log = new RaftMetadataLog(config);
        log.registerGauges(runtime.metrics());
        AsyncStore store = new AsyncStore(runtime, config);
        store.recoverState(state -> {
            runtime.metrics()
                    .createCounter("raft_damaged_starts_total", "Starts that found a damaged log or snapshot")
                    .add(state.damaged() ? 1 : 0);
            LocalVoter started = new LocalVoter(runtime, config, listener, store, state);
            log.voter = started;
            log.waitReporter = new WaitReporter(started);
            started.connectToPeers();
        });
        return log;
    }

    /** Copies {@code entry}, whose size must not exceed {@link RaftSettings#MAX_ENTRY_BYTES}. */
    @Override
    public void appendEntry(ByteBuffer entry) {
        if (entry.remaining() > RaftSettings.MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "entryBytes=" + entry.remaining() + " exceeds maxEntryBytes=" + RaftSettings.MAX_ENTRY_BYTES);
        }
        findJoinedVoter().ifPresent(joined -> joined.appendEntry(RaftModels.copyBuffer(entry)));
    }

    @Override
    public void confirmLeadership(Runnable callback) {
        findJoinedVoter().ifPresent(joined -> joined.confirmLeadership(callback));
    }

    @Override
    public void addVoters(Map<Integer, Endpoint> addedVoters) {
        findJoinedVoter().ifPresent(joined -> joined.addVoters(addedVoters));
    }

    @Override
    public void transferLeadership(int peerId) {
        findJoinedVoter().ifPresent(joined -> joined.transferLeadership(peerId));
    }

    @Override
    public int getLeaderId() {
        return findJoinedVoter().map(JoinedVoter::getLeaderId).orElse(-1);
    }

    @Override
    public boolean isCaughtUp() {
        return findJoinedVoter().map(JoinedVoter::isCaughtUp).orElse(false) && !isBlockedOnDisk(config.localId());
    }

    @Override
    public boolean isPossiblyRestored() {
        return voter != null && voter.getContext().store().isPossiblyRestored();
    }

    @Override
    public void clearRestore() {
        if (voter != null) {
            voter.getContext().store().clearRestore();
        }
    }

    @Override
    public @Nullable String findWaitReason() {
        return waitReporter == null ? null : waitReporter.findWaitReason();
    }

    @Override
    public List<Integer> listVoterIds() {
        return voter == null
                ? config.getVoterIds()
                : voter.getContext().memberships().getAtIndex(getCommitIndex()).voterIds();
    }

    @Override
    public Map<Integer, Endpoint> getControllerEndpoints() {
        if (voter == null) {
            return config.endpoints();
        }
        VoterContext context = voter.getContext();
        Map<Integer, Endpoint> endpoints = new TreeMap<>();
        for (int nodeId : voter.listMemberIds()) {
            endpoints.put(
                    nodeId,
                    nodeId == config.localId()
                            ? config.getEndpoint(nodeId)
                            : context.getLink(nodeId).getAdvertisedEndpoint());
        }
        return endpoints;
    }

    @Override
    public List<Integer> listFailedPeerIds() {
        return listVoterIds().stream()
                .filter(id -> isBlockedOnDisk(id) || (id != config.localId() && !isJoinedPeer(id, 0)))
                .toList();
    }

    @Override
    public List<Integer> listPeerIdsOnOriginalFiles() {
        return listVoterIds().stream()
                .filter(id -> id != config.localId()
                        && voter != null
                        && voter.getContext().links().hasStatus(id, PeerMessage.Status::isCaughtUpOnOriginalFiles))
                .toList();
    }

    @Override
    public List<Integer> listPeerIdsWithoutVersion(int protocolVersion) {
        return listVoterIds().stream()
                .filter(id -> id != config.localId() && !isJoinedPeer(id, protocolVersion))
                .toList();
    }

    private boolean isBlockedOnDisk(int voterId) {
        return voter != null
                && (voterId == config.localId()
                        ? voter.getContext().store().isWriteHung()
                        : voter.getContext().links().hasStatus(voterId, PeerMessage.Status::isBlockedOnDisk));
    }

    private boolean isJoinedPeer(int peerId, int minProtocolVersion) {
        return voter != null
                && voter.getContext().links().hasStatus(peerId, PeerMessage.Status::joined)
                && voter.getContext().getLink(peerId).getProtocolVersion() >= minProtocolVersion;
    }

    private Optional<JoinedVoter> findJoinedVoter() {
        return Optional.ofNullable(voter == null ? null : voter.findJoinedVoter());
    }

    private long getCommitIndex() {
        return findJoinedVoter().map(joined -> joined.getState().commitIndex()).orElse(0L);
    }

    private void registerGauges(Metrics metrics) {
        metrics.registerGauge(
                "raft_term",
                "Current term",
                () -> findJoinedVoter().map(joined -> joined.getState().term()).orElse(0));
        metrics.registerGauge("raft_commit_index", "Last committed index", this::getCommitIndex);
        metrics.registerGauge(
                "raft_failed_peers",
                "Voters that are silent, have not joined or have a hung disk",
                () -> listFailedPeerIds().size());
        metrics.registerGauge("raft_leader_id", "Node ID of the presumed leader, or -1", this::getLeaderId);
        metrics.registerGauge(
                "raft_caught_up",
                "1 once caught up since the start, unless the disk is hung",
                () -> isCaughtUp() ? 1 : 0);
    }
}
