package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Broker A with three shards, which leads six partitions, two on each. A record's value is its partition and its offset. */
final class ShardedScenario {
    static final int SHARD_COUNT = 3;
    static final int PARTITION_COUNT = 6;
    private static final Uuid TOPIC_ID =
            new Uuid(Scenario.TOPIC_ID.getMostSignificantBits(), Scenario.TOPIC_ID.getLeastSignificantBits());
    private static final long PRODUCER_ID = 1_000;

    final ClusterScenario scenario;

    /** By partition. One producer writes all records, so a sequence is also an offset. */
    final int[] nextSequences = new int[PARTITION_COUNT];

    ShardedScenario(long seed) {
        scenario = new ClusterScenario(
                seed,
                SHARD_COUNT,
                3,
                Collections.nCopies(PARTITION_COUNT, List.of(Scenario.A, Scenario.B, Scenario.C)),
                NodeSettings.FIXED_LEADERS,
                Map.of());
        scenario.waitUntil(() -> IntStream.range(0, PARTITION_COUNT)
                .allMatch(index -> scenario.isEpochCommitted(Scenario.A, new PartitionId(Scenario.TOPIC_ID, index))));
    }

    KafkaTestClient connectClient() {
        return scenario.connectClient(Scenario.A);
    }

    /** Returns the first partition of a shard. */
    int findPartition(int shardIndex) {
        return IntStream.range(0, PARTITION_COUNT)
                .filter(index -> scenario.getImage()
                                .findPartition(new PartitionId(Scenario.TOPIC_ID, index))
                                .getShardIndex(Scenario.A)
                        == shardIndex)
                .findFirst()
                .orElseThrow();
    }

    int findShardIndex(KafkaTestClient client) {
        return scenario.getBroker(Scenario.A).runtimes().stream()
                .filter(runtime -> runtime.loop().equals(client.getLoop()))
                .findFirst()
                .orElseThrow()
                .shardIndex();
    }

    /** Returns a new connection that has moved to a shard above 0. */
    KafkaTestClient connectToShard(int shardIndex) {
        KafkaTestClient client = connectClient();
        client.callApi(createFetch(Map.of(findPartition(shardIndex), 0L)).setMaxWaitMs(0), 17);
        scenario.waitUntil(() -> findShardIndex(client) == shardIndex);
        return client;
    }

    void stallShard(int shardIndex, long durationMs) {
        scenario.getNode(Scenario.A)
                .stallLoop(NodeRuntime.formatThreadName(SimulatedNode.STATE_THREAD_NAME, shardIndex), durationMs);
    }

    /** Moves broker A's replica to another shard, and waits until it leads there. */
    void moveReplica(int partitionIndex, int shardIndex) {
        PartitionId partitionId = new PartitionId(Scenario.TOPIC_ID, partitionIndex);
        PartitionState state = scenario.getImage().findPartition(partitionId);
        Assignment target = new Assignment(
                state.replicas(),
                List.of(shardIndex, state.getShardIndex(Scenario.B), state.getShardIndex(Scenario.C)));
        assertThat(scenario.callController(
                        Scenario.A, new ControllerRequest.ReassignShards(Map.of(partitionId, target))))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.waitUntil(() -> scenario.getImage().findPartition(partitionId).getShardIndex(Scenario.A) == shardIndex
                && scenario.cluster.isHealthy());
        scenario.callController(Scenario.A, new ControllerRequest.ElectPreferredLeader(partitionId));
        scenario.waitUntil(() -> scenario.isEpochCommitted(Scenario.A, partitionId));
    }

    long getCount(String metricName) {
        return scenario.getNode(Scenario.A).getMetrics().getCount(metricName);
    }

    /** Creates a request with the next record of each partition. */
    ProduceRequestData createProduce(int valueBytes, int... partitionIndexes) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(Scenario.TOPIC_NAME)
                        .setPartitionData(Arrays.stream(partitionIndexes)
                                .mapToObj(index -> new ProduceRequestData.PartitionProduceData()
                                        .setIndex(index)
                                        .setRecords(createBatch(index, valueBytes)))
                                .toList()));
        return request;
    }

    /** Returns each batch's offset, or its negated error code. */
    static List<Long> receiveOffsets(KafkaTestClient client) {
        return client
                .receiveResponse(ProduceResponseData.class)
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .stream()
                .map(result -> result.errorCode() == 0 ? result.baseOffset() : -result.errorCode())
                .toList();
    }

    void commitRecords(int valueBytes, int... partitionIndexes) {
        KafkaTestClient client = connectClient();
        client.sendRequest(createProduce(valueBytes, partitionIndexes), 12);
        assertThat(receiveOffsets(client)).allMatch(offset -> offset >= 0);
        client.close();
    }

    static FetchRequestData createFetch(Map<Integer, Long> offsetsByPartition) {
        List<FetchRequestData.FetchPartition> partitions = new TreeMap<>(offsetsByPartition)
                .entrySet().stream()
                        .map(entry -> new FetchRequestData.FetchPartition()
                                .setPartition(entry.getKey())
                                .setFetchOffset(entry.getValue())
                                .setPartitionMaxBytes(1 << 20))
                        .toList();
        return new FetchRequestData()
                .setMaxWaitMs(10_000)
                .setMinBytes(1)
                .setTopics(
                        partitions.isEmpty()
                                ? List.of()
                                : List.of(new FetchRequestData.FetchTopic()
                                        .setTopicId(TOPIC_ID)
                                        .setPartitions(partitions)));
    }

    static FetchRequestData.ForgottenTopic createForgottenTopic(List<Integer> partitionIndexes) {
        return new FetchRequestData.ForgottenTopic().setTopicId(TOPIC_ID).setPartitions(partitionIndexes);
    }

    /** Returns the offsets of each partition in the order of {@code response}, and checks every record's value. */
    static Map<Integer, List<Long>> readOffsets(FetchResponseData response) {
        assertThat(response.errorCode()).isZero();
        assertThat(response.responses()).hasSizeLessThan(2);
        Map<Integer, List<Long>> offsetsByPartition = new LinkedHashMap<>();
        response.responses()
                .forEach(topic -> topic.partitions().forEach(partition -> {
                    assertThat(partition.errorCode()).isZero();
                    List<Long> offsets = new ArrayList<>();
                    ((MemoryRecords) partition.records()).records().forEach(record -> {
                        assertThat(record.value().getLong())
                                .isEqualTo(createRecordId(partition.partitionIndex(), record.offset()));
                        offsets.add(record.offset());
                    });
                    assertThat(offsetsByPartition.put(partition.partitionIndex(), offsets))
                            .isNull();
                }));
        return offsetsByPartition;
    }

    private MemoryRecords createBatch(int partitionIndex, int valueBytes) {
        int sequence = nextSequences[partitionIndex]++;
        byte[] value = ByteBuffer.allocate(valueBytes)
                .putLong(createRecordId(partitionIndex, sequence))
                .array();
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE, PRODUCER_ID, (short) 0, sequence, new SimpleRecord(0, value));
    }

    private static long createRecordId(int partitionIndex, long offset) {
        return ((PRODUCER_ID + partitionIndex) << 32) + offset;
    }
}
