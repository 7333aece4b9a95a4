package io.epochlog.kafka.security;

import static io.epochlog.kafka.security.AccessCheck.appendElement;

import io.epochlog.kafka.common.ApiError;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeGroupsResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The access rules of the consumer group APIs. */
final class GroupAccessRules {
    private GroupAccessRules() {}

    static void defineRules(AccessRules rules) {
        defineMemberRule(rules, ApiKeys.JOIN_GROUP, JoinGroupRequestData::groupId);
        defineMemberRule(rules, ApiKeys.SYNC_GROUP, SyncGroupRequestData::groupId);
        defineMemberRule(rules, ApiKeys.HEARTBEAT, HeartbeatRequestData::groupId);
        defineMemberRule(rules, ApiKeys.LEAVE_GROUP, LeaveGroupRequestData::groupId);
        rules.defineRule(ApiKeys.CONSUMER_GROUP_HEARTBEAT, GroupAccessRules::checkConsumerGroupHeartbeat);
        rules.defineRule(ApiKeys.FIND_COORDINATOR, GroupAccessRules::checkFindCoordinator);
        rules.defineRule(ApiKeys.OFFSET_COMMIT, GroupAccessRules::checkOffsetCommit);
        rules.defineRule(ApiKeys.OFFSET_FETCH, GroupAccessRules::checkOffsetFetch);
        rules.defineRule(ApiKeys.OFFSET_DELETE, GroupAccessRules::checkOffsetDelete);
        rules.defineRule(
                ApiKeys.LIST_GROUPS,
                (ListGroupsRequestData _, AccessCheck<ListGroupsResponseData> check) -> filterGroups(check));
        rules.defineRule(ApiKeys.DESCRIBE_GROUPS, GroupAccessRules::checkDescribeGroups);
        rules.defineRule(ApiKeys.CONSUMER_GROUP_DESCRIBE, GroupAccessRules::checkConsumerGroupDescribe);
        rules.defineRule(ApiKeys.DELETE_GROUPS, GroupAccessRules::checkDeleteGroups);
    }

    private static <Q> void defineMemberRule(AccessRules rules, ApiKeys apiKey, Function<Q, String> groupIdGetter) {
        rules.defineRule(
                apiKey,
                (Q request, AccessCheck<ApiMessage> check) ->
                        check.denyRequest(check.findGroupError(AclOperation.READ, groupIdGetter.apply(request))));
    }

    /** The coordinator restricts a regular expression to the topics that the client may describe. */
    private static void checkConsumerGroupHeartbeat(
            ConsumerGroupHeartbeatRequestData request, AccessCheck<ConsumerGroupHeartbeatResponseData> check) {
        check.denyRequest(check.findGroupError(AclOperation.READ, request.groupId()));
        if (request.subscribedTopicNames() != null) {
            request.subscribedTopicNames()
                    .forEach(name -> check.denyRequest(check.findTopicError(AclOperation.DESCRIBE, name)));
        }
    }

    /** Other kinds of keys are left to the handler, which refuses them. */
    private static void checkFindCoordinator(
            FindCoordinatorRequestData request, AccessCheck<FindCoordinatorResponseData> check) {
        boolean transactional = request.keyType() == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id();
        if (!transactional && request.keyType() != FindCoordinatorRequest.CoordinatorType.GROUP.id()) {
            return;
        }
        Function<String, @Nullable ApiError> errorFinder = key -> transactional
                ? check.findTransactionError(AclOperation.DESCRIBE, key)
                : check.findGroupError(AclOperation.DESCRIBE, key);
        if (check.getVersion() < FindCoordinatorRequest.MIN_BATCHED_VERSION) {
            check.denyRequest(errorFinder.apply(request.key()));
        }
        check.removeDenied(
                request.coordinatorKeys(),
                errorFinder,
                (response, groupId, error) -> response.setCoordinators(appendElement(
                        response.coordinators(),
                        new FindCoordinatorResponseData.Coordinator()
                                .setKey(groupId)
                                .setNodeId(-1)
                                .setPort(-1)
                                .setErrorCode(error.getCode())
                                .setErrorMessage(error.message()))));
    }

    private static void checkOffsetCommit(
            OffsetCommitRequestData request, AccessCheck<OffsetCommitResponseData> check) {
        check.denyRequest(check.findGroupError(AclOperation.READ, request.groupId()));
        check.removeDenied(
                request.topics(),
                topic -> check.findTopicError(AclOperation.READ, topic.name(), topic.topicId()),
                (response, topic, error) -> response.setTopics(appendElement(
                        response.topics(),
                        new OffsetCommitResponseTopic()
                                .setName(topic.name())
                                .setTopicId(topic.topicId())
                                .setPartitions(topic.partitions().stream()
                                        .map(partition -> new OffsetCommitResponsePartition()
                                                .setPartitionIndex(partition.partitionIndex())
                                                .setErrorCode(error.getCode()))
                                        .toList()))));
    }

    /** A topic that the client may not describe is omitted if all topics were requested, and gets errors otherwise. */
    private static void checkOffsetFetch(OffsetFetchRequestData request, AccessCheck<OffsetFetchResponseData> check) {
        Predicate<String> isHidden =
                name -> !check.getPermissions().isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, name);
        if (check.getVersion() < OffsetFetchRequest.BATCH_MIN_VERSION) {
            check.denyRequest(check.findGroupError(AclOperation.DESCRIBE, request.groupId()));
            check.addResponseEdit(response -> response.setTopics(hideTopics(
                    response.topics(),
                    topic -> isHidden.test(topic.name()),
                    request.topics() == null,
                    GroupAccessRules::clearOffsets)));
            return;
        }
        Set<String> allTopicsGroupIds = request.groups().stream()
                .filter(group -> group.topics() == null)
                .map(OffsetFetchRequestGroup::groupId)
                .collect(Collectors.toSet());
        check.addResponseEdit(response -> response.groups()
                .forEach(group -> group.setTopics(hideTopics(
                        group.topics(),
                        topic -> isHidden.test(topic.name()),
                        allTopicsGroupIds.contains(group.groupId()),
                        GroupAccessRules::clearOffsets))));
        check.removeDenied(
                request.groups(),
                group -> check.findGroupError(AclOperation.DESCRIBE, group.groupId()),
                (response, group, error) -> response.setGroups(appendElement(
                        response.groups(), OffsetFetchResponse.groupError(group, error.error(), check.getVersion()))));
    }

    private static <T> List<T> hideTopics(
            List<T> topics, Predicate<T> isHidden, boolean omit, Consumer<T> offsetRemover) {
        topics.stream().filter(isHidden).forEach(offsetRemover);
        return omit ? topics.stream().filter(isHidden.negate()).toList() : topics;
    }

    private static void clearOffsets(OffsetFetchResponseTopic topic) {
        topic.setPartitions(topic.partitions().stream()
                .map(partition -> new OffsetFetchResponsePartition()
                        .setPartitionIndex(partition.partitionIndex())
                        .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                        .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()))
                .toList());
    }

    /** An unknown topic ID has no name to authorize, and keeps its retriable error. */
    private static void clearOffsets(OffsetFetchResponseTopics topic) {
        topic.setPartitions(topic.partitions().stream()
                .map(partition -> partition.errorCode() == Errors.UNKNOWN_TOPIC_ID.code()
                        ? partition
                        : new OffsetFetchResponsePartitions()
                                .setPartitionIndex(partition.partitionIndex())
                                .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                                .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()))
                .toList());
    }

    private static void checkOffsetDelete(
            OffsetDeleteRequestData request, AccessCheck<OffsetDeleteResponseData> check) {
        check.denyRequest(check.findGroupError(AclOperation.DELETE, request.groupId()));
        check.removeDenied(
                request.topics(),
                topic -> check.findTopicError(AclOperation.READ, topic.name()),
                (response, topic, error) -> {
                    OffsetDeleteResponseTopic result = new OffsetDeleteResponseTopic().setName(topic.name());
                    topic.partitions()
                            .forEach(partition -> result.partitions()
                                    .add(new OffsetDeleteResponsePartition()
                                            .setPartitionIndex(partition.partitionIndex())
                                            .setErrorCode(error.getCode())));
                    response.topics().add(result);
                });
    }

    private static void filterGroups(AccessCheck<ListGroupsResponseData> check) {
        check.addResponseEdit(response -> {
            Permissions permissions = check.getPermissions();
            if (!permissions.isAllowedOnCluster(AclOperation.DESCRIBE)) {
                response.setGroups(response.groups().stream()
                        .filter(group ->
                                permissions.isAllowed(AclOperation.DESCRIBE, ResourceType.GROUP, group.groupId()))
                        .toList());
            }
        });
    }

    private static void checkDescribeGroups(
            DescribeGroupsRequestData request, AccessCheck<DescribeGroupsResponseData> check) {
        check.removeDenied(
                request.groups(),
                groupId -> check.findGroupError(AclOperation.DESCRIBE, groupId),
                (response, groupId, error) -> response.setGroups(
                        appendElement(response.groups(), DescribeGroupsResponse.groupError(groupId, error.error()))));
    }

    /** A group is hidden while one of its members is assigned a topic that the client may not describe. */
    private static void checkConsumerGroupDescribe(
            ConsumerGroupDescribeRequestData request, AccessCheck<ConsumerGroupDescribeResponseData> check) {
        check.addResponseEdit(response -> response.setGroups(response.groups().stream()
                .map(group -> group.members().stream()
                                .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
                                .flatMap(assignment -> assignment.topicPartitions().stream())
                                .allMatch(topic -> check.getPermissions()
                                        .isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.topicName()))
                        ? group
                        : createGroupError(
                                group.groupId(),
                                new ApiError(
                                        Errors.TOPIC_AUTHORIZATION_FAILED,
                                        "the group is assigned a topic that the client may not describe")))
                .toList()));
        check.removeDenied(
                request.groupIds(),
                groupId -> check.findGroupError(AclOperation.DESCRIBE, groupId),
                (response, groupId, error) ->
                        response.setGroups(appendElement(response.groups(), createGroupError(groupId, error))));
    }

    private static ConsumerGroupDescribeResponseData.DescribedGroup createGroupError(String groupId, ApiError error) {
        return new ConsumerGroupDescribeResponseData.DescribedGroup()
                .setGroupId(groupId)
                .setErrorCode(error.getCode())
                .setErrorMessage(error.message());
    }

    private static void checkDeleteGroups(
            DeleteGroupsRequestData request, AccessCheck<DeleteGroupsResponseData> check) {
        check.removeDenied(
                request.groupsNames(),
                groupId -> check.findGroupError(AclOperation.DELETE, groupId),
                (response, groupId, error) -> response.results()
                        .add(new DeletableGroupResult().setGroupId(groupId).setErrorCode(error.getCode())));
    }
}
