package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerPartitionResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** DescribeProducers and WriteTxnMarkers, with which an operator finds and ends the transactions that hold consumers back. */
public final class OpenTransactionHandler {
    private final BrokerContext context;

    public OpenTransactionHandler(BrokerContext context) {
        this.context = context;
    }

    /** Lists only the producers with an open transaction: the others never expire, and can be millions. */
    public void handleDescribeProducers(Exchange exchange, DescribeProducersRequestData request) {
        DescribeProducersResponseData response = new DescribeProducersResponseData();
        Map<String, Set<Integer>> indexesByTopic = new LinkedHashMap<>();
        request.topics()
                .forEach(topic -> indexesByTopic
                        .computeIfAbsent(topic.name(), _ -> new LinkedHashSet<>())
                        .addAll(topic.partitionIndexes()));
        indexesByTopic.forEach((name, indexes) -> response.topics()
                .add(new DescribeProducersResponseData.TopicResponse()
                        .setName(name)
                        .setPartitions(indexes.stream()
                                .map(index -> describePartition(name, index))
                                .toList())));
        exchange.sendResponse(response);
    }

    public void handleWriteMarkers(Exchange exchange, WriteTxnMarkersRequestData request) {
        WriteTxnMarkersResponseData response = new WriteTxnMarkersResponseData();
        CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
        for (WritableTxnMarker marker : request.markers()) {
            WritableTxnMarkerResult markerResult = new WritableTxnMarkerResult().setProducerId(marker.producerId());
            response.markers().add(markerResult);
            for (WriteTxnMarkersRequestData.WritableTxnMarkerTopic topic : marker.topics()) {
                WritableTxnMarkerTopicResult topicResult = new WritableTxnMarkerTopicResult().setName(topic.name());
                markerResult.topics().add(topicResult);
                for (int index : topic.partitionIndexes()) {
                    WritableTxnMarkerPartitionResult result =
                            new WritableTxnMarkerPartitionResult().setPartitionIndex(index);
                    topicResult.partitions().add(result);
                    barrier.addPart();
                    Consumer<Errors> completion = error -> {
                        result.setErrorCode(error.code());
                        barrier.completePart();
                    };
                    resolveLeader(
                            topic.name(), index, completion, leader -> endTransaction(leader, marker, completion));
                }
            }
        }
        barrier.completePart();
    }

    private DescribeProducersResponseData.PartitionResponse describePartition(String topicName, int index) {
        DescribeProducersResponseData.PartitionResponse result =
                new DescribeProducersResponseData.PartitionResponse().setPartitionIndex(index);
        resolveLeader(
                topicName,
                index,
                error -> result.setErrorCode(error.code()),
                leader -> result.setActiveProducers(leader.getLog().getTransactions().listOpenTransactions().stream()
                        .map(OpenTransactionHandler::describeProducer)
                        .toList()));
        return result;
    }

    private static DescribeProducersResponseData.ProducerState describeProducer(TransactionRange open) {
        return new DescribeProducersResponseData.ProducerState()
                .setProducerId(open.producerId())
                .setProducerEpoch(open.producerEpoch())
                .setCurrentTxnStartOffset(open.firstOffset());
    }

    private void endTransaction(PartitionLeader leader, WritableTxnMarker marker, Consumer<Errors> completion) {
        TransactionRange open = leader.getLog().getTransactions().findOpenTransaction(marker.producerId());
        if (marker.transactionResult() && open == null) {
            completion.accept(Errors.INVALID_REQUEST);
        } else if (open == null || open.producerEpoch() != marker.producerEpoch()) {
            completion.accept(open == null ? Errors.NONE : Errors.INVALID_PRODUCER_EPOCH);
        } else {
            context.participants()
                    .endTransaction(
                            leader,
                            open,
                            marker.transactionResult(),
                            reply -> completion.accept(
                                    switch (reply.status()) {
                                        case ENDED -> Errors.NONE;
                                        case COMMITTED ->
                                            marker.transactionResult() ? Errors.NONE : Errors.INVALID_TXN_STATE;
                                        case ABORTED ->
                                            marker.transactionResult() ? Errors.INVALID_TXN_STATE : Errors.NONE;
                                        case ONGOING -> Errors.INVALID_REQUEST;
                                        default -> Errors.NOT_LEADER_OR_FOLLOWER;
                                    }));
        }
    }

    private void resolveLeader(
            String topicName, int index, Consumer<Errors> onError, Consumer<PartitionLeader> onLeader) {
        Topic topic = context.getImage().findTopic(topicName);
        PartitionLeader leader = context.leaders().findServingLeader(topic, index, -1);
        if (leader == null) {
            onError.accept(context.leaders().explainRefusal(topic, index, -1));
        } else if (!leader.getLog().getTransactions().isComplete()) {
            onError.accept(Errors.NOT_LEADER_OR_FOLLOWER);
        } else {
            onLeader.accept(leader);
        }
    }
}
