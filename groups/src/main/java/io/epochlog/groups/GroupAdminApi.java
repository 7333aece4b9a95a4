package io.epochlog.groups;

import io.epochlog.groups.api.DeletedOffset;
import io.epochlog.groups.api.RequestSource;
import io.epochlog.groups.common.Responses;
import io.epochlog.groups.group.GroupMachine;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.TopicOffsets;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.runtime.order.RequestSender;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;

/** Serves the requests that describe and delete groups. Called on the state thread. */
final class GroupAdminApi {
    private static final int FIRST_DESCRIBE_ERROR_MESSAGE_VERSION = 6;

    private final CoordinatorPartitionRouter router;

    GroupAdminApi(CoordinatorPartitionRouter router) {
        this.router = router;
    }

    void describeGroups(RequestContext context, DescribeGroupsRequestData request, Consumer<ApiMessage> callback) {
        boolean hasErrorMessage = context.apiVersion() >= FIRST_DESCRIBE_ERROR_MESSAGE_VERSION;
        ResponseBudget budget = new ResponseBudget(context.apiVersion());
        runPerGroup(
                request.groups(),
                (coordinatorPartition, groupId) -> budget.readWithinBudget(() -> {
                    DescribeGroupsResponseData.DescribedGroup group = coordinatorPartition.callGroup(
                            groupId,
                            machine -> machine.isRecentlyUpgraded()
                                            && machine.findGroup() instanceof ConsumerGroup upgraded
                                    ? describeUpgradedGroup(upgraded)
                                    : machine.getStateMachine()
                                            .describeGroups(context, List.of(groupId), GroupMachine.LATEST_STATE)
                                            .getFirst());
                    // KAFKA-21648: during a rebalance, members may already have released their last assignments.
                    if (!group.groupState().equals(ClassicGroupState.STABLE.toString())) {
                        group.members()
                                .forEach(member -> member.setMemberAssignment(ClassicGroupMember.EMPTY_ASSIGNMENT));
                    }
                    return group.setErrorMessage(
                            hasErrorMessage ? ConsumerGroupApi.limitLength(group.errorMessage()) : null);
                }),
                (groupId, error) -> new DescribeGroupsResponseData.DescribedGroup()
                        .setGroupId(groupId)
                        .setErrorCode(error.code()),
                groups -> callback.accept(new DescribeGroupsResponseData().setGroups(groups)));
    }

    void describeConsumerGroups(
            RequestContext context, ConsumerGroupDescribeRequestData request, Consumer<ApiMessage> callback) {
        ResponseBudget budget = new ResponseBudget(context.apiVersion());
        runPerGroup(
                request.groupIds(),
                (coordinatorPartition, groupId) -> budget.readWithinBudget(() -> {
                    ConsumerGroupDescribeResponseData.DescribedGroup group = coordinatorPartition.callGroup(
                            groupId,
                            machine -> machine.getStateMachine()
                                    .consumerGroupDescribe(List.of(groupId), GroupMachine.LATEST_STATE)
                                    .getFirst());
                    return group.setErrorMessage(ConsumerGroupApi.limitLength(group.errorMessage()));
                }),
                (groupId, error) -> new ConsumerGroupDescribeResponseData.DescribedGroup()
                        .setGroupId(groupId)
                        .setErrorCode(error.code()),
                groups -> callback.accept(new ConsumerGroupDescribeResponseData().setGroups(groups)));
    }

    void deleteGroups(
            RequestContext context,
            DeleteGroupsRequestData request,
            RequestSource source,
            Consumer<ApiMessage> callback) {
        ResponseBudget budget = new ResponseBudget(context.apiVersion());
        RequestSender sender = source.getSender();
        Responses.<String, DeletableGroupResult>gatherResponses(
                request.groupsNames().stream().distinct().toList(),
                (groupId, onResult) -> router.submitRequest(
                        groupId,
                        new PendingRequest<DeletableGroupResult>(
                                        (coordinatorPartition, reply) -> reply.complete(budget.readWithinBudget(
                                                () -> deleteGroup(coordinatorPartition, context, groupId, sender))),
                                        error -> new DeletableGroupResult()
                                                .setGroupId(groupId)
                                                .setErrorCode(error.error().code()),
                                        onResult)
                                .reportLateRequestTo(source)),
                results -> callback.accept(
                        new DeleteGroupsResponseData().setResults(new DeletableGroupResultCollection(results))));
    }

    void listDeletedOffsets(String groupId, Consumer<Optional<List<DeletedOffset>>> callback) {
        router.submitRequest(
                groupId,
                new PendingRequest<Optional<List<DeletedOffset>>>(
                                (coordinatorPartition, reply) ->
                                        reply.complete(Optional.of(coordinatorPartition.getRestorableOffsets())
                                                .filter(offsets -> !offsets.hasDeletedPendingOffsets(groupId))
                                                .map(offsets -> offsets.listDeletedOffsets(groupId))),
                                _ -> Optional.empty(),
                                callback)
                        .requireConfirmation());
    }

    /**
     * An admin client falls back to DescribeGroups for a classic group, and fails if that group has migrated meanwhile. The
     * migration is therefore described as a rebalance, in which members have no assignments.
     */
    private static DescribeGroupsResponseData.DescribedGroup describeUpgradedGroup(ConsumerGroup group) {
        return new DescribeGroupsResponseData.DescribedGroup()
                .setGroupId(group.groupId())
                .setProtocolType(group.protocolType())
                .setGroupState(ClassicGroupState.PREPARING_REBALANCE.toString())
                .setMembers(group.members().values().stream()
                        .map(member -> new DescribeGroupsResponseData.DescribedGroupMember()
                                .setMemberId(member.memberId())
                                .setGroupInstanceId(member.instanceId())
                                .setClientId(member.clientId())
                                .setClientHost(member.clientHost()))
                        .toList());
    }

    private static DeletableGroupResult deleteGroup(
            CoordinatorPartition coordinatorPartition, RequestContext context, String groupId, RequestSender sender) {
        coordinatorPartition
                .getOffsets()
                .listTopics(groupId)
                .forEach(
                        topic -> coordinatorPartition.getReleasedOffsets().checkRemoval(groupId, topic.getTopicName()));
        DeletableGroupResult result = coordinatorPartition.callGroup(groupId, machine -> {
            Group group = machine.findGroup();
            if (group == null || group.isEmpty()) {
                coordinatorPartition.getOrder().checkGroupDeletion(sender, groupId);
                coordinatorPartition.getOrder().recordGroupDeletion(sender, groupId);
            }
            return machine.applyResult(machine.getStateMachine().deleteGroups(context, List.of(groupId)))
                    .iterator()
                    .next()
                    .duplicate();
        });
        if (result.errorCode() == Errors.GROUP_ID_NOT_FOUND.code()
                && coordinatorPartition.getDeletionMarkerCount(groupId) > 0) {
            result.setErrorCode(Errors.NONE.code());
        }
        if (result.errorCode() == Errors.NONE.code()) {
            coordinatorPartition.getSuccessorOffsets().handleGroupDeletion(groupId);
            for (TopicOffsets topic : coordinatorPartition.getOffsets().listTopics(groupId)) {
                List<Integer> indexes = topic.listOffsets().stream()
                        .map(CommittedOffset::partitionIndex)
                        .toList();
                coordinatorPartition.changeOffsets(OffsetChange.createRemoval(groupId, topic.getTopicName(), indexes));
            }
            coordinatorPartition.getTransactions().getPendingOffsets().removeGroup(groupId);
            coordinatorPartition.getOffsets().removeGroupIfEmpty(groupId);
        }
        if (result.errorCode() == Errors.NONE.code() || result.errorCode() == Errors.GROUP_ID_NOT_FOUND.code()) {
            coordinatorPartition.getRestorableOffsets().handleGroupDeletion(groupId);
        }
        return result;
    }

    private <T> void runPerGroup(
            List<String> groupIds,
            BiFunction<CoordinatorPartition, String, T> operation,
            BiFunction<String, Errors, T> errorResponse,
            Consumer<List<T>> callback) {
        Responses.<String, T>gatherResponses(
                groupIds,
                (groupId, onResponse) -> router.submitRequest(
                        groupId,
                        new PendingRequest<T>(
                                (coordinatorPartition, reply) ->
                                        reply.complete(operation.apply(coordinatorPartition, groupId)),
                                error -> errorResponse.apply(groupId, error.error()),
                                onResponse)),
                callback);
    }
}
