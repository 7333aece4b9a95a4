package io.epochlog.bench.client.light;

import io.epochlog.bench.client.ConsumerTask;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.jspecify.annotations.Nullable;

/** Coordinator discovery and the protocol-independent state of one member. Owned by the consumer's event loop. */
abstract class GroupMembership {

    private final ClientNetwork network;

    private final Runnable onAssignmentLost;
    private final String groupId;

    private @Nullable BrokerConnection coordinator;
    private long discoveryTimeUs;
    private int discoveryFailureCount;

    private long heartbeatSuccessTimeUs = ClientNetwork.getTimeUs();
    private Errors lastError = Errors.NONE;
    private @Nullable Set<Integer> newAssignment;

    GroupMembership(ClientNetwork network, ConsumerTask task, Runnable onAssignmentLost) {

        this.network = network;
        this.onAssignmentLost = onAssignmentLost;
        groupId = network.getContext().names().getGroupName(task.getGroupIndex());
    }

    String getGroupId() {
        return groupId;
    }

    long getHeartbeatSuccessTimeUs() {
        return heartbeatSuccessTimeUs;
    }

    String describeState() {
        return "group " + groupId + ", memberEpoch=" + getMemberEpoch() + ", coordinator="
                + (coordinator == null ? "unknown" : coordinator.describeState()) + ", lastError=" + lastError;
    }

    /** Returns the coordinator's connection if it is ready, and otherwise continues to discover or connect to it. */
    @Nullable
    BrokerConnection findReadyCoordinator() {
        if (coordinator != null && coordinator.isInBackoff()) {
            forgetCoordinator();
        }
        if (coordinator == null) {
            discoverCoordinator();
            return null;
        }
        return coordinator.ensureReady() ? coordinator : null;
    }

    /** Handles an error of any coordinator request. Throws unless the request can be repeated. */
    void handleCoordinatorError(String requestName, Errors error) {
        lastError = error;
        switch (error) {
            case NOT_COORDINATOR, COORDINATOR_NOT_AVAILABLE, REQUEST_TIMED_OUT -> forgetCoordinator();
            // The next heartbeat brings the new epoch, or fences the member.
            case STALE_MEMBER_EPOCH, UNKNOWN_MEMBER_ID, ILLEGAL_GENERATION, REBALANCE_IN_PROGRESS -> {}
            default -> RequestErrors.requireRetriable(requestName, error);
        }
    }

    /** Returns the partition indexes of the latest assignment once, or null if none is new. */
    @Nullable
    Set<Integer> takeNewAssignment() {
        Set<Integer> assignment = newAssignment;
        newAssignment = null;
        return assignment;
    }

    /** Returns the generation or member epoch that an OffsetCommit request carries. */
    abstract int getMemberEpoch();

    abstract String getMemberId();

    /** Adds the member's identity to an OffsetFetch request, if the protocol sends it. */
    abstract void identifyMember(OffsetFetchRequestData.OffsetFetchRequestGroup group);

    /** Called once the consumer owns exactly the partitions of the last {@link #takeNewAssignment}. */
    abstract void acknowledgeAssignment(Collection<AssignedPartition> partitions);

    abstract void sendRequestIfDue(BrokerConnection connection);

    abstract AbstractRequest.Builder<?> createLeaveRequest();

    /** Completes with whether the coordinator answered. */
    CompletableFuture<Boolean> leaveGroup() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        if (coordinator != null && coordinator.isReady()) {
            coordinator.sendRaw(createLeaveRequest(), (_, _) -> result.complete(true), () -> result.complete(false));
        } else {
            result.complete(false);
        }
        return result;
    }

    void setNewAssignment(Set<Integer> partitionIndexes) {
        newAssignment = partitionIndexes;
    }

    void recordHeartbeatSuccess() {
        heartbeatSuccessTimeUs = ClientNetwork.getTimeUs();
    }

    /** Drops all partitions without a commit, because the coordinator no longer knows the member's epoch. */
    void loseAssignment(Errors error) {
        lastError = error;
        newAssignment = null;
        onAssignmentLost.run();
    }

    private void forgetCoordinator() {
        coordinator = null;
    }

    private void discoverCoordinator() {
        BrokerConnection connection = network.isDue(discoveryTimeUs) ? network.selectLeastLoaded() : null;
        if (connection == null) {
            return;
        }
        discoveryTimeUs = ClientNetwork.NEVER;
        Runnable retry = () -> discoveryTimeUs = network.computeRetryTimeUs(discoveryFailureCount++);
        FindCoordinatorRequestData request = new FindCoordinatorRequestData()
                .setKeyType(FindCoordinatorRequest.CoordinatorType.GROUP.id())
                .setKey(groupId);
        connection.send(
                new FindCoordinatorRequest.Builder(request),
                FindCoordinatorResponse.class,
                response -> {
                    FindCoordinatorResponseData.Coordinator found =
                            response.coordinatorByKey(groupId).orElseThrow();
                    if (found.errorCode() == Errors.NONE.code()) {
                        coordinator =
                                network.getCoordinatorConnection(new Node(found.nodeId(), found.host(), found.port()));
                        discoveryFailureCount = 0;
                    } else {
                        RequestErrors.requireRetriable("FindCoordinator", Errors.forCode(found.errorCode()));
                    }
                    retry.run();
                },
                retry);
    }
}
