package io.epochlog.raft;

import io.epochlog.raft.common.RaftSettings;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNetwork;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * One seeded run: appends under random faults, then no faults, after which the quorum must make progress. Any number of
 * voters may stop at once, but a disk regresses only when the last regressed voter has caught up. Once all have held
 * the set of five voters, a second disk may be emptied or damaged, and progress is also required with dead voters.
 */
final class FaultScenario {
    enum Layout {
        THREE,
        /** Each start draws the protocol version, as during an upgrade and its rollback. */
        THREE_OF_MIXED_VERSIONS,
        FIVE,
        GROWING,
        /** Voters also move between two hosts, and return to one with the disk that matches its proof files. */
        THREE_WITH_PROOFS,
        FIVE_WITH_PROOFS,
        GROWING_WITH_PROOFS;

        boolean isGrowing() {
            return this == GROWING || this == GROWING_WITH_PROOFS;
        }

        boolean hasProofs() {
            return compareTo(THREE_WITH_PROOFS) >= 0;
        }
    }

    private static final int FAULT_COUNT = 40;

    private final TestQuorum quorum;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final Map<Integer, SimulatedDisk.Snapshot> backups = new TreeMap<>();
    /** The disk with which each voter left its other host. */
    private final Map<Integer, SimulatedDisk.Snapshot> departureSnapshots = new TreeMap<>();

    private final Layout layout;
    private final List<Integer> nodeIds;
    private final Set<Integer> regressedIds = new TreeSet<>();
    /** The regressed voter that cannot detect it. */
    private int rolledBackId = -1;

    private int regressionLimit = 1;
    private boolean appending = true;

    FaultScenario(long seed, Layout layout) {
        this.layout = layout;
        random = new SplittableRandom(seed).split();
        RaftSettings settings = new RaftSettings(
                100, 4, 2 + random.nextInt(60), 1 + random.nextInt(20_000), 1 + random.nextInt(4_000), Set.of());
        quorum = new TestQuorum(
                seed,
                layout == Layout.FIVE || layout == Layout.FIVE_WITH_PROOFS ? 5 : 3,
                settings,
                8 + random.nextInt(2_000));
        if (layout.isGrowing()) {
            quorum.prepareGrowth();
        }
        if (layout.hasProofs()) {
            quorum.enableProofs();
        }
        nodeIds = quorum.listNodeIds();
        simulation = quorum.getSimulation();
        network = simulation.getNetwork();
    }

    TestQuorum runScenario() {
        network.setDelayNanos(20_000, 100_000L << random.nextInt(8));
        nodeIds.forEach(id -> quorum.getNode(id).setMaxThreadDelayNanos(100_000L << random.nextInt(10)));
        simulation.addStepHook(this::detectRecovery);
        quorum.startStoppedVoters();
        submitRequests();
        int maxPauseExponent = 7 + random.nextInt(6);
        int growthIndex = layout.isGrowing() ? random.nextInt(FAULT_COUNT / 2) : FAULT_COUNT;
        for (int index = 0; index < FAULT_COUNT; index++) {
            if (index >= growthIndex && quorum.findLeaderId() >= 0) {
                quorum.requestGrowth(quorum.findLeaderId());
            }
            // Controllers with different configurations create no new cluster.
            if (layout.isGrowing() && quorum.getHistory().getEntryCount() > 0 && random.nextInt(10) == 0) {
                quorum.listAllInConfiguration(1 + random.nextInt(3));
            }
            simulation.runForMs(random.nextLong(1L << random.nextInt(maxPauseExponent)));
            injectFault();
            if (random.nextInt(5) == 0) {
                repairFaults();
                simulation.runForMs(random.nextLong(1_000));
            }
        }
        appending = false;
        if (regressionLimit == 2) {
            checkProgressWithDeadVoters();
        }
        repairFaults();
        if (layout.isGrowing()) {
            quorum.completeGrowth();
        }
        quorum.commitEntries(3, 0);
        quorum.awaitConvergence();
        if (layout.hasProofs()) {
            checkProcessRestartsWithDeadMinority();
        }
        return quorum;
    }

    private void submitRequests() {
        if (!appending) {
            return;
        }
        for (TestVoter voter : quorum.getRunningVoters()) {
            if (voter.isActive()) {
                for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
                    voter.appendEntry(random.nextInt(1 << random.nextInt(12)));
                }
                if (random.nextBoolean()) {
                    voter.confirmLeadership();
                }
            }
        }
        simulation.scheduleMs(random.nextLong(60), this::submitRequests);
    }

    private void injectFault() {
        int leaderId = quorum.findLeaderId();
        int nodeId = leaderId >= 0 && random.nextInt(3) == 0 ? leaderId : 1 + random.nextInt(nodeIds.size());
        int peerId = quorum.getOtherIds(nodeId).get(random.nextInt(nodeIds.size() - 1));
        SimulatedNode node = quorum.getNode(nodeId);
        if (layout == Layout.THREE_OF_MIXED_VERSIONS && !node.isRunning()) {
            node.setMaxProtocolVersion(random.nextBoolean() ? FeatureVersion.V1 : FeatureVersion.V2);
        }
        switch (random.nextInt(layout.hasProofs() ? 27 : 19)) {
            case 0 -> node.kill();
            case 1 -> node.losePower();
            case 2 -> node.pause();
            case 3 -> node.resume();
            case 4 -> network.blockLink(nodeId, peerId);
            case 5 -> network.partition(nodeId, peerId);
            case 6 -> network.resetConnections(nodeId, peerId);
            case 7 -> network.blackholeConnections(nodeId, peerId);
            case 8 -> node.stallLoops(random.nextBoolean() ? "raft-log" : "raft-snapshot", random.nextLong(2_000));
            case 9 -> node.getDisk().crashAfterOperations(random.nextInt(30));
            case 10 -> node.getDisk().failNextSync();
            case 11 -> backups.put(nodeId, node.getDisk().captureSnapshot());
            case 12 -> nodeIds.forEach(id -> quorum.getNode(id).losePower());
            case 13, 14, 15 -> regressDisk(node);
            case 16 -> network.unblockAllLinks();
            case 19, 20, 21, 22, 23 -> moveVoter(node);
            case 24, 25, 26 -> restartProcess(nodeId);
            default -> quorum.startStoppedVoters();
        }
    }

    private void regressDisk(SimulatedNode node) {
        int nodeId = node.getNodeId();
        if (!mayRegress(nodeId)) {
            return;
        }
        regressedIds.add(nodeId);
        node.losePower();
        SimulatedDisk.Snapshot backup = backups.get(nodeId);
        if (backup != null && mayRollBack(nodeId) && random.nextBoolean()) {
            rolledBackId = nodeId;
            node.getDisk().restoreSnapshot(backup);
        } else if (random.nextBoolean()) {
            node.getDisk().wipe();
        } else {
            node.getDisk().flipRandomBit("raft/");
        }
        quorum.startVoter(nodeId);
    }

    private boolean mayRegress(int nodeId) {
        return regressedIds.contains(nodeId) || regressedIds.size() < regressionLimit;
    }

    private boolean mayRollBack(int nodeId) {
        return rolledBackId == nodeId || !regressedIds.contains(rolledBackId);
    }

    private void moveVoter(SimulatedNode node) {
        int nodeId = node.getNodeId();
        node.moveToOtherHost();
        SimulatedDisk.Snapshot previous =
                departureSnapshots.put(nodeId, node.getDisk().captureSnapshot());
        if (previous != null && mayRegress(nodeId) && mayRollBack(nodeId) && random.nextBoolean()) {
            regressedIds.add(nodeId);
            rolledBackId = nodeId;
            node.getDisk().restoreSnapshot(previous);
        }
        quorum.startVoter(nodeId);
    }

    private void restartProcess(int nodeId) {
        quorum.getNode(nodeId).kill();
        quorum.startVoter(nodeId);
    }

    /** The largest minority stays dead, while the processes of the others restart, first one and then all. */
    private void checkProcessRestartsWithDeadMinority() {
        // Ends the stalls of the disks.
        simulation.runForMs(2_500);
        List<Integer> liveIds = new ArrayList<>(nodeIds);
        Collections.shuffle(liveIds, random);
        while (2 * (liveIds.size() - 1) > nodeIds.size()) {
            quorum.getNode(liveIds.removeLast()).losePower();
        }
        for (List<Integer> restartedIds : List.of(liveIds.subList(0, 1), liveIds)) {
            restartedIds.forEach(this::restartProcess);
            simulation.runForMs(random.nextInt(10));
            restartProcess(restartedIds.getFirst());
            quorum.commitEntries(1, 0);
            quorum.awaitConvergence();
        }
    }

    private void detectRecovery() {
        regressedIds.removeIf(this::isCaughtUp);
        if (regressionLimit == 1 && nodeIds.size() == 5 && nodeIds.stream().allMatch(this::isCaughtUpWithFiveVoters)) {
            regressionLimit = 2;
        }
    }

    private boolean isCaughtUp(int nodeId) {
        return quorum.getVoter(nodeId) != null
                && quorum.getVoter(nodeId).getLog().isCaughtUp();
    }

    private boolean isCaughtUpWithFiveVoters(int nodeId) {
        return isCaughtUp(nodeId)
                && quorum.getVoter(nodeId).getLog().listVoterIds().size() == 5;
    }

    /** One voter stays dead through a power loss of all, and through the loss of another's disk. Then a second dies. */
    private void checkProgressWithDeadVoters() {
        repairFaults();
        quorum.awaitConvergence();
        // Ends the stalls of the disks.
        simulation.runForMs(2_500);
        List<Integer> shuffledIds = new ArrayList<>(nodeIds);
        Collections.shuffle(shuffledIds, random);
        quorum.getVoter(quorum.awaitLeaderId()).appendEntry(0);
        simulation.runForMs(random.nextInt(5));
        nodeIds.forEach(id -> quorum.getNode(id).losePower());
        shuffledIds.removeLast();
        shuffledIds.forEach(quorum::startVoter);
        quorum.commitEntries(1, 0);
        quorum.awaitConvergence();
        regressDisk(quorum.getNode(shuffledIds.getFirst()));
        quorum.awaitConvergence();
        quorum.getNode(shuffledIds.getLast()).losePower();
        quorum.commitEntries(1, 0);
    }

    private void repairFaults() {
        network.unblockAllLinks();
        for (int nodeId : nodeIds) {
            quorum.getNode(nodeId).resume();
            quorum.getNode(nodeId).getDisk().clearFaults();
        }
        quorum.startStoppedVoters();
    }
}
