package io.epochlog.groups;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;

/**
 * The partitions in which each classic member of a KIP-848 group may have a position from a deleted topic. Such a member
 * knows its partitions by name, so Kafka attributes them to the successor. The member's record holds them in the field of
 * {@link RetainedPartitions}. Confined to the group thread.
 */
final class MigratingPositions {
    private final GroupMachine machine;
    private final Map<String, Set<TopicPartition>> partitionsByMemberId = new HashMap<>();

    MigratingPositions(GroupMachine machine) {
        this.machine = machine;
    }

    Set<TopicPartition> getPartitions(String memberId) {
        return partitionsByMemberId.getOrDefault(memberId, Set.of());
    }

    /** Must precede the migration of the stable {@code group}. */
    void prepareUpgrade(ClassicGroup group) {
        partitionsByMemberId.clear();
        for (ClassicGroupMember member : group.allMembers()) {
            ConsumerProtocolAssignment assignment = EmbeddedProtocol.parseAssignment(member.assignment());
            Stream<TopicPartition> assigned = Optional.ofNullable(assignment).stream()
                    .flatMap(parsed -> parsed.assignedPartitions().stream())
                    .flatMap(topic ->
                            topic.partitions().stream().map(index -> new TopicPartition(topic.topic(), index)));
            Stream<TopicPartition> owned = EmbeddedProtocol.parseOwnedPartitions(
                    member.metadata(group.protocolName().orElseThrow()));
            setPartitions(
                    member.memberId(),
                    Stream.concat(assigned, owned)
                            .filter(partition ->
                                    machine.getGenerationTopicIds().isTopicDeleted(member.memberId(), partition.topic())
                                            || machine.getRetainedPartitions()
                                                    .containsPartition(partition.topic(), partition.partition()))
                            .collect(Collectors.toCollection(LinkedHashSet::new)));
        }
    }

    /** Must precede the join, which replaces the deleted topic's ID in the member's assignment. */
    void prepareJoin(JoinGroupRequestData request) {
        ConsumerGroupMember member = machine.findConsumerMember(request.memberId());
        if (member == null || !member.useClassicProtocol()) {
            return;
        }
        Set<TopicPartition> previous = getPartitions(member.memberId());
        Set<TopicPartition> partitions = EmbeddedProtocol.parseOwnedPartitions(
                        request.protocols().iterator().next().metadata())
                .filter(partition -> previous.contains(partition)
                        || RecreatedTopicGuard.findPredecessorId(machine.getTopics(), member, partition.topic())
                                .isPresent())
                .collect(Collectors.toCollection(LinkedHashSet::new));
        if (!partitions.equals(previous)) {
            setPartitions(member.memberId(), partitions);
            machine.applyResult(new CoordinatorResult<Void, CoordinatorRecord>(
                    List.of(GroupCoordinatorRecordHelpers.newConsumerGroupMemberSubscriptionRecord(
                            machine.getGroupId(), member))));
        }
    }

    /** Completes a {@code record} that is about to be logged. */
    void updateRecord(CoordinatorRecord record) {
        if (record.key() instanceof ConsumerGroupMemberMetadataKey key) {
            if (record.value() != null) {
                RetainedPartitions.writeField(record.value().message(), getPartitions(key.memberId()));
            } else if (machine.findGroup() instanceof ConsumerGroup) {
                partitionsByMemberId.remove(key.memberId());
            }
        }
    }

    void loadRecord(CoordinatorRecord record) {
        if (record.key() instanceof ConsumerGroupMemberMetadataKey key) {
            setPartitions(
                    key.memberId(), RetainedPartitions.readField(record.value().message()));
        }
    }

    /** Returns the partitions of the members of {@code group}, which has migrated from KIP-848, and forgets all. */
    Set<TopicPartition> drainPartitions(ClassicGroup group) {
        Set<TopicPartition> partitions = new LinkedHashSet<>();
        group.allMembers().forEach(member -> partitions.addAll(getPartitions(member.memberId())));
        partitionsByMemberId.clear();
        return partitions;
    }

    long getHeapBytes() {
        long partitionCount = 0;
        for (Set<TopicPartition> partitions : partitionsByMemberId.values()) {
            partitionCount += partitions.size();
        }
        return RetainedPartitions.PARTITION_BYTES * partitionCount;
    }

    private void setPartitions(String memberId, Set<TopicPartition> partitions) {
        if (partitions.isEmpty()) {
            partitionsByMemberId.remove(memberId);
        } else {
            partitionsByMemberId.put(memberId, partitions);
        }
    }
}
