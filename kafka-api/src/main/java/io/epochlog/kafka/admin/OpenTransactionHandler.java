package io.epochlog.kafka.admin;

import io.epochlog.groups.api.TransactionService;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.OrderedRequest;
import io.epochlog.kafka.session.ShardCall;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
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
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** DescribeProducers and WriteTxnMarkers, with which an operator finds and ends the transactions that hold consumers back. */
public final class OpenTransactionHandler {
    private final BrokerContext context;
    private final TransactionService transactions;

    public OpenTransactionHandler(BrokerContext context, TransactionService transactions) {
        this.transactions = transactions;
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
        OrderedRequest source = new OrderedRequest(exchange, ApiKeys.WRITE_TXN_MARKERS);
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
                    endTransaction(exchange, source, topic.name(), index, marker, completion);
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
        PartitionId offsetsPartitionId = findOffsetsPartition(topicName, index);
        if (offsetsPartitionId != null) {
            listPendingProducers(offsetsPartitionId, completion, producers -> {
                result.setActiveProducers(producers.stream()
                        .map(producer -> describeProducer(producer.producerId(), producer.epoch(), -1))
                        .toList());
                completion.accept(Errors.NONE);
            });
            return result;
        }
        callLeader(exchange, topicName, index, completion, (call, leader) -> {
            // R10: a deposed leader lacks the transactions that began under its successor.
            leader.confirmLeadership(confirmed -> {
                boolean current = confirmed && leader.getLog().getTransactions().isComplete();
                if (current) {
                    result.setActiveProducers(leader.getLog().getTransactions().listOpenTransactions().stream()
                            .map(open -> describeProducer(open.producerId(), open.producerEpoch(), open.firstOffset()))
                            .toList());
                }
                call.replyTo(completion).accept(current ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER);
            });
        });
        return result;
    }

    private static DescribeProducersResponseData.ProducerState describeProducer(
            long producerId, int producerEpoch, long firstOffset) {
        return new DescribeProducersResponseData.ProducerState()
                .setProducerId(producerId)
                .setProducerEpoch(producerEpoch)
                .setCurrentTxnStartOffset(firstOffset);
    }

    private void endTransaction(
            Exchange exchange,
            OrderedRequest source,
            String topicName,
            int index,
            WritableTxnMarker marker,
            Consumer<Errors> completion) {
        PartitionId offsetsPartitionId = findOffsetsPartition(topicName, index);
        if (offsetsPartitionId != null) {
            listPendingProducers(offsetsPartitionId, completion, producers -> {
                ProducerIdentity open = producers.stream()
                        .filter(producer -> producer.producerId() == marker.producerId())
                        .findFirst()
                        .orElse(null);
                if (open == null || open.epoch() != marker.producerEpoch()) {
                    completion.accept(explainMismatch(marker, open != null));
                } else {
                    transactions.endPendingTransaction(
                            offsetsPartitionId,
                            open,
                            marker.transactionResult(),
                            source,
                            reply -> completion.accept(convertReply(marker, reply)));
                }
            });
            return;
        }
        callLeader(exchange, topicName, index, completion, (call, leader) -> {
            TransactionRange open = leader.getLog().getTransactions().findOpenTransaction(marker.producerId());
            if (open == null || open.producerEpoch() != marker.producerEpoch()) {
                call.replyTo(completion).accept(explainMismatch(marker, open != null));
            } else if (call.owner().participants().mayPrecedeTransaction(leader, open, source.getSender())) {
                call.continueOnOrigin(() -> completion.accept(source.refuseLateRequest()));
            } else {
                call.owner()
                        .participants()
                        .endTransaction(
                                leader,
                                open,
                                marker.transactionResult(),
                                reply -> call.replyTo(completion).accept(convertReply(marker, reply)));
            }
        });
    }

    private static Errors explainMismatch(WritableTxnMarker marker, boolean hasOpenTransaction) {
        if (hasOpenTransaction) {
            return Errors.INVALID_PRODUCER_EPOCH;
        }
        return marker.transactionResult() ? Errors.INVALID_REQUEST : Errors.NONE;
    }

    private static Errors convertReply(WritableTxnMarker marker, TransactionReply reply) {
        return switch (reply.status()) {
            case ENDED -> Errors.NONE;
            case COMMITTED -> marker.transactionResult() ? Errors.NONE : Errors.INVALID_TXN_STATE;
            case ABORTED -> marker.transactionResult() ? Errors.INVALID_TXN_STATE : Errors.NONE;
            case ONGOING -> Errors.INVALID_REQUEST;
            default -> Errors.NOT_LEADER_OR_FOLLOWER;
        };
    }

    /** The transactions of such a partition are in its coordinator's state, and have no first offset. */
    private @Nullable PartitionId findOffsetsPartition(String topicName, int index) {
        Topic topic = context.getImage().findTopic(topicName);
        return topic != null
                        && topic.isInternal()
                        && index >= 0
                        && index < topic.partitions().size()
                ? new PartitionId(topic.id(), index)
                : null;
    }

    private void listPendingProducers(
            PartitionId partitionId, Consumer<Errors> onError, Consumer<List<ProducerIdentity>> onSuccess) {
        transactions.listPendingProducers(partitionId, producers -> {
            if (producers == null) {
                onError.accept(Errors.NOT_LEADER_OR_FOLLOWER);
            } else {
                onSuccess.accept(producers);
            }
        });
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
