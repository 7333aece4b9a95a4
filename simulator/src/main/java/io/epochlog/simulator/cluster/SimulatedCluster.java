package io.epochlog.simulator.cluster;

import io.epochlog.broker.BrokerNode;
import io.epochlog.broker.BrokerSettings;
import io.epochlog.controller.ControllerNode;
import io.epochlog.controller.recovery.ClusterInitialization;
import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.file.IdentityFiles;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.SimulatedObjectStore;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Production brokers and controllers on a {@link Simulation}. Brokers have the IDs from 0. */
public final class SimulatedCluster {
    /** The controllers that every layout has. */
    public static final List<Integer> CONTROLLER_IDS = ControllerLayout.THREE.listControllerIds();

    private static final int OPERATOR_NODE_ID = 8_000;

    private final Simulation simulation;
    private final NodeSettings settings;
    private final Timeline timeline;
    private final List<Integer> controllerIds;
    private final List<Integer> brokerIds = new ArrayList<>();
    private final Map<Integer, SimulatedBroker> brokers = new TreeMap<>();
    private final Map<Integer, ControllerNode> controllers = new TreeMap<>();
    private final List<Consumer<Integer>> stopListeners = new ArrayList<>();

    /** For each store, the bits flipped in its second identity file since its last successful start. */
    private final Map<SimulatedDisk, Integer> identityFlipCounts = new HashMap<>();

    /** The disks whose store a broker has opened. */
    private final Set<SimulatedDisk> initializedDisks = new HashSet<>();

    private final Map<Integer, List<Integer>> swappedShardsByBrokerId = new TreeMap<>();

    private final Map<Integer, List<Integer>> offlineShardsByBrokerId = new TreeMap<>();
    private @Nullable SimulatedObjectStore objectStore;
    private boolean recovering;
    private boolean initialized;

    public SimulatedCluster(Simulation simulation, int brokerCount, NodeSettings settings) {
        this.simulation = simulation;
        this.settings = settings;
        controllerIds = settings.layout().listControllerIds();
        timeline = new Timeline(simulation);
        for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
            brokerIds.add(brokerId);
        }
        for (int nodeId : listNodeIds()) {
            simulation
                    .getNode(nodeId)
                    .expectExit(failure -> failure instanceof OperatorException refusal
                            && handleRefusedStart(simulation.getNode(nodeId), refusal));
            simulation.getNode(nodeId).setStopListener(() -> {
                List<Integer> swappedIndexes = swappedShardsByBrokerId.remove(nodeId);
                if (swappedIndexes != null) {
                    simulation.getNode(nodeId).swapDisks(swappedIndexes.getFirst(), swappedIndexes.getLast());
                }
                brokers.remove(nodeId);
                controllers.remove(nodeId);
                timeline.recordEvent(null, "node " + nodeId + " stopped");
                stopListeners.forEach(listener -> listener.accept(nodeId));
            });
        }
    }

    public Simulation getSimulation() {
        return simulation;
    }

    /** Gives the brokers a bucket, from their next start on. */
    public void addObjectStore() {
        objectStore = new SimulatedObjectStore(simulation, simulation.getSeed());
    }

    void setObjectStore(SimulatedObjectStore store) {
        objectStore = store;
    }

    NodeSettings getSettings() {
        return settings;
    }

    public @Nullable SimulatedObjectStore findObjectStore() {
        return objectStore;
    }

    public Timeline getTimeline() {
        return timeline;
    }

    public List<Integer> getBrokerIds() {
        return brokerIds;
    }

    public List<Integer> getControllerIds() {
        return controllerIds;
    }

    /** Returns the size of the active controller's quorum, or 0. */
    public int countVoters() {
        ControllerNode controller = controllers.get(findActiveControllerId());
        return controller == null ? 0 : controller.listVoterIds().size();
    }

    public List<Integer> listNodeIds() {
        List<Integer> nodeIds = new ArrayList<>(brokerIds);
        nodeIds.addAll(controllerIds);
        return nodeIds;
    }

    public void addStopListener(Consumer<Integer> listener) {
        stopListeners.add(listener);
    }

    /** Returns the broker's process once it has recovered its store. */
    public @Nullable SimulatedBroker findBroker(int brokerId) {
        return brokers.get(brokerId);
    }

    public Collection<SimulatedBroker> getRunningBrokers() {
        return brokers.values();
    }

    /** Returns the ID of a controller that considers itself active, or -1. */
    public int findActiveControllerId() {
        return controllers.entrySet().stream()
                .filter(entry -> entry.getValue().isActive())
                .mapToInt(Map.Entry::getKey)
                .findFirst()
                .orElse(-1);
    }

    /** Returns the latest image that a running controller has applied. */
    public MetadataImage getImage() {
        MetadataImage latest = MetadataImage.EMPTY;
        for (ControllerNode controller : controllers.values()) {
            if (controller.getImage().getIndex() > latest.getIndex()) {
                latest = controller.getImage();
            }
        }
        return latest;
    }

    /** Starts the node, unless it is running. */
    public void startNode(int nodeId) {
        SimulatedNode machine = simulation.getNode(nodeId);
        if (machine.isRunning() || (recovering && controllerIds.contains(nodeId))) {
            return;
        }
        timeline.recordEvent(null, "node " + nodeId + " starts");
        NodeRuntime runtime = machine.start();
        runtime.loop().execute(() -> {
            if (controllerIds.contains(nodeId)) {
                controllers.put(
                        nodeId,
                        ControllerNode.start(
                                runtime,
                                settings.layout().listConfiguredEndpoints(nodeId),
                                settings.controller(),
                                settings.raft()));
            } else {
                startBroker(machine, runtime);
            }
        });
    }

    /** Gives the broker at least {@code shardCount} shards from its next start. */
    public void addShards(int brokerId, int shardCount) {
        SimulatedNode node = simulation.getNode(brokerId);
        int previousCount = node.getShardCount();
        node.addDisks(shardCount);
        node.listDisks().stream()
                .skip(previousCount)
                .forEach(disk -> disk.setCapacityBytes(NodeSettings.DISK_CAPACITY_BYTES));
    }

    public boolean hasShards() {
        return brokerIds.stream()
                .anyMatch(brokerId -> simulation.getNode(brokerId).getShardCount() > 1);
    }

    /** Returns the disk that the latest image names for the broker's replica. */
    public SimulatedDisk getDisk(int brokerId, PartitionId partitionId) {
        PartitionState state = getImage().findPartition(partitionId);
        return simulation.getNode(brokerId).getDisk(state == null ? 0 : Math.max(0, state.getShardIndex(brokerId)));
    }

    public boolean hasLostSyncedData(int brokerId) {
        return simulation.getNode(brokerId).listDisks().stream().anyMatch(SimulatedDisk::hasLostSyncedData);
    }

    /**
     * Starts a stopped broker with two intact stores swapped, which it must refuse. They are swapped back when that process
     * ends. Does nothing if one of them is offline, new or damaged.
     */
    public void swapStores(int brokerId, int firstIndex, int secondIndex) {
        SimulatedNode node = simulation.getNode(brokerId);
        List<Integer> shardIndexes = List.of(firstIndex, secondIndex);
        if (offlineShardsByBrokerId.getOrDefault(brokerId, List.of()).isEmpty()
                && shardIndexes.stream()
                        .map(node::getDisk)
                        .allMatch(disk -> initializedDisks.contains(disk) && !disk.hasLostSyncedData())) {
            timeline.recordEvent(null, "swapping disks=" + shardIndexes + " of broker=" + brokerId);
            node.swapDisks(firstIndex, secondIndex);
            swappedShardsByBrokerId.put(brokerId, shardIndexes);
            startNode(brokerId);
        }
    }

    /** Makes the broker's later starts omit these shards, as if their disks had failed. */
    public void setOfflineShards(int brokerId, List<Integer> shardIndexes) {
        offlineShardsByBrokerId.put(brokerId, shardIndexes);
    }

    private void startBroker(SimulatedNode machine, NodeRuntime firstRuntime) {
        int brokerId = machine.getNodeId();
        BrokerSettings brokerSettings = settings.createBrokerSettings(brokerId, objectStore)
                .withShards(machine.getShardCount(), offlineShardsByBrokerId.getOrDefault(brokerId, List.of()));
        List<NodeRuntime> runtimes = brokerSettings.profile().listOnlineShardIndexes().stream()
                .map(shardIndex -> shardIndex == 0 ? firstRuntime : machine.startShard(firstRuntime, shardIndex))
                .toList();
        BrokerNode.start(runtimes, brokerSettings, node -> {
            Invariants.checkState(
                    !swappedShardsByBrokerId.containsKey(brokerId), "brokerId=%d started on swapped stores", brokerId);
            brokers.put(brokerId, new SimulatedBroker(runtimes, node));
            for (NodeRuntime runtime : runtimes) {
                identityFlipCounts.remove(machine.getDisk(runtime.shardIndex()));
                initializedDisks.add(machine.getDisk(runtime.shardIndex()));
            }
            runtimes.forEach(SimulatedCluster::varyBatchingDelay);
        });
    }

    /**
     * Returns whether a broker may refuse to start: its stores are swapped, or faults hit every copy of a store's identity. The
     * operator then swaps them back, or empties that disk.
     */
    private boolean handleRefusedStart(SimulatedNode machine, OperatorException refusal) {
        String message = String.valueOf(refusal.getMessage());
        List<SimulatedDisk> unidentifiedDisks = machine.listDisks().stream()
                .filter(disk -> identityFlipCounts.getOrDefault(disk, 0) >= 2
                        && message.startsWith("cannot identify the data directory"))
                .toList();
        if (unidentifiedDisks.isEmpty()
                && !(swappedShardsByBrokerId.containsKey(machine.getNodeId())
                        && message.contains("holds the store of shardIndex="))) {
            return false;
        }
        simulation.scheduleMs(0, () -> {
            if (!unidentifiedDisks.isEmpty()) {
                machine.losePower();
                unidentifiedDisks.forEach(SimulatedDisk::wipe);
            }
            startNode(machine.getNodeId());
        });
        return true;
    }

    /** Copies the disks of all controllers at one instant. */
    public Map<Integer, SimulatedDisk.Snapshot> backUpControllers() {
        return controllerIds.stream()
                .collect(Collectors.toMap(
                        nodeId -> nodeId,
                        nodeId -> simulation.getNode(nodeId).getDisk().captureSnapshot()));
    }

    /** Stops all controllers and rolls their block devices back, which they cannot detect. One that {@code backup} lacks gets an empty disk. */
    public void restoreControllers(Map<Integer, SimulatedDisk.Snapshot> backup) {
        restoreControllers(backup, SimulatedDisk::restoreBlockSnapshot);
    }

    public void restoreControllers(
            Map<Integer, SimulatedDisk.Snapshot> backup,
            BiConsumer<SimulatedDisk, SimulatedDisk.Snapshot> restoreMethod) {
        timeline.recordEvent(null, backup.isEmpty() ? "emptying all controllers" : "restoring all controllers");
        for (int nodeId : controllerIds) {
            SimulatedNode node = simulation.getNode(nodeId);
            node.losePower();
            if (backup.containsKey(nodeId)) {
                restoreMethod.accept(node.getDisk(), backup.get(nodeId));
            } else {
                node.getDisk().wipe();
            }
        }
    }

    /** Returns why a controller that leads the log does not act, or null. */
    public @Nullable String findInactiveReason() {
        return controllers.values().stream()
                .map(ControllerNode::findInactiveReason)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether a controller asks for {@code cluster recover} because a follower has committed more than its log holds. */
    public boolean hasDivergedController() {
        return controllers.values().stream()
                .map(ControllerNode::findWaitReason)
                .anyMatch(reason -> reason != null && reason.contains("as after a restore from backups"));
    }

    /** Runs {@code cluster recover} on a controller's machine. All controllers stay stopped until {@link #endRecovery}. */
    public CompletableFuture<ClusterRecovery.Result> startRecovery(
            int controllerId, Set<Integer> lostBrokerIds, long timeoutMs) {
        timeline.recordEvent(null, "recovering on node " + controllerId + " with lostBrokerIds=" + lostBrokerIds);
        recovering = true;
        controllerIds.forEach(nodeId -> simulation.getNode(nodeId).kill());
        Map<Integer, Endpoint> endpoints = new TreeMap<>();
        brokerIds.forEach(brokerId -> endpoints.put(
                brokerId,
                settings.createBrokerSettings(brokerId, null).profile().peerEndpoint()));
        ClusterRecovery.Options options = new ClusterRecovery.Options(
                settings.layout().listConfiguredEndpoints(controllerId),
                settings.raft(),
                endpoints,
                lostBrokerIds,
                timeoutMs);
        return ClusterRecovery.recoverMetadata(simulation.getNode(controllerId).start(), options);
    }

    public void endRecovery() {
        controllerIds.forEach(nodeId -> simulation.getNode(nodeId).kill());
        recovering = false;
        controllerIds.forEach(this::startNode);
    }

    public void flipBit(SimulatedDisk disk) {
        disk.flipRandomBit("").ifPresent(path -> {
            timeline.recordEvent(null, "flipped a bit of " + path);
            if (path.equals(IdentityFiles.COPY_PATH)) {
                identityFlipCounts.merge(disk, 1, Integer::sum);
            }
        });
    }

    /** Runs {@code cluster init} to its end. */
    public CompletableFuture<ClusterInitialization.Result> initializeCluster() {
        SimulatedNode machine = simulation.getNode(OPERATOR_NODE_ID);
        NodeRuntime runtime = machine.start();
        CompletableFuture<ClusterInitialization.Result> result = ClusterInitialization.initializeCluster(
                runtime.loop(),
                runtime.network(),
                settings.layout().listConfiguredEndpoints(controllerIds.getFirst()),
                10_000);
        simulation.runUntil(result::isDone, 20_000);
        machine.kill();
        initialized = true;
        return result;
    }

    /** Starts every node, initializes a new cluster, and waits until it is healthy. */
    public void startAllNodes() {
        listNodeIds().forEach(this::startNode);
        if (!initialized) {
            initializeCluster().join();
        }
        simulation.runUntil(
                () -> isHealthy()
                        && (objectStore == null
                                || !getImage().getRemote().bucketName().isEmpty()),
                20_000);
    }

    /** Sends an operator's request through a broker, if that broker is running. */
    public void sendRequest(int brokerId, ControllerRequest request, Consumer<ControllerReply> callback) {
        SimulatedBroker broker = brokers.get(brokerId);
        if (broker != null) {
            broker.runtime().loop().execute(() -> broker.node().getController().sendRequest(request, 5_000, callback));
        }
    }

    /** Sends {@code request} through the first broker, runs the simulation until the reply, and returns whether it has succeeded. */
    public boolean tryExecuteRequest(ControllerRequest request, long timeoutMs) {
        List<ControllerReply> replies = new ArrayList<>();
        sendRequest(getBrokerIds().getFirst(), request, replies::add);
        simulation.tryRunUntil(() -> !replies.isEmpty(), timeoutMs);
        getTimeline().recordEvent(null, request + ": " + replies);
        return !replies.isEmpty() && !(replies.getFirst() instanceof ControllerReply.Failure);
    }

    /** Creates a topic on a healthy cluster, and waits until it is healthy again. */
    public Topic createTopic(String name, int partitionCount, Map<String, String> topicSettings) {
        UUID topicId = new UUID(
                simulation.getRandom().nextLong(), simulation.getRandom().nextLong());
        sendRequest(
                0,
                new ControllerRequest.CreateTopic(topicId, name, partitionCount, 3, List.of(), topicSettings, false),
                reply -> Invariants.checkState(
                        reply instanceof ControllerReply.TopicCreated, "topic=%s: reply=%s", name, reply));
        simulation.runUntil(() -> getImage().findTopic(topicId) != null && isHealthy(), 20_000);
        return Objects.requireNonNull(getImage().findTopic(topicId));
    }

    /** Returns whether every broker serves, and every partition has a committed epoch and all its replicas in sync. */
    public boolean isHealthy() {
        return findHealthProblem() == null;
    }

    /** Returns why the cluster is not healthy, or null. */
    public @Nullable String findHealthProblem() {
        MetadataImage image = getImage();
        for (int brokerId : brokerIds) {
            SimulatedBroker broker = brokers.get(brokerId);
            BrokerIncarnation identity =
                    broker == null ? null : broker.node().getController().getIdentity();
            if (broker == null || identity == null || !broker.node().isServing() || !image.isLive(identity)) {
                return "a broker is not serving";
            }
        }
        for (Topic topic : image.getTopics()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                if (!isPartitionHealthy(
                        image,
                        new PartitionId(topic.id(), index),
                        topic.partitions().get(index))) {
                    return "a partition has no committed epoch, or a replica that is not in sync";
                }
            }
        }
        return null;
    }

    /** Sums a counter over all nodes and their restarts. */
    public long getCount(String counterName) {
        return listNodeIds().stream()
                .mapToLong(nodeId -> simulation.getNode(nodeId).getMetrics().getCount(counterName))
                .sum();
    }

    public boolean pollUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineMs = simulation.getNowMs() + timeoutMs;
        while (!condition.getAsBoolean()) {
            if (simulation.getNowMs() >= deadlineMs) {
                return false;
            }
            simulation.runForMs(50);
        }
        return true;
    }

    private boolean isPartitionHealthy(MetadataImage image, PartitionId partitionId, PartitionState state) {
        SimulatedBroker broker =
                state.leader() == null ? null : brokers.get(state.leader().brokerId());
        PartitionLeader leader = broker == null ? null : broker.findLeader(partitionId);
        return leader != null
                && leader.getEpoch() == state.epoch()
                && leader.isEpochCommitted()
                && state.targetReplicas().isEmpty()
                && state.isr().size() == state.replicas().size()
                && state.isr().stream().allMatch(image::isLive);
    }

    /** Simulated threads use no CPU time, so the delay takes a random walk over its whole range. */
    private static void varyBatchingDelay(NodeRuntime runtime) {
        runtime.loop()
                .repeatEveryMs(
                        500,
                        () -> runtime.batchingDelay()
                                .addExcessCpuNanos(runtime.random().nextLong(-200_000_000, 150_000_000)));
    }
}
