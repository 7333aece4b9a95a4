package io.epochlog.simulator;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.check.HiddenTopicChecker;
import io.epochlog.simulator.client.SimulatedClient;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;

/**
 * R17: deletes, recreates, undeletes and purges the topics of one name in any order. Producers meanwhile write by topic IDs and leaders
 * that they have cached at any earlier time.
 */
final class UndeleteFault {
    private static final String TOPIC_NAME = "undeleted";
    private static final List<String> RETENTIONS_MS = List.of("500", "3000", "86400000");
    private static final int OPERATION_COUNT = 8;
    private static final int MAX_HIDDEN_COUNT = 3;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedClient client;
    private final HiddenTopicChecker checker;
    private final List<Topic> cachedTopics = new ArrayList<>();
    private long recordCount;
    private int renameCount;

    UndeleteFault(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulation = cluster.getSimulation();
        random = simulation.getRandom();
        client = new SimulatedClient(cluster, TOPIC_NAME);
        checker = new HiddenTopicChecker(simulation::getNowMs);
        simulation.addStepHook(this::checkCluster);
    }

    void injectFault() {
        int delayMs = 0;
        for (int index = 0; index < OPERATION_COUNT; index++) {
            simulation.scheduleMs(delayMs, this::runOperation);
            int intervalMs = random.nextInt(20, 400);
            for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
                simulation.scheduleMs(delayMs + random.nextInt(intervalMs), this::sendBatch);
            }
            delayMs += intervalMs;
        }
    }

    private void checkCluster() {
        // This runs after every step, so it allocates no list of disks.
        for (int brokerId : cluster.getBrokerIds()) {
            SimulatedNode node = simulation.getNode(brokerId);
            for (int shardIndex = 0; shardIndex < node.getShardCount(); shardIndex++) {
                if (node.getDisk(shardIndex).getTotalBytes() < NodeSettings.DISK_CAPACITY_BYTES) {
                    checker.recordLimitedSpace();
                }
            }
        }
        checker.checkImage(cluster.getImage());
    }

    private void runOperation() {
        MetadataImage image = cluster.getImage();
        Topic visible = image.findTopic(TOPIC_NAME);
        List<Topic> hiddenTopics = image.listHiddenTopics().stream()
                .filter(topic -> topic.name().equals(TOPIC_NAME))
                .toList();
        if (hiddenTopics.size() >= MAX_HIDDEN_COUNT) {
            deleteTopic(hiddenTopics.getFirst(), true);
        } else if (!hiddenTopics.isEmpty() && random.nextInt(3) <= (visible == null ? 1 : 0)) {
            undeleteTopic(hiddenTopics.get(random.nextInt(hiddenTopics.size())));
        } else if (visible != null) {
            deleteTopic(visible, random.nextInt(8) == 0);
        } else {
            Map<String, String> settings = Map.of(
                    "require.idempotence",
                    "false",
                    "undelete.retention.ms",
                    RETENTIONS_MS.get(random.nextInt(RETENTIONS_MS.size())));
            sendRequest(
                    new ControllerRequest.CreateTopic(
                            TopicIds.generateId(image, random), TOPIC_NAME, 1, 3, List.of(), settings, false),
                    () -> {});
        }
    }

    private void deleteTopic(Topic topic, boolean purge) {
        checker.recordDeletionRequest(topic, purge);
        sendRequest(
                new ControllerRequest.DeleteTopic(topic.id(), purge), () -> checker.recordAcknowledgedDeletion(topic));
    }

    /** Also asks for the old name after it has had a successor, which the controller must refuse. */
    private void undeleteTopic(Topic topic) {
        boolean keepsName = renameCount >= MAX_HIDDEN_COUNT || random.nextInt(3) > 0;
        if (keepsName) {
            checker.recordUndeletionRequest(topic);
        }
        String name = keepsName ? TOPIC_NAME : topic.id() + "-" + ++renameCount;
        sendRequest(
                new ControllerRequest.UndeleteTopic(topic.id(), name, TopicIds.generateId(cluster.getImage(), random)),
                () -> {});
    }

    private void sendBatch() {
        Topic current = cluster.getImage().findTopic(TOPIC_NAME);
        if (current != null) {
            cachedTopics.add(current);
        }
        if (cachedTopics.isEmpty()) {
            return;
        }
        Topic topic =
                random.nextBoolean() ? cachedTopics.getLast() : cachedTopics.get(random.nextInt(cachedTopics.size()));
        BrokerIncarnation leader = topic.partitions().getFirst().leader();
        ProduceRequestData request = RecreationFault.createRequest(
                new ProduceRequestData.TopicProduceData()
                        .setTopicId(new Uuid(
                                topic.getClientId().getMostSignificantBits(),
                                topic.getClientId().getLeastSignificantBits())),
                () -> ++recordCount);
        long sentMs = simulation.getNowMs();
        client.<ProduceResponseData>sendRequest(
                leader == null ? client.pickBrokerId() : leader.brokerId(), request, 13, response -> {
                    if (response != null
                            && response.responses()
                                            .iterator()
                                            .next()
                                            .partitionResponses()
                                            .getFirst()
                                            .errorCode()
                                    == 0) {
                        checker.checkAcknowledgedWrite(topic, sentMs);
                    }
                });
    }

    private void sendRequest(ControllerRequest request, Runnable onSuccess) {
        cluster.sendRequest(client.pickBrokerId(), request, reply -> {
            cluster.getTimeline().recordEvent(null, request + ": " + reply);
            if (!(reply instanceof ControllerReply.Failure)) {
                onSuccess.run();
            }
        });
    }
}
