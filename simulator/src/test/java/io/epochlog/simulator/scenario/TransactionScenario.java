package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.client.ReadCommittedActor;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.testkit.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;

/** One transactional producer on a {@link ClusterScenario}. Broker A leads its partition, and broker B is its coordinator. */
final class TransactionScenario {
    static final String GROUP_ID = "billing";
    static final int TRANSACTION_TIMEOUT_MS = 60_000;
    static final PartitionId OFFSETS_PARTITION_ID = new PartitionId(new UUID(2, 2), 0);

    final ClusterScenario scenario;
    TransactionRequests requests = TransactionRequests.createUninitialized("processor", GROUP_ID, Scenario.TOPIC_NAME);
    long timestampMs;
    private final int protocolVersion;

    TransactionScenario(int protocolVersion, NodeSettings settings) {
        this(protocolVersion, settings, List.of(B, C, A));
    }

    TransactionScenario(int protocolVersion, NodeSettings settings, List<Integer> coordinatorReplicas) {
        this(protocolVersion, settings, coordinatorReplicas, Map.of());
    }

    TransactionScenario(
            int protocolVersion,
            NodeSettings settings,
            List<Integer> coordinatorReplicas,
            Map<String, String> topicSettings) {
        this.protocolVersion = protocolVersion;
        scenario = new ClusterScenario(
                Collections.max(coordinatorReplicas) + 1, List.of(List.of(A, B, C)), settings, topicSettings);
        scenario.callController(
                A,
                new ControllerRequest.CreateTopic(
                        OFFSETS_PARTITION_ID.topicId(),
                        Topic.OFFSETS_TOPIC_NAME,
                        -1,
                        -1,
                        List.of(coordinatorReplicas),
                        Map.of(),
                        false));
        scenario.runForMs(500);
    }

    static TransactionScenario startProducer(int protocolVersion) {
        TransactionScenario producer = new TransactionScenario(protocolVersion, NodeSettings.FIXED_LEADERS);
        producer.initProducer();
        return producer;
    }

    /** With production sizes, no checkpoint takes a batch out of the WAL. */
    static TransactionScenario startProducerWithoutCheckpoints(int protocolVersion) {
        NodeSettings settings = NodeSettings.FIXED_LEADERS;
        TransactionScenario producer = new TransactionScenario(
                protocolVersion,
                new NodeSettings(
                        StorageSettings.DEFAULTS,
                        settings.replication(),
                        settings.kafkaApi(),
                        settings.controller(),
                        settings.raft()));
        producer.initProducer();
        return producer;
    }

    void initProducer() {
        var response = (InitProducerIdResponseData)
                connectCoordinator().callApi(requests.createInit(TRANSACTION_TIMEOUT_MS), 4);
        assertThat(response.errorCode()).isZero();
        requests = requests.withIdentity(response.producerId(), response.producerEpoch());
    }

    /** Returns -1 while there is none. */
    int getCoordinatorId() {
        PartitionState state =
                scenario.getBroker(C).node().getController().getImage().findPartition(OFFSETS_PARTITION_ID);
        return state.leader() == null ? -1 : state.leader().brokerId();
    }

    KafkaTestClient connectCoordinator() {
        return scenario.connectClient(getCoordinatorId());
    }

    Errors callCoordinator(ApiMessage request, int version) {
        return TransactionRequests.readError(connectCoordinator().callApi(request, version));
    }

    void beginTransaction() {
        if (protocolVersion == 1) {
            assertThat(callCoordinator(requests.createAddPartitions(List.of(0)), 0))
                    .isEqualTo(Errors.NONE);
        }
    }

    /** Returns the client that will get the response. */
    KafkaTestClient sendValue(int sequence, String value) {
        KafkaTestClient client = connectLeader();
        sendBatch(client, sequence, value);
        return client;
    }

    /** Requires a retriable error for the first attempt, and returns the result of the second on the same connection. */
    String sendValueTwice(int sequence, String value) {
        KafkaTestClient client = sendValue(sequence, value);
        assertThat(client.receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        return resendValue(client, sequence, value);
    }

    String resendValue(KafkaTestClient client, int sequence, String... values) {
        sendBatch(client, sequence, values);
        return client.receiveProduceResult();
    }

    private void sendBatch(KafkaTestClient client, int sequence, String... values) {
        client.sendRequest(
                requests.createProduce(
                        0,
                        MemoryRecords.withTransactionalRecords(
                                Compression.NONE,
                                requests.producerId(),
                                requests.epoch(),
                                sequence,
                                Stream.of(values)
                                        .map(value -> new SimpleRecord(timestampMs, Utils.utf8(value)))
                                        .toArray(SimpleRecord[]::new))),
                protocolVersion == 1 ? 7 : 12);
    }

    /** Adds the partition to the transaction, and requires an acknowledgement. */
    void writeValue(int sequence, String value) {
        beginTransaction();
        assertThat(sendValue(sequence, value).receiveProduceResult()).startsWith("offset=");
    }

    void writeGroupOffset(long offset) {
        if (protocolVersion == 1) {
            assertThat(callCoordinator(requests.createAddOffsets(), 0)).isEqualTo(Errors.NONE);
        }
        assertThat(callCoordinator(requests.createOffsetCommit(offset), protocolVersion == 1 ? 3 : 5))
                .isEqualTo(Errors.NONE);
    }

    Errors requestEnd(boolean committed) {
        var response = (EndTxnResponseData)
                connectCoordinator().callApi(requests.createEnd(committed), protocolVersion == 1 ? 2 : 5);
        if (protocolVersion == 2 && response.errorCode() == 0) {
            requests = requests.withIdentity(response.producerId(), response.producerEpoch());
        }
        return Errors.forCode(response.errorCode());
    }

    /** Requires an acknowledgement, and leaves time for the markers. */
    void endTransaction(boolean committed) {
        assertThat(requestEnd(committed)).isEqualTo(Errors.NONE);
        scenario.runForMs(100);
    }

    /** Ends the transaction in the topic's partition, as an operator. */
    Errors writeMarker(boolean committed) {
        return callMarkerApi(connectLeader(), requests.createMarker(0, committed));
    }

    /** Like {@link #writeMarker}, in the offsets partition. */
    Errors writeOffsetsMarker(boolean committed) {
        WriteTxnMarkersRequestData request = requests.createMarker(0, committed);
        request.markers().getFirst().topics().getFirst().setName(Topic.OFFSETS_TOPIC_NAME);
        return callMarkerApi(connectCoordinator(), request);
    }

    private static Errors callMarkerApi(KafkaTestClient client, WriteTxnMarkersRequestData request) {
        var response = (WriteTxnMarkersResponseData) client.callApi(request, 1);
        return Errors.forCode(response.markers()
                .getFirst()
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .errorCode());
    }

    /** Returns the offset or the error's name. */
    String fetchStableGroupOffset() {
        var response = (OffsetFetchResponseData) connectCoordinator().callApi(requests.createStableOffsetFetch(), 7);
        Errors error = TransactionRequests.readError(response);
        return error == Errors.NONE
                ? "offset="
                        + response.topics().getFirst().partitions().getFirst().committedOffset()
                : error.name();
    }

    long listStableOffset() {
        var latest =
                new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
        var response = (ListOffsetsResponseData) connectLeader()
                .callApi(
                        new ListOffsetsRequestData()
                                .setReplicaId(-1)
                                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
                                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                                        .setName(Scenario.TOPIC_NAME)
                                        .setPartitions(List.of(latest)))),
                        7);
        return response.topics().getFirst().partitions().getFirst().offset();
    }

    /** Reads with {@code read_committed} from {@code startOffset}, one batch per Fetch. */
    List<String> readCommitted(long startOffset) {
        List<String> values = new ArrayList<>();
        long offset = startOffset;
        while (true) {
            var response = (FetchResponseData)
                    connectLeader().callApi(ReadCommittedActor.createFetch(Scenario.PARTITION_ID, offset, 1), 17);
            FetchResponseData.PartitionData partition =
                    response.responses().getFirst().partitions().getFirst();
            assertThat(partition.errorCode()).isZero();
            if (partition.records().sizeInBytes() == 0) {
                return values;
            }
            offset = BatchHeader.findEndOffset(((MemoryRecords) partition.records()).buffer());
            ReadCommittedActor.visitRecordBatches(partition, (batch, delivered) -> {
                if (delivered && batch.isTransactional()) {
                    values.add(Utils.utf8(batch.iterator().next().value()));
                }
            });
        }
    }

    /** Makes {@code brokerId} both the partition's leader and the coordinator. */
    void moveLeaders(int brokerId) {
        List.of(A, B, C)
                .forEach(id -> scenario.callController(A, new ControllerRequest.SetDraining(id, id != brokerId)));
        scenario.waitUntil(() -> scenario.getLeaderId() == brokerId && getCoordinatorId() == brokerId);
        scenario.runForMs(300);
    }

    /** Flips a bit at {@code byteIndex} of the batch at {@code offset}, and another one that prevents a correction. */
    void restartWithDamagedWal(int brokerId, long offset, int byteIndex) {
        ByteBuffer batch = scenario.getLog(brokerId).readCached(offset, offset + 1, 1);
        scenario.getNode(brokerId).kill();
        SimulatedDisk disk = scenario.getNode(brokerId).getDisk();
        int damagedCount = 0;
        for (String path : disk.listFiles("")) {
            ByteBuffer content = disk.copyContent(path);
            for (int position = 0;
                    path.endsWith(".wal") && position + batch.remaining() <= content.limit();
                    position++) {
                if (content.slice(position, batch.remaining()).equals(batch)) {
                    disk.flipBit(path, (long) (position + byteIndex) * Byte.SIZE + (byteIndex == 22 ? 4 : 0));
                    disk.flipBit(path, (position + batch.remaining() - 2L) * Byte.SIZE);
                    damagedCount++;
                }
            }
        }
        assertThat(damagedCount).isOne();

        scenario.recoverBrokers(brokerId);
        scenario.runForMs(3_000);
        assertThat(scenario.cluster.getCount("storage_damage_detections_total")).isPositive();
    }

    private KafkaTestClient connectLeader() {
        return scenario.connectClient(scenario.getBroker(C)
                .node()
                .getController()
                .getImage()
                .findPartition(Scenario.PARTITION_ID)
                .leader()
                .brokerId());
    }
}
