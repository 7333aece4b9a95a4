package io.epochlog.raft;

import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNetwork;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * One seeded run: appends under random faults, then no faults, after which the quorum must make progress. Any number of
 * voters may stop at once, but a disk regresses only when the last regressed voter has caught up.
 */
final class FaultScenario {
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
    private static final int FAULT_COUNT = 40;

    private final TestQuorum quorum;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final Map<Integer, SimulatedDisk.Snapshot> backups = new TreeMap<>();
    private int regressedId = -1;
    private boolean appending = true;

    FaultScenario(long seed) {
        random = new SplittableRandom(seed).split();
        RaftSettings settings = new RaftSettings(
                100, 4, 2 + random.nextInt(60), 1 + random.nextInt(20_000), 1 + random.nextInt(4_000), Set.of());
        quorum = new TestQuorum(seed, 3, settings, 8 + random.nextInt(2_000));
        simulation = quorum.getSimulation();
        network = simulation.getNetwork();
    }

    TestQuorum runScenario() {
        network.setDelayNanos(20_000, 100_000L << random.nextInt(8));
        NODE_IDS.forEach(id -> quorum.getNode(id).setMaxThreadDelayNanos(100_000L << random.nextInt(10)));
        simulation.addStepHook(this::detectRecovery);
        quorum.startStoppedVoters();
        submitRequests();
        int maxPauseExponent = 7 + random.nextInt(6);
        for (int index = 0; index < FAULT_COUNT; index++) {
            simulation.runForMs(random.nextLong(1L << random.nextInt(maxPauseExponent)));
            injectFault();
            if (random.nextInt(5) == 0) {
                repairFaults();
                simulation.runForMs(random.nextLong(1_000));
            }
        }
        repairFaults();
        appending = false;
        quorum.commitEntries(3, 0);
        quorum.awaitConvergence();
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
        int nodeId = leaderId >= 0 && random.nextInt(3) == 0 ? leaderId : 1 + random.nextInt(3);
        int peerId = quorum.getOtherIds(nodeId).get(random.nextInt(2));
        SimulatedNode node = quorum.getNode(nodeId);
        switch (random.nextInt(19)) {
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
            case 12 -> NODE_IDS.forEach(id -> quorum.getNode(id).losePower());
            case 13, 14, 15 -> regressDisk(node);
            case 16 -> network.unblockAllLinks();
            default -> quorum.startStoppedVoters();
        }
    }

    private void regressDisk(SimulatedNode node) {
        if (regressedId >= 0 && regressedId != node.getNodeId()) {
            return;
        }
        regressedId = node.getNodeId();
        node.losePower();
        SimulatedDisk.Snapshot backup = backups.get(regressedId);
        if (backup != null && random.nextBoolean()) {
            node.getDisk().restoreSnapshot(backup);
        } else if (random.nextBoolean()) {
            node.getDisk().wipe();
        } else {
            node.getDisk().flipRandomBit("raft/");
        }
        quorum.startVoter(regressedId);
    }

    private void detectRecovery() {
        TestVoter voter = quorum.getVoter(regressedId);
        if (voter != null && voter.getLog().isCaughtUp()) {
            regressedId = -1;
        }
    }

    private void repairFaults() {
        network.unblockAllLinks();
        for (int nodeId : NODE_IDS) {
            quorum.getNode(nodeId).resume();
            quorum.getNode(nodeId).getDisk().clearFaults();
        }
        quorum.startStoppedVoters();
    }
}
