package io.epochlog.groups;

import java.util.List;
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
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;

/** Serves the requests that list, describe and delete groups. Called on the state thread. */
final class GroupAdminApi {
    private static final int FIRST_DESCRIBE_ERROR_MESSAGE_VERSION = 6;

    private final ShardRouter router;

    GroupAdminApi(ShardRouter router) {
        this.router = router;
    }

    /** The list is complete or an error: a partition that cannot answer makes the client retry. */
    void listGroups(ListGroupsRequestData request, Consumer<ApiMessage> callback) {
        Responses.<OffsetsPartition, ListGroupsResponseData>gatherResponses(
                router.listLedPartitions(),
                (partition, onResponse) -> partition.submitRequest(new PendingRequest<ListGroupsResponseData>(
                        (shard, reply) -> reply.complete(new ListGroupsResponseData()
                                .setGroups(shard.getStateMachine()
                                        .listGroups(
                                                request.statesFilter(), request.typesFilter(), Shard.LATEST_STATE))),
                        error -> new ListGroupsResponseData()
                                .setErrorCode((error.is(Errors.NOT_COORDINATOR)
                                                ? Errors.COORDINATOR_LOAD_IN_PROGRESS
                                                : error.error())
                                        .code()),
                        onResponse)),
                responses -> callback.accept(responses.stream()
                        .filter(response -> response.errorCode() != Errors.NONE.code())
                        .findFirst()
                        .orElseGet(() -> new ListGroupsResponseData()
                                .setGroups(responses.stream()
                                        .flatMap(response -> response.groups().stream())
                                        .toList()))));
    }

    void describeGroups(RequestContext context, DescribeGroupsRequestData request, Consumer<ApiMessage> callback) {
        boolean hasErrorMessage = context.apiVersion() >= FIRST_DESCRIBE_ERROR_MESSAGE_VERSION;
        runPerGroup(
                request.groups(),
                (shard, groupId) -> {
                    DescribeGroupsResponseData.DescribedGroup group = shard.getStateMachine()
                            .describeGroups(context, List.of(groupId), Shard.LATEST_STATE)
                            .getFirst();
                    return group.setErrorMessage(
                            hasErrorMessage ? ConsumerGroupApi.limitLength(group.errorMessage()) : null);
                },
                (groupId, error) -> new DescribeGroupsResponseData.DescribedGroup()
                        .setGroupId(groupId)
                        .setErrorCode(error.code()),
                groups -> callback.accept(new DescribeGroupsResponseData().setGroups(groups)));
    }

    void describeConsumerGroups(ConsumerGroupDescribeRequestData request, Consumer<ApiMessage> callback) {
        runPerGroup(
                request.groupIds(),
                (shard, groupId) -> {
                    ConsumerGroupDescribeResponseData.DescribedGroup group = shard.getStateMachine()
                            .consumerGroupDescribe(List.of(groupId), Shard.LATEST_STATE)
                            .getFirst();
                    return group.setErrorMessage(ConsumerGroupApi.limitLength(group.errorMessage()));
                },
                (groupId, error) -> new ConsumerGroupDescribeResponseData.DescribedGroup()
                        .setGroupId(groupId)
                        .setErrorCode(error.code()),
                groups -> callback.accept(new ConsumerGroupDescribeResponseData().setGroups(groups)));
    }

    void deleteGroups(RequestContext context, DeleteGroupsRequestData request, Consumer<ApiMessage> callback) {
        runPerGroup(
                request.groupsNames().stream().distinct().toList(),
                (shard, groupId) -> shard.applyResult(shard.getStateMachine().deleteGroups(context, List.of(groupId)))
                        .iterator()
                        .next()
                        .duplicate(),
                (groupId, error) ->
                        new DeletableGroupResult().setGroupId(groupId).setErrorCode(error.code()),
                results -> callback.accept(
                        new DeleteGroupsResponseData().setResults(new DeletableGroupResultCollection(results))));
    }

    private <T> void runPerGroup(
            List<String> groupIds,
            BiFunction<Shard, String, T> operation,
            BiFunction<String, Errors, T> errorResponse,
            Consumer<List<T>> callback) {
        Responses.<String, T>gatherResponses(
                groupIds,
                (groupId, onResponse) -> router.submitRequest(
                        groupId,
                        new PendingRequest<T>(
                                (shard, reply) -> reply.complete(operation.apply(shard, groupId)),
                                error -> errorResponse.apply(groupId, error.error()),
                                onResponse)),
                callback);
    }
}
