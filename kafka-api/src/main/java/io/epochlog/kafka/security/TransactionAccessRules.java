package io.epochlog.kafka.security;

import io.epochlog.groups.api.TransactionService;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.resource.ResourceType;

/** The access rules of the transaction APIs. */
final class TransactionAccessRules {
    private TransactionAccessRules() {}

    static void defineRules(AccessRules rules) {
        rules.defineRule(ApiKeys.ADD_PARTITIONS_TO_TXN, TransactionAccessRules::checkAddPartitions);
        rules.defineRule(
                ApiKeys.ADD_OFFSETS_TO_TXN, (AddOffsetsToTxnRequestData request, AccessCheck<ApiMessage> check) -> {
                    check.denyRequest(check.findTransactionError(AclOperation.WRITE, request.transactionalId()));
                    check.denyRequest(check.findGroupError(AclOperation.READ, request.groupId()));
                });
        rules.defineRule(
                ApiKeys.END_TXN,
                (EndTxnRequestData request, AccessCheck<ApiMessage> check) ->
                        check.denyRequest(check.findTransactionError(AclOperation.WRITE, request.transactionalId())));
        rules.defineRule(ApiKeys.TXN_OFFSET_COMMIT, TransactionAccessRules::checkOffsetCommit);
        rules.defineRule(ApiKeys.DESCRIBE_TRANSACTIONS, TransactionAccessRules::checkDescribeTransactions);
        rules.defineRule(
                ApiKeys.LIST_TRANSACTIONS,
                (ListTransactionsRequestData _, AccessCheck<ListTransactionsResponseData> check) ->
                        filterTransactions(check));
        rules.defineRule(ApiKeys.DESCRIBE_PRODUCERS, TransactionAccessRules::checkDescribeProducers);
    }

    /** The request takes effect whole or not at all, so one denied topic denies it. */
    private static void checkAddPartitions(AddPartitionsToTxnRequestData request, AccessCheck<ApiMessage> check) {
        if (check.getVersion() >= TransactionService.FIRST_ADD_PARTITIONS_BROKER_VERSION) {
            check.denyRequest(check.findClusterError(AclOperation.CLUSTER_ACTION));
            return;
        }
        TransactionService.removeRepeatedPartitions(request);
        check.denyRequest(check.findTransactionError(AclOperation.WRITE, request.v3AndBelowTransactionalId()));
        request.v3AndBelowTopics()
                .forEach(topic -> check.denyRequest(check.findTopicError(AclOperation.WRITE, topic.name())));
    }

    private static void checkOffsetCommit(
            TxnOffsetCommitRequestData request, AccessCheck<TxnOffsetCommitResponseData> check) {
        check.denyRequest(check.findTransactionError(AclOperation.WRITE, request.transactionalId()));
        check.denyRequest(check.findGroupError(AclOperation.READ, request.groupId()));
        check.removeDenied(
                request.topics(),
                topic -> check.findTopicError(AclOperation.READ, topic.name(), topic.topicId()),
                (response, topic, error) -> response.setTopics(AccessCheck.appendElement(
                        response.topics(),
                        new TxnOffsetCommitResponseTopic()
                                .setName(topic.name())
                                .setTopicId(topic.topicId())
                                .setPartitions(topic.partitions().stream()
                                        .map(partition -> new TxnOffsetCommitResponsePartition()
                                                .setPartitionIndex(partition.partitionIndex())
                                                .setErrorCode(error.getCode()))
                                        .toList()))));
    }

    private static void checkDescribeTransactions(
            DescribeTransactionsRequestData request, AccessCheck<DescribeTransactionsResponseData> check) {
        check.addResponseEdit(response -> response.transactionStates()
                .forEach(state -> state.topics()
                        .removeIf(topic -> !check.getPermissions()
                                .isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.topic()))));
        check.removeDenied(
                request.transactionalIds(),
                id -> check.findTransactionError(AclOperation.DESCRIBE, id),
                (response, id, error) -> response.setTransactionStates(AccessCheck.appendElement(
                        response.transactionStates(),
                        new DescribeTransactionsResponseData.TransactionState()
                                .setTransactionalId(id)
                                .setErrorCode(error.getCode()))));
    }

    private static void filterTransactions(AccessCheck<ListTransactionsResponseData> check) {
        check.addResponseEdit(response -> response.setTransactionStates(response.transactionStates().stream()
                .filter(state -> check.getPermissions()
                        .isAllowed(AclOperation.DESCRIBE, ResourceType.TRANSACTIONAL_ID, state.transactionalId()))
                .toList()));
    }

    private static void checkDescribeProducers(
            DescribeProducersRequestData request, AccessCheck<DescribeProducersResponseData> check) {
        // The response has no records, and an operator searches all topics for a producer's transaction.
        if (check.getPermissions().isAllowedOnCluster(AclOperation.DESCRIBE)) {
            return;
        }
        check.removeDenied(
                request.topics(),
                topic -> check.findTopicError(AclOperation.READ, topic.name()),
                (response, topic, error) -> response.topics()
                        .add(new DescribeProducersResponseData.TopicResponse()
                                .setName(topic.name())
                                .setPartitions(topic.partitionIndexes().stream()
                                        .map(index -> new DescribeProducersResponseData.PartitionResponse()
                                                .setPartitionIndex(index)
                                                .setErrorCode(error.getCode()))
                                        .toList())));
    }
}
