package io.epochlog.simulator.client;

import java.util.List;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Creates the coordinator requests of one producer identity. Group offsets are for partition 0 of {@code topicName}. */
public record TransactionRequests(
        String transactionalId, String groupId, String topicName, long producerId, short epoch) {
    public static TransactionRequests createUninitialized(String transactionalId, String groupId, String topicName) {
        return new TransactionRequests(transactionalId, groupId, topicName, -1, (short) -1);
    }

    public TransactionRequests withIdentity(long newProducerId, short newEpoch) {
        return new TransactionRequests(transactionalId, groupId, topicName, newProducerId, newEpoch);
    }

    public InitProducerIdRequestData createInit(int timeoutMs) {
        return new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(timeoutMs)
                .setProducerId(producerId)
                .setProducerEpoch(epoch);
    }

    public AddPartitionsToTxnRequestData createAddPartitions(List<Integer> partitionIndexes) {
        AddPartitionsToTxnRequestData request = new AddPartitionsToTxnRequestData()
                .setV3AndBelowTransactionalId(transactionalId)
                .setV3AndBelowProducerId(producerId)
                .setV3AndBelowProducerEpoch(epoch);
        request.v3AndBelowTopics()
                .add(new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                        .setName(topicName)
                        .setPartitions(partitionIndexes));
        return request;
    }

    public AddOffsetsToTxnRequestData createAddOffsets() {
        return new AddOffsetsToTxnRequestData()
                .setTransactionalId(transactionalId)
                .setGroupId(groupId)
                .setProducerId(producerId)
                .setProducerEpoch(epoch);
    }

    public TxnOffsetCommitRequestData createOffsetCommit(long offset) {
        return new TxnOffsetCommitRequestData()
                .setTransactionalId(transactionalId)
                .setGroupId(groupId)
                .setProducerId(producerId)
                .setProducerEpoch(epoch)
                .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                        .setName(topicName)
                        .setPartitions(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()
                                .setCommittedOffset(offset)))));
    }

    public OffsetFetchRequestData createStableOffsetFetch() {
        return new OffsetFetchRequestData()
                .setGroupId(groupId)
                .setRequireStable(true)
                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                        .setName(topicName)
                        .setPartitionIndexes(List.of(0))));
    }

    public ProduceRequestData createProduce(int partitionIndex, MemoryRecords batch) {
        ProduceRequestData request = new ProduceRequestData()
                .setTransactionalId(transactionalId)
                .setAcks((short) -1)
                .setTimeoutMs(2_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topicName)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setIndex(partitionIndex)
                                .setRecords(batch))));
        return request;
    }

    public EndTxnRequestData createEnd(boolean committed) {
        return new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producerId)
                .setProducerEpoch(epoch)
                .setCommitted(committed);
    }

    public static long readOffset(OffsetFetchResponseData response) {
        return response.topics().getFirst().partitions().getFirst().committedOffset();
    }

    /** Returns an operator's abort or commit. */
    public WriteTxnMarkersRequestData createMarker(int partitionIndex, boolean committed) {
        return new WriteTxnMarkersRequestData()
                .setMarkers(List.of(new WriteTxnMarkersRequestData.WritableTxnMarker()
                        .setProducerId(producerId)
                        .setProducerEpoch(epoch)
                        .setTransactionResult(committed)
                        .setTopics(List.of(new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                                .setName(topicName)
                                .setPartitionIndexes(List.of(partitionIndex))))));
    }

    /** Returns the error of a response to one of these requests. */
    public static Errors readError(ApiMessage response) {
        return Errors.forCode(
                switch (response) {
                    case InitProducerIdResponseData data -> data.errorCode();
                    case AddPartitionsToTxnResponseData data ->
                        data.resultsByTopicV3AndBelow()
                                .iterator()
                                .next()
                                .resultsByPartition()
                                .iterator()
                                .next()
                                .partitionErrorCode();
                    case AddOffsetsToTxnResponseData data -> data.errorCode();
                    case TxnOffsetCommitResponseData data ->
                        data.topics().getFirst().partitions().getFirst().errorCode();
                    case OffsetFetchResponseData data ->
                        data.errorCode() != 0
                                ? data.errorCode()
                                : data.topics()
                                        .getFirst()
                                        .partitions()
                                        .getFirst()
                                        .errorCode();
                    case EndTxnResponseData data -> data.errorCode();
                    default ->
                        throw new IllegalArgumentException("apiKey=" + response.apiKey() + " is not a coordinator API");
                });
    }
}
