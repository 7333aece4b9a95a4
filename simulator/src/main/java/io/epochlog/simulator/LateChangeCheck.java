package io.epochlog.simulator;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.client.BlockingClient;
import io.epochlog.simulator.client.SimulatedClient;
import io.epochlog.simulator.cluster.FaultKind;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.simulator.cluster.StorageVariant;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.DeleteRecordsRequest;

/**
 * Abandons one administrative request, makes a change that it could undo, and at times replaces the active controller before the
 * request arrives. Requires a healthy cluster.
 */
final class LateChangeCheck {
    private static final long TIMEOUT_MS = 30_000;
    private static final int REQUEST_TIMEOUT_MS = 1_000;

    private final SimulatedCluster cluster;
    private final ReplicaChecker checker;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final BlockingClient client;
    private final PartitionId partitionId;
    private final String topicName;
    private long arrivalMs;
    private long acknowledgedEndOffset;

    LateChangeCheck(SimulatedCluster cluster, ReplicaChecker checker) {
        this.cluster = cluster;
        this.checker = checker;
        simulation = cluster.getSimulation();
        random = simulation.getRandom();
        client = new BlockingClient(cluster);
        partitionId = new PartitionId(TopicIds.generateId(cluster.getImage(), random), 0);
        topicName = partitionId.topicId().toString();
    }

    /** Draws nothing. After a forced election, the {@link RestoreOperator} would start a recovery of its own. */
    static boolean isEnabled(long seed, StorageVariant variant, List<FaultKind> kinds) {
        return seed % 6 == 2
                && variant.initialFeatureVersion() >= FeatureVersion.V4
                && !kinds.contains(FaultKind.FORCED_ELECTION);
    }

    void runCheck() {
        List<Runnable> checks = List.of(
                this::checkSettingBeforeCreation,
                this::checkDeletionBeforeAppend,
                this::checkDeletionBeforeUndeletion,
                this::checkDeletionDuringStall);
        checks.get(random.nextInt(checks.size())).run();
    }

    private void checkSettingBeforeCreation() {
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(topicName);
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName("undelete.retention.ms")
                        .setValue("0"));
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        abandonRequest(
                cluster.getBrokerIds().get(random.nextInt(cluster.getBrokerIds().size())), request);
        createTopic();
        if (awaitArrival() && getTopic().config().getUndeleteRetentionMs() == 0) {
            throw createViolation("a late setting has changed a topic that was created after it was sent");
        }
    }

    private void checkDeletionBeforeAppend() {
        createTopic();
        abandonRequest(findLeaderId(), createRecordDeletion(DeleteRecordsRequest.HIGH_WATERMARK));
        produceRecord();
        checker.getDeletionChecker().recordDeletionRequest(partitionId, acknowledgedEndOffset);
        checkLastRecordSurvives();
    }

    private void checkDeletionBeforeUndeletion() {
        createTopic();
        checker.getDeletionChecker().recordDeletionRequest(partitionId, acknowledgedEndOffset);
        abandonRequest(findLeaderId(), createRecordDeletion(acknowledgedEndOffset));
        executeRequest(() ->
                new ControllerRequest.DeleteRecords(partitionId, getState().epoch(), acknowledgedEndOffset));
        executeRequest(() -> new ControllerRequest.UndeleteRecords(Map.of(partitionId, acknowledgedEndOffset)));
        checkLastRecordSurvives();
    }

    /** The stall begins before the request, since one between its check and its change can still delay the commit. */
    private void checkDeletionDuringStall() {
        createTopic();
        simulation.runForMs(random.nextInt(1, 2_000));
        int activeId = cluster.findActiveControllerId();
        int stallMs = REQUEST_TIMEOUT_MS + random.nextInt(200, 2_000);
        cluster.getControllerIds().stream()
                .filter(controllerId -> controllerId != activeId)
                .map(simulation::getNode)
                .filter(node -> node.isRunning())
                .forEach(node -> node.stallLoops("raft", stallMs));
        cluster.getTimeline().recordEvent(null, "the standby controllers' disks stall for durationMs=" + stallMs);
        var _ = client.callBroker(
                findLeaderId(),
                new DeleteTopicsRequestData().setTopicNames(List.of(topicName)).setTimeoutMs(REQUEST_TIMEOUT_MS),
                4);
        boolean deletedInTime = getTopic().isHidden();
        simulation.runForMs(stallMs + 1_000L);
        if (!deletedInTime && getTopic().isHidden()) {
            throw createViolation("a topic was deleted after its timeout");
        }
    }

    private void checkLastRecordSurvives() {
        if (awaitArrival() && getState().getVisibleStartOffset() >= acknowledgedEndOffset) {
            throw createViolation("a late DeleteRecords has deleted offset=" + (acknowledgedEndOffset - 1)
                    + ", which was appended or undeleted after the request was sent");
        }
    }

    private void abandonRequest(int brokerId, ApiMessage request) {
        SimulatedClient abandoningClient = new SimulatedClient(cluster, topicName);
        abandoningClient.sendRequest(
                brokerId,
                new ApiVersionsRequestData()
                        .setClientSoftwareName("apache-kafka-java")
                        .setClientSoftwareVersion("3.9.1"),
                3,
                _ -> {});
        simulation.runForMs(random.nextInt(5, 50));
        long delayMs = random.nextInt(500, 3_000);
        arrivalMs = simulation.getNowMs() + delayMs;
        abandoningClient.sendHeldRequest(brokerId, request, 1, delayMs);
        cluster.getTimeline().recordEvent(null, "a proxy holds " + request + " for delayMs=" + delayMs);
        simulation.runForMs(random.nextInt(5, 50));
    }

    /** Returns false if the request has arrived before the later change was complete, which leaves their order open. */
    private boolean awaitArrival() {
        long remainingMs = arrivalMs - simulation.getNowMs();
        int activeId = cluster.findActiveControllerId();
        if (activeId >= 0 && random.nextBoolean()) {
            simulation.getNode(activeId).kill();
            cluster.startNode(activeId);
        }
        simulation.runForMs(Math.max(0, remainingMs) + 2L * REQUEST_TIMEOUT_MS);
        return remainingMs > 0;
    }

    private void createTopic() {
        Map<String, String> settings = Map.of("require.idempotence", "false", "undelete.retention.ms", "86400000");
        executeRequest(() ->
                new ControllerRequest.CreateTopic(partitionId.topicId(), topicName, 1, 3, List.of(), settings, false));
        produceRecord();
    }

    private void produceRecord() {
        waitUntil("a write", () -> {
            Long endOffset = client.produceBatch(findLeaderId(), topicName);
            acknowledgedEndOffset = Objects.requireNonNullElse(endOffset, acknowledgedEndOffset);
            return endOffset != null;
        });
    }

    private ApiMessage createRecordDeletion(long offset) {
        return new DeleteRecordsRequestData()
                .setTimeoutMs(REQUEST_TIMEOUT_MS)
                .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                        .setName(topicName)
                        .setPartitions(
                                List.of(new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(offset)))));
    }

    private void executeRequest(Supplier<ControllerRequest> requestFactory) {
        waitUntil("an operator's request", () -> cluster.tryExecuteRequest(requestFactory.get(), TIMEOUT_MS));
    }

    private int findLeaderId() {
        BrokerIncarnation leader = getState().leader();
        return leader == null ? -1 : leader.brokerId();
    }

    private Topic getTopic() {
        return Objects.requireNonNull(cluster.getImage().findTopic(partitionId.topicId()));
    }

    private PartitionState getState() {
        return getTopic().partitions().getFirst();
    }

    private void waitUntil(String subject, BooleanSupplier condition) {
        if (!cluster.pollUntil(condition, TIMEOUT_MS)) {
            throw new PromiseViolation(
                    "progress", partitionId, "timed out waiting for " + subject + " around a late request");
        }
    }

    private PromiseViolation createViolation(String message) {
        return new PromiseViolation("P1", partitionId, message);
    }
}
