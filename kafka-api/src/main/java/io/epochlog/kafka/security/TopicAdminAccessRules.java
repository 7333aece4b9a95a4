package io.epochlog.kafka.security;

import static io.epochlog.kafka.security.AccessCheck.appendElement;

import io.epochlog.kafka.common.ApiError;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** The access rules of the admin APIs that name topics. */
final class TopicAdminAccessRules {
    private TopicAdminAccessRules() {}

    static void defineRules(AccessRules rules) {
        rules.defineRule(ApiKeys.CREATE_TOPICS, TopicAdminAccessRules::checkCreateTopics);
        rules.defineRule(ApiKeys.DELETE_TOPICS, TopicAdminAccessRules::checkDeleteTopics);
        rules.defineRule(ApiKeys.CREATE_PARTITIONS, TopicAdminAccessRules::checkCreatePartitions);
        rules.defineRule(ApiKeys.DELETE_RECORDS, TopicAdminAccessRules::checkDeleteRecords);
        rules.defineRule(ApiKeys.DESCRIBE_CONFIGS, TopicAdminAccessRules::checkDescribeConfigs);
        rules.defineRule(ApiKeys.ALTER_CONFIGS, TopicAdminAccessRules::checkAlterConfigs);
        rules.defineRule(ApiKeys.INCREMENTAL_ALTER_CONFIGS, TopicAdminAccessRules::checkIncrementalAlterConfigs);
    }

    private static void checkCreateTopics(
            CreateTopicsRequestData request, AccessCheck<CreateTopicsResponseData> check) {
        if (check.getPermissions().isAllowedOnCluster(AclOperation.CREATE)) {
            return;
        }
        check.removeDenied(
                request.topics(),
                topic -> check.findTopicError(AclOperation.CREATE, topic.name()),
                (response, topic, error) -> response.topics()
                        .add(new CreatableTopicResult()
                                .setName(topic.name())
                                .setErrorCode(error.getCode())
                                .setErrorMessage(error.message())));
    }

    private static void checkDeleteTopics(
            DeleteTopicsRequestData request, AccessCheck<DeleteTopicsResponseData> check) {
        check.removeDenied(
                request.topicNames(),
                name -> check.findTopicError(AclOperation.DELETE, name),
                (response, name, error) ->
                        response.responses().add(createDeletionResult(error).setName(name)));
        check.removeDenied(
                request.topics(),
                topic -> findDeletionError(topic, check),
                (response, topic, error) -> response.responses()
                        .add(createDeletionResult(error).setName(topic.name()).setTopicId(topic.topicId())));
    }

    /** The result of a deletion by ID shows the topic's name, so a denied Describe refuses it. */
    private static @Nullable ApiError findDeletionError(DeleteTopicState topic, AccessCheck<?> check) {
        ApiError error = check.findTopicError(AclOperation.DELETE, topic.name(), topic.topicId());
        return error != null || topic.topicId().equals(Uuid.ZERO_UUID)
                ? error
                : check.findTopicError(AclOperation.DESCRIBE, topic.name(), topic.topicId());
    }

    private static DeletableTopicResult createDeletionResult(ApiError error) {
        return new DeletableTopicResult().setErrorCode(error.getCode()).setErrorMessage(error.message());
    }

    private static void checkCreatePartitions(
            CreatePartitionsRequestData request, AccessCheck<CreatePartitionsResponseData> check) {
        check.removeDenied(
                request.topics(),
                topic -> check.findTopicError(AclOperation.ALTER, topic.name()),
                (response, topic, error) -> response.setResults(appendElement(
                        response.results(),
                        new CreatePartitionsTopicResult()
                                .setName(topic.name())
                                .setErrorCode(error.getCode())
                                .setErrorMessage(error.message()))));
    }

    private static void checkDeleteRecords(
            DeleteRecordsRequestData request, AccessCheck<DeleteRecordsResponseData> check) {
        check.removeDenied(
                request.topics(),
                topic -> check.findTopicError(AclOperation.DELETE, topic.name()),
                (response, topic, error) -> {
                    DeleteRecordsTopicResult result = new DeleteRecordsTopicResult().setName(topic.name());
                    topic.partitions()
                            .forEach(partition -> result.partitions()
                                    .add(new DeleteRecordsPartitionResult()
                                            .setPartitionIndex(partition.partitionIndex())
                                            .setLowWatermark(-1)
                                            .setErrorCode(error.getCode())));
                    response.topics().add(result);
                });
    }

    private static void checkDescribeConfigs(
            DescribeConfigsRequestData request, AccessCheck<DescribeConfigsResponseData> check) {
        check.removeDenied(
                request.resources(),
                resource -> check.findConfigError(
                        AclOperation.DESCRIBE_CONFIGS, resource.resourceType(), resource.resourceName()),
                (response, resource, error) -> response.setResults(appendElement(
                        response.results(),
                        new DescribeConfigsResult()
                                .setResourceType(resource.resourceType())
                                .setResourceName(resource.resourceName())
                                .setErrorCode(error.getCode())
                                .setErrorMessage(error.message()))));
    }

    private static void checkAlterConfigs(
            AlterConfigsRequestData request, AccessCheck<AlterConfigsResponseData> check) {
        check.removeDenied(
                request.resources(),
                resource -> check.findConfigError(
                        AclOperation.ALTER_CONFIGS, resource.resourceType(), resource.resourceName()),
                (response, resource, error) -> response.setResponses(appendElement(
                        response.responses(),
                        new AlterConfigsResponseData.AlterConfigsResourceResponse()
                                .setResourceType(resource.resourceType())
                                .setResourceName(resource.resourceName())
                                .setErrorCode(error.getCode())
                                .setErrorMessage(error.message()))));
    }

    private static void checkIncrementalAlterConfigs(
            IncrementalAlterConfigsRequestData request, AccessCheck<IncrementalAlterConfigsResponseData> check) {
        check.removeDenied(
                request.resources(),
                resource -> check.findConfigError(
                        AclOperation.ALTER_CONFIGS, resource.resourceType(), resource.resourceName()),
                (response, resource, error) -> response.setResponses(appendElement(
                        response.responses(),
                        new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                                .setResourceType(resource.resourceType())
                                .setResourceName(resource.resourceName())
                                .setErrorCode(error.getCode())
                                .setErrorMessage(error.message()))));
    }
}
