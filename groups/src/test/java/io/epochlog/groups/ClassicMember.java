package io.epochlog.groups;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.utils.Utils;

/** A member of the classic group {@code billing} that a test drives step by step. */
public final class ClassicMember {
    public static final String GROUP_ID = "billing";

    public String groupId = GROUP_ID;
    public String memberId = "";
    public String instanceId;
    public byte[] subscriptionOverride;
    public byte[] subscriptionUserData = {};
    public byte[] assignmentUserData = {};
    public int generationId;
    public int sessionTimeoutMs = 45_000;
    public List<String> topicNames = List.of("events");

    public List<String> protocolNames = List.of("range");
    public String syncProtocolName = "range";
    public List<TopicPartition> ownedPartitions = List.of();
    /** As the leader, maps a member ID to its partitions of {@code events}. */
    public Function<String, List<Integer>> assignor;

    private final CoordinatorFixture fixture;
    private final int version;

    /** Each API uses {@code version}, or its latest one if that is lower. */
    public ClassicMember(CoordinatorFixture fixture, int version) {
        this.fixture = fixture;
        this.version = version;
    }

    public CompletableFuture<JoinGroupResponseData> sendJoin() {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(groupId)
                .setMemberId(memberId)
                .setGroupInstanceId(instanceId)
                .setSessionTimeoutMs(sessionTimeoutMs)
                .setRebalanceTimeoutMs(30_000)
                .setProtocolType("consumer");
        byte[] subscription = subscriptionOverride != null
                ? subscriptionOverride
                : Utils.toArray(ConsumerProtocol.serializeSubscription(new ConsumerPartitionAssignor.Subscription(
                        topicNames, ByteBuffer.wrap(subscriptionUserData), ownedPartitions)));
        protocolNames.forEach(name -> request.protocols()
                .add(new JoinGroupRequestProtocol().setName(name).setMetadata(subscription)));
        return fixture.<JoinGroupResponseData>send(request, version).thenCompose(response -> {
            memberId = response.memberId();
            generationId = response.generationId();
            return response.errorCode() == Errors.MEMBER_ID_REQUIRED.code()
                    ? sendJoin()
                    : CompletableFuture.completedFuture(response);
        });
    }

    /** As the leader, assigns one partition of {@code events} to each member of {@code join}. */
    public CompletableFuture<SyncGroupResponseData> sendSync(JoinGroupResponseData join) {
        SyncGroupRequestData request = new SyncGroupRequestData()
                .setGroupId(groupId)
                .setMemberId(memberId)
                .setGroupInstanceId(instanceId)
                .setGenerationId(generationId)
                .setProtocolType("consumer")
                .setProtocolName(syncProtocolName);
        for (JoinGroupResponseMember member : join.members()) {
            List<TopicPartition> partitions = assignor != null
                    ? assignor.apply(member.memberId()).stream()
                            .map(index -> new TopicPartition("events", index))
                            .toList()
                    : List.of(new TopicPartition("events", request.assignments().size()));
            request.assignments()
                    .add(new SyncGroupRequestAssignment()
                            .setMemberId(member.memberId())
                            .setAssignment(Utils.toArray(
                                    ConsumerProtocol.serializeAssignment(new ConsumerPartitionAssignor.Assignment(
                                            partitions, ByteBuffer.wrap(assignmentUserData))))));
        }
        return fixture.send(request, Math.min(version, ApiKeys.SYNC_GROUP.latestVersion()));
    }

    public CompletableFuture<List<TopicPartition>> joinAndSync() {
        return sendJoin()
                .thenCompose(this::sendSync)
                .thenApply(response -> ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
                        .partitions());
    }

    public Errors sendHeartbeat() {
        HeartbeatRequestData request = new HeartbeatRequestData()
                .setGroupId(groupId)
                .setMemberId(memberId)
                .setGroupInstanceId(instanceId)
                .setGenerationId(generationId);
        return Errors.forCode(
                fixture.<HeartbeatResponseData>call(request, Math.min(version, ApiKeys.HEARTBEAT.latestVersion()))
                        .errorCode());
    }

    public Errors leaveGroup() {
        short leaveVersion = (short) Math.min(version, ApiKeys.LEAVE_GROUP.latestVersion());
        LeaveGroupRequest request = new LeaveGroupRequest.Builder(
                        groupId, List.of(new MemberIdentity().setMemberId(memberId)))
                .build(leaveVersion);
        return new LeaveGroupResponse(fixture.<LeaveGroupResponseData>call(request.data(), leaveVersion)).error();
    }
}
