package io.epochlog.groups;

import io.epochlog.groups.api.RequestSource;
import io.epochlog.groups.api.TopicFilter;
import io.epochlog.groups.group.ConsumerHeartbeat;
import io.epochlog.groups.kafka.KafkaShardFactory;
import io.epochlog.groups.partition.CoordinatorOrder;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartition.TopicCondition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.runtime.order.OrderKey;
import io.epochlog.runtime.order.RequestSender;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.jspecify.annotations.Nullable;

/** Validates and serves ConsumerGroupHeartbeat, the KIP-848 protocol. Called on the state thread. */
final class ConsumerGroupApi {
    private final RandomGenerator random;
    private final CoordinatorPartitionRouter router;

    ConsumerGroupApi(RandomGenerator random, CoordinatorPartitionRouter router) {
        this.random = random;
        this.router = router;
    }

    void handleHeartbeat(
            RequestContext context,
            ConsumerGroupHeartbeatRequestData request,
            TopicFilter filter,
            RequestSource source,
            Consumer<ApiMessage> callback) {
        if (context.apiVersion() == 0
                && request.memberEpoch() == 0
                && request.memberId().isEmpty()) {
            request.setMemberId(new Uuid(random.nextLong(), random.nextLong()).toString());
        }
        RequestSender sender = source.getSender();
        PendingRequest<ConsumerGroupHeartbeatResponseData> pending = new PendingRequest<>(
                (coordinatorPartition, reply) ->
                        reply.complete(runHeartbeat(coordinatorPartition, context, request, filter, sender)),
                error -> new ConsumerGroupHeartbeatResponseData()
                        .setErrorCode(error.error().code())
                        .setErrorMessage(limitLength(error.message())),
                callback::accept);
        if (request.memberEpoch() > 0
                && request.subscribedTopicNames() == null
                && request.subscribedTopicRegex() == null) {
            pending.acceptEarlierTopics(TopicCondition.ALWAYS);
        } else if (Objects.toString(request.subscribedTopicRegex(), "").isEmpty()) {
            pending.acceptEarlierSubscription(
                    () -> Objects.requireNonNullElse(request.subscribedTopicNames(), List.of()));
        }
        String violation = findViolation(context, request);
        if (violation != null) {
            pending.fail(new ApiError(Errors.INVALID_REQUEST, violation));
        } else if (request.serverAssignor() != null
                && !KafkaShardFactory.ASSIGNOR_NAMES.contains(request.serverAssignor())) {
            pending.fail(new ApiError(
                    Errors.UNSUPPORTED_ASSIGNOR,
                    "group.remote.assignor must be one of " + KafkaShardFactory.ASSIGNOR_NAMES + ", not "
                            + request.serverAssignor()));
        } else {
            router.submitRequest(request.groupId(), pending.reportLateRequestTo(source));
        }
    }

    private static ConsumerGroupHeartbeatResponseData runHeartbeat(
            CoordinatorPartition coordinatorPartition,
            RequestContext context,
            ConsumerGroupHeartbeatRequestData request,
            TopicFilter filter,
            RequestSender sender) {
        OrderKey memberKey = CoordinatorOrder.createMemberKey(request.groupId(), request.memberId());
        List<OrderKey> keys = request.instanceId() != null
                        && request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH
                ? List.of(memberKey, CoordinatorOrder.createInstanceKey(request.groupId(), request.instanceId()))
                : List.of(memberKey);
        coordinatorPartition.getOrder().checkKeys(sender, keys);
        ConsumerGroupHeartbeatResponseData response = coordinatorPartition.callGroup(
                request.groupId(), machine -> new ConsumerHeartbeat(machine, context, request, filter).runHeartbeat());
        coordinatorPartition.getOrder().recordKeys(sender, keys);
        return response;
    }

    /** Error messages quote request fields, and must still fit a protocol string. */
    static @Nullable String limitLength(@Nullable String message) {
        return message == null ? null : message.substring(0, Math.min(message.length(), 1_000));
    }

    private static @Nullable String findViolation(RequestContext context, ConsumerGroupHeartbeatRequestData request) {
        int memberEpoch = request.memberEpoch();
        if (request.groupId().isBlank() || request.memberId().isBlank()) {
            return "GroupId and MemberId must not be blank";
        }
        if ((request.instanceId() != null && request.instanceId().isBlank())
                || (request.rackId() != null && request.rackId().isBlank())) {
            return "InstanceId and RackId must be null or not blank";
        }
        if (RequestLimits.hasOversizedString(
                        Stream.of(request.memberId(), request.instanceId(), request.rackId(), context.clientId()))
                || (request.subscribedTopicNames() != null
                        && RequestLimits.hasOversizedString(request.subscribedTopicNames().stream()))) {
            return "An ID or a topic name has more than " + RequestLimits.MAX_STRING_LENGTH + " characters";
        }
        if (memberEpoch < ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH) {
            return "MemberEpoch=" + memberEpoch + " is below -2";
        }
        if (memberEpoch == ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH
                && request.instanceId() == null) {
            return "MemberEpoch=-2 requires an InstanceId";
        }
        return memberEpoch == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH ? findJoinViolation(request) : null;
    }

    private static @Nullable String findJoinViolation(ConsumerGroupHeartbeatRequestData request) {
        if (request.rebalanceTimeoutMs() < 0) {
            return "MemberEpoch=0 requires a RebalanceTimeoutMs";
        }
        if (request.topicPartitions() == null || !request.topicPartitions().isEmpty()) {
            return "MemberEpoch=0 requires an empty list of TopicPartitions";
        }
        if (request.subscribedTopicNames() == null && request.subscribedTopicRegex() == null) {
            return "MemberEpoch=0 requires SubscribedTopicNames or SubscribedTopicRegex";
        }
        return null;
    }
}
