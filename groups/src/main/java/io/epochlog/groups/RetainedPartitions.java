package io.epochlog.groups;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;

/**
 * The partitions that the members of a {@code cooperative-sticky} group have owned, with their positions, through every
 * rebalance since their topic was deleted. The group's record holds them in a tagged field, which earlier releases ignore.
 * Confined to the group thread.
 */
final class RetainedPartitions {
    /** Follows the tag of {@link GenerationTopicIds}. */
    private static final int TAG = 10_001;

    private static final int PARTITION_BYTES = 80;

    private final Set<String> fencedMemberIds = new HashSet<>();
    private Set<TopicPartition> partitions = Set.of();

    boolean containsPartition(String topicName, int partitionIndex) {
        return partitions.contains(new TopicPartition(topicName, partitionIndex));
    }

    /** Fails the member's heartbeats until it rejoins. A client can keep its positions if only a commit fails. */
    void fenceMember(String memberId) {
        fencedMemberIds.add(memberId);
    }

    boolean isMemberFenced(String memberId) {
        return fencedMemberIds.contains(memberId);
    }

    /** A member that has rejoined sends heartbeats before the next generation is assigned. */
    void recordJoin(String memberId) {
        fencedMemberIds.remove(memberId);
    }

    /** {@code isTopicDeleted} tests whether the topic that had a name in the previous generation was deleted. */
    void startGeneration(GroupMetadataValue value, Predicate<String> isTopicDeleted) {
        fencedMemberIds.clear();
        if (!CooperativeStickyAssignor.COOPERATIVE_STICKY_ASSIGNOR_NAME.equals(value.protocol())
                || !ConsumerProtocol.PROTOCOL_TYPE.equals(value.protocolType())) {
            partitions = Set.of();
            return;
        }
        partitions = value.members().stream()
                .map(member -> EmbeddedProtocol.parseSubscription(member.subscription()))
                .filter(Objects::nonNull)
                .flatMap(subscription -> subscription.ownedPartitions().stream())
                .flatMap(topic -> topic.partitions().stream().map(index -> new TopicPartition(topic.topic(), index)))
                .filter(partition -> partitions.contains(partition) || isTopicDeleted.test(partition.topic()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    void addField(GroupMetadataValue value) {
        if (!partitions.isEmpty()) {
            ByteBuffer encoded =
                    ConsumerProtocol.serializeAssignment(new Assignment(List.copyOf(partitions)), (short) 0);
            value.unknownTaggedFields().add(new RawTaggedField(TAG, Utils.toArray(encoded)));
        }
    }

    void loadField(GroupMetadataValue value) {
        for (RawTaggedField field : value.unknownTaggedFields()) {
            if (field.tag() == TAG) {
                partitions = new LinkedHashSet<>(ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(field.data()))
                        .partitions());
            }
        }
    }

    long getHeapBytes() {
        return (long) PARTITION_BYTES * partitions.size();
    }
}
