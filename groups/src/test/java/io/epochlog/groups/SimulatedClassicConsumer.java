package io.epochlog.groups;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/**
 * Behaves like the Java client: it heartbeats in the background until its generation is refused, rejoins only when the
 * application polls, and watches partition counts only as the leader.
 */
public final class SimulatedClassicConsumer extends SimulatedConsumer {
    private static final int NO_GENERATION = -1;

    public int joinVersion = 9;
    public boolean cooperative;
    public boolean watchesPartitionCounts = true;

    private int generationId = NO_GENERATION;
    private long rejoinTimeMs;
    private long nextHeartbeatMs;
    private List<String> joinedTopics = List.of();
    /** Null unless this member is the leader. */
    private Map<String, Integer> assignedPartitionCounts;

    public SimulatedClassicConsumer(OwnershipSimulation group, String instanceId, List<String> subscription) {
        super(group, instanceId, subscription);
    }

    @Override
    void sendNextRequest() {
        if (!joinedTopics.equals(listSubscribedTopics())
                || (assignedPartitionCounts != null && !assignedPartitionCounts.equals(group.partitionCounts))) {
            requestRejoin();
        }
        if (getNowMs() >= rejoinTimeMs) {
            sendJoin();
        } else if (generationId != NO_GENERATION && getNowMs() >= nextHeartbeatMs) {
            sendHeartbeat();
        }
    }

    @Override
    void sendLeave() {
        if (instanceId == null) {
            LeaveGroupRequestData request = new LeaveGroupRequestData()
                    .setGroupId(OwnershipSimulation.GROUP_ID)
                    .setMembers(List.of(new MemberIdentity().setMemberId(memberId)));
            sendRequest(request, 5, _ -> {});
        }
    }

    private void requestRejoin() {
        if (rejoinTimeMs == Long.MAX_VALUE) {
            rejoinTimeMs = getNowMs() + processingDelayMs.getAsLong();
        }
    }

    private void sendHeartbeat() {
        HeartbeatRequestData request = new HeartbeatRequestData()
                .setGroupId(OwnershipSimulation.GROUP_ID)
                .setMemberId(memberId)
                .setGroupInstanceId(instanceId)
                .setGenerationId(generationId);
        this.<HeartbeatResponseData>sendRequest(request, 4, response -> {
            if (response != null) {
                nextHeartbeatMs = getNowMs() + 1_000;
                handleErrorCode(response.errorCode());
            }
        });
    }

    private void sendJoin() {
        if (!cooperative || generationId == NO_GENERATION) {
            setOwnedPartitions(List.of());
        }
        joinedTopics = listSubscribedTopics();
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(OwnershipSimulation.GROUP_ID)
                .setMemberId(memberId)
                .setGroupInstanceId(instanceId)
                .setSessionTimeoutMs(6_000)
                .setRebalanceTimeoutMs(30_000)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        request.protocols()
                .add(new JoinGroupRequestProtocol()
                        .setName("range")
                        .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(
                                new Subscription(joinedTopics, null, ownedPartitions)))));
        sendRequest(request, joinVersion, this::handleJoinResponse);
    }

    private void handleJoinResponse(JoinGroupResponseData join) {
        if (join == null) {
            return;
        }
        if (join.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
            memberId = join.memberId();
        } else if (handleErrorCode(join.errorCode())) {
            memberId = join.memberId();
            generationId = join.generationId();
            assignedPartitionCounts =
                    watchesPartitionCounts && memberId.equals(join.leader()) ? Map.copyOf(group.partitionCounts) : null;
            SyncGroupRequestData request = new SyncGroupRequestData()
                    .setGroupId(OwnershipSimulation.GROUP_ID)
                    .setMemberId(memberId)
                    .setGroupInstanceId(instanceId)
                    .setGenerationId(generationId)
                    .setAssignments(join.skipAssignment() ? List.of() : assignPartitions(join));
            sendRequest(request, 4, this::handleSyncResponse);
        }
    }

    private void handleSyncResponse(SyncGroupResponseData response) {
        if (response != null && handleErrorCode(response.errorCode())) {
            List<TopicPartition> partitions = ConsumerProtocol.deserializeAssignment(
                            ByteBuffer.wrap(response.assignment()))
                    .partitions();
            if (joinedTopics.containsAll(
                    partitions.stream().map(TopicPartition::topic).toList())) {
                rejoinTimeMs = Long.MAX_VALUE;
                if (!partitions.containsAll(ownedPartitions)) {
                    requestRejoin();
                }
                setOwnedPartitions(partitions);
            }
        }
    }

    /** Round robin. A partition that another member still owns stays unassigned until the next rebalance. */
    private List<SyncGroupRequestAssignment> assignPartitions(JoinGroupResponseData join) {
        Map<String, Subscription> subscriptions = new TreeMap<>();
        Map<String, List<TopicPartition>> assignments = new TreeMap<>();
        join.members().forEach(member -> {
            subscriptions.put(
                    member.memberId(), ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(member.metadata())));
            assignments.put(member.memberId(), new ArrayList<>());
        });
        for (TopicPartition partition : group.listPartitions(group.topicIds.keySet())) {
            List<String> subscriberIds = subscriptions.keySet().stream()
                    .filter(id -> subscriptions.get(id).topics().contains(partition.topic()))
                    .toList();
            if (!subscriberIds.isEmpty()) {
                String ownerId = subscriberIds.get(partition.partition() % subscriberIds.size());
                if (subscriptions.keySet().stream()
                        .noneMatch(id -> !id.equals(ownerId)
                                && subscriptions.get(id).ownedPartitions().contains(partition))) {
                    assignments.get(ownerId).add(partition);
                }
            }
        }
        return assignments.entrySet().stream()
                .map(entry -> new SyncGroupRequestAssignment()
                        .setMemberId(entry.getKey())
                        .setAssignment(
                                Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(entry.getValue())))))
                .toList();
    }

    /** Returns whether {@code errorCode} is a success. */
    private boolean handleErrorCode(short errorCode) {
        Errors error = Errors.forCode(errorCode);
        switch (error) {
            case NONE, NOT_COORDINATOR, COORDINATOR_NOT_AVAILABLE, COORDINATOR_LOAD_IN_PROGRESS -> {}
            case REBALANCE_IN_PROGRESS -> requestRejoin();
            case ILLEGAL_GENERATION, UNKNOWN_MEMBER_ID -> {
                generationId = NO_GENERATION;
                memberId = error == Errors.UNKNOWN_MEMBER_ID ? "" : memberId;
                requestRejoin();
            }
            default -> throw new AssertionError("fatal error=" + error + " for " + this);
        }
        return error == Errors.NONE;
    }
}
