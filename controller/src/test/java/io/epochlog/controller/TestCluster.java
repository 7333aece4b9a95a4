package io.epochlog.controller;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.recovery.ClusterInitialization;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.AliasedNetwork;
import io.epochlog.testkit.Simulation;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** Three production controllers and {@link TestBroker}s numbered from 1, on a simulated network. */
public final class TestCluster {
    public static final List<Integer> CONTROLLER_IDS = List.of(9001, 9002, 9003);
    static final long TIMEOUT_MS = 20_000;
    private static final int OPERATOR_NODE_ID = 8_000;

    /** Leadership stays where an election put it. */
    public static final ControllerSettings WITHOUT_BALANCING =
            ControllerSettings.DEFAULTS.withLeaderBalance(new ControllerSettings.LeaderBalance(250, 0, 0, 0, 0));

    public final Simulation simulation;
    final Map<Integer, Endpoint> voters = new TreeMap<>();
    public final Map<Integer, ControllerNode> controllers = new TreeMap<>();
    public final Map<Integer, TestBroker> brokers = new TreeMap<>();
    public RaftSettings raftSettings = RaftSettings.DEFAULTS.withSnapshotIntervalEntries(16);
    private final ControllerSettings settings;
    private MetadataImage latestImage = MetadataImage.EMPTY;

    public TestCluster(int brokerCount) {
        this(1, brokerCount, WITHOUT_BALANCING);
    }

    public TestCluster(long seed, int brokerCount, ControllerSettings settings) {
        this.settings = settings;
        simulation = new Simulation(seed);
        CONTROLLER_IDS.forEach(controllerId -> voters.put(controllerId, new Endpoint("localhost", controllerId)));
        CONTROLLER_IDS.forEach(this::startController);
        for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
            getBroker(brokerId).startProcess();
        }
        NodeRuntime operator = simulation.getNode(OPERATOR_NODE_ID).start();
        waitUntil(
                ClusterInitialization.initializeCluster(operator.loop(), operator.network(), voters, TIMEOUT_MS)
                        ::isDone);
        waitUntil(() -> brokers.values().stream().allMatch(broker -> broker.getIdentity() != null));
        runForMs(2_000);
    }

    public static Map<PartitionId, PartitionState> listPartitions(MetadataImage image) {
        Map<PartitionId, PartitionState> partitions = new LinkedHashMap<>();
        for (Topic topic : image.getTopics()) {
            int index = 0;
            for (PartitionState state : topic.partitions()) {
                partitions.put(new PartitionId(topic.id(), index++), state);
            }
        }
        return partitions;
    }

    public void startController(int controllerId) {
        controllers.put(
                controllerId,
                ControllerNode.start(
                        AliasedNetwork.startRuntime(simulation.getNode(controllerId)), voters, settings, raftSettings));
    }

    public TestBroker getBroker(int machineId) {
        return brokers.computeIfAbsent(machineId, id -> new TestBroker(this, id));
    }

    /** Returns -1 if no running controller is active. */
    public int getActiveId() {
        return CONTROLLER_IDS.stream()
                .filter(id -> simulation.getNode(id).isRunning()
                        && controllers.get(id).isActive())
                .findFirst()
                .orElse(-1);
    }

    /** Returns the newest image that any controller has had. */
    public MetadataImage getImage() {
        for (ControllerNode controller : controllers.values()) {
            latestImage =
                    controller.getImage().getIndex() > latestImage.getIndex() ? controller.getImage() : latestImage;
        }
        return latestImage;
    }

    public PartitionState getPartition(PartitionId partitionId) {
        return getImage().findPartition(partitionId);
    }

    /** Returns -1 for a leaderless partition. */
    public int getLeaderId(PartitionId partitionId) {
        BrokerIncarnation leader = getPartition(partitionId).leader();
        return leader == null ? -1 : leader.brokerId();
    }

    public List<Integer> listIsrIds(PartitionId partitionId) {
        return getPartition(partitionId).isr().stream()
                .map(BrokerIncarnation::brokerId)
                .sorted()
                .toList();
    }

    public boolean isLive(int brokerId) {
        return getImage().findBroker(brokerId).live();
    }

    public long getControllerCount(String metricName) {
        return CONTROLLER_IDS.stream()
                .mapToLong(id -> simulation.getNode(id).getMetrics().getCount(metricName))
                .sum();
    }

    /** Returns the elapsed time. */
    public long waitUntil(BooleanSupplier condition) {
        long startMs = simulation.getNowMs();
        simulation.runUntil(condition, TIMEOUT_MS);
        return simulation.getNowMs() - startMs;
    }

    public void runForMs(long durationMs) {
        simulation.runForMs(durationMs);
    }

    /** Sends {@code request} from the last running broker. */
    public ControllerReply sendRequest(ControllerRequest request) {
        AtomicReference<ControllerReply> reply = new AtomicReference<>();
        brokers.values().stream()
                .filter(broker -> broker.node.isRunning() && !broker.node.isPaused())
                .toList()
                .getLast()
                .client
                .sendRequest(request, TIMEOUT_MS / 2, reply::set);
        waitUntil(() -> reply.get() != null);
        return reply.get();
    }

    public ControllerError getError(ControllerRequest request) {
        return sendRequest(request) instanceof ControllerReply.Failure failure ? failure.error() : ControllerError.NONE;
    }

    public UUID createTopic(String name, int partitionCount) {
        return createTopic(new ControllerRequest.CreateTopic(
                createTopicId(), name, partitionCount, -1, List.of(), Map.of(), false));
    }

    public PartitionId createPartition(Integer... replicas) {
        UUID topicId = createTopicId();
        return new PartitionId(
                createTopic(new ControllerRequest.CreateTopic(
                        topicId, topicId.toString(), -1, -1, List.of(List.of(replicas)), Map.of(), false)),
                0);
    }

    public UUID createTopicId() {
        return new UUID(simulation.getRandom().nextLong(), 0);
    }

    public void killBrokers(int... brokerIds) {
        Arrays.stream(brokerIds).forEach(brokerId -> getBroker(brokerId).node.kill());
        waitUntil(() -> Arrays.stream(brokerIds).noneMatch(this::isLive));
    }

    /** Stops the brokers at one instant, so that none of them changes an ISR afterwards. */
    public void cutPower(int... brokerIds) {
        Arrays.stream(brokerIds).forEach(brokerId -> getBroker(brokerId).node.losePower());
        waitUntil(() -> Arrays.stream(brokerIds).noneMatch(this::isLive));
    }

    public void startBrokers(int... brokerIds) {
        Arrays.stream(brokerIds).forEach(brokerId -> getBroker(brokerId).startProcess());
        waitUntil(() -> Arrays.stream(brokerIds)
                .allMatch(brokerId -> getBroker(brokerId).getIdentity() != null));
    }

    public void failOverController() {
        int controllerId = getActiveId();
        simulation.getNode(controllerId).kill();
        waitUntil(() -> getActiveId() >= 0);
        startController(controllerId);
        waitUntil(() -> controllers.get(controllerId).isCaughtUp() && getActiveId() >= 0);
    }

    private UUID createTopic(ControllerRequest.CreateTopic request) {
        UUID topicId = ((ControllerReply.TopicCreated) sendRequest(request)).topicId();
        runForMs(200);
        return topicId;
    }
}
