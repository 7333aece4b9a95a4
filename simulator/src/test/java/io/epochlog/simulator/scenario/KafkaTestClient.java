package io.epochlog.simulator.scenario;

import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.EventLoop;
import io.epochlog.testkit.Simulation;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** The requests for the scenarios' topic and group, without retries. A result is a short text: a value or an error's name. */
final class KafkaTestClient extends TestClient {
    static final String DISCONNECTED = "disconnected";
    private static final String GROUP_ID = "billing";

    InetAddress address = InetAddress.getLoopbackAddress();
    String rack = "";
    int maxWaitMs = 50;
    long maxHandshakeMs;

    KafkaTestClient(Simulation simulation, EventLoop loop, Function<ClientConnection, ClientSession> acceptor) {
        super(simulation, Scenario.TIMEOUT_MS, loop, acceptor, null);
        clientId = "scenario";
    }

    @Override
    public InetAddress getClientAddress() {
        return address;
    }

    @Override
    public long getMaxHandshakeMs() {
        return maxHandshakeMs;
    }

    /** Creates a batch whose records have the IDs that the promise checkers expect, and the timestamp 0. */
    static MemoryRecords createBatch(long producerId, int firstSequence, int recordCount) {
        SimpleRecord[] records = IntStream.range(firstSequence, firstSequence + recordCount)
                .mapToObj(sequence -> new SimpleRecord(
                        0,
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong((producerId << 32) + sequence)
                                .array()))
                .toArray(SimpleRecord[]::new);
        return MemoryRecords.withIdempotentRecords(Compression.NONE, producerId, (short) 0, firstSequence, records);
    }

    /** A scenario selects the other path with {@link #sendInPlace}. */
    @Override
    public void sendFrame(ByteBuffer frame) {
        submitDecodedRequest(frame);
    }

    /** True from the broker's decision on, since scenarios measure when it closes a connection. */
    @Override
    public boolean isClosed() {
        return isClosing();
    }

    void sendProduce(int partitionIndex, MemoryRecords batch) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(Scenario.TOPIC_NAME)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setIndex(partitionIndex)
                                .setRecords(batch))));
        sendRequest(request, 12);
    }

    String receiveProduceResult() {
        return receiveResult(ProduceResponseData.class, response -> {
            var partition =
                    response.responses().iterator().next().partitionResponses().getFirst();
            return formatResult(partition.errorCode(), "offset=" + partition.baseOffset());
        });
    }

    String produceBatch(int partitionIndex, MemoryRecords batch) {
        sendProduce(partitionIndex, batch);
        return receiveProduceResult();
    }

    String fetchRecords(long offset, int lastFetchedEpoch) {
        return fetchRecords(offset, lastFetchedEpoch, -1);
    }

    String fetchRecords(long offset, int lastFetchedEpoch, int currentLeaderEpoch) {
        sendFetch(offset, lastFetchedEpoch, currentLeaderEpoch);
        return receiveFetchResult();
    }

    String receiveFetchResult() {
        return receiveResult(FetchResponseData.class, response -> {
            var partition = response.responses().getFirst().partitions().getFirst();
            if (partition.preferredReadReplica() >= 0) {
                return "replica=" + partition.preferredReadReplica();
            }
            var divergence = partition.divergingEpoch();
            List<Long> offsets = new ArrayList<>();
            if (partition.records() instanceof MemoryRecords records) {
                records.records().forEach(record -> offsets.add(record.offset()));
            }
            return formatResult(
                    partition.errorCode(),
                    divergence.endOffset() >= 0
                            ? "diverges at " + new LogPosition(divergence.epoch(), divergence.endOffset())
                            : "offsets=" + offsets);
        });
    }

    String fetchLogStartOffset(long fetchOffset) {
        sendFetch(fetchOffset, -1, -1);
        return receiveResult(FetchResponseData.class, response -> {
            var partition = response.responses().getFirst().partitions().getFirst();
            return formatResult(partition.errorCode(), "logStartOffset=" + partition.logStartOffset());
        });
    }

    void sendFetch(long offset, int lastFetchedEpoch, int currentLeaderEpoch) {
        var position = new FetchRequestData.FetchPartition()
                .setFetchOffset(offset)
                .setCurrentLeaderEpoch(currentLeaderEpoch)
                .setLastFetchedEpoch(lastFetchedEpoch)
                .setPartitionMaxBytes(1 << 20);
        Uuid topicId =
                new Uuid(Scenario.TOPIC_ID.getMostSignificantBits(), Scenario.TOPIC_ID.getLeastSignificantBits());
        sendRequest(
                new FetchRequestData()
                        .setMaxWaitMs(maxWaitMs)
                        .setRackId(rack)
                        .setMinBytes(1)
                        .setTopics(List.of(new FetchRequestData.FetchTopic()
                                .setTopicId(topicId)
                                .setPartitions(List.of(position)))),
                17);
    }

    /** Sends Metadata, and returns the leader of partition 0. */
    String findLeader() {
        sendRequest(
                new MetadataRequestData()
                        .setTopics(
                                List.of(new MetadataRequestData.MetadataRequestTopic().setName(Scenario.TOPIC_NAME))),
                12);
        return receiveResult(MetadataResponseData.class, response -> {
            var partition = response.topics().iterator().next().partitions().getFirst();
            return formatResult(partition.errorCode(), "leader=" + partition.leaderId());
        });
    }

    /** Sends OffsetForLeaderEpoch. */
    String findEpochEnd(int consumerEpoch) {
        OffsetForLeaderEpochRequestData request = new OffsetForLeaderEpochRequestData().setReplicaId(-1);
        request.topics()
                .add(new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                        .setTopic(Scenario.TOPIC_NAME)
                        .setPartitions(List.of(new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()
                                .setLeaderEpoch(consumerEpoch))));
        sendRequest(request, 4);
        return receiveResult(OffsetForLeaderEpochResponseData.class, response -> {
            var partition = response.topics().iterator().next().partitions().getFirst();
            return formatResult(
                    partition.errorCode(), new LogPosition(partition.leaderEpoch(), partition.endOffset()).toString());
        });
    }

    String listLatestOffset() {
        return listOffset(ListOffsetsRequest.LATEST_TIMESTAMP);
    }

    String listOffset(long timestamp) {
        var lookup = new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(timestamp);
        sendRequest(
                new ListOffsetsRequestData()
                        .setReplicaId(-1)
                        .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                                .setName(Scenario.TOPIC_NAME)
                                .setPartitions(List.of(lookup)))),
                7);
        return receiveResult(ListOffsetsResponseData.class, response -> {
            var partition = response.topics().getFirst().partitions().getFirst();
            return formatResult(partition.errorCode(), "offset=" + partition.offset());
        });
    }

    String deleteTopic() {
        sendRequest(new DeleteTopicsRequestData().setTopicNames(List.of(Scenario.TOPIC_NAME)), 4);
        return receiveResult(
                DeleteTopicsResponseData.class,
                response -> formatResult(response.responses().iterator().next().errorCode(), "deleted"));
    }

    String deleteRecords(long offset) {
        var partition = new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(offset);
        var topic = new DeleteRecordsRequestData.DeleteRecordsTopic()
                .setName(Scenario.TOPIC_NAME)
                .setPartitions(List.of(partition));
        sendRequest(new DeleteRecordsRequestData().setTimeoutMs(5_000).setTopics(List.of(topic)), 2);
        return receiveResult(DeleteRecordsResponseData.class, response -> {
            var result =
                    response.topics().find(Scenario.TOPIC_NAME).partitions().find(0);
            return formatResult(result.errorCode(), "logStartOffset=" + result.lowWatermark());
        });
    }

    /** Returns -1 if the group has no coordinator yet. */
    int findCoordinatorId() {
        sendRequest(new FindCoordinatorRequestData().setKey(GROUP_ID), 3);
        return Integer.parseInt(receiveResult(
                FindCoordinatorResponseData.class,
                response -> String.valueOf(response.errorCode() == 0 ? response.nodeId() : -1)));
    }

    /** Version 3 needs no second request with a member ID. */
    void sendJoinGroup() {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(GROUP_ID)
                .setProtocolType("test")
                .setSessionTimeoutMs(60_000)
                .setRebalanceTimeoutMs(60_000);
        request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("test"));
        sendRequest(request, 3);
    }

    void sendHeartbeat() {
        sendRequest(new HeartbeatRequestData().setGroupId(GROUP_ID).setMemberId("member"), 3);
    }

    String commitGroupOffset(long offset) {
        var partition = new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(offset);
        sendRequest(
                new OffsetCommitRequestData()
                        .setGroupId(GROUP_ID)
                        .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                                .setName(Scenario.TOPIC_NAME)
                                .setPartitions(List.of(partition)))),
                8);
        return receiveResult(
                OffsetCommitResponseData.class,
                response -> formatResult(
                        response.topics().getFirst().partitions().getFirst().errorCode(), "committed"));
    }

    void sendOffsetFetch() {
        sendRequest(
                new OffsetFetchRequestData()
                        .setGroupId(GROUP_ID)
                        .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                                .setName(Scenario.TOPIC_NAME)
                                .setPartitionIndexes(List.of(0)))),
                7);
    }

    String fetchGroupOffset() {
        sendOffsetFetch();
        return receiveResult(OffsetFetchResponseData.class, response -> {
            if (response.errorCode() != 0) {
                return Errors.forCode(response.errorCode()).name();
            }
            var partition = response.topics().getFirst().partitions().getFirst();
            return formatResult(partition.errorCode(), "offset=" + partition.committedOffset());
        });
    }

    void sendSoftwareName(String softwareName) {
        sendRequest(
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("1"), 3);
        receiveResult(ApiMessage.class, _ -> "");
    }

    <T extends ApiMessage> String receiveResult(Class<T> type, Function<T, String> formatter) {
        return awaitResponse() ? formatter.apply(receiveResponse(type)) : DISCONNECTED;
    }

    private static String formatResult(short errorCode, String value) {
        return errorCode == 0 ? value : Errors.forCode(errorCode).name();
    }
}
