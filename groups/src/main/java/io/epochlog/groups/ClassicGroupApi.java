package io.epochlog.groups;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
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

/** Validates and adapts the requests of the classic group protocol. Called on the state thread. */
final class ClassicGroupApi {
    /** A member ID is the client ID or instance ID plus a UUID, and must fit a protocol string of 32,767 bytes. */
    private static final int MAX_MEMBER_ID_PREFIX_LENGTH = 10_000;

    private static final int FIRST_BATCHED_LEAVE_VERSION = 3;

    private final GroupSettings settings;
    private final ShardRouter router;

    ClassicGroupApi(GroupSettings settings, ShardRouter router) {
        this.settings = settings;
        this.router = router;
    }

    void joinGroup(RequestContext context, JoinGroupRequestData request, Consumer<ApiMessage> callback) {
        if (context.apiVersion() == 0) {
            request.setRebalanceTimeoutMs(request.sessionTimeoutMs());
        }
        PendingRequest<JoinGroupResponseData> pending = new PendingRequest<>(
                (shard, reply) -> runJoin(shard, context, request, reply),
                error -> new JoinGroupResponseData()
                        .setMemberId(request.memberId())
                        .setErrorCode(error.error().code()),
                response -> callback.accept(new JoinGroupResponse(response, context.apiVersion()).data()));
        String memberIdPrefix = Objects.toString(request.groupInstanceId(), Objects.toString(context.clientId(), ""));
        if (request.sessionTimeoutMs() < settings.minSessionTimeoutMs()
                || request.sessionTimeoutMs() > settings.maxSessionTimeoutMs()) {
            pending.fail(Errors.INVALID_SESSION_TIMEOUT);
        } else if (memberIdPrefix.length() > MAX_MEMBER_ID_PREFIX_LENGTH) {
            pending.fail(Errors.INVALID_REQUEST);
        } else {
            submitRequest(request.groupId(), pending);
        }
    }

    /** Clients do not expect COORDINATOR_LOAD_IN_PROGRESS here. */
    void syncGroup(RequestContext context, SyncGroupRequestData request, Consumer<ApiMessage> callback) {
        PendingRequest<SyncGroupResponseData> pending = new PendingRequest<>(
                (shard, reply) -> {
                    shard.applyResult(shard.getStateMachine().classicGroupSync(context, request, reply));
                    shard.getBlockedRequests()
                            .trackRequest(ApiKeys.SYNC_GROUP, request.groupId(), request.memberId(), reply);
                },
                error -> new SyncGroupResponseData()
                        .setErrorCode(replaceLoadError(error, Errors.COORDINATOR_NOT_AVAILABLE)),
                callback::accept);
        if (new SyncGroupRequest(request, context.apiVersion()).areMandatoryProtocolTypeAndNamePresent()) {
            submitRequest(request.groupId(), pending);
        } else {
            pending.fail(Errors.INCONSISTENT_GROUP_PROTOCOL);
        }
    }

    /**
     * While the shard loads, the answer is success: clients treat COORDINATOR_LOAD_IN_PROGRESS as fatal here, no assignment
     * changes meanwhile, and every session timeout restarts after the load.
     */
    void handleHeartbeat(RequestContext context, HeartbeatRequestData request, Consumer<ApiMessage> callback) {
        submitRequest(
                request.groupId(),
                new PendingRequest<HeartbeatResponseData>(
                        (shard, reply) -> reply.complete(
                                shard.applyResult(shard.getStateMachine().classicGroupHeartbeat(context, request))),
                        error -> new HeartbeatResponseData().setErrorCode(replaceLoadError(error, Errors.NONE)),
                        callback::accept));
    }

    void leaveGroup(RequestContext context, LeaveGroupRequestData request, Consumer<ApiMessage> callback) {
        if (context.apiVersion() < FIRST_BATCHED_LEAVE_VERSION) {
            request.setMembers(List.of(new MemberIdentity().setMemberId(request.memberId())));
        }
        submitRequest(
                request.groupId(),
                new PendingRequest<LeaveGroupResponseData>(
                        (shard, reply) -> reply.complete(
                                shard.applyResult(shard.getStateMachine().classicGroupLeave(context, request))),
                        error -> createLeaveFailure(request, error.error()),
                        response -> callback.accept(new LeaveGroupResponse(response, context.apiVersion()).data())));
    }

    private static void runJoin(
            Shard shard,
            RequestContext context,
            JoinGroupRequestData request,
            CompletableFuture<JoinGroupResponseData> reply) {
        // Kafka would drop the empty group from memory before it refuses the member, which hides the group's offsets.
        if (!request.memberId().isEmpty() && shard.isEmptyConsumerGroup(request.groupId())) {
            throw Errors.UNKNOWN_MEMBER_ID.exception();
        }
        shard.applyResult(shard.getStateMachine().classicGroupJoin(context, request, reply, true));
        shard.getBlockedRequests().trackRequest(ApiKeys.JOIN_GROUP, request.groupId(), request.memberId(), reply);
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
