package io.epochlog.bench.client.light;

import io.epochlog.bench.client.ConsumerTask;
import io.epochlog.bench.client.RunNames;
import io.epochlog.bench.workload.Workload;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.HeartbeatResponse;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.requests.SyncGroupResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * Membership by the classic protocol with the range assignor, the Java client's default. Rebalances are eager: the member
 * commits and gives up all partitions before it joins again. Owned by the consumer's event loop.
 */
final class ClassicGroupMembership extends GroupMembership {
    private static final int NO_GENERATION = -1;

    /** The Java client waits this much longer than the rebalance timeout for a JoinGroup response. */
    private static final int JOIN_TIMEOUT_MARGIN_MS = 5000;

    private enum State {
        REVOKING,
        JOINING,
        STABLE
    }

    private final ClientNetwork network;
    private final ConsumerConfig config;
    private final ConsumerTask task;

    private State state = State.JOINING;
    private String memberId = JoinGroupRequest.UNKNOWN_MEMBER_ID;
    private int generationId = NO_GENERATION;

    /** The earliest time of the next request; {@link ClientNetwork#NEVER} while one is in flight. */
    private long requestTimeUs;

    ClassicGroupMembership(ClientNetwork network, ConsumerConfig config, ConsumerTask task, Runnable onAssignmentLost) {
        super(network, task, onAssignmentLost);
        this.network = network;
        this.config = config;
        this.task = task;
    }

    @Override
    String getMemberId() {
        return memberId;
    }

    @Override
    int getMemberEpoch() {
        return generationId;
    }

    @Override
    void identifyMember(OffsetFetchRequestData.OffsetFetchRequestGroup group) {}

    @Override
    void acknowledgeAssignment(Collection<AssignedPartition> partitions) {
        if (state == State.REVOKING && partitions.isEmpty()) {
            state = State.JOINING;
        }
    }

    @Override
    void sendRequestIfDue(BrokerConnection connection) {
        if (state == State.REVOKING || !network.isDue(requestTimeUs)) {
            return;
        }
        requestTimeUs = ClientNetwork.NEVER;
        if (state == State.JOINING) {
            sendJoin(connection);
        } else {
            sendHeartbeat(connection);
        }
    }

    @Override
    AbstractRequest.Builder<?> createLeaveRequest() {
        return new LeaveGroupRequest.Builder(
                getGroupId(), List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(memberId)));
    }

    private void sendJoin(BrokerConnection connection) {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(getGroupId())
                .setMemberId(memberId)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                .setSessionTimeoutMs(config.getInt("session.timeout.ms"))
                .setRebalanceTimeoutMs(config.getInt("max.poll.interval.ms"));
        request.protocols()
                .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                        .setName(RangeAssignor.RANGE_ASSIGNOR_NAME)
                        .setMetadata(Utils.toArray(
                                ConsumerProtocol.serializeSubscription(new Subscription(task.getSubscribedTopics())))));
        connection.sendRaw(
                new JoinGroupRequest.Builder(request),
                Math.max(
                        network.getSettings().requestTimeoutMs(),
                        (long) request.rebalanceTimeoutMs() + JOIN_TIMEOUT_MARGIN_MS),
                (body, version) ->
                        handleJoin(connection, new JoinGroupResponseData(new ByteBufferAccessor(body), version)),
                this::scheduleRetry);
    }

    private void handleJoin(BrokerConnection connection, JoinGroupResponseData response) {
        if (response.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
            memberId = response.memberId();
            requestTimeUs = 0;
        } else if (checkSuccess("JoinGroup", response.errorCode())) {
            memberId = response.memberId();
            generationId = response.generationId();
            SyncGroupRequestData request = new SyncGroupRequestData()
                    .setGroupId(getGroupId())
                    .setMemberId(memberId)
                    .setGenerationId(generationId)
                    .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                    .setProtocolName(response.protocolName())
                    .setAssignments(memberId.equals(response.leader()) ? assignPartitions(response) : List.of());
            connection.send(
                    new SyncGroupRequest.Builder(request),
                    SyncGroupResponse.class,
                    sync -> handleSync(sync.data()),
                    this::scheduleRetry);
        }
    }

    private List<SyncGroupRequestData.SyncGroupRequestAssignment> assignPartitions(JoinGroupResponseData response) {
        Workload.Topology topology = network.getContext().workload().topology();
        Map<String, Subscription> subscriptions = new HashMap<>();
        Map<String, Integer> partitionCounts = new HashMap<>();
        for (JoinGroupResponseData.JoinGroupResponseMember member : response.members()) {
            Subscription subscription = ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(member.metadata()));
            subscriptions.put(member.memberId(), subscription);
            for (String topic : subscription.topics()) {
                partitionCounts.put(topic, topology.getPartitionCount(RunNames.parseTopicIndex(topic)));
            }
        }
        return new RangeAssignor()
                .assign(partitionCounts, subscriptions).entrySet().stream()
                        .map(member -> new SyncGroupRequestData.SyncGroupRequestAssignment()
                                .setMemberId(member.getKey())
                                .setAssignment(Utils.toArray(
                                        ConsumerProtocol.serializeAssignment(new Assignment(member.getValue())))))
                        .toList();
    }

    private void handleSync(SyncGroupResponseData response) {
        if (checkSuccess("SyncGroup", response.errorCode())) {
            Workload.Topology topology = network.getContext().workload().topology();
            setNewAssignment(
                    ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment())).partitions().stream()
                            .map(partition -> topology.getPartitionIndex(
                                    RunNames.parseTopicIndex(partition.topic()), partition.partition()))
                            .collect(Collectors.toSet()));
            state = State.STABLE;
            scheduleHeartbeat();
        }
    }

    private void sendHeartbeat(BrokerConnection connection) {
        connection.send(
                new HeartbeatRequest.Builder(new HeartbeatRequestData()
                        .setGroupId(getGroupId())
                        .setMemberId(memberId)
                        .setGenerationId(generationId)),
                HeartbeatResponse.class,
                response -> {
                    if (checkSuccess("Heartbeat", response.data().errorCode())) {
                        scheduleHeartbeat();
                    }
                },
                this::scheduleRetry);
    }

    /** Schedules the next request if {@code errorCode} is an error. */
    private boolean checkSuccess(String requestName, short errorCode) {
        Errors error = Errors.forCode(errorCode);
        switch (error) {
            case NONE -> recordHeartbeatSuccess();
            case REBALANCE_IN_PROGRESS -> {
                if (state == State.STABLE) {
                    state = State.REVOKING;
                    setNewAssignment(Set.of());
                }
                requestTimeUs = 0;
            }
            case UNKNOWN_MEMBER_ID, ILLEGAL_GENERATION -> {
                memberId = error == Errors.UNKNOWN_MEMBER_ID ? JoinGroupRequest.UNKNOWN_MEMBER_ID : memberId;
                generationId = NO_GENERATION;
                state = State.JOINING;
                loseAssignment(error);
                scheduleRetry();
            }
            default -> {
                handleCoordinatorError(requestName, error);
                scheduleRetry();
            }
        }
        return error == Errors.NONE;
    }

    private void scheduleHeartbeat() {
        requestTimeUs = ClientNetwork.getTimeUs() + 1000L * config.getInt("heartbeat.interval.ms");
    }

    private void scheduleRetry() {
        requestTimeUs = network.computeRetryTimeUs(0);
    }
}
