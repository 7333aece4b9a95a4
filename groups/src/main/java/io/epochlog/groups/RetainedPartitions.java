package io.epochlog.groups;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;

/**
 * The partitions that the members of a cooperative classic group have owned, with their positions, through every
 * rebalance since their topic was deleted. The group's record holds them in a tagged field, which earlier releases ignore.
 * Confined to the group thread.
 */
final class RetainedPartitions {
    /** Follows the tag of {@link GenerationTopicIds}. */
    private static final int TAG = 10_001;

    static final int PARTITION_BYTES = 80;

    /** A member with one of these may report partitions whose positions it has dropped. */
    private static final Set<String> EAGER_ASSIGNOR_NAMES = Set.of("range", "roundrobin", "sticky");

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

    void removeMember(String memberId) {
        fencedMemberIds.remove(memberId);
    }

    /** {@code isTopicDeleted} takes a member ID and a topic name, and tests that member's topic of the previous generation. */
    void startGeneration(GroupMetadataValue value, BiPredicate<String, String> isTopicDeleted) {
        fencedMemberIds.clear();
        if (value.protocol() == null
                || EAGER_ASSIGNOR_NAMES.contains(value.protocol())
                || !ConsumerProtocol.PROTOCOL_TYPE.equals(value.protocolType())) {
            partitions = Set.of();
            return;
        }
        partitions = value.members().stream()
                .flatMap(member -> EmbeddedProtocol.parseOwnedPartitions(member.subscription())
                        .filter(partition -> partitions.contains(partition)
                                || isTopicDeleted.test(member.memberId(), partition.topic())))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    void startMigratedGeneration(Set<TopicPartition> migratedPartitions) {
        partitions = migratedPartitions;
    }

    void addField(GroupMetadataValue value) {
        writeField(value, partitions);
    }

    void loadField(GroupMetadataValue value) {
        partitions = readField(value);
    }

    static void writeField(Message value, Set<TopicPartition> partitions) {
        if (!partitions.isEmpty()) {
            ByteBuffer encoded =
                    ConsumerProtocol.serializeAssignment(new Assignment(List.copyOf(partitions)), (short) 0);
            value.unknownTaggedFields().add(new RawTaggedField(TAG, Utils.toArray(encoded)));
        }
    }

    static Set<TopicPartition> readField(Message value) {
        for (RawTaggedField field : value.unknownTaggedFields()) {
            if (field.tag() == TAG) {
                return new LinkedHashSet<>(ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(field.data()))
                        .partitions());
            }
        }
        return Set.of();
    }

    long getHeapBytes() {
        return (long) PARTITION_BYTES * partitions.size();
    }
}
