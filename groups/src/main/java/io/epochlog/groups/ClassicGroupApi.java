package io.epochlog.groups;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.api.RequestSource;
import io.epochlog.groups.common.MemberMemory;
import io.epochlog.groups.group.GroupMachine;
import io.epochlog.groups.group.StaticReplacement;
import io.epochlog.groups.kafka.EmbeddedProtocol;
import io.epochlog.groups.partition.CoordinatorOrder;
import io.epochlog.groups.partition.CoordinatorPartition.TopicCondition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.runtime.order.OrderKey;
import io.epochlog.runtime.order.RequestSender;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.jspecify.annotations.Nullable;

/** Validates and adapts the requests of the classic group protocol. Called on the state thread. */
final class ClassicGroupApi {
    private static final int MAX_PROTOCOL_COUNT = 32;
    private static final int MAX_PROTOCOL_NAME_LENGTH = 255;
    private static final int MAX_PROTOCOL_BYTES = 2 << 20;

    private static final int FIRST_BATCHED_LEAVE_VERSION = 3;

    private final GroupSettings settings;
    private final CoordinatorPartitionRouter router;

    ClassicGroupApi(GroupSettings settings, CoordinatorPartitionRouter router) {
        this.settings = settings;
        this.router = router;
    }

    void joinGroup(
            RequestContext context, JoinGroupRequestData request, RequestSource source, Consumer<ApiMessage> callback) {
        if (context.apiVersion() == 0) {
            request.setRebalanceTimeoutMs(request.sessionTimeoutMs());
        }
        RequestSender sender = source.getSender();
        List<OrderKey> keys = listJoinKeys(request.groupId(), request.memberId(), request.groupInstanceId());
        PendingRequest<JoinGroupResponseData> pending = new PendingRequest<>(
                (coordinatorPartition, reply) -> {
                    coordinatorPartition.getOrder().checkKeys(sender, keys);
                    coordinatorPartition.getOrder().recordKeys(sender, keys);
                    coordinatorPartition.updateGroup(
                            request.groupId(), machine -> runJoin(machine, context, request, reply));
                    coordinatorPartition
                            .getBlockedRequests()
                            .trackRequest(ApiKeys.JOIN_GROUP, request.groupId(), request.memberId(), reply);
                },
                error -> new JoinGroupResponseData()
                        .setMemberId(request.memberId())
                        .setErrorCode(error.error().code()),
                response -> callback.accept(new JoinGroupResponse(response, context.apiVersion()).data()));

        if (request.sessionTimeoutMs() < settings.minSessionTimeoutMs()
                || request.sessionTimeoutMs() > settings.maxSessionTimeoutMs()) {
            pending.fail(Errors.INVALID_SESSION_TIMEOUT);
        } else if (exceedsLimits(context, request)) {
            pending.fail(Errors.INVALID_REQUEST);
        } else if (!request.groupId().isEmpty()
                && (request.protocolType().isEmpty() || request.protocols().isEmpty())) {
            // Kafka would store the group before it refuses the member.
            pending.fail(Errors.INCONSISTENT_GROUP_PROTOCOL);
        } else {
            pending.acceptEarlierSubscription(() -> request.protocols().stream()
                    .flatMap(protocol -> EmbeddedProtocol.parseTopicNames(protocol.metadata()).stream())
                    .toList());
            submitRequest(request.groupId(), pending.reportLateRequestTo(source));
        }
    }

    /** Clients do not expect COORDINATOR_LOAD_IN_PROGRESS here. */
    void syncGroup(
            RequestContext context, SyncGroupRequestData request, RequestSource source, Consumer<ApiMessage> callback) {
        RequestSender sender = source.getSender();
        List<OrderKey> keys = listJoinKeys(request.groupId(), request.memberId(), request.groupInstanceId());
        PendingRequest<SyncGroupResponseData> pending = new PendingRequest<>(
                (coordinatorPartition, reply) -> {
                    coordinatorPartition.getOrder().checkSync(sender, keys);
                    coordinatorPartition.updateGroup(
                            request.groupId(), machine -> runSync(machine, context, request, reply));
                    coordinatorPartition
                            .getBlockedRequests()
                            .trackRequest(ApiKeys.SYNC_GROUP, request.groupId(), request.memberId(), reply);
                },
                error -> new SyncGroupResponseData()
                        .setErrorCode(replaceLoadError(error, Errors.COORDINATOR_NOT_AVAILABLE)),
                callback::accept);
        if (new SyncGroupRequest(request, context.apiVersion()).areMandatoryProtocolTypeAndNamePresent()) {
            submitRequest(
                    request.groupId(),
                    pending.acceptEarlierSubscription(List::of).reportLateRequestTo(source));
        } else {
            pending.fail(Errors.INCONSISTENT_GROUP_PROTOCOL);
        }
    }

    /**
     * While the coordinator partition loads, the answer is success: clients treat COORDINATOR_LOAD_IN_PROGRESS as fatal
     * here, no assignment changes meanwhile, and every session timeout restarts after the load.
     */
    void handleHeartbeat(RequestContext context, HeartbeatRequestData request, Consumer<ApiMessage> callback) {
        submitRequest(
                request.groupId(),
                new PendingRequest<HeartbeatResponseData>(
                                (coordinatorPartition, reply) -> reply.complete(coordinatorPartition.callGroup(
                                        request.groupId(), machine -> runHeartbeat(machine, context, request))),
                                error -> new HeartbeatResponseData().setErrorCode(replaceLoadError(error, Errors.NONE)),
                                callback::accept)
                        .acceptEarlierTopics(TopicCondition.ALWAYS));
    }

    void leaveGroup(
            RequestContext context,
            LeaveGroupRequestData request,
            RequestSource source,
            Consumer<ApiMessage> callback) {
        if (context.apiVersion() < FIRST_BATCHED_LEAVE_VERSION) {
            request.setMembers(List.of(new MemberIdentity().setMemberId(request.memberId())));
        }
        RequestSender sender = source.getSender();
        // A member ID never denotes a later member, but an instance ID alone can.
        List<OrderKey> keys = request.members().stream()
                .filter(member -> member.memberId().isEmpty() && member.groupInstanceId() != null)
                .map(member -> CoordinatorOrder.createInstanceKey(request.groupId(), member.groupInstanceId()))
                .toList();
        submitRequest(
                request.groupId(),
                new PendingRequest<LeaveGroupResponseData>(
                                (coordinatorPartition, reply) -> {
                                    coordinatorPartition.getOrder().checkKeys(sender, keys);
                                    coordinatorPartition.getOrder().recordKeys(sender, keys);
                                    reply.complete(coordinatorPartition.callGroup(
                                            request.groupId(), machine -> runLeave(machine, context, request)));
                                },
                                error -> createLeaveFailure(request, error.error()),
                                response ->
                                        callback.accept(new LeaveGroupResponse(response, context.apiVersion()).data()))
                        .acceptEarlierSubscription(List::of)
                        .reportLateRequestTo(source));
    }

    /** The first join of a dynamic member only adds one, and undoes nothing. */
    private static List<OrderKey> listJoinKeys(String groupId, String memberId, @Nullable String instanceId) {
        if (instanceId != null) {
            return List.of(CoordinatorOrder.createInstanceKey(groupId, instanceId));
        }
        return memberId.isEmpty() ? List.of() : List.of(CoordinatorOrder.createMemberKey(groupId, memberId));
    }

    private static boolean exceedsLimits(RequestContext context, JoinGroupRequestData request) {
        return RequestLimits.hasOversizedString(Stream.of(request.groupInstanceId(), context.clientId()))
                || Utils.utf8Length(request.memberId()) > Short.MAX_VALUE
                || request.protocolType().length() > MAX_PROTOCOL_NAME_LENGTH
                || request.protocols().size() > MAX_PROTOCOL_COUNT
                || request.protocols().stream()
                        .anyMatch(protocol -> protocol.name().length() > MAX_PROTOCOL_NAME_LENGTH)
                || MemberMemory.estimateProtocolBytes(request.protocols()) > MAX_PROTOCOL_BYTES;
    }

    private static void runJoin(
            GroupMachine machine,
            RequestContext context,
            JoinGroupRequestData request,
            CompletableFuture<JoinGroupResponseData> reply) {
        // Kafka counts a repeated name as the support of a further member, after which it can select no protocol.
        Set<String> protocolNames = new HashSet<>();
        request.protocols().removeIf(protocol -> !protocolNames.add(protocol.name()));
        if (request.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)) {
            request.protocols().forEach(protocol -> checkSubscription(machine, protocol.metadata()));
        }
        long identityBytes = MemberMemory.estimateIdentityBytes(
                Objects.requireNonNullElse(request.groupInstanceId(), context.clientId()), context.clientId());
        Collection<JoinGroupRequestProtocol> replacedProtocols = findProtocols(machine.findGroup(), request);
        long addedBytes = MemberMemory.estimateSubscriptionBytes(request.protocols())
                + (replacedProtocols == null
                        ? identityBytes
                        : -MemberMemory.estimateSubscriptionBytes(replacedProtocols));
        // A member's metadata lists its partitions, and so varies between rebalances.
        machine.checkAdmission(context.principal(), replacedProtocols == null ? addedBytes : 0);
        requireKnownProtocols(machine, context, request);
        String replacedId = request.memberId().isEmpty() && machine.findGroup() instanceof ClassicGroup group
                ? group.staticMemberId(request.groupInstanceId())
                : null;
        if (replacedId != null
                && machine.findGroup() instanceof ClassicGroup group
                && group.isInState(ClassicGroupState.STABLE)
                && group.supportsProtocols(request.protocolType(), request.protocols())) {
            new StaticReplacement(machine, group).replaceMember(context, request, replacedId, reply);
        } else {
            runKafkaJoin(machine, context, request, reply);
        }
        if (machine.findGroup() instanceof ClassicGroup group) {
            machine.getClassicMembership().recordJoin(group, identityBytes, addedBytes);
            if (replacedId != null && !group.hasMember(replacedId)) {
                machine.cancelSessionTimeout(replacedId);
            }
        }
    }

    private static void runKafkaJoin(
            GroupMachine machine,
            RequestContext context,
            JoinGroupRequestData request,
            CompletableFuture<JoinGroupResponseData> reply) {
        boolean wasConsumerGroup = machine.findGroup() instanceof ConsumerGroup;
        CoordinatorResult<Boolean, CoordinatorRecord> result =
                machine.getStateMachine().classicGroupJoin(context, request, reply, true);
        if (wasConsumerGroup
                && machine.findGroup() instanceof ClassicGroup group
                && group.isInState(ClassicGroupState.STABLE)) {
            // Kafka takes the target assignments for ownership. The rebalance must start before the group's record
            // is logged, so that the record marks it as pending.
            machine.startRebalance(group, "the group has migrated to the classic protocol");
        }
        machine.applyResult(result);
    }

    /** Kafka would refuse a protocol that loaded members may support with a fatal error. A rebalance reveals theirs. */
    private static void requireKnownProtocols(
            GroupMachine machine, RequestContext context, JoinGroupRequestData request) {
        if (machine.findGroup() instanceof ClassicGroup group
                && machine.getClassicMembership().hasUnknownProtocols(group)
                && request.protocolType().equals(group.protocolType().orElse(""))
                && !group.supportsProtocols(request.protocolType(), request.protocols())) {
            if (request.memberId().isEmpty()) {
                machine.removeReplacedMember(group, context, request.groupInstanceId());
            }
            if (group.isInState(ClassicGroupState.STABLE)) {
                machine.startRebalance(group, "the protocols of loaded members are unknown");
            }
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        }
    }

    /** A classic group treats subscriptions as opaque bytes. A KIP-848 group parses them, also in later operations. */
    private static void checkSubscription(GroupMachine machine, byte[] metadata) {
        ConsumerProtocolSubscription subscription = EmbeddedProtocol.parseSubscription(metadata);
        if (subscription == null) {
            if (machine.findGroup() instanceof ConsumerGroup group && !group.isEmpty()) {
                throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
            }
        } else if (RequestLimits.hasOversizedString(
                Stream.concat(subscription.topics().stream(), Stream.ofNullable(subscription.rackId())))) {
            throw Errors.INVALID_REQUEST.exception();
        }
    }

    /** Returns the protocols of the member that {@code request} updates or replaces, or null for a new member. */
    private static @Nullable Collection<JoinGroupRequestProtocol> findProtocols(
            @Nullable Group group, JoinGroupRequestData request) {
        String instanceId = request.groupInstanceId();
        if (group instanceof ClassicGroup classicGroup) {
            if (instanceId != null && classicGroup.isPendingMember(request.memberId())) {
                throw Errors.UNKNOWN_MEMBER_ID.exception();
            }
            ClassicGroupMember member = classicGroup.member(
                    instanceId == null ? request.memberId() : classicGroup.staticMemberId(instanceId));
            return member == null ? null : member.supportedProtocols();
        }
        if (group instanceof ConsumerGroup consumerGroup) {
            ConsumerGroupMember member = instanceId == null
                    ? consumerGroup.members().get(request.memberId())
                    : consumerGroup.staticMember(instanceId);
            return member == null ? null : member.supportedJoinGroupRequestProtocols();
        }
        return null;
    }

    /**
     * KAFKA-21719: after a migration Kafka accepts only the member's first protocol, although the classic group may have
     * told it another one.
     */
    private static void runSync(
            GroupMachine machine,
            RequestContext context,
            SyncGroupRequestData request,
            CompletableFuture<SyncGroupResponseData> reply) {
        String protocolName = request.protocolName();
        ConsumerGroupMember member = machine.findConsumerMember(request.memberId());
        if (protocolName != null
                && member != null
                && member.supportedJoinGroupRequestProtocols().find(protocolName) != null) {
            request.setProtocolName(null);
            var _ = reply.thenAccept(response -> response.setProtocolName(protocolName));
        }
        request.setGenerationId(machine.translateGeneration(request.generationId()));
        machine.applyResult(machine.getStateMachine().classicGroupSync(context, request, reply));
    }

    private static HeartbeatResponseData runHeartbeat(
            GroupMachine machine, RequestContext context, HeartbeatRequestData request) {
        request.setGenerationId(machine.translateGeneration(request.generationId()));
        return machine.applyResult(machine.getStateMachine().classicGroupHeartbeat(context, request));
    }

    private static LeaveGroupResponseData runLeave(
            GroupMachine machine, RequestContext context, LeaveGroupRequestData request) {
        return machine.applyResult(machine.getStateMachine().classicGroupLeave(context, request));
    }

    private static LeaveGroupResponseData createLeaveFailure(LeaveGroupRequestData request, Errors error) {
        if (error != Errors.UNKNOWN_MEMBER_ID) {
            return new LeaveGroupResponseData().setErrorCode(error.code());
        }
        return new LeaveGroupResponseData()
                .setMembers(request.members().stream()
                        .map(member -> new MemberResponse()
                                .setMemberId(member.memberId())
                                .setGroupInstanceId(member.groupInstanceId())
                                .setErrorCode(error.code()))
                        .toList());
    }

    private static short replaceLoadError(ApiError error, Errors replacement) {
        return (error.is(Errors.COORDINATOR_LOAD_IN_PROGRESS) ? replacement : error.error()).code();
    }

    private void submitRequest(String groupId, PendingRequest<?> request) {
        if (groupId.isEmpty()) {
            request.fail(Errors.INVALID_GROUP_ID);
        } else {
            router.submitRequest(groupId, request);
        }
    }
}
