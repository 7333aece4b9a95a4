package io.epochlog.bench.client.light;

import io.epochlog.bench.client.ConsumerTask;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Keeps one Fetch in flight to each leader of a consumer's partitions. Fetch sessions are managed by the Java client's
 * own handler, so the requests are the same. Owned by the consumer's event loop.
 */
final class PartitionFetcher {
    private static final LogContext LOG_CONTEXT = new LogContext();

    /** A partition as it was requested; the response is stale if its position or step has changed since. */
    private record RequestedPartition(AssignedPartition partition, long offset, int leaderEpoch, long timeUs) {}

    private final ClientNetwork network;
    private final MetadataUpdater metadata;
    private final ConsumerTask task;
    private final int maxWaitMs;
    private final int minBytes;
    private final int maxBytes;
    private final int maxPartitionBytes;
    private final Map<Integer, FetchSessionHandler> sessions = new HashMap<>();
    private final BitSet nodesWithFetch = new BitSet();

    PartitionFetcher(ClientNetwork network, MetadataUpdater metadata, ConsumerConfig config, ConsumerTask task) {
        this.network = network;
        this.metadata = metadata;
        this.task = task;
        maxWaitMs = config.getInt("fetch.max.wait.ms");
        minBytes = config.getInt("fetch.min.bytes");
        maxBytes = config.getInt("fetch.max.bytes");
        maxPartitionBytes = config.getInt("max.partition.fetch.bytes");
    }

    void sendFetches(Collection<AssignedPartition> assigned) {
        Map<BrokerConnection, Map<TopicPartition, RequestedPartition>> requests = new HashMap<>();
        for (AssignedPartition partition : assigned) {
            int leaderId = partition.leader.getNodeId();
            if (partition.getNextStep() == AssignedPartition.Step.FETCH
                    && (leaderId < 0 || !nodesWithFetch.get(leaderId))) {
                BrokerConnection connection = metadata.findLeaderConnection(partition.leader);
                if (connection != null && connection.ensureReady()) {
                    requests.computeIfAbsent(connection, _ -> new LinkedHashMap<>())
                            .put(
                                    partition.topicPartition,
                                    new RequestedPartition(
                                            partition,
                                            partition.offset,
                                            partition.leader.getEpoch(),
                                            ClientNetwork.getTimeUs()));
                }
            }
        }
        requests.forEach(this::sendFetch);
    }

    private void sendFetch(BrokerConnection connection, Map<TopicPartition, RequestedPartition> requested) {
        int nodeId = connection.getNodeId();
        FetchSessionHandler session =
                sessions.computeIfAbsent(nodeId, _ -> new FetchSessionHandler(LOG_CONTEXT, nodeId));
        FetchSessionHandler.Builder builder = session.newBuilder(requested.size(), false);
        requested.forEach((key, entry) -> builder.add(
                key,
                new FetchRequest.PartitionData(
                        entry.partition().topicId,
                        entry.offset(),
                        FetchRequest.INVALID_LOG_START_OFFSET,
                        maxPartitionBytes,
                        Optional.of(entry.leaderEpoch()))));
        FetchSessionHandler.FetchRequestData data = builder.build();
        FetchRequest.Builder request = FetchRequest.Builder.forConsumer(
                        ApiKeys.FETCH.latestVersion(), maxWaitMs, minBytes, data.toSend())
                .setMaxBytes(maxBytes)
                .metadata(data.metadata())
                .removed(data.toForget())
                .replaced(data.toReplace());
        nodesWithFetch.set(nodeId);
        connection.sendRaw(
                request,
                (body, version) -> {
                    nodesWithFetch.clear(nodeId);
                    FetchResponse response = FetchResponse.parse(new ByteBufferAccessor(body), version);
                    if (session.handleResponse(response, version)) {
                        Map<TopicPartition, FetchResponseData.PartitionData> answered =
                                response.responseData(session.sessionTopicNames(), version);
                        response.data()
                                .nodeEndpoints()
                                .forEach(node -> network.addBroker(new Node(node.nodeId(), node.host(), node.port())));
                        answered.forEach((key, partition) ->
                                handlePartition(Objects.requireNonNull(requested.remove(key)), partition));
                        // A session omits the partitions that have nothing new.
                        long nowUs = ClientNetwork.getTimeUs();
                        requested.values().forEach(omitted -> omitted.partition().progressTimeUs = nowUs);
                    }
                },
                () -> {
                    nodesWithFetch.clear(nodeId);
                    session.handleError(Errors.NETWORK_EXCEPTION.exception());
                });
    }

    private void handlePartition(RequestedPartition requested, FetchResponseData.PartitionData response) {
        AssignedPartition partition = requested.partition();
        if (partition.getNextStep() != AssignedPartition.Step.FETCH || partition.offset != requested.offset()) {
            return;
        }
        Errors error = Errors.forCode(response.errorCode());
        switch (error) {
            case NONE -> deliverRecords(requested, response);
            case OFFSET_OUT_OF_RANGE -> partition.setPosition(-1, -1);
            case UNKNOWN_LEADER_EPOCH, UNKNOWN_SERVER_ERROR -> {}
            case NOT_LEADER_OR_FOLLOWER,
                    FENCED_LEADER_EPOCH,
                    REPLICA_NOT_AVAILABLE,
                    KAFKA_STORAGE_ERROR,
                    OFFSET_NOT_AVAILABLE,
                    UNKNOWN_TOPIC_OR_PARTITION,
                    UNKNOWN_TOPIC_ID,
                    INCONSISTENT_TOPIC_ID -> {
                partition.leader.applyHint(
                        response.currentLeader().leaderId(),
                        response.currentLeader().leaderEpoch());
                // With a new leader, the Java consumer drops the response before it looks at the error.
                if (partition.leader.getEpoch() == requested.leaderEpoch()) {
                    metadata.requestUpdate();
                }
            }
            // The Java consumer throws on any other code, retriable or not.
            default -> throw RequestErrors.createException("Fetch", error);
        }
    }

    private void deliverRecords(RequestedPartition requested, FetchResponseData.PartitionData response) {
        AssignedPartition partition = requested.partition();
        for (RecordBatch batch : FetchResponse.recordsOrFail(response).batches()) {
            batch.ensureValid();
            for (Record record : batch) {
                if (record.offset() >= partition.offset) {
                    task.handleRecord(partition.partitionIndex, record.offset(), record.key(), record.value());
                    partition.setPosition(record.offset() + 1, batch.partitionLeaderEpoch());
                    partition.validatedEpoch = requested.leaderEpoch();
                }
            }
        }
        partition.progressTimeUs = ClientNetwork.getTimeUs();
        partition.fetchDurationUs = partition.progressTimeUs - requested.timeUs();
        partition.lagRecordCount = response.highWatermark() - partition.offset;
    }
}
