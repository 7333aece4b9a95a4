package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.ShardCall;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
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
        CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
        indexesByTopic.forEach((name, indexes) -> response.topics()
                .add(new DescribeProducersResponseData.TopicResponse()
                        .setName(name)
                        .setPartitions(indexes.stream()
                                .map(index -> describePartition(exchange, name, index, barrier))
                                .toList())));
        barrier.completePart();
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
                    callLeader(
                            exchange,
                            topic.name(),
                            index,
                            completion,
                            (call, leader) -> endTransaction(call.owner(), leader, marker, call.replyTo(completion)));
                }
            }
        }
        barrier.completePart();
    }

    private DescribeProducersResponseData.PartitionResponse describePartition(
            Exchange exchange, String topicName, int index, CompletionBarrier barrier) {
        DescribeProducersResponseData.PartitionResponse result =
                new DescribeProducersResponseData.PartitionResponse().setPartitionIndex(index);
        barrier.addPart();
        Consumer<Errors> completion = error -> {
            result.setErrorCode(error.code());
            barrier.completePart();
        };
        callLeader(exchange, topicName, index, completion, (call, leader) -> {
            result.setActiveProducers(leader.getLog().getTransactions().listOpenTransactions().stream()
                    .map(OpenTransactionHandler::describeProducer)
                    .toList());
            call.replyTo(completion).accept(Errors.NONE);
        });
        return result;
    }

    private static DescribeProducersResponseData.ProducerState describeProducer(TransactionRange open) {
        return new DescribeProducersResponseData.ProducerState()
                .setProducerId(open.producerId())
                .setProducerEpoch(open.producerEpoch())
                .setCurrentTxnStartOffset(open.firstOffset());
    }

    private static void endTransaction(
            BrokerContext owner, PartitionLeader leader, WritableTxnMarker marker, Consumer<Errors> completion) {
        TransactionRange open = leader.getLog().getTransactions().findOpenTransaction(marker.producerId());
        if (marker.transactionResult() && open == null) {
            completion.accept(Errors.INVALID_REQUEST);
        } else if (open == null || open.producerEpoch() != marker.producerEpoch()) {
            completion.accept(open == null ? Errors.NONE : Errors.INVALID_PRODUCER_EPOCH);
        } else {
            owner.participants()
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

    private void callLeader(
            Exchange exchange,
            String topicName,
            int index,
            Consumer<Errors> onError,
            BiConsumer<ShardCall, PartitionLeader> onLeader) {
        ShardCall.callLeader(
                exchange.getSession(),
                context.getImage().findTopic(topicName),
                index,
                LeaderResolver.NO_EPOCH,
                onError,
                (call, leader) -> {
                    if (leader.getLog().getTransactions().isComplete()) {
                        onLeader.accept(call, leader);
                    } else {
                        call.replyTo(onError).accept(Errors.NOT_LEADER_OR_FOLLOWER);
                    }
                });
    }
}
