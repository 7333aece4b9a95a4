package io.epochlog.simulator;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.client.BlockingClient;
import io.epochlog.simulator.cluster.FaultKind;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.simulator.cluster.StorageVariant;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * R16 and R17: undeletes or purges a topic, or undeletes its records, while the change reaches either only its leader or coordinator,
 * or all other brokers. In the first case, that broker and all controllers can then be lost. Requires a healthy cluster.
 */
final class InterruptedUndeletionCheck {
    private static final String GROUP_ID = "restoring";
    private static final long TIMEOUT_MS = 30_000;
    private static final int ROUND_COUNT = 3;
    /** The group never commits in this partition. */
    private static final int IDLE_PARTITION_INDEX = 1;

    private final SimulatedCluster cluster;
    private final ReplicaChecker checker;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final BlockingClient client;
    private final PartitionId partitionId;

    /** The last acknowledged commit, and the later ones whose outcome is unknown. */
    private final Set<Long> possibleOffsets = new HashSet<>();

    private long lastSentOffset;
    private long acknowledgedEndOffset;

    private enum Change {
        UNDELETE_RECORDS,
        UNDELETE_TOPIC,
        RENAME_TOPIC,
        PURGE_TOPIC
    }

    InterruptedUndeletionCheck(SimulatedCluster cluster, ReplicaChecker checker) {
        this.cluster = cluster;
        this.checker = checker;
        simulation = cluster.getSimulation();
        random = simulation.getRandom();
        client = new BlockingClient(cluster);
        Map<String, String> settings = Map.of("require.idempotence", "false", "undelete.retention.ms", "86400000");
        partitionId = new PartitionId(TopicIds.generateId(cluster.getImage(), random), 0);
        // This name is valid for an undeletion also in a cluster that lacks the names of some deleted topics.
        executeRequest(() -> new ControllerRequest.CreateTopic(
                partitionId.topicId(), partitionId.topicId().toString(), 2, 3, List.of(), settings, false));
    }

    /** Draws nothing. After a forced election, the {@link RestoreOperator} would start a recovery of its own. */
    static boolean isEnabled(long seed, StorageVariant variant, List<FaultKind> kinds) {
        return seed % 6 == 5
                && variant.initialFeatureVersion() >= FeatureVersion.V4
                && !kinds.contains(FaultKind.FORCED_ELECTION);
    }

    void runCheck() {
        for (int round = 0; round < ROUND_COUNT && findTopic() != null; round++) {
            String name = getTopic().name();
            waitUntil("a write and a commit", () -> tryProduce(name) && tryCommit(name));
            waitUntil("a healthy cluster", cluster::isHealthy);
            runRound(Change.values()[random.nextInt(Change.values().length)]);
        }
    }

    private void runRound(Change change) {
        if (change == Change.UNDELETE_RECORDS) {
            checker.getDeletionChecker().recordDeletionRequest(partitionId, acknowledgedEndOffset);
            executeRequest(() -> new ControllerRequest.DeleteRecords(
                    partitionId, getState().epoch(), acknowledgedEndOffset, false, List.of()));
        } else {
            executeRequest(() -> new ControllerRequest.DeleteTopic(partitionId.topicId()));
        }
        simulation.runForMs(random.nextInt(1, 1_000));
        waitUntil("a healthy cluster", cluster::isHealthy);
        if (getTopic().isHidden()) {
            // A consumer that starts now uses these offsets after the undeletion.
            checkGroupOffset(getTopic().name());
        }
        String name = getTopic().name() + (change == Change.RENAME_TOPIC ? "-r" : "");
        int selectedId = random.nextBoolean() ? findLeaderId() : findCoordinatorId();
        boolean informsOnlySelected = random.nextBoolean();
        List<Integer> informedIds = new ArrayList<>();
        for (int brokerId : cluster.getBrokerIds()) {
            if ((brokerId == selectedId) == informsOnlySelected) {
                informedIds.add(brokerId);
            } else {
                cluster.getControllerIds().forEach(id -> simulation.getNetwork().partition(brokerId, id));
            }
        }
        cluster.getTimeline().recordEvent(null, change + " reaches only brokerIds=" + informedIds);
        List<ControllerReply> replies = new ArrayList<>();
        cluster.sendRequest(informedIds.getFirst(), createRequest(change, name), replies::add);
        simulation.tryRunUntil(() -> !replies.isEmpty(), random.nextInt(20, 400));
        boolean acknowledged = replies.contains(new ControllerReply.Success());
        if (change == Change.UNDELETE_RECORDS && acknowledged) {
            checkEarliestOffset(selectedId, name);
        }
        if (cluster.getImage().findTopic(name) != null) {
            acknowledged |= useTopic(name) && change != Change.UNDELETE_RECORDS;
        }
        if (informsOnlySelected && random.nextInt(3) > 0) {
            recoverWithoutBroker(selectedId);
        }
        simulation.getNetwork().unblockAllLinks();
        waitUntil("a healthy cluster", cluster::isHealthy);
        if (acknowledged && !isApplied(change, name)) {
            throw createViolation(change + " was undone after it, or a write to its topic, was acknowledged");
        }
        completeUndeletion();
    }

    /** Returns whether a write was acknowledged. */
    private boolean useTopic(String name) {
        boolean written = false;
        if (random.nextBoolean()) {
            written = tryProduce(name);
        }
        if (random.nextBoolean()) {
            checkGroupOffset(name);
        }
        if (random.nextInt(3) == 0) {
            tryCommit(name);
        }
        return written;
    }

    private ControllerRequest createRequest(Change change, String name) {
        return switch (change) {
            case UNDELETE_RECORDS ->
                new ControllerRequest.UndeleteRecords(
                        Map.of(partitionId, getState().getVisibleStartOffset()));
            case UNDELETE_TOPIC, RENAME_TOPIC ->
                new ControllerRequest.UndeleteTopic(
                        partitionId.topicId(), name, TopicIds.generateId(cluster.getImage(), random));
            case PURGE_TOPIC -> new ControllerRequest.DeleteTopic(partitionId.topicId(), true);
        };
    }

    private boolean isApplied(Change change, String name) {
        return switch (change) {
            case UNDELETE_RECORDS -> getState().hiddenRanges().isEmpty();
            case UNDELETE_TOPIC, RENAME_TOPIC -> cluster.getImage().findTopic(name) != null;
            case PURGE_TOPIC -> findTopic() == null;
        };
    }

    private void recoverWithoutBroker(int brokerId) {
        simulation.getNode(brokerId).losePower();
        simulation.getNode(brokerId).listDisks().forEach(SimulatedDisk::wipe);
        cluster.restoreControllers(Map.of());
        // Otherwise the blocked links would still deliver the change.
        for (int otherId : cluster.getBrokerIds()) {
            cluster.getControllerIds().forEach(id -> simulation.getNetwork().resetConnections(otherId, id));
        }
        simulation.getNetwork().unblockAllLinks();
        Future<?> recovery = cluster.startRecovery(cluster.getControllerIds().getFirst(), Set.of(brokerId), TIMEOUT_MS);
        waitUntil("the recovery", () -> recovery.state() == Future.State.SUCCESS);
        cluster.endRecovery();
        cluster.startNode(brokerId);
    }

    /** A delayed request can still purge or undelete the topic, so its state is read only once the brokers have given up. */
    private void completeUndeletion() {
        simulation.runForMs(5_000);
        if (findTopic() == null) {
            return;
        }
        String name = getTopic().name();
        executeRequest(() -> createRequest(Change.UNDELETE_TOPIC, name));
        executeRequest(() -> createRequest(Change.UNDELETE_RECORDS, name));
        waitUntil("the earliest offset", () -> checkEarliestOffset(findLeaderId(), name));
        waitUntil("the group's offset", () -> checkGroupOffset(name) && checkIdlePartition(name));
    }

    /** Returns whether the broker answered. */
    private boolean checkEarliestOffset(int brokerId, String name) {
        Long offset = client.listOffset(brokerId, name, ListOffsetsRequest.EARLIEST_TIMESTAMP);
        long firstOffset = getState().getGaps().getFirstOffset();
        if (offset != null && offset != firstOffset) {
            throw createViolation("brokerId=" + brokerId + " reported earliestOffset=" + offset
                    + " after an undeletion from offset=" + firstOffset);
        }
        return offset != null;
    }

    /** Returns whether the coordinator answered. */
    private boolean checkGroupOffset(String name) {
        Long offset = client.fetchGroupOffset(findCoordinatorId(), GROUP_ID, name, 0);
        if (offset != null && !possibleOffsets.contains(offset)) {
            throw createViolation(
                    "the group has offset=" + offset + " in " + (getTopic().isHidden() ? "a hidden" : "an undeleted")
                            + " topic, after committing " + possibleOffsets);
        }
        return offset != null;
    }

    /** Returns whether the coordinator answered. */
    private boolean checkIdlePartition(String name) {
        Long offset = client.fetchGroupOffset(findCoordinatorId(), GROUP_ID, name, IDLE_PARTITION_INDEX);
        if (offset != null && offset >= 0) {
            throw createViolation(
                    "the group has offset=" + offset + " without a commit in partition=" + IDLE_PARTITION_INDEX);
        }
        return offset != null;
    }

    private boolean tryProduce(String name) {
        Long endOffset = client.produceBatch(findLeaderId(), name);
        acknowledgedEndOffset = Objects.requireNonNullElse(endOffset, acknowledgedEndOffset);
        return endOffset != null;
    }

    private boolean tryCommit(String name) {
        long offset = getState().getGaps().getFirstOffset() + ++lastSentOffset;
        boolean committed = client.commitGroupOffset(findCoordinatorId(), GROUP_ID, name, offset);
        if (committed) {
            possibleOffsets.clear();
        }
        possibleOffsets.add(offset);
        return committed;
    }

    private void executeRequest(Supplier<ControllerRequest> requestFactory) {
        waitUntil("an operator's request", () -> cluster.tryExecuteRequest(requestFactory.get(), TIMEOUT_MS));
    }

    private int findCoordinatorId() {
        MetadataImage image = cluster.getImage();
        PartitionId offsetsPartitionId = image.findOffsetsPartition(GROUP_ID.hashCode());
        if (offsetsPartitionId == null) {
            client.createOffsetsTopic(GROUP_ID);
            return -1;
        }
        return findLeaderId(Objects.requireNonNull(image.findPartition(offsetsPartitionId)));
    }

    private int findLeaderId() {
        return findLeaderId(getState());
    }

    private static int findLeaderId(PartitionState state) {
        BrokerIncarnation leader = state.leader();
        return leader == null ? -1 : leader.brokerId();
    }

    private @Nullable Topic findTopic() {
        return cluster.getImage().findTopic(partitionId.topicId());
    }

    private Topic getTopic() {
        return Objects.requireNonNull(findTopic());
    }

    private PartitionState getState() {
        return getTopic().partitions().getFirst();
    }

    private void waitUntil(String subject, BooleanSupplier condition) {
        if (!cluster.pollUntil(condition, TIMEOUT_MS)) {
            throw new PromiseViolation(
                    "progress", partitionId, "timed out waiting for " + subject + " around an undeletion");
        }
    }

    private PromiseViolation createViolation(String message) {
        return new PromiseViolation("P1", partitionId, message);
    }
}
