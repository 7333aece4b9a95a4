package io.epochlog.bench.client.light;

import io.epochlog.bench.client.ConsumerTask;
import io.epochlog.bench.workload.Workload;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatResponse;
import org.jspecify.annotations.Nullable;

/** Membership by the KIP-848 protocol: heartbeats carry the assignment. Owned by the consumer's event loop. */
final class ConsumerGroupMembership extends GroupMembership {
    private static final int JOIN_EPOCH = 0;
    private static final int LEAVE_EPOCH = -1;

    private final ClientNetwork network;
    private final MetadataUpdater metadata;
    private final ConsumerConfig config;
    private final ConsumerTask task;
    private final String memberId = Uuid.randomUuid().toString();

    private int memberEpoch = JOIN_EPOCH;
    private long heartbeatTimeUs;
    private boolean isHeartbeatInFlight;
    private int heartbeatFailureCount;
    private List<ConsumerGroupHeartbeatRequestData.TopicPartitions> ownedPartitions = List.of();
    private boolean isAcknowledgementPending;
    /** The latest assignment, until the metadata has all of its topics. */
    private ConsumerGroupHeartbeatResponseData.@Nullable Assignment unresolvedAssignment;

    ConsumerGroupMembership(
            ClientNetwork network,
            MetadataUpdater metadata,
            ConsumerConfig config,
            ConsumerTask task,
            Runnable onAssignmentLost) {
        super(network, task, onAssignmentLost);
        this.network = network;
        this.metadata = metadata;
        this.config = config;
        this.task = task;
    }

    @Override
    String getMemberId() {
        return memberId;
    }

    @Override
    int getMemberEpoch() {
        return memberEpoch;
    }

    @Override
    void identifyMember(OffsetFetchRequestData.OffsetFetchRequestGroup group) {
        group.setMemberId(memberId).setMemberEpoch(memberEpoch);
    }

    @Override
    @Nullable
    Set<Integer> takeNewAssignment() {
        if (unresolvedAssignment != null && metadata.getSnapshot().containsTopics(listTopicIds(unresolvedAssignment))) {
            setNewAssignment(toPartitionIndexes(unresolvedAssignment));
            unresolvedAssignment = null;
        }
        return super.takeNewAssignment();
    }

    /** Reports the owned partitions in a heartbeat, without waiting for the interval. */
    @Override
    void acknowledgeAssignment(Collection<AssignedPartition> partitions) {
        ownedPartitions = AssignedPartition.groupByTopic(partitions).stream()
                .map(topic -> new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                        .setTopicId(topic.getFirst().topicId)
                        .setPartitions(topic.stream()
                                .map(partition -> partition.topicPartition.partition())
                                .toList()))
                .toList();
        isAcknowledgementPending = true;
    }

    @Override
    void sendRequestIfDue(BrokerConnection connection) {
        boolean isUrgent = isAcknowledgementPending && heartbeatFailureCount == 0;
        if (isHeartbeatInFlight || !(isUrgent || network.isDue(heartbeatTimeUs))) {
            return;
        }
        ConsumerGroupHeartbeatRequestData request = createHeartbeat(memberEpoch);
        boolean sendsAllFields = memberEpoch == JOIN_EPOCH || heartbeatFailureCount > 0;
        if (sendsAllFields) {
            request.setRebalanceTimeoutMs(config.getInt("max.poll.interval.ms"))
                    .setSubscribedTopicNames(task.getSubscribedTopics())
                    .setSubscribedTopicRegex(task.findSubscribedPattern())
                    .setServerAssignor(config.getString("group.remote.assignor"));
        }
        if (sendsAllFields || isAcknowledgementPending) {
            request.setTopicPartitions(ownedPartitions);
        }
        isAcknowledgementPending = false;
        isHeartbeatInFlight = true;
        connection.send(
                new ConsumerGroupHeartbeatRequest.Builder(request),
                ConsumerGroupHeartbeatResponse.class,
                response -> handleHeartbeat(response.data()),
                this::scheduleHeartbeatRetry);
    }

    @Override
    AbstractRequest.Builder<?> createLeaveRequest() {
        return new ConsumerGroupHeartbeatRequest.Builder(createHeartbeat(LEAVE_EPOCH));
    }

    private ConsumerGroupHeartbeatRequestData createHeartbeat(int epoch) {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(getGroupId())
                .setMemberId(memberId)
                .setMemberEpoch(epoch);
    }

    private void handleHeartbeat(ConsumerGroupHeartbeatResponseData response) {
        Errors error = Errors.forCode(response.errorCode());
        if (error == Errors.NONE) {
            isHeartbeatInFlight = false;
            heartbeatFailureCount = 0;
            recordHeartbeatSuccess();
            heartbeatTimeUs = ClientNetwork.getTimeUs() + 1000L * response.heartbeatIntervalMs();
            memberEpoch = response.memberEpoch();
            if (response.assignment() != null) {
                unresolvedAssignment = response.assignment();
                metadata.setAssignedTopics(listTopicIds(unresolvedAssignment));
            }
            return;
        }
        if (error == Errors.FENCED_MEMBER_EPOCH || error == Errors.UNKNOWN_MEMBER_ID) {
            memberEpoch = JOIN_EPOCH;
            ownedPartitions = List.of();
            unresolvedAssignment = null;
            loseAssignment(error);
        } else {
            handleCoordinatorError("ConsumerGroupHeartbeat", error);
        }
        scheduleHeartbeatRetry();
    }

    private void scheduleHeartbeatRetry() {
        isHeartbeatInFlight = false;
        heartbeatTimeUs = network.computeRetryTimeUs(heartbeatFailureCount++);
    }

    private static Set<Uuid> listTopicIds(ConsumerGroupHeartbeatResponseData.Assignment assignment) {
        return assignment.topicPartitions().stream()
                .map(ConsumerGroupHeartbeatResponseData.TopicPartitions::topicId)
                .collect(Collectors.toSet());
    }

    private Set<Integer> toPartitionIndexes(ConsumerGroupHeartbeatResponseData.Assignment assignment) {
        Workload.Topology topology = network.getContext().workload().topology();
        Set<Integer> indexes = new HashSet<>();
        for (ConsumerGroupHeartbeatResponseData.TopicPartitions topic : assignment.topicPartitions()) {
            int topicIndex = metadata.getSnapshot().getTopicIndex(topic.topicId(), "");
            topic.partitions().forEach(partition -> indexes.add(topology.getPartitionIndex(topicIndex, partition)));
        }
        return indexes;
    }
}
