package io.epochlog.cli.operator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.cli.common.CommandException;
import io.epochlog.launcher.Polling;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.storage.record.BatchHeader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Fetches and appends whole batches with their producer fields, which the stock clients hide. Follows leader changes. */
public final class LeaderClient implements RestoreTarget {
    /** Fetch and Produce name the topic by ID from this version on, so a recreated topic is never written to. */
    private static final int REQUEST_VERSION = 13;

    private static final int FETCH_BYTES = 4 << 20;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final ClusterView cluster;
    private final OperatorClient client;
    private final Duration timeout;
    private final Uuid topicId;
    private final int partitionIndex;
    private Topic topic;
    private String lastFailure = "";

    public LeaderClient(ClusterView cluster, OperatorClient client, Duration timeout, Topic topic, int partitionIndex) {
        this.cluster = cluster;
        this.client = client;
        this.timeout = timeout;
        this.topic = topic;
        this.partitionIndex = partitionIndex;
        topicId = new Uuid(
                topic.getClientId().getMostSignificantBits(),
                topic.getClientId().getLeastSignificantBits());
    }

    @Override
    public MemoryRecords fetchBatches(long offset) {
        var position = new FetchRequestData.FetchPartition()
                .setPartition(partitionIndex)
                .setFetchOffset(offset)
                .setPartitionMaxBytes(FETCH_BYTES);
        FetchRequestData request = new FetchRequestData()
                .setTopics(List.of(
                        new FetchRequestData.FetchTopic().setTopicId(topicId).setPartitions(List.of(position))));
        return sendWithRetries(request, response -> {
            var partition = ((FetchResponseData) response)
                    .responses()
                    .getFirst()
                    .partitions()
                    .getFirst();
            Errors.forCode(partition.errorCode()).maybeThrow();
            if (partition.records() instanceof MemoryRecords records && records.sizeInBytes() > 0) {
                return records;
            }
            throw Errors.OFFSET_NOT_AVAILABLE.exception("offset=" + offset + " is not committed");
        });
    }

    @Override
    public OptionalLong appendBatch(MemoryRecords batch, long expectedOffset) {
        BatchHeader.assignPosition(batch.buffer(), 0, expectedOffset, RecordBatch.NO_PARTITION_LEADER_EPOCH);
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs((int) timeout.toMillis());
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setTopicId(topicId)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setIndex(partitionIndex)
                                .setRecords(batch))));
        return sendWithRetries(request, response -> {
            var partition = ((ProduceResponseData) response)
                    .responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .getFirst();
            Errors error = Errors.forCode(partition.errorCode());
            if (error == Errors.OFFSET_OUT_OF_RANGE) {
                return OptionalLong.empty();
            }
            if (error == Errors.INVALID_RECORD && expectedOffset != ANY_OFFSET) {
                throw error.exception(partition.errorMessage()
                        + "; if the leader runs a release before 0.5.0, upgrade it before restoring a compacted topic");
            }
            if (error != Errors.NONE && error != Errors.DUPLICATE_SEQUENCE_NUMBER) {
                throw error.exception(partition.errorMessage());
            }
            return OptionalLong.of(partition.baseOffset());
        });
    }

    public List<DescribeProducersResponseData.ProducerState> listOpenTransactions() {
        var request = new DescribeProducersRequestData();
        request.topics()
                .add(new DescribeProducersRequestData.TopicRequest()
                        .setName(topic.name())
                        .setPartitionIndexes(List.of(partitionIndex)));
        return sendWithRetries(request, response -> {
            var partition = ((DescribeProducersResponseData) response)
                    .topics()
                    .getFirst()
                    .partitions()
                    .getFirst();
            Errors.forCode(partition.errorCode()).maybeThrow();
            return partition.activeProducers();
        });
    }

    public void endTransaction(long producerId, int producerEpoch, boolean committed) {
        var marker = new WriteTxnMarkersRequestData.WritableTxnMarker()
                .setProducerId(producerId)
                .setProducerEpoch((short) producerEpoch)
                .setTransactionResult(committed)
                .setTopics(List.of(new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                        .setName(topic.name())
                        .setPartitionIndexes(List.of(partitionIndex))));
        sendWithRetries(new WriteTxnMarkersRequestData().setMarkers(List.of(marker)), response -> {
            Errors error = Errors.forCode(((WriteTxnMarkersResponseData) response)
                    .markers()
                    .getFirst()
                    .topics()
                    .getFirst()
                    .partitions()
                    .getFirst()
                    .errorCode());
            if (error == Errors.INVALID_REQUEST) {
                throw error.exception("only the producer can commit the transaction of producerId=" + producerId
                        + ", because its coordinator has not lost it");
            }
            error.maybeThrow();
            return response;
        });
    }

    @CanIgnoreReturnValue
    private <T> T sendWithRetries(ApiMessage request, Function<ApiMessage, T> parser) {
        return Polling.pollUntil(timeout, RETRY_INTERVAL, () -> trySend(request, parser), Optional::isPresent)
                .orElseThrow(() -> new CommandException(
                        "no success within " + timeout.toMillis() + " ms (see --timeout): " + lastFailure));
    }

    private <T> Optional<T> trySend(ApiMessage request, Function<ApiMessage, T> parser) {
        try {
            BrokerIncarnation leader = topic.partitions().get(partitionIndex).leader();
            if (leader == null) {
                throw Errors.LEADER_NOT_AVAILABLE.exception();
            }
            Endpoint endpoint = cluster.getBroker(leader.brokerId()).profile().kafkaEndpoint();
            return Optional.of(parser.apply(client.sendKafkaRequest(
                    endpoint, request, Math.min(REQUEST_VERSION, request.highestSupportedVersion()))));
        } catch (RetriableException | CommandException e) {
            lastFailure = String.valueOf(e.getMessage());
            refreshTopic();
            return Optional.empty();
        } catch (ApiException e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        }
    }

    private void refreshTopic() {
        Topic current = cluster.fetchTopic(topic.name());
        if (!current.id().equals(topic.id())) {
            throw new CommandException("topic " + topic.name() + " was deleted and created again");
        }
        topic = current;
    }
}
