package io.epochlog.groups;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;

/** Finds the topics that were deleted below feature version 4 in the offsets log, since the metadata lacks their names. */
final class UnrecordedDeletions {
    /** Releases 0.3.1 to 0.3.3 stored the names and IDs of a classic generation's topics in this field of its record. */
    private static final int GENERATION_TOPICS_TAG = 10_000;

    private UnrecordedDeletions() {}

    /** Returns those {@code topicNames} under which the group has offsets or an assignment in such a topic. */
    static Set<String> selectDeletedNames(Shard shard, String groupId, Set<String> topicNames) {
        Set<String> deletedNames = new TreeSet<>();
        TopicCatalog topics = shard.getTopics();
        BiConsumer<String, Uuid> addIfDeleted = (name, topicId) -> {
            if (topics.isTopicDeleted(topicId)
                    && topicNames.contains(name)
                    && topics.getDeletedNames().getDeletionIndex(name) == 0) {
                deletedNames.add(name);
            }
        };
        shard.getOffsets()
                .listTopics(groupId)
                .forEach(topic -> addIfDeleted.accept(topic.getTopicName(), topic.getTopicId()));
        GroupMetadataValue generation = shard.getLiveRecords().findClassicGroup(groupId);
        if (generation != null) {
            for (RawTaggedField field : generation.unknownTaggedFields()) {
                ByteBufferAccessor entries = new ByteBufferAccessor(ByteBuffer.wrap(field.data()));
                while (field.tag() == GENERATION_TOPICS_TAG && entries.remaining() > 0) {
                    addIfDeleted.accept(entries.readString(entries.readShort()), entries.readUuid());
                }
            }
        }
        return deletedNames;
    }
}
