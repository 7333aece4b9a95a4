package io.epochlog.groups;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Behaves like the Java client: it heartbeats during callbacks, reports only the assignment that it last reconciled, and
 * sends the fields that have changed, or all of them after a failure.
 */
public final class SimulatedKip848Consumer extends SimulatedConsumer {
    private static final Assignment NO_ASSIGNMENT = new Assignment(0, List.of());

    private int epoch;
    private int fenceCount;
    private long nextHeartbeatMs;
    private boolean reconciling;
    private Assignment target = NO_ASSIGNMENT;
    private Assignment reconciled = NO_ASSIGNMENT;
    private Assignment sentAssignment;
    private List<String> sentNames;
    private String sentRegex;

    private record Assignment(int version, List<TopicPartition> partitions) {}

    public SimulatedKip848Consumer(OwnershipSimulation group, String instanceId, List<String> subscription) {
        super(group, instanceId, subscription);
        memberId = "member-" + group.random.nextInt(Integer.MAX_VALUE);
    }

    @Override
    void sendNextRequest() {
        if (getNowMs() >= nextHeartbeatMs || !reconciled.equals(sentAssignment)) {
            sendHeartbeat();
        }
        if (!reconciling && !target.equals(reconciled)) {
            reconcileAssignment(target);
        }
    }

    @Override
    void sendLeave() {
        sendRequest(createRequest().setMemberEpoch(instanceId == null ? -1 : -2), 1, _ -> {});
    }

    private ConsumerGroupHeartbeatRequestData createRequest() {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(OwnershipSimulation.GROUP_ID)
                .setMemberId(memberId)
                .setInstanceId(instanceId)
                .setMemberEpoch(epoch);
    }

    private void sendHeartbeat() {
        ConsumerGroupHeartbeatRequestData request = createRequest();
        List<String> names = findRegex() == null ? subscription : List.of();
        if (sentAssignment == null) {
            request.setRebalanceTimeoutMs(300_000);
        }
        if (!names.equals(sentNames)) {
            request.setSubscribedTopicNames(names);
        }
        if (!Objects.equals(findRegex(), sentRegex)) {
            request.setSubscribedTopicRegex(Objects.requireNonNullElse(findRegex(), ""));
        }
        if (!reconciled.equals(sentAssignment)) {
            request.setTopicPartitions(reconciled.partitions().stream()
                    .map(partition -> new TopicPartitions()
                            .setTopicId(group.topicIds.get(partition.topic()))
                            .setPartitions(List.of(partition.partition())))
                    .toList());
        }
        sentNames = names;
        sentRegex = findRegex();
        sentAssignment = reconciled;
        sendRequest(request, 1, this::handleResponse);
    }

    private void handleResponse(ConsumerGroupHeartbeatResponseData response) {
        Errors error = response == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(response.errorCode());
        if (error != Errors.NONE) {
            handleError(error);
            return;
        }
        epoch = response.memberEpoch();
        nextHeartbeatMs = getNowMs() + response.heartbeatIntervalMs();
        if (response.assignment() != null) {
            List<TopicPartition> partitions = response.assignment().topicPartitions().stream()
                    .flatMap(topic -> topic.partitions().stream()
                            .map(index -> new TopicPartition(group.topicNames.get(topic.topicId()), index)))
                    .sorted(Comparator.comparing(TopicPartition::toString))
                    .toList();
            if (!partitions.equals(target.partitions())) {
                target = new Assignment(target.version() + 1, partitions);
            }
        }
    }

    /** After UNRELEASED_INSTANCE_ID, the retry stands for the restart of the process. */
    private void handleError(Errors error) {
        sentAssignment = null;
        sentNames = null;
        sentRegex = null;
        switch (error) {
            case FENCED_MEMBER_EPOCH, UNKNOWN_MEMBER_ID -> {
                epoch = 0;
                fenceCount++;
                reconciling = false;
                target = NO_ASSIGNMENT;
                reconciled = NO_ASSIGNMENT;
                setOwnedPartitions(List.of());
            }
            case NETWORK_EXCEPTION, NOT_COORDINATOR, COORDINATOR_LOAD_IN_PROGRESS, UNRELEASED_INSTANCE_ID -> {}
            default -> throw new AssertionError("fatal error=" + error + " for " + this);
        }
    }

    private void reconcileAssignment(Assignment assignment) {
        reconciling = true;
        runAfterCallback(() -> {
            setOwnedPartitions(assignment.partitions());
            runAfterCallback(() -> {
                reconciled = assignment;
                reconciling = false;
            });
        });
    }

    private void runAfterCallback(Runnable task) {
        int initialFenceCount = fenceCount;
        scheduleMs(processingDelayMs.getAsLong(), () -> {
            if (fenceCount == initialFenceCount) {
                task.run();
            }
        });
    }
}
