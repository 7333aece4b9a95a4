package io.epochlog.kafka.security;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.KafkaIds;
import java.util.Objects;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The access rules of the APIs that producers and consumers use on topics. */
final class TopicAccessRules {
    private TopicAccessRules() {}

    static void defineRules(AccessRules rules) {
        rules.defineRule(ApiKeys.PRODUCE, TopicAccessRules::checkProduce);
        rules.defineRule(ApiKeys.INIT_PRODUCER_ID, TopicAccessRules::checkInitProducerId);
        rules.defineRule(ApiKeys.FETCH, TopicAccessRules::checkFetch);
        rules.defineRule(ApiKeys.LIST_OFFSETS, TopicAccessRules::checkListOffsets);
        rules.defineRule(ApiKeys.OFFSET_FOR_LEADER_EPOCH, TopicAccessRules::checkOffsetForLeaderEpoch);
        rules.defineRule(ApiKeys.METADATA, TopicAccessRules::checkMetadata);
    }

    private static void checkProduce(ProduceRequestData request, AccessCheck<ProduceResponseData> check) {
        if (request.transactionalId() != null) {
            check.denyRequest(check.findTransactionError(AclOperation.WRITE, request.transactionalId()));
        }
        check.removeDenied(
                request.topicData(),
                topic -> findProduceError(topic, check),
                (response, topic, error) -> response.responses()
                        .add(new TopicProduceResponse()
                                .setName(topic.name())
                                .setTopicId(topic.topicId())
                                .setPartitionResponses(topic.partitionData().stream()
                                        .map(partition -> new PartitionProduceResponse()
                                                .setIndex(partition.index())
                                                .setBaseOffset(-1)
                                                .setErrorCode(error.getCode()))
                                        .toList())));
        if (request.acks() == 0 && (check.isRequestChanged() || check.findRequestError() != null)) {
            // Without a response, only a disconnect tells the client.
            throw new InvalidRequestException(
                    "Produce with acks=0: " + Objects.requireNonNullElse(check.findDenial(), "unknown topic ID"));
        }
    }

    /** P4: a topic that this broker does not know yet gets an error on which producers retry unchanged. */
    private static @Nullable ApiError findProduceError(TopicProduceData topic, AccessCheck<?> check) {
        ApiError error = check.findTopicError(AclOperation.WRITE, topic.name(), topic.topicId());
        return error != null
                        && error.error() == Errors.UNKNOWN_TOPIC_ID
                        && !check.getImage().isDeletedForClients(KafkaIds.toUuid(topic.topicId()))
                ? ApiError.UNKNOWN_PRODUCE_PARTITION
                : error;
    }

    private static void checkInitProducerId(
            InitProducerIdRequestData request, AccessCheck<InitProducerIdResponseData> check) {
        if (request.transactionalId() != null) {
            check.denyRequest(check.findTransactionError(AclOperation.WRITE, request.transactionalId()));
        } else if (!check.getPermissions().isAllowedOnAnyTopic(AclOperation.WRITE)) {
            check.denyRequest(check.findClusterError(AclOperation.IDEMPOTENT_WRITE));
        }
    }

    private static void checkFetch(FetchRequestData request, AccessCheck<FetchResponseData> check) {
        check.removeDenied(
                request.topics(),
                topic -> check.findTopicError(AclOperation.READ, topic.topic(), topic.topicId()),
                (response, topic, error) -> response.responses()
                        .add(new FetchableTopicResponse()
                                .setTopic(topic.topic())
                                .setTopicId(topic.topicId())
                                .setPartitions(topic.partitions().stream()
                                        .map(partition ->
                                                FetchResponse.partitionResponse(partition.partition(), error.error()))
                                        .toList())));
        if (check.isRequestChanged()) {
            // A session would lack the removed partitions, so none is opened or continued.
            request.setMaxWaitMs(0).setSessionId(0);
            if (request.sessionEpoch() == 0) {
                request.setSessionEpoch(-1);
            }
        }
    }

    private static void checkListOffsets(ListOffsetsRequestData request, AccessCheck<ListOffsetsResponseData> check) {
        check.removeDenied(
                request.topics(),
                topic -> check.findTopicError(AclOperation.DESCRIBE, topic.name()),
                (response, topic, error) -> response.topics()
                        .add(new ListOffsetsTopicResponse()
                                .setName(topic.name())
                                .setPartitions(topic.partitions().stream()
                                        .map(partition -> new ListOffsetsPartitionResponse()
                                                .setPartitionIndex(partition.partitionIndex())
                                                .setErrorCode(error.getCode()))
                                        .toList())));
    }

    private static void checkOffsetForLeaderEpoch(
            OffsetForLeaderEpochRequestData request, AccessCheck<OffsetForLeaderEpochResponseData> check) {
        check.removeDenied(
                request.topics(),
                topic -> check.findTopicError(AclOperation.DESCRIBE, topic.topic()),
                (response, topic, error) -> response.topics()
                        .add(new OffsetForLeaderTopicResult()
                                .setTopic(topic.topic())
                                .setPartitions(topic.partitions().stream()
                                        .map(partition -> new OffsetForLeaderEpochResponseData.EpochEndOffset()
                                                .setPartition(partition.partition())
                                                .setErrorCode(error.getCode()))
                                        .toList())));
    }

    /** A denied name gets the same error whether or not its topic exists. An unknown ID is left to the filter. */
    private static void checkMetadata(MetadataRequestData request, AccessCheck<MetadataResponseData> check) {
        check.addResponseEdit(response -> response.topics()
                .removeIf(topic -> !Objects.requireNonNullElse(topic.name(), "").isEmpty()
                        && !check.getPermissions().isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name())));
        if (request.topics() == null || request.topics().isEmpty()) {
            return;
        }
        // In version 0, the handler takes a request whose topics were all denied for one that asks for all topics.
        check.addResponseEdit(
                response -> response.topics().removeIf(_ -> request.topics().isEmpty()));
        check.removeDenied(
                request.topics(),
                topic -> {
                    ApiError error = check.findTopicError(AclOperation.DESCRIBE, topic.name(), topic.topicId());
                    return error == null || error.error() == Errors.UNKNOWN_TOPIC_ID ? null : error;
                },
                (response, topic, error) -> response.topics()
                        .add(new MetadataResponseTopic()
                                .setName(Objects.requireNonNullElse(topic.name(), ""))
                                .setTopicId(topic.topicId())
                                .setTopicAuthorizedOperations(
                                        request.includeTopicAuthorizedOperations()
                                                ? 0
                                                : MetadataResponse.AUTHORIZED_OPERATIONS_OMITTED)
                                .setErrorCode(error.getCode())));
    }
}
