package io.epochlog.simulator;

import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.BrokerQuorum;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.ScramVerifier;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * R16: an operator who backs up all controllers, restores or loses them, and runs {@code cluster recover} when they ask
 * for it. Other faults continue meanwhile, and also interrupt the command.
 */
final class RestoreOperator {
    private static final long POLL_INTERVAL_MS = 150;
    private static final long QUERY_TIMEOUT_MS = 400;
    /** Longer than brokers take to confirm controllers once the faults have ended. */
    private static final long CONFIRMATION_TIMEOUT_MS = 5_000;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Set<Long> producerIds;
    private final List<Backup> backups = new ArrayList<>();
    private final Set<String> acknowledgedUserNames = new TreeSet<>();
    private @Nullable CompletableFuture<ClusterRecovery.Result> attempt;
    private int recoveringId;
    private int recoveredGeneration;
    private boolean restored;
    private long faultsEndMs = Long.MAX_VALUE;

    /** {@code producerIds} are those allocated so far, shared with the producers. */
    RestoreOperator(SimulatedCluster cluster, Set<Long> producerIds) {
        this.cluster = cluster;
        this.producerIds = producerIds;
        simulation = cluster.getSimulation();
        random = simulation.getRandom();
        simulation.scheduleMs(POLL_INTERVAL_MS, this::pollCluster);
    }

    /** Takes the backup that precedes every topic and producer ID. */
    void backUpNewCluster() {
        if (simulation.tryRunUntil(this::isQuorumComplete, 500)) {
            backUpControllers();
        }
    }

    void backUpControllers() {
        if (isQuorumComplete()) {
            // The disks can hold one entry that no controller has applied yet.
            backups.add(new Backup(cluster.getImage().getHistory().lastBarrier() + 1, cluster.backUpControllers()));
        }
    }

    void injectFault() {
        backUpControllers();
        allocateProducerIds();
        switch (random.nextInt(4)) {
            case 0 -> createUser(() -> {});
            case 1 -> createUser(this::loseControllers);
            default -> restoreControllers();
        }
    }

    void recordFaultsEnd() {
        faultsEndMs = simulation.getNowMs();
    }

    /** Stays inside the fault model: the backup lacks a change that a majority of brokers has persisted. */
    private void restoreControllers() {
        long stableBarrier = cluster.getImage().getHistory().stableBarrier();
        List<Backup> oldBackups = backups.stream()
                .filter(backup -> backup.maxBarrier() < stableBarrier)
                .toList();
        if (isQuorumComplete() && !oldBackups.isEmpty()) {
            restored = true;
            cluster.restoreControllers(
                    oldBackups.get(random.nextInt(oldBackups.size())).disks());
        }
    }

    private void loseControllers() {
        if (isQuorumComplete() && simulation.getNowMs() < faultsEndMs) {
            restored = true;
            cluster.restoreControllers(Map.of());
            if (random.nextBoolean()) {
                cluster.getBrokerIds()
                        .forEach(brokerId -> simulation.getNode(brokerId).losePower());
            }
            startAttempt();
        }
    }

    /** Brokers that a forced election removed from the majority, and that return with old metadata, are outside the fault model. */
    private boolean isQuorumComplete() {
        BrokerQuorum quorum = cluster.getImage().getHistory().quorum();
        return !restored
                && cluster.findActiveControllerId() >= 0
                && quorum.memberIds().equals(cluster.getBrokerIds())
                && quorum.previousMemberIds().isEmpty();
    }

    private void allocateProducerIds() {
        cluster.sendRequest(pickBrokerId(), new ControllerRequest.AllocateProducerIds(), reply -> {
            if (reply instanceof ControllerReply.ProducerIdBlock block && !producerIds.add(block.firstProducerId())) {
                throw new PromiseViolation(
                        "P4", null, "producerId=" + block.firstProducerId() + " was allocated twice");
            }
        });
    }

    private void createUser(Runnable onAcknowledged) {
        String userName = "user" + random.nextLong();

        cluster.sendRequest(
                pickBrokerId(),
                new ControllerRequest.AlterUser(
                        userName, Map.of("SCRAM-SHA-256", new ScramVerifier(4_096, "", "", "")), List.of()),
                reply -> {
                    if (reply instanceof ControllerReply.Success) {
                        acknowledgedUserNames.add(userName);
                        simulation.scheduleMs(0, onAcknowledged);
                    }
                });
    }

    private void pollCluster() {
        simulation.scheduleMs(POLL_INTERVAL_MS, this::pollCluster);
        if (attempt == null) {
            if ((restored || isRecoveredLogLost() || isConfirmationOverdue()) && cluster.findInactiveReason() != null) {
                restored = true;
                startAttempt();
            }
        } else if (attempt.state() == Future.State.SUCCESS) {
            checkUsers(attempt.resultNow().image());
            recoveredGeneration = attempt.resultNow().generation();
            attempt = null;
            restored = false;
            cluster.endRecovery();
        } else if (attempt.isDone() || !simulation.getNode(recoveringId).isRunning()) {
            startAttempt();
        }
    }

    /** A forced election can leave a majority of one broker, which may then lose its disk. The command refuses a wrong guess. */
    private void startAttempt() {
        discardNewCluster();
        recoveringId = cluster.getControllerIds()
                .get(random.nextInt(cluster.getControllerIds().size()));
        attempt = cluster.startRecovery(
                recoveringId,
                isConfirmationOverdue() && random.nextBoolean() ? Set.of(pickBrokerId()) : Set.of(),
                QUERY_TIMEOUT_MS);
    }

    /** Follows the advice of controllers that have formed a cluster with an emptied broker. */
    private void discardNewCluster() {
        if (!String.valueOf(cluster.findInactiveReason()).contains("formed the new clusterId")) {
            return;
        }
        MetadataImage newImage = cluster.getImage();
        acknowledgedUserNames.removeAll(newImage.getSecurity().getUserNames());
        cluster.restoreControllers(Map.of());
        for (BrokerState broker : newImage.getBrokers()) {
            SimulatedNode node = simulation.getNode(broker.identity().brokerId());
            node.kill();
            node.getDisk().wipe();
            cluster.startNode(node.getNodeId());
        }
    }

    /** Until the controllers have replicated the recovered log, a fault of one disk can destroy it. */
    private boolean isRecoveredLogLost() {
        String reason = String.valueOf(cluster.findInactiveReason());
        return cluster.getImage().getGeneration() < recoveredGeneration
                && (reason.contains("are halted") || reason.contains("have no metadata"));
    }

    /** Without a forced election, controllers that only restarted must become active without an operator. */
    private boolean isConfirmationOverdue() {
        return simulation.getNowMs() - CONFIRMATION_TIMEOUT_MS > faultsEndMs
                && cluster.getCount("controller_forced_elections_total") > 0;
    }

    private void checkUsers(MetadataImage image) {
        if (!image.getSecurity().getUserNames().containsAll(acknowledgedUserNames)) {
            throw new PromiseViolation(
                    "P1",
                    null,
                    "the recovered image has users=" + image.getSecurity().getUserNames() + ", but "
                            + acknowledgedUserNames + " were acknowledged");
        }
    }

    private int pickBrokerId() {
        return random.nextInt(cluster.getBrokerIds().size());
    }

    private record Backup(long maxBarrier, Map<Integer, SimulatedDisk.Snapshot> disks) {}
}
