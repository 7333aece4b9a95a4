package io.epochlog.groups.group;

import io.epochlog.groups.kafka.EmbeddedProtocol;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.jspecify.annotations.Nullable;

/**
 * Migrates a running classic group to KIP-848. Kafka 4.4.0 takes the members' last assignments as their ownership, which
 * is wrong during a rebalance (KAFKA-21645, 21581, 21467), for a partition that a cooperative rebalance is moving
 * (KAFKA-21647), and for one that is assigned twice or no longer exists (KAFKA-21684, 21649). So the migration waits for a
 * stable group, and corrects the assignments first. Confined to the group thread.
 */
final class ProtocolUpgrade {
    private final GroupMachine machine;
    private final ClassicGroup group;
    private final Set<TopicPartition> ownedPartitions = new HashSet<>();
    private boolean corrected;

    ProtocolUpgrade(GroupMachine machine, ClassicGroup group) {
        this.machine = machine;
        this.group = group;
    }

    /** Runs {@code join}, the first heartbeat of a KIP-848 member, or throws a retriable error. */
    <T> T runUpgrade(RequestContext context, @Nullable String instanceId, Supplier<T> join) {
        if (!group.isInState(ClassicGroupState.STABLE)) {
            machine.removeReplacedMember(group, context, instanceId);
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
                    "The classic group migrates once its rebalance has ended.");
        }
        Map<String, byte[]> originalAssignments = group.groupAssignment();
        try {
            correctAssignments();
            T response = join.get();
            machine.recordUpgrade();
            if (machine.findGroup() instanceof ConsumerGroup upgraded
                    && upgraded.groupEpoch() == group.generationId()
                    && (corrected || hasUnownedPartition(upgraded))) {
                machine.incrementGroupEpoch(upgraded);
            }
            return response;
        } finally {
            // The classic group stays in use if the join was refused.
            originalAssignments.forEach(
                    (memberId, assignment) -> group.member(memberId).setAssignment(assignment));
        }
    }

    /** A partition belongs to the first member that is assigned it, or else to the first that reported owning it. */
    private void correctAssignments() {
        Map<ClassicGroupMember, ConsumerProtocolAssignment> assignments = new LinkedHashMap<>();
        for (ClassicGroupMember member : group.allMembers()) {
            ConsumerProtocolAssignment assigned =
                    requireWellFormed(EmbeddedProtocol.parseAssignment(member.assignment()));
            ConsumerProtocolAssignment owned = new ConsumerProtocolAssignment().setUserData(assigned.userData());
            assignments.put(member, owned);
            assigned.assignedPartitions()
                    .forEach(topic -> topic.partitions()
                            .forEach(index -> corrected |= !claimPartition(owned, topic.topic(), index)));
        }
        assignments.forEach((member, owned) -> {
            ConsumerProtocolSubscription subscription = requireWellFormed(EmbeddedProtocol.parseSubscription(
                    member.metadata(group.protocolName().orElseThrow())));
            // Kafka refuses to lose an assignor's user data, but librdkafka's is only a copy of the member's own.
            // After a static member's restart, it is a copy of the predecessor's.
            if (group.protocolName().orElseThrow().equals(CooperativeStickyAssignor.COOPERATIVE_STICKY_ASSIGNOR_NAME)
                    || Objects.equals(owned.userData(), subscription.userData())) {
                owned.setUserData(null);
            }
            subscription
                    .ownedPartitions()
                    .forEach(topic -> topic.partitions()
                            .forEach(index -> corrected |= claimPartition(owned, topic.topic(), index)));
            member.setAssignment(MessageUtil.toVersionPrefixedBytes((short) 0, owned));
        });
    }

    /** Adds the partition to {@code assignment} if it exists and has no owner, and returns whether it did. */
    private boolean claimPartition(ConsumerProtocolAssignment assignment, String topicName, int index) {
        if (index < 0
                || index >= machine.getTopics().getPartitionCount(topicName)
                || !ownedPartitions.add(new TopicPartition(topicName, index))) {
            return false;
        }
        if (assignment.assignedPartitions().find(topicName) == null) {
            assignment.assignedPartitions().add(new ConsumerProtocolAssignment.TopicPartition().setTopic(topicName));
        }
        return assignment.assignedPartitions().find(topicName).partitions().add(index);
    }

    private boolean hasUnownedPartition(ConsumerGroup upgraded) {
        return upgraded.subscribedTopicNames().keySet().stream()
                .anyMatch(name -> IntStream.range(0, machine.getTopics().getPartitionCount(name))
                        .anyMatch(index -> !ownedPartitions.contains(new TopicPartition(name, index))));
    }

    private static <T> T requireWellFormed(@Nullable T message) {
        if (message == null) {
            throw Errors.GROUP_ID_NOT_FOUND.exception(
                    "The classic group cannot migrate, because a member's subscription or assignment is malformed.");
        }
        return message;
    }
}
