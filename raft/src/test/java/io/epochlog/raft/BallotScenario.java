package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.ProofVersions;
import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.raft.common.RecoveredState;
import io.epochlog.raft.peer.PeerLink;
import io.epochlog.raft.peer.PeerMessage;
import io.epochlog.raft.peer.PeerMessage.Ballot;
import io.epochlog.raft.peer.PeerMessage.BallotResult;
import io.epochlog.raft.peer.PeerMessage.Status;
import io.epochlog.raft.store.LogFile;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Voter 1 starts on an empty disk between scripted peers, whose statuses do not reveal their terms as real ones do. */
final class BallotScenario implements PeerLink.Listener {
    private static final int REPORTED_TERM = 7;
    private static final int FENCE_TERM = REPORTED_TERM + 1;
    private static final LogPosition POSITION = new LogPosition(REPORTED_TERM, 10);

    private final TestQuorum quorum;
    private final SortedMap<Integer, Endpoint> endpoints = new TreeMap<>();
    private final List<PeerLink> links = new ArrayList<>();
    private final List<BallotResult> results = new ArrayList<>();
    private int peerTerm = REPORTED_TERM;

    BallotScenario(long seed) {
        quorum = new TestQuorum(seed, 5);
        quorum.listNodeIds().forEach(id -> endpoints.put(id, new Endpoint("controller-" + id, 9093)));
        for (int peerId = 2; peerId <= 4; peerId++) {
            NodeRuntime runtime = quorum.getNode(peerId).start();
            PeerLink link = new PeerLink(
                    runtime,
                    new QuorumConfig(peerId, endpoints, RaftSettings.DEFAULTS),
                    1,
                    endpoints.get(1),
                    peerId,
                    this);
            runtime.network().listen(PeerService.RAFT, link::acceptConnection);
            runtime.loop().repeatEveryMs(100, link::handleTick);
            links.add(link);
        }
        quorum.startVoter(1);
        quorum.getSimulation().runUntil(() -> quorum.getTerm(1) == FENCE_TERM, 2_000);
    }

    /** The absent voter 5 can have the earlier process's vote in the fence term. */
    void requestVoteInFenceTerm() {
        assertThat(requestVote(false, FENCE_TERM)).as("vote in the fence term").isFalse();
        assertThat(requestVote(false, FENCE_TERM + 1)).isTrue();
    }

    void requestPreVoteFromLaterTerm() throws IOException {
        assertThat(requestVote(true, FENCE_TERM + 5)).isTrue();
        quorum.getNode(1).losePower();
        RecoveredState state = new LogFile(
                        quorum.getNode(1).getDisk(), new QuorumConfig(1, endpoints, RaftSettings.DEFAULTS))
                .recoverState();
        assertThat(state.term()).as("durable term after a pre-vote").isEqualTo(FENCE_TERM + 4);
    }

    @Override
    public List<Integer> listMemberIds() {
        return quorum.listNodeIds();
    }

    @Override
    public int getFeatureVersion() {
        return FeatureVersion.V2;
    }

    @Override
    public Status createStatus() {
        return new Status(
                true,
                peerTerm,
                POSITION,
                -1,
                false,
                null,
                new PeerMessage.CatchUpState(
                        0,
                        peerTerm,
                        true,
                        false,
                        Membership.createWithoutLearners(endpoints),
                        true,
                        true,
                        ProofVersions.EMPTY,
                        null,
                        false));
    }

    @Override
    public void handleStatus(int peerId, Status status) {
        peerTerm = Math.max(peerTerm, status.getFenceTerm());
    }

    @Override
    public void handleMessage(int peerId, PeerMessage message) {
        if (message instanceof BallotResult result) {
            results.add(result);
        }
    }

    @Override
    public void handleReconnect(int peerId) {}

    @Override
    public void handleRefusal(int peerId) {}

    private boolean requestVote(boolean preVote, int term) {
        results.clear();
        links.getFirst().sendMessage(new Ballot(preVote, term, POSITION));
        quorum.getSimulation().runUntil(() -> !results.isEmpty(), 1_000);
        return results.getFirst().granted();
    }
}
