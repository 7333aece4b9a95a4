package io.epochlog.groups.group;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.kafka.EmbeddedProtocol;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.jspecify.annotations.Nullable;

/**
 * Starts the rebalances of a classic consumer group that no client would request. Kafka relies on the leader to notice that
 * its assignment is outdated, but a restarted static member inherits an assignment without any assignor running. Confined
 * to the group thread.
 */
record ClassicOwnership(GroupMachine machine, ClassicGroup group) {
    void handleStaticReplacement(
            Collection<JoinGroupRequestProtocol> previousProtocols, Collection<JoinGroupRequestProtocol> protocols) {
        if (isStableConsumerGroup()
                && (!parseTopicNames(previousProtocols).equals(parseTopicNames(protocols))
                        || machine.hasUnassignedPartition(group, this::searchUnassignedPartition))) {
            machine.startRebalance(group, "a static member has replaced one with an outdated assignment");
        }
    }

    /**
     * A group without static members has a leader that ran the assignor, and that watches the partition counts. R17: by default that
     * of kafka-go does not, and it has assigned nothing of a topic that was hidden.
     */
    void checkPartitionCounts() {
        if (isStableConsumerGroup()
                && (group.allMembers().stream().anyMatch(ClassicGroupMember::isStaticMember)
                        || subscribesToUndeletedTopic())
                && machine.hasUnassignedPartition(group, this::searchUnassignedPartition)) {
            machine.startRebalance(group, "a subscribed partition is not assigned");
        } else if (group.isInState(ClassicGroupState.COMPLETING_REBALANCE) && subscribesToUndeletedTopic()) {
            machine.startRebalance(group, "the leader may have missed an undeletion");
        }
    }

    private boolean subscribesToUndeletedTopic() {
        TopicCatalog topics = machine.getTopics();
        return group.subscribedTopics().orElse(Set.of()).stream()
                .anyMatch(name -> topics.getPartitionCount(name) > 0 && topics.findLastDeletedTopic(name) != null);
    }

    private boolean isStableConsumerGroup() {
        return group.isInState(ClassicGroupState.STABLE) && group.usesConsumerGroupProtocol();
    }

    /** Returns whether a subscribed partition is assigned to none of its subscribers. */
    private boolean searchUnassignedPartition() {
        Map<String, BitSet> assignedIndexesByTopic = new HashMap<>();
        Set<String> subscribedNames = new HashSet<>();
        for (ClassicGroupMember member : group.allMembers()) {
            Set<String> names = parseTopicNames(member.supportedProtocols());
            subscribedNames.addAll(names);
            ConsumerProtocolAssignment assignment = parseAssignment(member);
            if (assignment != null) {
                for (ConsumerProtocolAssignment.TopicPartition topic : assignment.assignedPartitions()) {
                    int partitionCount =
                            names.contains(topic.topic()) ? machine.getTopics().getPartitionCount(topic.topic()) : 0;
                    topic.partitions().stream()
                            .filter(index -> index >= 0 && index < partitionCount)
                            .forEach(assignedIndexesByTopic.computeIfAbsent(topic.topic(), _ -> new BitSet())::set);
                }
            }
        }
        return subscribedNames.stream()
                .anyMatch(name ->
                        assignedIndexesByTopic.getOrDefault(name, new BitSet()).cardinality()
                                < machine.getTopics().getPartitionCount(name));
    }

    private Set<String> parseTopicNames(Collection<JoinGroupRequestProtocol> protocols) {
        for (JoinGroupRequestProtocol protocol : protocols) {
            if (protocol.name().equals(group.protocolName().orElseThrow())) {
                return new HashSet<>(EmbeddedProtocol.parseTopicNames(protocol.metadata()));
            }
        }
        return Set.of();
    }

    /** SyncGroup stores assignments unparsed, so they can exceed the parser's limits. */
    private static @Nullable ConsumerProtocolAssignment parseAssignment(ClassicGroupMember member) {
        try {
            return EmbeddedProtocol.parseAssignment(member.assignment());
        } catch (InvalidRequestException _) {
            return null;
        }
    }
}
