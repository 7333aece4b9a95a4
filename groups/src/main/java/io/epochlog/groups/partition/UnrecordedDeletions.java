package io.epochlog.groups.partition;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.log.LiveRecords;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.jspecify.annotations.Nullable;

/**
 * Finds the topics that were deleted below feature version 4 in one group's records, since the metadata lacks their names. It
 * reads all evidence that release 0.3.3 stored.
 */
final class UnrecordedDeletions {
    /** The field of a classic group or member with the names and IDs of its generation's topics. */
    private static final int GENERATION_TOPICS_TAG = 10_000;

    /** The field of a classic group or KIP-848 member with the partitions that were owned ever since their topic's deletion. */
    private static final int RETAINED_PARTITIONS_TAG = 10_001;

    private final TopicCatalog topics;
    private final Set<String> deletedNames = new TreeSet<>();

    private UnrecordedDeletions(TopicCatalog topics) {
        this.topics = topics;
    }

    /** Returns those {@code topicNames} under which the group may have offsets, an assignment or positions in such a topic. */
    static Set<String> selectDeletedNames(
            CoordinatorPartition coordinatorPartition, String groupId, @Nullable Group group, Set<String> topicNames) {
        TopicCatalog topics = coordinatorPartition.getTopics();
        UnrecordedDeletions search = new UnrecordedDeletions(topics);
        coordinatorPartition
                .getOffsets()
                .listTopics(groupId)
                .forEach(topic -> search.addIfDeleted(topic.getTopicName(), topic.getTopicId()));
        for (LiveRecords.Entry entry : coordinatorPartition.getLiveRecords().listEntries(groupId)) {
            switch (entry.getRecord().value().message()) {
                case GroupMetadataValue generation -> {
                    search.readFields(generation);
                    generation.members().forEach(search::readFields);
                }
                case ConsumerGroupMemberMetadataValue member -> search.readFields(member);
                default -> {}
            }
        }
        // Every coordinator has made this search before the first recorded deletion, whose topic ID it would
        // misattribute.
        if (group instanceof ConsumerGroup consumerGroup
                && topics.getDeletedNames().lastDeletionIndex() == 0) {
            consumerGroup.members().values().forEach(member -> search.readAssignment(member, topicNames));
        }
        search.deletedNames.removeIf(
                name -> !topicNames.contains(name) || topics.getDeletedNames().getDeletionIndex(name) > 0);
        return search.deletedNames;
    }

    private void readFields(Message value) {
        for (RawTaggedField field : value.unknownTaggedFields()) {
            if (field.tag() == GENERATION_TOPICS_TAG) {
                ByteBufferAccessor entries = new ByteBufferAccessor(ByteBuffer.wrap(field.data()));
                while (entries.remaining() > 0) {
                    addIfDeleted(entries.readString(entries.readShort()), entries.readUuid());
                }
            } else if (field.tag() == RETAINED_PARTITIONS_TAG) {
                ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(field.data()))
                        .partitions()
                        .forEach(partition -> deletedNames.add(partition.topic()));
            }
        }
    }

    /** A KIP-848 assignment has only IDs, so a deleted one can belong to any subscribed name that it otherwise lacks. */
    private void readAssignment(ConsumerGroupMember member, Set<String> groupTopicNames) {
        Set<Uuid> topicIds = Stream.of(member.assignedPartitions(), member.partitionsPendingRevocation())
                .flatMap(partitions -> partitions.keySet().stream())
                .collect(Collectors.toSet());
        if (topicIds.stream().anyMatch(topics::isTopicDeleted)) {
            boolean hasRegex =
                    !Objects.toString(member.subscribedTopicRegex(), "").isEmpty();
            (hasRegex ? groupTopicNames : member.subscribedTopicNames())
                    .stream()
                            .filter(name -> topics.topicMetadata(name)
                                    .filter(topic -> topicIds.contains(topic.id()))
                                    .isEmpty())
                            .forEach(deletedNames::add);
        }
    }

    private void addIfDeleted(String topicName, Uuid topicId) {
        if (topics.isTopicDeleted(topicId)) {
            deletedNames.add(topicName);
        }
    }
}
