package io.epochlog.simulator;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.cluster.FaultKind;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNetwork;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Draws faults and repairs them after a random time. It stays inside the fault model of docs/using/guarantees.md: among the
 * brokers, and among the controllers, one node at a time loses synced data. The exceptions are {@link #emptyTwoDisks},
 * {@link ProvenRollback} and {@link UndetectedRollbacks}.
 */
final class FaultInjector {
    /** Longer than a restart and an election. */
    private static final int SURVIVOR_ISOLATION_MS = 4_000;

    /** Longer than any repair or election takes once the faults have ended. */
    private static final long RUNBOOK_DELAY_MS = 10_000;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final Topic topic;
    private final OperatorActions operator;
    private final DeletionFaults deletionFaults;
    private final RestoreOperator restoreOperator;
    private final OfflinePartitionOperator offlinePartitionOperator;
    private final ReplicaDamage replicaDamage;
    private final StoreFaults storeFaults;
    private final List<FaultKind> kinds;
    private final int meanGapMs;
    private final Map<SimulatedDisk, SimulatedDisk.Snapshot> diskSnapshots = new HashMap<>();
    private final int faultyControllerId;
    private int initialSequenceMs;
    private int faultyBrokerId;
    private boolean latentDamage;
    private boolean active = true;

    FaultInjector(
            SimulatedCluster cluster,
            Topic topic,
            List<FaultKind> kinds,
            ReplicaChecker checker,
            RestoreOperator restoreOperator) {
        this.restoreOperator = restoreOperator;
        restoreOperator.backUpControllers();
        operator = new OperatorActions(cluster, topic, checker);
        offlinePartitionOperator = new OfflinePartitionOperator(cluster, checker);
        deletionFaults = new DeletionFaults(cluster, topic, checker.getDeletionChecker());
        this.cluster = cluster;
        this.topic = topic;
        this.kinds = kinds;
        replicaDamage = new ReplicaDamage(cluster, kinds);
        storeFaults = new StoreFaults(cluster);
        simulation = cluster.getSimulation();
        network = simulation.getNetwork();
        random = simulation.getRandom();
        meanGapMs = pickElement(List.of(150, 400, 900));
        faultyControllerId = pickElement(cluster.getControllerIds());
        faultyBrokerId = pickElement(cluster.getBrokerIds());
        cluster.addStopListener(nodeId -> repairLater(() -> restartNode(nodeId)));
        // A sequence of several steps seldom completes among other faults, so some runs begin with one alone.
        List<FaultKind> sequences = kinds.stream()
                .filter(kind -> kind == FaultKind.FORCED_ELECTION || kind == FaultKind.DIVERGING_TAILS)
                .toList();
        if (!sequences.isEmpty() && random.nextInt(3) > 0) {
            injectFault(sequences.getLast());
            initialSequenceMs = 2_000;
            scheduleFault(initialSequenceMs, this::scheduleNextFault);
        } else if (kinds.containsAll(
                        List.of(FaultKind.FORCED_ELECTION, FaultKind.UNDETECTED_ROLLBACKS, FaultKind.MASS_KILL))
                && !kinds.contains(FaultKind.CONTROLLER_RESTORE)
                && cluster.getImage().getFeatureVersion() >= FeatureVersion.V4
                && cluster.isHealthy()) {
            new ProvenRollback(cluster).start();
            initialSequenceMs = ProvenRollback.DURATION_MS;
            scheduleFault(initialSequenceMs, this::scheduleNextFault);
        } else if (kinds.containsAll(List.of(FaultKind.EMPTIED_DISK, FaultKind.MASS_POWER_LOSS))
                && sequences.isEmpty()
                && !kinds.contains(FaultKind.CONTROLLER_RESTORE)
                && cluster.isHealthy()) {
            emptyTwoDisks();
            initialSequenceMs = SURVIVOR_ISOLATION_MS;
            scheduleFault(initialSequenceMs, this::scheduleNextFault);
        } else if (kinds.contains(FaultKind.UNDETECTED_ROLLBACKS)
                // That damage could hit the only copy that the rollbacks leave of a batch.
                && !kinds.contains(FaultKind.DAMAGE_ON_ALL_BROKERS)
                && !kinds.contains(FaultKind.CONTROLLER_RESTORE)
                && cluster.isHealthy()) {
            new UndetectedRollbacks(cluster, restoreOperator, faultyBrokerId).start();
            initialSequenceMs = UndetectedRollbacks.DURATION_MS;
            scheduleFault(initialSequenceMs, this::scheduleNextFault);
        } else {
            scheduleNextFault();
        }
        // As one of all kinds, a move between shards would seldom be drawn.
        if (cluster.hasShards() && random.nextBoolean()) {
            scheduleFault(initialSequenceMs, this::scheduleNextMove);
        }
    }

    /** Returns the time that a first sequence runs alone, before the random faults begin. */
    int getInitialSequenceMs() {
        return initialSequenceMs;
    }

    /** Stops injecting, and repairs everything. */
    void repairAll() {
        active = false;
        operator.restoreThrottle();
        network.clearCorruptionRates();
        restoreOperator.recordFaultsEnd();
        simulation.scheduleMs(RUNBOOK_DELAY_MS, this::runRunbooks);
        network.unblockAllLinks();
        resetDelay();
        for (int nodeId : cluster.listNodeIds()) {
            SimulatedNode node = simulation.getNode(nodeId);
            for (SimulatedDisk disk : node.listDisks()) {
                disk.clearFaults();
                disk.setCapacityBytes(NodeSettings.DISK_CAPACITY_BYTES);
            }
            storeFaults.repairDisks(node);
            node.resume();
            cluster.startNode(nodeId);
        }
    }

    private void runRunbooks() {
        for (Topic current : cluster.getImage().getTopics()) {
            for (int index = 0; index < current.partitions().size(); index++) {
                PartitionId partitionId = new PartitionId(current.id(), index);
                new BlockedLeaderOperator(cluster, faultyBrokerId).checkPartition(partitionId);
                offlinePartitionOperator.checkPartition(partitionId);
            }
        }
    }

    private void scheduleNextFault() {
        simulation.scheduleMs(random.nextInt(2 * meanGapMs), () -> {
            if (active) {
                injectFault(pickElement(kinds));
                scheduleNextFault();
            }
        });
    }

    private void scheduleNextMove() {
        scheduleFault(drawDurationMs(), () -> {
            storeFaults.moveReplicas(pickPartitionId());
            scheduleNextMove();
        });
    }

    private void injectFault(FaultKind kind) {
        int nodeId = pickVictimId(kind);
        int peerId = pickElement(
                cluster.listNodeIds().stream().filter(id -> id != nodeId).toList());
        SimulatedNode node = simulation.getNode(nodeId);
        cluster.getTimeline().recordEvent(null, kind + " node=" + nodeId + " peer=" + peerId);
        switch (kind) {
            case KILL -> node.kill();
            case KILL_WITH_WATCHDOG -> node.killWithWatchdog();
            case STOPPED_PROXY ->
                simulation.scheduleMs(drawDurationMs(), network.stopProxy(nodeId, cluster.getControllerIds()));
            case POWER_LOSS -> node.losePower();
            case MASS_POWER_LOSS ->
                pickElement(List.of(cluster.listNodeIds(), cluster.getBrokerIds(), cluster.getControllerIds()))
                        .forEach(id -> simulation.getNode(id).losePower());
            case MASS_KILL ->
                pickElement(List.of(cluster.listNodeIds(), cluster.getBrokerIds(), cluster.getControllerIds()))
                        .forEach(id -> simulation.getNode(id).kill());
            case UNDETECTED_ROLLBACKS -> node.reboot();
            case CRASH_AT_FILE_OPERATION -> storeFaults.pickDisk(node).crashAfterOperations(random.nextInt(30));
            case PAUSE -> pauseNodeOrShard(node);
            case SLOW_DISK -> node.stallLoops(pickElement(NodeSettings.DISK_THREAD_PREFIXES), drawDurationMs());
            case CPU_SATURATION -> {
                SimulatedBroker broker = cluster.findBroker(nodeId);
                if (broker != null) {
                    broker.setCpuUtilization(100);
                    simulation.scheduleMs(drawDurationMs(), () -> broker.setCpuUtilization(0));
                }
            }
            case FAILED_FSYNC -> {
                if (storeFaults.failSync(node)) {
                    scheduleFault(drawDurationMs() + drawDurationMs(), () -> storeFaults.repairDisks(node));
                }
            }
            case FULL_DISK -> fillDisks(node);
            case ONE_WAY_PARTITION -> blockLinks(nodeId, List.of(peerId), false);
            case ISOLATION ->
                blockLinks(
                        nodeId,
                        pickElement(List.of(cluster.listNodeIds(), cluster.getBrokerIds(), cluster.getControllerIds())),
                        random.nextInt(4) > 0);
            case MESSAGE_LOSS -> loseMessages(nodeId, peerId);
            case MESSAGE_DELAY -> {
                network.setDelayNanos(100_000, random.nextLong(5, 150) * 1_000_000);
                repairLater(this::resetDelay);
            }
            case LEADER_CHURN -> churnLeader(pickPartitionId(), random.nextInt(2, 5));
            case DIVERGING_TAILS -> createDivergingTails(pickPartitionId());
            case MESSAGE_CORRUPTION -> {
                deletionFaults.corruptMessages(nodeId);
                repairLater(network::clearCorruptionRates);
            }
            case CLOCK_JUMP -> deletionFaults.shiftClocks(nodeId, random.nextLong(-100_000, 100_000));
            case TEMPORARY_CLOCK_JUMP -> deletionFaults.shiftOneClockTemporarily();
            case RETENTION_CHANGE -> changeRetention();
            case DELETED_FILE -> {
                latentDamage = true;
                new FileFaults(cluster, node, storeFaults.pickDisk(node)).deleteRandomPath();
            }
            case UNREADABLE_FILE -> {
                latentDamage = true;
                new FileFaults(cluster, node, storeFaults.pickDisk(node)).makeRandomFileUnreadable();
            }
            case LOST_MANIFEST -> new FileFaults(cluster, node, storeFaults.pickDisk(node)).deleteManifest();
            case EMPTIED_DISK -> {
                node.losePower();
                storeFaults.pickDisks(node).forEach(SimulatedDisk::wipe);
            }
            case ROLLED_BACK_DISK -> storeFaults.pickDisks(node).forEach(disk -> rollBackDisk(node, disk));
            case BIT_FLIP -> {
                latentDamage = true;
                cluster.flipBit(storeFaults.pickDisk(node));
            }
            case DAMAGE_ON_ALL_BROKERS -> replicaDamage.damageAllBrokers();
            case TRANSIENT_READ_ERROR -> replicaDamage.failNextReads(nodeId);
            case REASSIGNMENT -> reassignPartition();
            case GRACEFUL_STOP -> operator.stopBroker(pickElement(cluster.getBrokerIds()), () -> active);
            case DRAIN -> operator.changeDraining();
            case THROTTLE_CHANGE -> operator.changeThrottle();
            case RECORD_DELETION -> operator.deleteRecords(pickPartitionId());
            case CONTROLLER_RESTORE -> restoreOperator.injectFault();
            case TOPIC_CHANGE -> operator.changeTopics();
            case FORCED_ELECTION -> new ForcedElectionFault(cluster, operator, pickPartitionId(), () -> active).start();
        }
    }

    private void pauseNodeOrShard(SimulatedNode node) {
        if (node.getShardCount() == 1 || !storeFaults.tryStallShard(node, drawDurationMs())) {
            node.pause();
            repairLater(node::resume);
        }
    }

    private void fillDisks(SimulatedNode node) {
        for (SimulatedDisk disk : storeFaults.pickDisks(node)) {
            disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(100_000));
            repairLater(() -> disk.setCapacityBytes(NodeSettings.DISK_CAPACITY_BYTES));
        }
    }

    private int pickVictimId(FaultKind kind) {
        boolean controller = random.nextInt(4) == 0;
        if (kind == FaultKind.EMPTIED_DISK
                || kind == FaultKind.ROLLED_BACK_DISK
                || kind == FaultKind.LOST_MANIFEST
                || kind == FaultKind.BIT_FLIP
                || kind == FaultKind.DELETED_FILE
                || kind == FaultKind.UNREADABLE_FILE) {
            if (!latentDamage && cluster.isHealthy() && random.nextInt(3) == 0) {
                faultyBrokerId = pickElement(cluster.getBrokerIds());
            }
            return controller ? faultyControllerId : faultyBrokerId;
        }
        if (!controller) {
            return pickElement(cluster.getBrokerIds());
        }
        int activeId = cluster.findActiveControllerId();
        return activeId >= 0 && random.nextBoolean() ? activeId : pickElement(cluster.getControllerIds());
    }

    private void restartNode(int nodeId) {
        storeFaults.changeDisks(simulation.getNode(nodeId));
        cluster.startNode(nodeId);
        if (kinds.contains(FaultKind.CRASH_AT_FILE_OPERATION) && random.nextInt(4) == 0) {
            storeFaults.pickDisk(simulation.getNode(nodeId)).crashAfterOperations(random.nextInt(30));
        }
    }

    private void blockLinks(int nodeId, List<Integer> peerIds, boolean bothDirections) {
        for (int peerId : peerIds) {
            if (peerId != nodeId) {
                network.blockLink(nodeId, peerId);
                if (bothDirections) {
                    network.blockLink(peerId, nodeId);
                }
            }
        }
        repairLater(() -> peerIds.forEach(peerId -> {
            network.unblockLink(nodeId, peerId);
            network.unblockLink(peerId, nodeId);
        }));
    }

    /** Half the time, sets a limit and then removes it while a leader, whose records are about to be due, is cut off. */
    private void changeRetention() {
        if (random.nextBoolean()) {
            deletionFaults.setRandomRetention();
            return;
        }
        boolean limitsSize = random.nextBoolean();
        deletionFaults.setRetention(limitsSize ? -1 : random.nextInt(500, 1_000), limitsSize ? 2_000 : -1);
        scheduleFault(300, () -> {
            int leaderId = findLeaderId(pickPartitionId());
            if (leaderId >= 0 && limitsSize) {
                // Its log keeps growing, and its proposals still arrive.
                cluster.getControllerIds().forEach(id -> blockLinks(id, List.of(leaderId), false));
            } else if (leaderId >= 0) {
                blockLinks(leaderId, cluster.listNodeIds(), true);
            }
            deletionFaults.setRetention(-1, -1);
        });
    }

    private void loseMessages(int nodeId, int peerId) {
        if (random.nextBoolean()) {
            network.resetConnections(nodeId, peerId);
        } else {
            network.blackholeConnections(nodeId, peerId);
        }
    }

    private void churnLeader(PartitionId partitionId, int remainingCount) {
        PartitionState state = cluster.getImage().findPartition(partitionId);
        if (!active || remainingCount == 0 || state == null || state.leader() == null) {
            return;
        }
        int leaderId = state.leader().brokerId();
        cluster.getTimeline().recordEvent(partitionId, "cutting off and killing leader=" + leaderId);
        cluster.getBrokerIds().forEach(peerId -> network.blockLink(leaderId, peerId));
        simulation.scheduleMs(random.nextInt(100, 500), () -> {
            if (active) {
                cluster.getBrokerIds().forEach(peerId -> network.resetConnections(leaderId, peerId));
                simulation.getNode(leaderId).kill();
                cluster.getBrokerIds().forEach(peerId -> network.unblockLink(leaderId, peerId));
                simulation.scheduleMs(random.nextInt(30), () -> churnLeader(partitionId, remainingCount - 1));
            }
        });
    }

    /** The first leader's tail reaches all followers but one. The second leader reaches none. */
    private void createDivergingTails(PartitionId partitionId) {
        int firstLeaderId = findLeaderId(partitionId);
        if (firstLeaderId < 0) {
            return;
        }
        List<Integer> brokerIds = cluster.getBrokerIds();
        network.blockLink(
                firstLeaderId,
                pickElement(brokerIds.stream().filter(id -> id != firstLeaderId).toList()));
        scheduleFault(random.nextInt(100, 500), () -> {
            brokerIds.forEach(id -> brokerIds.forEach(peerId -> network.blockLink(id, peerId)));
            simulation.getNode(firstLeaderId).kill();
            scheduleFault(random.nextInt(150, 500), () -> {
                int secondLeaderId = findLeaderId(partitionId);
                network.unblockAllLinks();
                if (secondLeaderId >= 0) {
                    brokerIds.forEach(peerId -> network.partition(secondLeaderId, peerId));
                    simulation.getNode(secondLeaderId).kill();
                    cluster.startNode(firstLeaderId);
                    endDivergenceAfterCommit(partitionId, simulation.getNowMs() + 3_000);
                }
            });
        });
    }

    /** Reconnects the brokers once the third epoch commits, when it is often still empty, and may cut their power. */
    private void endDivergenceAfterCommit(PartitionId partitionId, long deadlineMs) {
        SimulatedBroker broker = cluster.findBroker(findLeaderId(partitionId));
        PartitionLeader leader = broker == null ? null : broker.findLeader(partitionId);
        if ((leader == null || !leader.isEpochCommitted()) && simulation.getNowMs() < deadlineMs) {
            scheduleFault(2, () -> endDivergenceAfterCommit(partitionId, deadlineMs));
            return;
        }
        if (random.nextBoolean()) {
            cluster.getBrokerIds().forEach(id -> simulation.getNode(id).losePower());
        }
        network.unblockAllLinks();
    }

    /** Returns -1 if the partition is leaderless or no controller is running. */
    private int findLeaderId(PartitionId partitionId) {
        PartitionState state = cluster.getImage().findPartition(partitionId);
        return state == null || state.leader() == null ? -1 : state.leader().brokerId();
    }

    /**
     * R8: all brokers lose power while every replica is in sync, and two return first, with empty disks. Only their lost
     * credibility makes the election wait for the intact replica. Later disk faults hit one of the two.
     */
    private void emptyTwoDisks() {
        int secondBrokerId = (faultyBrokerId + 1) % cluster.getBrokerIds().size();
        cluster.getTimeline().recordEvent(null, "emptying brokers " + faultyBrokerId + " and " + secondBrokerId);
        cluster.getBrokerIds().forEach(brokerId -> simulation.getNode(brokerId).losePower());
        for (int brokerId : cluster.getBrokerIds()) {
            if (brokerId == faultyBrokerId || brokerId == secondBrokerId) {
                storeFaults.pickAllOrFurtherDisks(simulation.getNode(brokerId)).forEach(SimulatedDisk::wipe);
                cluster.startNode(brokerId);
            } else {
                cluster.listNodeIds().forEach(peerId -> network.partition(brokerId, peerId));
            }
        }
        scheduleFault(SURVIVOR_ISOLATION_MS, network::unblockAllLinks);
    }

    private void rollBackDisk(SimulatedNode node, SimulatedDisk disk) {
        SimulatedDisk.Snapshot snapshot = diskSnapshots.get(disk);
        if (snapshot == null || random.nextInt(3) == 0) {
            diskSnapshots.put(disk, disk.captureSnapshot());
            if (random.nextBoolean()) {
                new FileFaults(cluster, node, disk).copyRunningDirectory(backup -> {
                    diskSnapshots.put(disk, backup);
                    if (active && node.getNodeId() == faultyBrokerId && random.nextBoolean()) {
                        restoreDisk(node, disk, backup);
                    }
                });
            }
        } else {
            restoreDisk(node, disk, snapshot);
        }
    }

    private void restoreDisk(SimulatedNode node, SimulatedDisk disk, SimulatedDisk.Snapshot snapshot) {
        cluster.getTimeline()
                .recordEvent(null, "restoring disk=" + node.listDisks().indexOf(disk) + " of node=" + node.getNodeId());
        this.<Runnable>pickElement(List.of(node::losePower, node::kill, node::moveToOtherHost))
                .run();
        disk.restoreSnapshot(snapshot);
    }

    private void reassignPartition() {
        List<Integer> brokerIds = new ArrayList<>(cluster.getBrokerIds());
        Collections.shuffle(brokerIds, random);
        PartitionId partitionId = pickPartitionId();

        ControllerRequest request = random.nextInt(4) == 0
                ? new ControllerRequest.CancelReassignment(partitionId)
                : new ControllerRequest.Reassign(partitionId, List.copyOf(brokerIds.subList(0, 3)));
        cluster.sendRequest(
                pickElement(brokerIds),
                request,
                reply -> cluster.getTimeline().recordEvent(partitionId, request + ": " + reply));
    }

    private void resetDelay() {
        network.setDelayNanos(50_000, 1_000_000);
    }

    private void repairLater(Runnable repair) {
        scheduleFault(drawDurationMs(), repair);
    }

    /** Runs {@code step} after {@code delayMs}, unless the faults have ended by then. */
    private void scheduleFault(long delayMs, Runnable step) {
        simulation.scheduleMs(delayMs, () -> {
            if (active) {
                step.run();
            }
        });
    }

    /** Draws durations on both sides of the one-second timeouts. */
    private long drawDurationMs() {
        return random.nextInt(pickElement(List.of(100, 1_200, 3_000)));
    }

    private PartitionId pickPartitionId() {
        return new PartitionId(topic.id(), random.nextInt(topic.partitions().size()));
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
