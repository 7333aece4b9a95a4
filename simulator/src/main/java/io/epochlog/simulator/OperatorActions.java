package io.epochlog.simulator;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.check.CommittedLog;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.client.SimulatedClient;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;

/** What an operator does to a cluster while faults are injected. Any of these requests may fail. */
final class OperatorActions {
    private static final int MAX_PARTITION_COUNT = 5;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Topic topic;
    private final ReplicaChecker checker;
    private final SimulatedClient client;
    private final RecreationFault recreation;
    private final UndeleteFault undeletion;

    OperatorActions(SimulatedCluster cluster, Topic topic, ReplicaChecker checker) {
        this.cluster = cluster;
        this.topic = topic;
        this.checker = checker;
        simulation = cluster.getSimulation();
        random = simulation.getRandom();
        client = new SimulatedClient(cluster, topic.name());
        recreation = new RecreationFault(cluster, this::sendRequest);
        undeletion = new UndeleteFault(cluster);
    }

    /** The process ends after its handover. It is started again at once if faults have ended meanwhile. */
    void stopBroker(int brokerId, BooleanSupplier areFaultsActive) {
        SimulatedBroker broker = cluster.findBroker(brokerId);
        if (broker == null) {
            return;
        }
        Runnable endProcess = () -> {
            if (broker.equals(cluster.findBroker(brokerId))) {
                simulation.getNode(brokerId).kill();
                if (!areFaultsActive.getAsBoolean()) {
                    cluster.startNode(brokerId);
                }
            }
        };
        broker.runtime().loop().execute(() -> broker.node().prepareStop(() -> simulation.scheduleMs(0, endProcess)));
    }

    void changeDraining() {
        sendRequest(new ControllerRequest.SetDraining(client.pickBrokerId(), random.nextInt(3) > 0));
    }

    void changeThrottle() {
        sendRequest(new ControllerRequest.SetReassignmentThrottle(1L << random.nextInt(8, 22)));
    }

    /** Keeps restoring the default, since a throttle below the write rate lets no reassignment complete. */
    void restoreThrottle() {
        if (cluster.getImage().getReassignmentThrottle() != MetadataImage.DEFAULT_REASSIGNMENT_THROTTLE) {
            sendRequest(new ControllerRequest.SetReassignmentThrottle(MetadataImage.DEFAULT_REASSIGNMENT_THROTTLE));
        }
        simulation.scheduleMs(500, this::restoreThrottle);
    }

    void deleteRecords(PartitionId partitionId) {
        PartitionState state = cluster.getImage().findPartition(partitionId);
        if (state == null || state.leader() == null) {
            return;
        }
        CommittedLog committed = checker.getCommittedLog(partitionId);
        if (!state.hiddenRanges().isEmpty() && random.nextBoolean()) {
            resolveHiddenRecords(partitionId, state.getVisibleStartOffset());
            return;
        }
        long offset = random.nextLong(committed.getEndOffset() + 1);
        checker.getDeletionChecker().recordDeletionRequest(partitionId, offset);
        DeleteRecordsRequestData request = new DeleteRecordsRequestData()
                .setTimeoutMs(1_000)
                .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                        .setName(topic.name())
                        .setPartitions(List.of(new DeleteRecordsRequestData.DeleteRecordsPartition()
                                .setPartitionIndex(partitionId.index())
                                .setOffset(offset)))));
        client.<DeleteRecordsResponseData>sendRequest(state.leader().brokerId(), request, 2, response -> {
            if (response != null
                    && response.topics()
                                    .find(topic.name())
                                    .partitions()
                                    .find(partitionId.index())
                                    .errorCode()
                            == 0) {
                cluster.getTimeline().recordEvent(partitionId, "deleted the records below offset=" + offset);
                committed.recordDeletion(offset, state.epoch());
            }
        });
    }

    /** R17. */
    private void resolveHiddenRecords(PartitionId partitionId, long startOffset) {
        if (random.nextBoolean()) {
            checker.getCommittedLog(partitionId).recordUndeletionRequest(startOffset);
            sendRequest(new ControllerRequest.UndeleteRecords(Map.of(partitionId, startOffset)));
        } else {
            sendRequest(new ControllerRequest.PurgeRecords(Map.of(partitionId, startOffset)));
        }
    }

    /** No client uses the added partitions, but they must become healthy like any other. */
    void changeTopics() {
        Topic current = cluster.getImage().findTopic(topic.id());
        if (current != null && current.partitions().size() < MAX_PARTITION_COUNT && random.nextInt(3) == 0) {
            int partitionCount = current.partitions().size();
            sendRequest(new ControllerRequest.AddPartitions(
                    topic.id(), partitionCount, partitionCount + 1, List.of(), false));
            return;
        }
        if (cluster.getImage().getFeatureVersion() >= FeatureVersion.V4 && random.nextBoolean()) {
            undeletion.injectFault();
        } else {
            recreation.injectFault();
        }
    }

    private void sendRequest(ControllerRequest request) {
        cluster.sendRequest(
                client.pickBrokerId(),
                request,
                reply -> cluster.getTimeline().recordEvent(null, request + ": " + reply));
    }
}
