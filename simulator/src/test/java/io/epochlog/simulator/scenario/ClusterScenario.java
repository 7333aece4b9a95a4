package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.quarantine.QuarantineReader;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whole brokers and production controllers, with the promise checkers after every step. The controller chooses epoch
 * numbers, so {@link #awaitLeader} labels them for the diagrams.
 */
final class ClusterScenario extends Scenario {
    final SimulatedCluster cluster;
    final ReplicaChecker checker;
    private final Map<Integer, Integer> epochLabels = new HashMap<>();

    /** Creates one partition per assignment. Broker A must come first in partition 0, and leads its epoch 1. */
    ClusterScenario(int brokerCount, List<List<Integer>> assignments) {
        this(brokerCount, assignments, NodeSettings.FIXED_LEADERS, Map.of());
    }

    ClusterScenario(
            int brokerCount,
            List<List<Integer>> assignments,
            NodeSettings settings,
            Map<String, String> topicSettings) {
        this(1, 1, brokerCount, assignments, settings, topicSettings);
    }

    ClusterScenario(
            long seed,
            int shardCount,
            int brokerCount,
            List<List<Integer>> assignments,
            NodeSettings settings,
            Map<String, String> topicSettings) {
        super(seed);
        cluster = new SimulatedCluster(simulation, brokerCount, settings);
        cluster.getBrokerIds().forEach(brokerId -> cluster.addShards(brokerId, shardCount));
        checker = new ReplicaChecker(cluster);
        checker.checkAllReplicas();
        if (topicSettings.containsKey("remote.storage.enable")) {
            cluster.addObjectStore();
        }
        cluster.startAllNodes();
        // Unless a test asks for hidden data, a deletion removes the records from the logs.
        Map<String, String> allSettings = new HashMap<>(topicSettings);
        if (settings.controller().initialFeatureVersion() >= FeatureVersion.V4) {
            allSettings.putIfAbsent("undelete.retention.ms", "0");
        }
        assertThat(callController(
                        A,
                        new ControllerRequest.CreateTopic(
                                TOPIC_ID, TOPIC_NAME, -1, -1, assignments, allSettings, false)))
                .isInstanceOf(ControllerReply.TopicCreated.class);
        waitUntil(cluster::isHealthy);
        awaitLeader(1, A);
    }

    ClusterScenario() {
        this(3, List.of(List.of(A, B, C)));
    }

    ControllerReply callController(int brokerId, ControllerRequest request) {
        List<ControllerReply> replies = new ArrayList<>();
        cluster.sendRequest(brokerId, request, replies::add);
        waitUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }

    /** Waits until the broker has started the latest epoch as its leader, and labels that epoch. */
    void awaitLeader(int epochLabel, int brokerId) {
        waitUntil(() -> getImage().findTopic(TOPIC_ID) != null
                && getLeaderId() == brokerId
                && findLeader(brokerId, PARTITION_ID) != null
                && getLog(brokerId).getEndPosition().epoch() == getState().epoch());
        epochLabels.put(getState().epoch(), epochLabel);
    }

    /** Returns -1 while the partition is leaderless. */
    int getLeaderId() {
        BrokerIncarnation leader = getState().leader();
        return leader == null ? -1 : leader.brokerId();
    }

    /** Starts the brokers, and waits until they serve. */
    void startBrokers(int... brokerIds) {
        Arrays.stream(brokerIds).forEach(cluster::startNode);
        waitUntil(() -> Arrays.stream(brokerIds)
                .mapToObj(cluster::findBroker)
                .allMatch(broker -> broker != null && broker.node().isServing()));
    }

    void partitionNode(int nodeId, List<Integer> peerIds) {
        peerIds.forEach(peerId -> simulation.getNetwork().partition(nodeId, peerId));
    }

    SimulatedBroker getBroker(int brokerId) {
        return Objects.requireNonNull(cluster.findBroker(brokerId));
    }

    @Override
    MetadataImage getImage() {
        return cluster.getImage();
    }

    @Override
    @Nullable
    PartitionLog findLog(int brokerId, PartitionId partitionId) {
        SimulatedBroker broker = cluster.findBroker(brokerId);
        return broker == null ? null : broker.findLog(partitionId);
    }

    @Override
    @Nullable
    PartitionLeader findLeader(int brokerId, PartitionId partitionId) {
        SimulatedBroker broker = cluster.findBroker(brokerId);
        return broker == null ? null : broker.findLeader(partitionId);
    }

    @Override
    KafkaTestClient connectClient(int brokerId) {
        return new KafkaTestClient(
                simulation,
                getBroker(brokerId).runtime().loop(),
                getBroker(brokerId).node()::openSession);
    }

    @Override
    @Nullable
    Integer findEpochLabel(int epoch) {
        return epochLabels.get(epoch);
    }

    void forceElection(int epochLabel, int survivorId, int... failedIds) {
        Arrays.stream(failedIds).forEach(brokerId -> getNode(brokerId).kill());
        startBrokers(survivorId);
        waitUntil(() -> getLeaderId() == -1);
        ControllerRequest election = new ControllerRequest.ForceElection(PARTITION_ID, survivorId);
        ControllerReply reply = callController(survivorId, election);
        if (reply instanceof ControllerReply.Failure failure
                && failure.message().contains("declare-stopped")) {
            declareStopped(survivorId);
            reply = callController(survivorId, election);
        }
        if (reply instanceof ControllerReply.Failure failure
                && failure.message().contains("may still acknowledge")
                && getState().isr().stream()
                        .noneMatch(member -> getNode(member.brokerId()).isPowered())) {
            // A host without power cannot show that its process has ended.
            assertThat(callController(
                            survivorId,
                            new ControllerRequest.DeclareLost(getState().isr().getFirst())))
                    .isInstanceOf(ControllerReply.Success.class);
            reply = callController(survivorId, election);
        }
        assertThat(reply).isInstanceOf(ControllerReply.Success.class);
        awaitLeader(epochLabel, survivorId);
    }

    /** Waits until the controller has found the broker failed, and declares it lost through broker {@code senderId}. */
    void declareLost(int senderId, int brokerId) {
        waitUntil(() -> !getImage().findBroker(brokerId).live());
        assertThat(callController(
                        senderId,
                        new ControllerRequest.DeclareLost(
                                getImage().findBroker(brokerId).identity())))
                .isInstanceOf(ControllerReply.Success.class);
    }

    /** Declares through broker {@code senderId} that only the latest process of each broker can run. */
    void declareStopped(int senderId) {
        for (BrokerState broker : getImage().getBrokers()) {
            assertThat(callController(senderId, new ControllerRequest.DeclareStopped(broker.identity())))
                    .isInstanceOf(ControllerReply.Success.class);
        }
    }

    void recoverBrokers(int... brokerIds) {
        startBrokers(brokerIds);
        waitUntil(cluster::isHealthy);
    }

    List<String> listQuarantinedRanges(int brokerId) throws IOException {
        SimulatedDisk disk = getNode(brokerId).getDisk();
        List<String> ranges = new ArrayList<>();
        for (String path : disk.listFiles("quarantine/")) {
            QuarantineReader.readAllBatches(disk, path)
                    .forEach(batch -> ranges.add("[" + BatchHeader.getBaseOffset(batch, 0) + ","
                            + BatchHeader.getEndOffset(batch, 0) + ")"));
        }
        return ranges;
    }

    /** Free space is measured after writes, so it commits records until the brokers report a full disk. */
    void fillDisks(int... brokerIds) throws IOException {
        for (int index = brokerIds.length - 1; index >= 0; index--) {
            int brokerId = brokerIds[index];
            SimulatedDisk disk = getNode(brokerId).getDisk();
            long reserveBytes = StorageSettings.TINY.diskReserveBytes();
            disk.replaceFile("quarantine/padding", ByteBuffer.allocate(Math.toIntExact(8 * reserveBytes)));
            disk.setCapacityBytes(disk.getUsedBytes() + reserveBytes - 1);
            for (int attempt = 0; attempt < 50 && !isDiskFull(brokerId); attempt++) {
                sendRecordToLeader();
            }
            assertThat(isDiskFull(brokerId))
                    .as("disk of brokerId=%d is full", brokerId)
                    .isTrue();
        }
    }

    boolean isDiskFull(int brokerId) {
        return getNode(brokerId).getMetrics().readGauge("storage_disk_full") == 1;
    }

    void sendRecordToLeader() {
        sendRecords(getLeaderId(), 1);
        runForMs(100);
    }
}
