package io.epochlog.raft;

import io.epochlog.raft.common.RaftSettings;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Simulated voters with the IDs 1 to {@code voterCount}, all checked against one {@link CommitHistory}. */
final class TestQuorum {
    static final long TIMEOUT_MS = 30_000;

    static final List<Integer> ADDED_IDS = List.of(4, 5);

    private final int initialVoterCount;
    private final Set<Integer> reconfiguredIds = new TreeSet<>();
    private final Simulation simulation;
    private final CommitHistory history;
    private final Map<Integer, Endpoint> endpoints = new TreeMap<>();
    private final Map<Integer, TestVoter> voters = new TreeMap<>();
    private final RaftSettings settings;
    private final int snapshotBytes;
    private int featureVersion = FeatureVersion.V1;

    TestQuorum(long seed, int voterCount) {
        this(seed, voterCount, RaftSettings.DEFAULTS.withSnapshotIntervalEntries(20), 1_000);
    }

    TestQuorum(long seed, int voterCount, RaftSettings settings, int snapshotBytes) {
        this.settings = settings;
        this.snapshotBytes = snapshotBytes;
        simulation = new Simulation(seed);
        history = new CommitHistory(new UUID(0, seed));
        IntStream.rangeClosed(1, voterCount).forEach(this::addMachine);
        initialVoterCount = voterCount;
        simulation.addStepHook(LoggedErrors::failOnLoggedError);
        simulation.addStepHook(() -> voters.values().forEach(TestVoter::checkCatchUp));
    }

    /** Returns three running voters that have committed a few entries. */
    static TestQuorum startThreeVoters(long seed) {
        return startVoters(new TestQuorum(seed, 3));
    }

    static TestQuorum startVoters(TestQuorum quorum) {
        quorum.startStoppedVoters();
        quorum.commitEntries(5, 0);
        quorum.awaitConvergence();
        return quorum;
    }

    /** Call before the first start. Every entry then has the feature version from which proofs are confirmed. */
    TestQuorum enableProofs() {
        featureVersion = FeatureVersion.V4;
        return this;
    }

    Simulation getSimulation() {
        return simulation;
    }

    CommitHistory getHistory() {
        return history;
    }

    SimulatedNode getNode(int nodeId) {
        return simulation.getNode(nodeId);
    }

    TestVoter getVoter(int nodeId) {
        return voters.get(nodeId);
    }

    Collection<TestVoter> getRunningVoters() {
        return voters.values();
    }

    List<Integer> listNodeIds() {
        return List.copyOf(endpoints.keySet());
    }

    /** Adds the machines {@link #ADDED_IDS}. The first three keep their configuration until {@link #listAllInConfiguration}. */
    void prepareGrowth() {
        ADDED_IDS.forEach(this::addMachine);
        reconfiguredIds.addAll(ADDED_IDS);
    }

    void listAllInConfiguration(int nodeId) {
        reconfiguredIds.add(nodeId);
    }

    void requestGrowth(int leaderId) {
        Map<Integer, Endpoint> addedVoters = new TreeMap<>(endpoints);
        addedVoters.keySet().retainAll(ADDED_IDS);
        getVoter(leaderId).getLog().addVoters(addedVoters);
    }

    /** Repeats the request, as the command does, until all running voters know that five voters are committed. */
    void completeGrowth() {
        BooleanSupplier isComplete = () -> voters.values().stream()
                .allMatch(voter -> voter.getLog().isCaughtUp()
                        && voter.getLog().listVoterIds().size() == 5);
        for (int attemptCount = 0; attemptCount < 10 && !simulation.tryRunUntil(isComplete, 500); attemptCount++) {
            requestGrowth(awaitLeaderId());
        }
        simulation.runUntil(isComplete, TIMEOUT_MS);
    }

    List<Integer> getOtherIds(int nodeId) {
        return endpoints.keySet().stream().filter(id -> id != nodeId).toList();
    }

    /** Changes the endpoint, which only voters started later have in their configuration. */
    void moveVoter(int nodeId, Endpoint endpoint) {
        endpoints.put(nodeId, endpoint);
        getNode(nodeId).setEndpoint(endpoint);
    }

    void startVoter(int nodeId, Integer... lostVoterIds) {
        NodeRuntime runtime = getNode(nodeId).start();
        Map<Integer, Endpoint> configuredVoters = new TreeMap<>(endpoints);
        configuredVoters.keySet().removeIf(id -> id > initialVoterCount && !reconfiguredIds.contains(nodeId));
        RaftSettings voterSettings = settings.withLostVoterIds(Set.of(lostVoterIds));
        voters.put(
                nodeId,
                new TestVoter(
                        history,
                        snapshotBytes,
                        featureVersion,
                        listener -> RaftMetadataLog.start(runtime, configuredVoters, voterSettings, listener)));
    }

    void startStoppedVoters() {
        endpoints.keySet().stream().filter(id -> !getNode(id).isRunning()).forEach(this::startVoter);
    }

    /** Returns the ID of an active voter that is not paused, or -1. */
    int findLeaderId() {
        return voters.keySet().stream()
                .filter(id -> getVoter(id).isActive() && !getNode(id).isPaused())
                .findFirst()
                .orElse(-1);
    }

    int awaitLeaderId() {
        simulation.runUntil(() -> findLeaderId() >= 0, TIMEOUT_MS);
        return findLeaderId();
    }

    /** Appends entries one at a time, to whichever voter is active, until {@code count} more have committed. */
    void commitEntries(int count, int paddingBytes) {
        int expectedCount = history.getEntryCount() + count;
        long deadlineMs = simulation.getNowMs() + TIMEOUT_MS + count * 5_000L;
        while (history.getEntryCount() < expectedCount) {
            if (simulation.getNowMs() > deadlineMs) {
                throw new AssertionError("no commit by deadlineMs=" + deadlineMs);
            }
            int leaderId = awaitLeaderId();
            TestVoter leader = getVoter(leaderId);
            int previousCount = history.getEntryCount();
            leader.appendEntry(paddingBytes);
            simulation.runUntil(() -> history.getEntryCount() > previousCount || !leader.isActive(), TIMEOUT_MS);
        }
    }

    /** Runs until every running voter is caught up and has applied every committed entry. */
    void awaitConvergence() {
        simulation.runUntil(
                () -> voters.values().stream()
                        .allMatch(voter ->
                                voter.getLog().isCaughtUp() && voter.getAppliedIndex() >= history.getLastIndex()),
                TIMEOUT_MS);
    }

    /** Returns the term of a running voter, or 0 until it has joined. */
    int getTerm(int nodeId) {
        return (int) getNode(nodeId).getMetrics().readGauge("raft_term");
    }

    long sumCounter(String name) {
        return endpoints.keySet().stream()
                .mapToLong(id -> getNode(id).getMetrics().getCount(name))
                .sum();
    }

    private void addMachine(int nodeId) {
        moveVoter(nodeId, new Endpoint("controller-" + nodeId, 9093));
        getNode(nodeId).setStopListener(() -> voters.remove(nodeId));
    }
}
