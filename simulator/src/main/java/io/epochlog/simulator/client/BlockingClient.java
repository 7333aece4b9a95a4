package io.epochlog.simulator.client;

import io.epochlog.simulator.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * Sends single requests, by default for partition 0, to a given broker, and runs the simulation until the response. Call it outside any
 * step. A result of null stands for any error or timeout.
 */
public final class BlockingClient {
    private static final int TIMEOUT_MS = 2_000;

    private final SimulatedCluster cluster;
    private final SimulatedClient client;
    private long recordCount;

    public BlockingClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        client = new SimulatedClient(cluster, "");
    }

    /** Returns the offset after the batch's only record, whose ID names a producer of its own. */
    public @Nullable Long produceBatch(int brokerId, String topicName) {
        SimpleRecord record = new SimpleRecord(
                0, ByteBuffer.allocate(Long.BYTES).putLong(++recordCount << 32).array());
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MS);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topicName)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setRecords(MemoryRecords.withRecords(Compression.NONE, record)))));
        return this.<ProduceResponseData>callBroker(brokerId, request, 12)
                .map(response -> response.responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .getFirst())
                .filter(partition -> partition.errorCode() == 0)
                .map(partition -> partition.baseOffset() + 1)
                .orElse(null);
    }

    public @Nullable Long listOffset(int brokerId, String topicName, long timestamp) {
        ListOffsetsRequestData request = new ListOffsetsRequestData()
                .setReplicaId(-1)
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(topicName)
                        .setPartitions(
                                List.of(new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(timestamp)))));
        return this.<ListOffsetsResponseData>callBroker(brokerId, request, 7)
                .map(response -> response.topics().getFirst().partitions().getFirst())
                .filter(partition -> partition.errorCode() == 0)
                .map(partition -> partition.offset())
                .orElse(null);
    }

    /** The first lookup of a coordinator creates that topic. */
    public void createOffsetsTopic(String groupId) {
        var _ = callBroker(client.pickBrokerId(), new FindCoordinatorRequestData().setKey(groupId), 3);
    }

    public boolean commitGroupOffset(int brokerId, String groupId, String topicName, long offset) {
        OffsetCommitRequestData request = new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(topicName)
                        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setCommittedOffset(offset)))));
        return this.<OffsetCommitResponseData>callBroker(brokerId, request, 8)
                .filter(response ->
                        response.topics().getFirst().partitions().getFirst().errorCode() == 0)
                .isPresent();
    }

    /** Returns -1 if the group has no offset. */
    public @Nullable Long fetchGroupOffset(int brokerId, String groupId, String topicName, int partitionIndex) {
        OffsetFetchRequestData request = new OffsetFetchRequestData()
                .setGroupId(groupId)
                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                        .setName(topicName)
                        .setPartitionIndexes(List.of(partitionIndex))));
        return this.<OffsetFetchResponseData>callBroker(brokerId, request, 7)
                .filter(response -> response.errorCode() == 0)
                .map(response -> response.topics().getFirst().partitions().getFirst())
                .filter(partition -> partition.errorCode() == 0)
                .map(partition -> partition.committedOffset())
                .orElse(null);
    }

    public <R extends ApiMessage> Optional<R> callBroker(int brokerId, ApiMessage request, int version) {
        List<Optional<R>> responses = new ArrayList<>();
        client.<R>sendRequest(brokerId, request, version, response -> responses.add(Optional.ofNullable(response)));
        if (!cluster.getSimulation().tryRunUntil(() -> !responses.isEmpty(), TIMEOUT_MS)) {
            client.closeConnections();
            return Optional.empty();
        }
        return responses.getFirst();
    }
}
