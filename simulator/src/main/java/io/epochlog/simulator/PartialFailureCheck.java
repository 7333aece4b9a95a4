package io.epochlog.simulator;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.client.ClientActor;
import io.epochlog.simulator.client.RetriedAppend;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedNetwork;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Gives a healthy cluster one fault that stops no node, and requires progress while the fault lasts. */
final class PartialFailureCheck {
    private static final long FINALIZATION_RETRY_DELAY_MS = 500;
    private static final long SETUP_TIMEOUT_MS = 20_000;
    private static final long EXCLUSION_TIMEOUT_MS = 10_000;
    private static final int SLOW_LINK_BYTES_PER_SECOND = 12_000;
    private static final int LARGE_VALUE_BYTES = 30_000;
    private static final long CONGESTION_DELAY_MS = 600;
    private static final int CONGESTION_STEP_COUNT = 4;
    private static final long RETRANSMISSION_MS = 1_400;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final Topic topic;
    private final List<ClientActor> actors;
    private final Runnable progressCheck;
    private boolean ended;

    enum Kind {
        /** The active controller reaches its standbys, but at most one broker. Afterwards the links of all controllers are congested. */
        CONTROLLER_WITHOUT_BROKERS,
        /** A leader reaches only the replica that a reassignment adds, and that one cannot catch up. */
        LEADER_WITHOUT_ISR,
        /** One batch takes longer than the session timeouts to replicate. */
        SLOW_LINK,
        SUPERSEDED_PROCESS,
        /** A broker freezes repeatedly for less than the session timeout. Once it is excluded, another one is killed. */
        SLOW_BROKER
    }

    /** {@code actors} are stopped. {@code progressCheck} requires a success of each within the limit of P5. */
    PartialFailureCheck(SimulatedCluster cluster, Topic topic, List<ClientActor> actors, Runnable progressCheck) {
        this.cluster = cluster;
        this.topic = topic;
        this.actors = actors;
        this.progressCheck = progressCheck;
        simulation = cluster.getSimulation();
        network = simulation.getNetwork();
    }

    /** Repairs the fault before it returns. */
    void runCheck(Kind kind) {
        cluster.getTimeline().recordEvent(null, "partial failure " + kind);
        int brokerId = simulation.getRandom().nextInt(cluster.getBrokerIds().size());
        switch (kind) {
            case CONTROLLER_WITHOUT_BROKERS -> {
                checkControllerWithoutBrokers(simulation.getRandom().nextBoolean() ? brokerId : -1);
                network.unblockAllLinks();
                checkCongestedControllers(brokerId);
            }
            case LEADER_WITHOUT_ISR -> checkLeaderWithoutIsr(new PartitionId(topic.id(), 0));
            case SLOW_LINK -> checkSlowLink();
            case SUPERSEDED_PROCESS -> checkSupersededProcess(brokerId);
            case SLOW_BROKER -> checkSlowBroker(brokerId);
        }
        ended = true;
        network.unblockAllLinks();
    }

    private void checkControllerWithoutBrokers(int reachableBrokerId) {
        int controllerId = cluster.findActiveControllerId();
        cluster.getBrokerIds().stream()
                .filter(brokerId -> brokerId != reachableBrokerId)
                .forEach(brokerId -> network.partition(controllerId, brokerId));
        checkClientProgress(3_000);
    }

    /** The queues fill in steps, and then the connections of one broker wait for a retransmission. */
    private void checkCongestedControllers(int brokerId) {
        requireWithin(SETUP_TIMEOUT_MS, "the cluster is healthy before the congestion", cluster::isHealthy);
        long failureCount = cluster.getCount("controller_broker_failures_total");
        for (int step = 1; step <= CONGESTION_STEP_COUNT; step++) {
            simulation.runForMs(500);
            delayControllerLinks(CONGESTION_DELAY_MS * step / CONGESTION_STEP_COUNT);
        }
        cluster.getControllerIds().forEach(controllerId -> network.partition(controllerId, brokerId));
        simulation.runForMs(RETRANSMISSION_MS);
        network.unblockAllLinks();
        checkClientProgress(CONGESTION_DELAY_MS);
        delayControllerLinks(0);
        if (cluster.getCount("controller_broker_failures_total") > failureCount) {
            throw new PromiseViolation("progress", null, "a congested link failed the running broker=" + brokerId);
        }
    }

    private void delayControllerLinks(long delayMs) {
        for (int controllerId : cluster.getControllerIds()) {
            for (int brokerId : cluster.getBrokerIds()) {
                network.setLinkDelayNanos(controllerId, brokerId, delayMs * 1_000_000);
                network.setLinkDelayNanos(brokerId, controllerId, delayMs * 1_000_000);
            }
        }
    }

    private void checkLeaderWithoutIsr(PartitionId partitionId) {
        List<Integer> replicas = getState(partitionId).replicas();
        List<Integer> addedIds = cluster.getBrokerIds().stream()
                .filter(id -> !replicas.contains(id))
                .limit(1)
                .toList();
        for (int addedId : addedIds) {
            simulation
                    .getNode(addedId)
                    .listDisks()
                    .forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + 200_000));
            checkClientProgress(500);
            cluster.sendRequest(
                    replicas.getFirst(),
                    new ControllerRequest.Reassign(partitionId, List.of(replicas.get(0), replicas.get(1), addedId)),
                    _ -> {});
        }
        checkClientProgress(1_000);
        int leaderId = Objects.requireNonNull(getState(partitionId).leader()).brokerId();
        replicas.forEach(brokerId -> network.partition(leaderId, brokerId));
        requireWithin(SeedRun.P5_LIMIT_MS, "broker=" + leaderId + " hands over", () -> {
            BrokerIncarnation leader = getState(partitionId).leader();
            return (leader != null && leader.brokerId() != leaderId)
                    || addedIds.stream().anyMatch(id -> getState(partitionId).findIsrMember(id) != null);
        });
        for (int addedId : addedIds) {
            simulation
                    .getNode(addedId)
                    .listDisks()
                    .forEach(disk -> disk.setCapacityBytes(NodeSettings.DISK_CAPACITY_BYTES));
            cluster.startNode(addedId);
        }
        checkClientProgress(0);
    }

    /** A recovered cluster creates no topic until its upgrade is finalized. */
    private void finalizeUpgradeAfterRecovery() {
        if (cluster.getImage().getGeneration() > 0 && cluster.getImage().getFeatureVersion() < FeatureVersion.V4) {
            requestFinalization();
            requireWithin(
                    SETUP_TIMEOUT_MS,
                    "the upgrade is finalized",
                    () -> cluster.getImage().getFeatureVersion() >= FeatureVersion.V4 && cluster.isHealthy());
        }
    }

    /** The request is refused while a controller is unreachable, and a stopped proxy can outlast the other faults. */
    private void requestFinalization() {
        cluster.sendRequest(0, new ControllerRequest.FinalizeUpgrade(), reply -> {
            if (reply instanceof ControllerReply.Failure) {
                simulation.scheduleMs(FINALIZATION_RETRY_DELAY_MS, this::requestFinalization);
            }
        });
    }

    private void checkSlowLink() {
        finalizeUpgradeAfterRecovery();
        PartitionId partitionId =
                new PartitionId(cluster.createTopic("large", 1, Map.of()).id(), 0);
        network.setBytesPerSecond(SLOW_LINK_BYTES_PER_SECOND);
        AtomicBoolean committed = new AtomicBoolean();
        new RetriedAppend(
                        cluster,
                        partitionId,
                        () -> MemoryRecords.withIdempotentRecords(
                                        Compression.NONE,
                                        1,
                                        (short) 0,
                                        0,
                                        new SimpleRecord(0, new byte[LARGE_VALUE_BYTES]))
                                .buffer(),
                        () -> committed.set(true))
                .sendBatch();
        requireWithin(SETUP_TIMEOUT_MS, "a large batch commits", committed::get);
        network.setBytesPerSecond(Long.MAX_VALUE);
    }

    private void checkSupersededProcess(int brokerId) {
        BrokerIncarnation oldIdentity =
                Objects.requireNonNull(cluster.getImage().findBroker(brokerId)).identity();
        simulation.getNode(brokerId).kill();
        cluster.startNode(brokerId);
        requireWithin(SETUP_TIMEOUT_MS, "broker=" + brokerId + " starts", () -> cluster.findBroker(brokerId) != null);
        SupersededFollower oldProcess = new SupersededFollower(cluster, oldIdentity);
        requireWithin(SETUP_TIMEOUT_MS, "the successor of " + oldIdentity + " joins every ISR", cluster::isHealthy);
        checkClientProgress(0);
        oldProcess.stopConnecting();
    }

    private void checkSlowBroker(int brokerId) {
        finalizeUpgradeAfterRecovery();
        List<Integer> brokerIds = cluster.getBrokerIds();
        int brokerCount = brokerIds.size();
        brokerIds.forEach(id -> cluster.sendRequest(id, new ControllerRequest.SetDraining(id, false), _ -> {}));
        simulation.runForMs(500);
        // Every broker follows two leaders.
        List<List<Integer>> assignments = brokerIds.stream()
                .map(id -> List.of(id, (id + 1) % brokerCount, (id + 2) % brokerCount))
                .toList();
        cluster.sendRequest(
                0,
                new ControllerRequest.CreateTopic(new UUID(7, 7), "ring", -1, -1, assignments, Map.of(), false),
                _ -> {});
        // The delays of the earlier faults expire.
        simulation.runForMs(10_000);
        checkClientProgress(0);
        freezeRepeatedly(brokerId);
        requireWithin(
                EXCLUSION_TIMEOUT_MS,
                "the slow broker=" + brokerId + " leaves every ISR",
                () -> cluster.getImage().getTopics().stream()
                        .flatMap(anyTopic -> anyTopic.partitions().stream())
                        .allMatch(state -> state.findIsrMember(brokerId) == null));
        int killedId = (brokerId + simulation.getRandom().nextInt(1, brokerCount)) % brokerCount;
        simulation.getNode(killedId).kill();
        checkClientProgress(0);
        cluster.startNode(killedId);
    }

    private void freezeRepeatedly(int brokerId) {
        if (!ended) {
            simulation.getNode(brokerId).stallLoops("", 800);
            simulation.scheduleMs(2_000, () -> freezeRepeatedly(brokerId));
        }
    }

    private void checkClientProgress(long delayMs) {
        actors.forEach(actor -> actor.setStopped(false));
        simulation.runForMs(delayMs);
        progressCheck.run();
    }

    private void requireWithin(long timeoutMs, String expectation, BooleanSupplier condition) {
        if (!cluster.pollUntil(condition, timeoutMs)) {
            throw new PromiseViolation("progress", null, "expected within " + timeoutMs + " ms: " + expectation);
        }
    }

    private PartitionState getState(PartitionId partitionId) {
        return Objects.requireNonNull(cluster.getImage().findPartition(partitionId));
    }
}
