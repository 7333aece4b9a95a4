package io.epochlog.simulator;

import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.BrokerQuorum;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.security.ScramVerifier;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedDisk;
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
    private final List<Map<Integer, SimulatedDisk.Snapshot>> backups = new ArrayList<>();
    private final Set<String> acknowledgedUserNames = new TreeSet<>();
    private @Nullable CompletableFuture<ClusterRecovery.Result> attempt;
    private int recoveringId;
    private int recoveredGeneration;
    private boolean restored;
    /** The users that the image must have once the last recovery has taken effect. */
    private Set<String> expectedUserNames = Set.of();

    private List<MetadataRecord.BeginActivation> activationsBeforeRestore = List.of();
    private List<Integer> absentBrokerIds = List.of();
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
        if (simulation.tryRunUntil(this::isRecoveryPossible, 500)) {
            backUpControllers();
        }
    }

    void backUpControllers() {
        if (isRecoveryPossible()) {
            backups.add(cluster.backUpControllers());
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

    /** Call just before the controllers are restored. */
    void recordRestore() {
        restored = true;
        activationsBeforeRestore = cluster.getImage().getHistory().activations();
    }

    private void restoreControllers() {
        if (isRecoveryPossible() && !backups.isEmpty()) {
            recordRestore();
            cluster.restoreControllers(
                    backups.get(random.nextInt(backups.size())),
                    random.nextBoolean() ? SimulatedDisk::restoreSnapshot : SimulatedDisk::restoreBlockSnapshot);
        }
    }

    private void loseControllers() {
        if (isRecoveryPossible() && simulation.getNowMs() < faultsEndMs) {
            restored = true;
            cluster.restoreControllers(Map.of());
            if (random.nextBoolean()) {
                cluster.getBrokerIds()
                        .forEach(brokerId -> simulation.getNode(brokerId).losePower());
            }
            startAttempt();
        }
    }

    /** Before the first members have persisted the metadata, no recovery is possible. */
    boolean isRecoveryPossible() {
        BrokerQuorum quorum = cluster.getImage().getHistory().quorum();
        return !restored
                && cluster.findActiveControllerId() >= 0
                && !quorum.memberIds().isEmpty();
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
            restored &= !isRestoreAccepted();
            MetadataImage image = cluster.getImage();
            if (!restored
                    && image.getGeneration() == recoveredGeneration
                    && image.getHistory().isGenerationStable()) {
                checkUsers(image);
            }
            if ((restored || isRecoveredLogLost() || isRefusedByAbsentBroker() || isConfirmationOverdue())
                    && cluster.findInactiveReason() != null) {
                restored = true;
                startAttempt();
            } else if (restored && cluster.hasDivergedController()) {
                startAttempt();
            }
        } else if (attempt.state() == Future.State.SUCCESS) {
            expectedUserNames = Set.copyOf(acknowledgedUserNames);
            if (attempt.resultNow().absentBrokerIds().isEmpty()) {
                checkUsers(attempt.resultNow().image());
            }
            recoveredGeneration = attempt.resultNow().generation();
            absentBrokerIds = attempt.resultNow().absentBrokerIds();
            attempt = null;
            restored = false;
            cluster.endRecovery();
        } else if (attempt.isDone() || !simulation.getNode(recoveringId).isRunning()) {
            startAttempt();
        }
    }

    /** A forced election can leave a majority of one broker, which may then lose its disk. No intact broker is named as lost. */
    private void startAttempt() {
        recoveringId = cluster.getControllerIds()
                .get(random.nextInt(cluster.getControllerIds().size()));
        int brokerId = pickBrokerId();
        attempt = cluster.startRecovery(
                recoveringId,
                isConfirmationOverdue() && cluster.hasLostSyncedData(brokerId) ? Set.of(brokerId) : Set.of(),
                QUERY_TIMEOUT_MS);
    }

    /** Until the controllers have replicated the recovered log, a fault of one disk can destroy it. */
    private boolean isRecoveredLogLost() {
        String reason = String.valueOf(cluster.findInactiveReason());
        return cluster.getImage().getGeneration() < recoveredGeneration
                && (reason.contains("are halted") || reason.contains("have no metadata"));
    }

    /** A backup that lacks nothing that any broker has seen needs no recovery, and must not justify a later one. */
    private boolean isRestoreAccepted() {
        long activationId = cluster.getImage().getHistory().getActivationId();
        return cluster.isHealthy()
                && activationsBeforeRestore.stream().noneMatch(activation -> activation.activationId() == activationId)
                && cluster.getRunningBrokers().stream()
                        .allMatch(broker -> broker.node()
                                        .getController()
                                        .getImage()
                                        .getHistory()
                                        .getActivationId()
                                == activationId);
    }

    /** A broker that took no part in the recovery can have a change that the others lacked. */
    private boolean isRefusedByAbsentBroker() {
        String reason = String.valueOf(cluster.findInactiveReason());
        return !cluster.getImage().getHistory().isGenerationStable()
                && absentBrokerIds.stream()
                        .anyMatch(brokerId -> reason.contains("from that of brokerId=" + brokerId + " "));
    }

    /** Without both a forced election and a broker's lost disk, controllers that only restarted must become active without an operator. */
    private boolean isConfirmationOverdue() {
        return simulation.getNowMs() - CONFIRMATION_TIMEOUT_MS > faultsEndMs
                && cluster.getCount("controller_forced_elections_total") > 0
                && cluster.getBrokerIds().stream().anyMatch(cluster::hasLostSyncedData);
    }

    private void checkUsers(MetadataImage image) {
        if (!image.getSecurity().getUserNames().containsAll(expectedUserNames)) {
            throw new PromiseViolation(
                    "P1",
                    null,
                    "the recovered image has users=" + image.getSecurity().getUserNames() + ", but " + expectedUserNames
                            + " were acknowledged");
        }
    }

    private int pickBrokerId() {
        return random.nextInt(cluster.getBrokerIds().size());
    }
}
