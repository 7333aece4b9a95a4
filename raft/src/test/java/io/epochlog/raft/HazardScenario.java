package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.raft.common.RaftSettings;
import io.epochlog.raft.store.LogFile;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Schedules in which one clause of R13 decides the outcome. Each ends without faults and with a commit, so a lost entry
 * fails {@link CommitHistory}, and a quorum that waits forever times out.
 */
final class HazardScenario {
    private static final int PADDING_BYTES = 2_000;
    /** Longer than a reconnect and an election. */
    private static final long ELECTION_MS = 5_000;

    private final TestQuorum quorum;
    private final Simulation simulation;
    private int leaderId;
    private List<Integer> followerIds;

    HazardScenario(long seed, int voterCount) {
        this(createQuorum(seed, voterCount));
    }

    private HazardScenario(TestQuorum stoppedQuorum) {
        quorum = TestQuorum.startVoters(stoppedQuorum);
        simulation = quorum.getSimulation();
        simulation.runForMs(500);
        identifyLeader();
    }

    static HazardScenario createWithProofs(long seed, int voterCount) {
        return new HazardScenario(createQuorum(seed, voterCount).enableProofs());
    }

    private static TestQuorum createQuorum(long seed, int voterCount) {
        return new TestQuorum(seed, voterCount, RaftSettings.DEFAULTS, 100);
    }

    /**
     * A voter acknowledges an entry on its other host, and returns with the disk that matches the first host's proof files. It hears
     * only the peers that lack the entry. A reboot during the move has erased the proof versions, so only the run IDs reveal it.
     */
    void returnOldDiskToPreviousHost() {
        int movedId = followerIds.getFirst();
        SimulatedNode moved = quorum.getNode(movedId);
        moved.moveToOtherHost();
        SimulatedDisk.Snapshot backup = moved.getDisk().captureSnapshot();
        // Of five voters, the last does not learn of the run on the other host.
        List<Integer> informedIds =
                followerIds.size() == 2 ? quorum.listNodeIds() : quorum.getOtherIds(followerIds.getLast());
        connectOnly(List.of(informedIds));
        informedIds.forEach(id -> quorum.getNode(id).losePower());
        quorum.startStoppedVoters();
        simulation.runForMs(ELECTION_MS);
        List<Integer> laggingIds = followerIds.subList(followerIds.size() / 2, followerIds.size());
        connectOnly(List.of(quorum.listNodeIds().stream()
                .filter(id -> !laggingIds.contains(id))
                .toList()));
        simulation.runForMs(ELECTION_MS);
        quorum.commitEntries(1, 0);
        moved.moveToOtherHost();
        moved.getDisk().restoreSnapshot(backup);
        connectOnly(
                List.of(Stream.concat(Stream.of(movedId), laggingIds.stream()).toList()));
        quorum.startStoppedVoters();
        finishScenario();
    }

    /** The emptied voter hears of the entry from one peer, and of a candidate without it from two others. */
    void emptyVoterBesideStaleCandidates() {
        commitOnFirstTwoFollowers();
        int emptiedId = followerIds.getFirst();
        connectOnly(List.of(followerIds.subList(0, 2), List.of(emptiedId, followerIds.get(2), followerIds.get(3))));
        restartEmptied(emptiedId);
        finishScenario();
    }

    /** Only the absent leader still has the entry. The damaged voter restarts again before it has caught up. */
    void rollBackOneDiskAndDamageAnother() throws IOException {
        SimulatedNode rolledBack = quorum.getNode(followerIds.get(0));
        SimulatedNode damaged = quorum.getNode(followerIds.get(1));
        SimulatedDisk.Snapshot backup = rolledBack.getDisk().captureSnapshot();
        commitOnFirstTwoFollowers();
        connectOnly(List.of(followerIds));
        rolledBack.kill();
        damaged.kill();
        damaged.getDisk()
                .flipBit(
                        LogFile.PATH,
                        Byte.SIZE * (damaged.getDisk().readFile(LogFile.PATH).remaining() - PADDING_BYTES / 2L));
        quorum.startVoter(damaged.getNodeId());
        simulation.runForMs(100);
        assertThat(quorum.sumCounter("raft_damaged_starts_total")).isEqualTo(1);
        damaged.kill();
        rolledBack.getDisk().restoreSnapshot(backup);
        quorum.startStoppedVoters();
        finishScenario();
    }

    /** The leader counts an acknowledgement of a voter that is emptied, and much later gets the third one. */
    void completeMajorityAfterRestart() {
        int emptiedId = followerIds.get(0);
        int delayedId = followerIds.get(1);
        List<Integer> nextMajority = List.of(emptiedId, followerIds.get(2), followerIds.get(3));
        connectOnly(List.of(List.of(leaderId, emptiedId)));
        quorum.getVoter(leaderId).appendEntry(0);
        simulation.runForMs(10);
        quorum.getNode(leaderId).pause();
        connectOnly(List.of(nextMajority, List.of(emptiedId, delayedId)));
        restartEmptied(emptiedId);
        simulation.runUntil(() -> quorum.getTerm(emptiedId) > 0, ELECTION_MS);
        connectOnly(List.of(nextMajority, List.of(leaderId, delayedId)));
        quorum.getNode(leaderId).resume();
        simulation.runForMs(ELECTION_MS);
        quorum.commitEntries(1, 0);
        finishScenario();
    }

    /** The leader's disk returns to the time of three voters, and only the two added voters still have the entry. */
    void rollBackDiskToThreeVoters() {
        List<Integer> initialIds = quorum.listNodeIds();
        SimulatedNode node = quorum.getNode(leaderId);
        SimulatedDisk.Snapshot backup = node.getDisk().captureSnapshot();
        quorum.prepareGrowth();
        quorum.startStoppedVoters();
        quorum.completeGrowth();
        connectOnly(List.of(List.of(leaderId, 4, 5)));
        quorum.commitEntries(1, 0);
        connectOnly(List.of(initialIds));
        node.kill();
        node.getDisk().restoreSnapshot(backup);
        quorum.startStoppedVoters();
        finishScenario();
    }

    /** A set of four never commits. Two of the three voters commit an entry, and one of them is emptied. */
    void emptyVoterBesideUncommittedGrowth() {
        prepareFirstPromotion();
        int previousLeaderId = leaderId;
        connectOnly(List.of(List.of(leaderId, 4), followerIds.subList(0, 2)));
        simulation.runForMs(ELECTION_MS);
        quorum.commitEntries(1, 0);
        connectOnly(List.of(List.of(previousLeaderId, 4, followerIds.getFirst())));
        restartEmptied(followerIds.getFirst());
        finishScenario();
    }

    /** A later leader of four voters reaches one follower, while the previous leader holds the set of five. */
    void reachTwoOfFourVoters() {
        prepareFirstPromotion();
        simulation.runUntil(
                () -> quorum.getVoter(leaderId).getLog().listVoterIds().size() == 4, ELECTION_MS);
        List<Integer> voterIds = new ArrayList<>(followerIds.subList(0, 3));
        connectOnly(List.of(voterIds));
        Integer nextLeaderId = awaitElection(voterIds);
        voterIds.remove(nextLeaderId);
        connectOnly(List.of(List.of(nextLeaderId, voterIds.getFirst()), List.of(leaderId, voterIds.getLast(), 5)));
        assertThat(simulation.tryRunUntil(quorum.getVoter(nextLeaderId)::isActive, ELECTION_MS))
                .as("commit on two of four voters")
                .isFalse();
        finishScenario();
        quorum.completeGrowth();
    }

    /** All restart, and the voter with the longest log dies after its report. */
    void loseLongestLogAfterReport() {
        connectOnly(List.of());
        quorum.getVoter(leaderId).appendEntry(0);
        simulation.runForMs(10);
        restartAllVoters();
        simulation.runUntil(() -> followerIds.stream().allMatch(id -> quorum.getTerm(id) > 0), ELECTION_MS);
        quorum.getNode(leaderId).kill();
        quorum.commitEntries(1, 0);
    }

    /** One log names a fourth voter, which has the highest log but is a learner in it. Then all restart. */
    void leaveHighestLogOnLearner() {
        prepareFirstPromotion();
        List<Integer> voterIds = followerIds.subList(0, 2);
        followerIds.forEach(id -> simulation.getNetwork().blockLink(leaderId, id));
        int nextLeaderId = awaitElection(voterIds);
        connectOnly(List.of(List.of(nextLeaderId, 4)));
        simulation.runForMs(50);
        restartEmptied(nextLeaderId);
        restartAllVoters();
        quorum.commitEntries(1, 0);
    }

    /** R16: the other four learn the recovered term, and then do not hear the recovered voter. */
    void pauseRecoveredVoter() throws IOException {
        ByteBuffer snapshot = quorum.getVoter(1).captureSnapshot().get();
        Map<Integer, Endpoint> endpoints = new TreeMap<>();
        for (int nodeId : quorum.listNodeIds()) {
            quorum.getNode(nodeId).kill();
            endpoints.put(nodeId, new Endpoint("controller-" + nodeId, 9093));
        }
        new OfflineLog(quorum.getNode(1).getDisk(), 1, endpoints, RaftSettings.DEFAULTS)
                .installSnapshot(1, 1L << 40, snapshot);
        quorum.getOtherIds(1).forEach(quorum::startVoter);
        quorum.awaitConvergence();
        quorum.startVoter(1);
        simulation.runUntil(() -> OfflineLog.isOfLaterGeneration(quorum.getTerm(2), 0), ELECTION_MS);
        connectOnly(List.of(quorum.getOtherIds(1)));
        finishScenario();
        assertThat(quorum.getHistory().getLastIndex()).isGreaterThan(1L << 40);
    }

    /** Returns just after the second learner has caught up, which the leader learns with the next status. */
    private void prepareFirstPromotion() {
        quorum.prepareGrowth();
        quorum.requestGrowth(leaderId);
        quorum.startVoter(5);
        quorum.awaitConvergence();
        simulation.runForMs(500);
        quorum.startVoter(4);
        quorum.awaitConvergence();
        identifyLeader();
    }

    /** Returns the winner before any of its entries has arrived. */
    private int awaitElection(List<Integer> voterIds) {
        Predicate<Integer> isLeader = id -> quorum.getVoter(id).getLog().getLeaderId() == id;
        simulation.runUntil(() -> voterIds.stream().anyMatch(isLeader), ELECTION_MS);
        return voterIds.stream().filter(isLeader).findFirst().orElseThrow();
    }

    private void identifyLeader() {
        leaderId = quorum.awaitLeaderId();
        followerIds = quorum.getOtherIds(leaderId);
    }

    private void commitOnFirstTwoFollowers() {
        connectOnly(List.of(List.of(leaderId, followerIds.get(0), followerIds.get(1))));
        quorum.commitEntries(1, PADDING_BYTES);
    }

    /** Blocks each link that is in none of {@code groups}. */
    private void connectOnly(List<List<Integer>> groups) {
        for (int sourceId : quorum.listNodeIds()) {
            for (int targetId : quorum.getOtherIds(sourceId)) {
                if (groups.stream().anyMatch(group -> group.contains(sourceId) && group.contains(targetId))) {
                    simulation.getNetwork().unblockLink(sourceId, targetId);
                } else {
                    simulation.getNetwork().blockLink(sourceId, targetId);
                }
            }
        }
    }

    private void restartEmptied(int nodeId) {
        quorum.getNode(nodeId).kill();
        quorum.getNode(nodeId).getDisk().wipe();
        quorum.startVoter(nodeId);
    }

    private void restartAllVoters() {
        quorum.listNodeIds().forEach(id -> quorum.getNode(id).kill());
        simulation.getNetwork().unblockAllLinks();
        quorum.startStoppedVoters();
    }

    private void finishScenario() {
        simulation.runForMs(ELECTION_MS);
        simulation.getNetwork().unblockAllLinks();
        quorum.commitEntries(1, 0);
        quorum.awaitConvergence();
    }
}
