package io.epochlog.simulator;

import io.epochlog.controller.client.RegistrationException;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedNetwork;
import io.epochlog.testkit.Simulation;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Forces the election of a replica that is behind, with what an operator may do around that: delete records before it,
 * and afterwards replace the failed replicas or force the election of one of them.
 */
final class ForcedElectionFault {
    private static final int ATTEMPT_COUNT = 3;
    private static final int FAILURE_DETECTION_MS = 1_000;
    private static final int MAX_ABSENCE_MS = 4_000;
    private static final int TRANSACTION_WAIT_MS = 1_000;

    private final SimulatedCluster cluster;
    private final OperatorActions operator;
    private final PartitionId partitionId;
    private final BooleanSupplier areFaultsActive;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final RandomGenerator random;

    ForcedElectionFault(
            SimulatedCluster cluster,
            OperatorActions operator,
            PartitionId partitionId,
            BooleanSupplier areFaultsActive) {
        this.cluster = cluster;
        this.operator = operator;
        this.partitionId = partitionId;
        this.areFaultsActive = areFaultsActive;
        simulation = cluster.getSimulation();
        network = simulation.getNetwork();
        random = simulation.getRandom();
    }

    /** In a run with transactions, first waits for an open one, whose marker the election can then remove. */
    void start() {
        // Runs with this fault have no groups, so only transactions need the offsets topic.
        boolean withTransactions = cluster.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME) != null;
        awaitOpenTransaction(simulation.getNowMs() + (withTransactions ? TRANSACTION_WAIT_MS : 0));
    }

    private void awaitOpenTransaction(long deadlineMs) {
        if (simulation.getNowMs() >= deadlineMs || hasOpenTransaction()) {
            isolateSurvivor();
        } else {
            scheduleStep(1, () -> awaitOpenTransaction(deadlineMs));
        }
    }

    private boolean hasOpenTransaction() {
        return cluster.getRunningBrokers().stream()
                .map(broker -> broker.findLog(partitionId))
                .anyMatch(log -> log != null && log.getStableOffset() < log.getHighWatermark());
    }

    private void isolateSurvivor() {
        PartitionState state = cluster.getImage().findPartition(partitionId);
        if (state == null) {
            return;
        }
        int leaderId = state.leader() == null ? -1 : state.leader().brokerId();
        int survivorId = leaderId >= 0 && random.nextBoolean() ? leaderId : pickBrokerId(state.replicas());
        if (survivorId == leaderId) {
            // H24: its uncommitted tail overlaps the epoch that the others begin, and that consumers read.
            scheduleStep(random.nextInt(200, 600), simulation.getNode(survivorId)::kill);
            scheduleStep(900, () -> cluster.startNode(survivorId));
        }
        cluster.getBrokerIds().forEach(peerId -> network.partition(survivorId, peerId));
        int electionDelayMs = random.nextInt(1_000, 2_000);
        if (random.nextInt(3) == 0) {
            scheduleStep(electionDelayMs - random.nextLong(50), () -> operator.deleteRecords(partitionId));
        }
        scheduleStep(electionDelayMs, () -> requestElection(state.replicas(), survivorId, ATTEMPT_COUNT));
    }

    /**
     * Kills the other replicas and sends the request, and repeats both while the controller refuses it. In some first attempts
     * they only appear to be dead, and keep acknowledging writes.
     */
    private void requestElection(List<Integer> replicas, int survivorId, int attemptCount) {
        List<Integer> failedIds =
                replicas.stream().filter(id -> id != survivorId).toList();
        boolean stopsOnlyProxies = attemptCount == ATTEMPT_COUNT && random.nextInt(3) == 0;
        int requestDelayMs = random.nextInt(20, 300) + (stopsOnlyProxies ? FAILURE_DETECTION_MS : 0);
        if (stopsOnlyProxies) {
            failedIds.forEach(id ->
                    simulation.scheduleMs(requestDelayMs + 500, network.stopProxy(id, cluster.getControllerIds())));
        } else {
            failedIds.forEach(id -> simulation.getNode(id).kill());
            network.unblockAllLinks();
        }
        ControllerRequest request =
                new ControllerRequest.ForceElection(partitionId, random.nextBoolean() ? survivorId : -1);
        scheduleStep(
                requestDelayMs,
                () -> cluster.sendRequest(survivorId, request, reply -> {
                    cluster.getTimeline()
                            .recordEvent(partitionId, "forced election of broker=" + survivorId + ": " + reply);
                    if (!(reply instanceof ControllerReply.Failure)) {
                        failedIds.forEach(this::checkFencing);
                        scheduleStep(0, () -> handleElection(replicas, survivorId, failedIds));
                    } else if (attemptCount > 1) {
                        declareReplacedProcessesStopped(cluster, survivorId);
                        scheduleStep(0, () -> requestElection(replicas, survivorId, attemptCount - 1));
                    }
                }));
    }

    /** Once the election has succeeded, a leader of an earlier epoch must commit no batch that it appends later. */
    private void checkFencing(int brokerId) {
        SimulatedBroker broker = cluster.findBroker(brokerId);
        PartitionLeader leader = broker == null ? null : broker.findLeader(partitionId);
        PartitionState state = cluster.getImage().findPartition(partitionId);
        if (leader != null && state != null && leader.getEpoch() < state.lastForcedEpoch()) {
            checkCommitsEndAt(
                    leader,
                    leader.getLog().getLogEndOffset(),
                    () -> Objects.equals(cluster.findBroker(brokerId), broker));
        }
    }

    private void checkCommitsEndAt(PartitionLeader leader, long endOffset, BooleanSupplier isRunning) {
        if (leader.hasEnded() || !isRunning.getAsBoolean()) {
            return;
        }
        long highWatermark = leader.getLog().getHighWatermark();
        if (highWatermark > endOffset) {
            throw new PromiseViolation(
                    "P1",
                    partitionId,
                    "epoch=" + leader.getEpoch() + " had endOffset=" + endOffset
                            + " when a forced election succeeded, and has since committed up to offset="
                            + highWatermark);
        }
        scheduleStep(10, () -> checkCommitsEndAt(leader, endOffset, isRunning));
    }

    private void handleElection(List<Integer> replicas, int survivorId, List<Integer> failedIds) {
        List<Integer> remainingIds = cluster.getBrokerIds().stream()
                .filter(id -> !failedIds.contains(id))
                .toList();
        if (remainingIds.size() >= PartitionState.MIN_REPLICA_COUNT && random.nextInt(4) > 0) {
            if (random.nextBoolean()) {
                sendRequest(survivorId, new ControllerRequest.Reassign(partitionId, remainingIds));
            } else {
                failedIds.forEach(id -> decommissionBroker(survivorId, id));
            }
            isolateUntilReplaced(failedIds, simulation.getNowMs() + MAX_ABSENCE_MS);
        } else if (random.nextInt(3) == 0) {
            // The second survivor still has the log that the first election gave up.
            int secondSurvivorId = pickBrokerId(failedIds);
            network.partition(survivorId, secondSurvivorId);
            failedIds.forEach(cluster::startNode);
            scheduleStep(random.nextInt(1_000), () -> requestElection(replicas, secondSurvivorId, ATTEMPT_COUNT));
        }
    }

    /** The declaration is true, because each broker has one machine. */
    static void declareReplacedProcessesStopped(SimulatedCluster cluster, int senderId) {
        for (BrokerState broker : cluster.getImage().getBrokers()) {
            ControllerRequest request = new ControllerRequest.DeclareStopped(broker.identity());
            cluster.sendRequest(
                    senderId, request, reply -> cluster.getTimeline().recordEvent(null, request + ": " + reply));
        }
    }

    /** If it returns and then times out, it is removed while it still runs, and exits when it learns of that. */
    private void decommissionBroker(int senderId, int brokerId) {
        simulation
                .getNode(brokerId)
                .expectExit(failure -> failure instanceof RegistrationException
                        && String.valueOf(failure.getMessage()).endsWith("was decommissioned"));
        // That exit can follow the end of the faults, when nothing else restarts a node.
        cluster.addStopListener(nodeId -> {
            if (nodeId == brokerId
                    && !areFaultsActive.getAsBoolean()
                    && cluster.getImage().findBroker(brokerId) == null) {
                simulation.scheduleMs(0, () -> cluster.startNode(brokerId));
            }
        });
        sendRequest(senderId, new ControllerRequest.Decommission(brokerId));
    }

    private void isolateUntilReplaced(List<Integer> failedIds, long deadlineMs) {
        PartitionState state = cluster.getImage().findPartition(partitionId);
        if (simulation.getNowMs() >= deadlineMs
                || (state != null && Collections.disjoint(state.replicas(), failedIds))) {
            network.unblockAllLinks();
            return;
        }
        failedIds.forEach(id -> cluster.listNodeIds().forEach(peerId -> network.partition(id, peerId)));
        scheduleStep(50, () -> isolateUntilReplaced(failedIds, deadlineMs));
    }

    private void sendRequest(int brokerId, ControllerRequest request) {
        cluster.sendRequest(
                brokerId, request, reply -> cluster.getTimeline().recordEvent(partitionId, request + ": " + reply));
    }

    /** Runs {@code step} after {@code delayMs}, unless the faults have ended by then. */
    private void scheduleStep(long delayMs, Runnable step) {
        simulation.scheduleMs(delayMs, () -> {
            if (areFaultsActive.getAsBoolean()) {
                step.run();
            }
        });
    }

    private int pickBrokerId(List<Integer> brokerIds) {
        return brokerIds.get(random.nextInt(brokerIds.size()));
    }
}
