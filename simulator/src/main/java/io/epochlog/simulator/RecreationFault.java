package io.epochlog.simulator;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.client.SimulatedClient;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Deletes and recreates a second topic while records are written to it. */
final class RecreationFault {
    private static final String TOPIC_NAME = "recreated";
    private static final Map<String, String> SETTINGS =
            Map.of("require.idempotence", "false", "undelete.retention.ms", "1000");
    private static final int BATCH_COUNT = 12;

    /** A successor starts one offset above the reported end, which would hide the reuse of a single record's offset. */
    private static final int RECORDS_PER_BATCH = 3;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Consumer<ControllerRequest> requestSender;
    private final SimulatedClient client;
    private long recordCount;
    private int leaderId;

    RecreationFault(SimulatedCluster cluster, Consumer<ControllerRequest> requestSender) {
        this.cluster = cluster;
        this.requestSender = requestSender;
        random = cluster.getSimulation().getRandom();
        client = new SimulatedClient(cluster, TOPIC_NAME);
    }

    /** Recreates the topic twice. Half of the batches are sent within a few milliseconds of the second deletion. */
    void injectFault() {
        int delayMs = random.nextInt(50, 600);
        recreateTopic();
        cluster.getSimulation().scheduleMs(delayMs, this::recreateTopic);
        for (int index = 0; index < BATCH_COUNT; index++) {
            cluster.getSimulation()
                    .scheduleMs(
                            index % 2 == 0 ? random.nextInt(2 * delayMs) : delayMs + random.nextInt(20),
                            this::sendBatch);
        }
    }

    private void recreateTopic() {
        Topic previous = cluster.getImage().findTopic(TOPIC_NAME);
        if (previous != null) {
            requestSender.accept(new ControllerRequest.DeleteTopic(previous.id(), random.nextBoolean()));
        }
        requestSender.accept(new ControllerRequest.CreateTopic(
                TopicIds.generateId(cluster.getImage(), random),
                TOPIC_NAME,
                1,
                3,
                List.of(),
                cluster.getImage().getFeatureVersion() < FeatureVersion.V4
                        ? Map.of("require.idempotence", "false")
                        : SETTINGS,
                false));
    }

    /** Each record's ID names a producer of its own, since the records have no order. None is retried. */
    private void sendBatch() {
        Topic topic = cluster.getImage().findTopic(TOPIC_NAME);
        BrokerIncarnation leader =
                topic == null ? null : topic.partitions().getFirst().leader();
        leaderId = leader == null ? leaderId : leader.brokerId();
        client.sendRequest(
                leaderId,
                createRequest(new ProduceRequestData.TopicProduceData().setName(TOPIC_NAME), () -> ++recordCount),
                12,
                _ -> {});
    }

    /** Adds a batch for partition 0 to {@code topic}. */
    static ProduceRequestData createRequest(ProduceRequestData.TopicProduceData topic, LongSupplier recordNumbers) {
        SimpleRecord[] records = new SimpleRecord[RECORDS_PER_BATCH];
        Arrays.setAll(
                records,
                _ -> new SimpleRecord(
                        0,
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong(recordNumbers.getAsLong() << 32)
                                .array()));
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(1_000);
        request.topicData()
                .add(topic.setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                        .setRecords(MemoryRecords.withRecords(Compression.NONE, records)))));
        return request;
    }
}
