package io.epochlog.simulator.restore;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.RemoteStorage;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedObjectStore;
import io.epochlog.testkit.Simulation;
import io.epochlog.tiering.format.ObjectNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Three brokers with a bucket and one partition, and the operator's procedures of backup and restore. A restore abandons committed records, so the
 * checkers of a single history do not watch this cluster. Call the methods outside any step.
 */
public final class RestorableCluster {
    static final String TOPIC_NAME = "events";

    private static final long TIMEOUT_MS = 30_000;
    private static final long DOWNTIME_MS = 60_000;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final SimulatedObjectStore bucket;
    private final PartitionId partitionId;

    /** The disks of all nodes at one instant. */
    public record Backup(Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots) {}

    public RestorableCluster(long seed, NodeSettings settings, int shardCount, Map<String, String> topicSettings) {
        simulation = new Simulation(seed);
        cluster = new SimulatedCluster(simulation, 3, settings);
        cluster.getBrokerIds().forEach(brokerId -> cluster.addShards(brokerId, shardCount));
        cluster.addObjectStore();
        bucket = Objects.requireNonNull(cluster.findObjectStore());
        cluster.startAllNodes();
        // No recovery is possible before the brokers have their copies of the metadata.
        simulation.runUntil(
                () -> cluster.getImage().getHistory().quorum().memberIds().size() == 3, TIMEOUT_MS);
        Map<String, String> allSettings = new HashMap<>(topicSettings);
        allSettings.putAll(Map.of("require.idempotence", "false", "undelete.retention.ms", "0"));
        partitionId =
                new PartitionId(cluster.createTopic(TOPIC_NAME, 1, allSettings).id(), 0);
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    public SimulatedObjectStore getBucket() {
        return bucket;
    }

    public PartitionId getPartitionId() {
        return partitionId;
    }

    public PartitionState getState() {
        return Objects.requireNonNull(cluster.getImage().findPartition(partitionId));
    }

    public RemotePointer getPointer() {
        return cluster.getImage().getRemote().getPointer(partitionId);
    }

    /** Returns -1 while there is none. */
    public int findLeaderId() {
        PartitionState state = cluster.getImage().findPartition(partitionId);
        BrokerIncarnation leader = state == null ? null : state.leader();
        return leader == null ? -1 : leader.brokerId();
    }

    public PartitionLog getLeaderLog() {
        return Objects.requireNonNull(
                Objects.requireNonNull(cluster.findBroker(findLeaderId())).findLog(partitionId));
    }

    /** Stops the brokers, copies the disks, and starts the brokers again. */
    public Backup createBackup() {
        cluster.getTimeline().recordEvent(null, "backing up");
        // The brokers store their copies of the metadata meanwhile, as they would during a shutdown.
        simulation.runForMs(200);
        cluster.getBrokerIds().forEach(brokerId -> simulation.getNode(brokerId).kill());
        Backup backup = captureSnapshots();
        cluster.getBrokerIds().forEach(cluster::startNode);
        awaitHealth();
        return backup;
    }

    /** Copies the disks atomically, and stops no broker. */
    public Backup captureSnapshots() {
        Map<SimulatedDisk, SimulatedDisk.Snapshot> snapshots = new LinkedHashMap<>();
        cluster.listNodeIds().stream()
                .flatMap(nodeId -> simulation.getNode(nodeId).listDisks().stream())
                .forEach(disk -> snapshots.put(disk, disk.captureSnapshot()));
        return new Backup(snapshots);
    }

    /** Follows the manual up to the start of the recovered controllers. */
    public void restoreBackup(Backup backup) {
        stopAllNodes("restoring the backup");
        backup.snapshots().forEach(SimulatedDisk::restoreSnapshot);
        cluster.getBrokerIds().forEach(cluster::startNode);
        waitUntil("the brokers", () -> cluster.getRunningBrokers().size() == 3);
        recoverControllers();
    }

    /** Restores only the brokers. The controllers recognize the old disks, so the partition has no leader. */
    public void restoreBrokers(Backup backup) {
        cluster.getTimeline().recordEvent(null, "restoring the brokers");
        cluster.getBrokerIds().forEach(brokerId -> simulation.getNode(brokerId).kill());
        simulation.runForMs(DOWNTIME_MS);
        for (int brokerId : cluster.getBrokerIds()) {
            simulation
                    .getNode(brokerId)
                    .listDisks()
                    .forEach(disk -> disk.restoreSnapshot(
                            Objects.requireNonNull(backup.snapshots().get(disk))));
            cluster.startNode(brokerId);
        }
        waitUntil("the brokers", () -> cluster.getRunningBrokers().size() == 3);
    }

    /** Returns all disks to the backup, which no node can detect. */
    public void rollBackDisks(Backup backup) {
        stopAllNodes("rolling back all disks");
        backup.snapshots().forEach(SimulatedDisk::restoreBlockSnapshot);
        cluster.listNodeIds().forEach(cluster::startNode);
        waitUntil("a leader", () -> findLeaderId() >= 0);
    }

    public void recoverControllers() {
        cluster.restoreControllers(Map.of());
        CompletableFuture<?> recovery =
                cluster.startRecovery(cluster.getControllerIds().getFirst(), Set.of(), TIMEOUT_MS);
        waitUntil("the recovery", recovery::isDone);
        var _ = recovery.join();
        cluster.endRecovery();
        waitUntil("a leader", () -> findLeaderId() >= 0);
    }

    public void shiftWallClocks(long shiftMs) {
        cluster.listNodeIds().forEach(nodeId -> simulation.getNode(nodeId).shiftWallClock(shiftMs));
    }

    /** Repeats {@code cluster claim-bucket} until it succeeds. */
    public void claimBucket() {
        List<Long> remainingTimesMs = new ArrayList<>();
        waitUntil("cluster claim-bucket", () -> {
            SimulatedBroker broker = cluster.getRunningBrokers().iterator().next();
            broker.runtime().loop().execute(() -> getStorage(broker, 0).claimBucket(remainingTimesMs::add, _ -> {}));
            simulation.runForMs(100);
            return remainingTimesMs.contains(0L);
        });
    }

    /** Forces the election of the leader that waits for the bucket. */
    public void forceElection(boolean ignoresUploads) {
        declareStopped();
        executeRequest(() -> new ControllerRequest.ForceElection(partitionId, findLeaderId(), ignoresUploads));
    }

    public void declareStopped() {
        cluster.getImage()
                .getBrokers()
                .forEach(broker -> executeRequest(() -> new ControllerRequest.DeclareStopped(broker.identity())));
    }

    public void alterSettings(Map<String, String> settings) {
        executeRequest(
                () -> new ControllerRequest.AlterTopicSettings(partitionId.topicId(), settings, List.of(), false));
    }

    public void purgeRecords(long endOffset) {
        executeRequest(() ->
                new ControllerRequest.DeleteRecords(partitionId, getState().epoch(), endOffset, false, List.of()));
        waitUntil("the purge", () -> getState().minLogStartOffset() >= endOffset);
    }

    public void executeRequest(Supplier<ControllerRequest> requestFactory) {
        waitUntil("an operator's request", () -> {
            List<ControllerReply> replies = new ArrayList<>();
            ControllerRequest request = requestFactory.get();
            cluster.sendRequest(cluster.getRunningBrokers().iterator().next().getBrokerId(), request, replies::add);
            simulation.tryRunUntil(() -> !replies.isEmpty(), TIMEOUT_MS);
            cluster.getTimeline().recordEvent(null, request + ": " + replies);
            return !replies.isEmpty() && !(replies.getFirst() instanceof ControllerReply.Failure);
        });
    }

    /** Returns what {@code cluster health} prints about the bucket. */
    public String describeProblems() {
        return String.join(
                "\n",
                cluster.getRunningBrokers().stream()
                        .flatMap(broker -> broker.node().listShardIndexes().stream()
                                .flatMap(shardIndex -> getStorage(broker, shardIndex).listProblems().stream()))
                        .distinct()
                        .toList());
    }

    /** Returns whether the newest commit marker is that of a whole pointer to all stable records. */
    public boolean isUploadComplete() {
        RemotePointer pointer = getPointer();
        String prefix = ObjectNames.formatPartitionPrefix(
                Objects.requireNonNull(cluster.getImage().getClusterId()), partitionId);
        String lastKey = String.valueOf(bucket.getObjects().lowerKey(prefix + "~"));
        return cluster.isHealthy()
                && !pointer.isLimited()
                && Math.max(pointer.endOffset(), getState().minLogStartOffset())
                        >= getLeaderLog().getStableOffset()
                && (pointer.attemptId() == 0
                        ? !lastKey.startsWith(prefix + ObjectNames.MARKER_PREFIX)
                        : lastKey.equals(prefix + ObjectNames.formatMarkerName(pointer)));
    }

    public void awaitUploads() {
        waitUntil("the uploads", this::isUploadComplete);
    }

    public void awaitHealth() {
        waitUntil("a healthy cluster", cluster::isHealthy);
    }

    public void waitUntil(String subject, BooleanSupplier condition) {
        if (!cluster.pollUntil(condition, TIMEOUT_MS)) {
            throw new PromiseViolation(
                    "progress",
                    partitionId,
                    "timed out waiting for " + subject + "; problems=" + describeProblems() + "; " + getPointer() + " "
                            + cluster.getImage().findPartition(partitionId));
        }
    }

    private void stopAllNodes(String event) {
        cluster.getTimeline().recordEvent(null, event);
        cluster.listNodeIds().forEach(nodeId -> simulation.getNode(nodeId).losePower());
        simulation.runForMs(DOWNTIME_MS);
    }

    private static RemoteStorage getStorage(SimulatedBroker broker, int shardIndex) {
        return Objects.requireNonNull(broker.node().getReplicas(shardIndex).findRemoteStorage());
    }
}
