package io.epochlog.groups;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/**
 * The IDs that a classic group's topics had when its generation was assigned. The group's record holds them in a tagged
 * field, which earlier releases ignore. Confined to the group thread.
 */
final class GenerationTopicIds {
    /** Kafka numbers its tags from 0. */
    private static final int TAG = 10_000;

    private static final short FIRST_VERSION_WITH_TAGS = 4;
    private static final int FIXED_ENTRY_BYTES = Short.BYTES + 2 * Long.BYTES;

    private final GroupMachine machine;
    private final Map<String, Uuid> topicIdsByName = new LinkedHashMap<>();
    /**
     * Overrides {@code topicIdsByName} in a migrated generation. A deleted topic's name is unknown, so its ID applies only to
     * the member that was assigned it. A static member that misses a rebalance keeps its deleted topics here too. The member's
     * entry in the group's record holds these IDs.
     */
    private final Map<String, Map<String, Uuid>> predecessorIdsByMemberId = new HashMap<>();

    /** The members of the group's last record that have joined no rebalance since. */
    private final Set<String> unjoinedMemberIds = new HashSet<>();

    private int generationId = -1;
    /** The group as of its last records, if it used KIP-848. A migration to the classic protocol leaves it unchanged. */
    private @Nullable ConsumerGroup consumerGroup;

    GenerationTopicIds(GroupMachine machine) {
        this.machine = machine;
    }

    boolean isRecreated(String memberId, String topicName, Uuid currentTopicId) {
        Uuid topicId = findTopicId(memberId, topicName);
        return topicId != null && !topicId.equals(currentTopicId);
    }

    /** Returns the record to log in place of {@code record}. */
    CoordinatorRecord addTopicIds(CoordinatorRecord record) {
        if (record.value() == null
                || !(record.value().message() instanceof GroupMetadataValue value)
                || !(machine.findGroup() instanceof ClassicGroup group)
                || value.members().isEmpty()) {
            return record;
        }
        if (consumerGroup != null) {
            startMigratedGeneration(group, consumerGroup);
        } else if (generationId != group.generationId()) {
            machine.getRetainedPartitions().startGeneration(value, this::isTopicDeleted);
            Map<String, Map<String, Uuid>> deletedIdsByMemberId = findDeletedIdsOfUnjoinedMembers(group);
            startGeneration(group);
            predecessorIdsByMemberId.putAll(deletedIdsByMemberId);
        }
        resetUnjoinedMembers(group);
        writeField(value, topicIdsByName);
        for (GroupMetadataValue.MemberMetadata member : value.members()) {
            Map<String, Uuid> predecessorIds = predecessorIdsByMemberId.get(member.memberId());
            if (predecessorIds != null) {
                writeField(member, predecessorIds);
            }
        }
        machine.getRetainedPartitions().addField(value);
        return CoordinatorRecord.record(record.key(), new ApiMessageAndVersion(value, FIRST_VERSION_WITH_TAGS));
    }

    /** The record of an earlier release lacks the field, so the current IDs apply. */
    void loadTopicIds(ClassicGroup group, @Nullable GroupMetadataValue value) {
        startGeneration(group);
        resetUnjoinedMembers(group);
        if (value != null) {
            topicIdsByName.putAll(readField(value));
            for (GroupMetadataValue.MemberMetadata member : value.members()) {
                readField(member).forEach((name, topicId) -> putPredecessorId(member.memberId(), name, topicId));
            }
            machine.getRetainedPartitions().loadField(value);
        }
    }

    /** Must follow the join. If that leaves {@code group} stable, the member's subscription precedes its assignment. */
    void recordJoin(ClassicGroup group, String memberId) {
        if (!group.isInState(ClassicGroupState.STABLE)) {
            unjoinedMemberIds.remove(memberId);
        }
    }

    /** Must follow the load, and every operation that logs records. */
    void recordGroupType() {
        consumerGroup = machine.findGroup() instanceof ConsumerGroup group ? group : null;
    }

    boolean isTopicDeleted(String memberId, String topicName) {
        Uuid topicId = findTopicId(memberId, topicName);
        return topicId != null && machine.getTopics().isTopicDeleted(topicId);
    }

    private @Nullable Uuid findTopicId(String memberId, String topicName) {
        Uuid predecessorId =
                predecessorIdsByMemberId.getOrDefault(memberId, Map.of()).get(topicName);
        return predecessorId != null ? predecessorId : topicIdsByName.get(topicName);
    }

    private void putPredecessorId(String memberId, String topicName, Uuid topicId) {
        predecessorIdsByMemberId
                .computeIfAbsent(memberId, _ -> new LinkedHashMap<>())
                .put(topicName, topicId);
    }

    private void resetUnjoinedMembers(ClassicGroup group) {
        unjoinedMemberIds.clear();
        unjoinedMemberIds.addAll(group.allMemberIds());
    }

    /** A static member that misses a rebalance stays in the group, and reports its partitions only in a later one. */
    private Map<String, Map<String, Uuid>> findDeletedIdsOfUnjoinedMembers(ClassicGroup group) {
        Map<String, Map<String, Uuid>> deletedIdsByMemberId = new HashMap<>();
        for (String memberId : group.allMemberIds()) {
            if (unjoinedMemberIds.contains(memberId)) {
                Map<String, Uuid> topicIds = new LinkedHashMap<>(topicIdsByName);
                topicIds.putAll(predecessorIdsByMemberId.getOrDefault(memberId, Map.of()));
                topicIds.values().removeIf(topicId -> !machine.getTopics().isTopicDeleted(topicId));
                if (!topicIds.isEmpty()) {
                    deletedIdsByMemberId.put(memberId, topicIds);
                }
            }
        }
        return deletedIdsByMemberId;
    }

    private void startGeneration(ClassicGroup group) {
        generationId = group.generationId();
        topicIdsByName.clear();
        predecessorIdsByMemberId.clear();
        for (String name : group.subscribedTopics().orElse(Set.of())) {
            machine.getTopics().topicMetadata(name).ifPresent(topic -> topicIdsByName.put(topic.name(), topic.id()));
        }
    }

    /** No member has rejoined yet, so a deleted topic that one is assigned belongs to this generation. */
    private void startMigratedGeneration(ClassicGroup group, ConsumerGroup previousGroup) {
        machine.getRetainedPartitions()
                .startMigratedGeneration(machine.getMigratingPositions().drainPartitions(group));
        startGeneration(group);
        for (ConsumerGroupMember member : previousGroup.members().values()) {
            if (group.hasMember(member.memberId())) {
                for (String name : member.subscribedTopicNames()) {
                    RecreatedTopicGuard.findPredecessorId(machine.getTopics(), member, name)
                            .ifPresent(topicId -> putPredecessorId(member.memberId(), name, topicId));
                }
            }
        }
    }

    private static void writeField(Message value, Map<String, Uuid> topicIdsByName) {
        ByteBufferAccessor fields = new ByteBufferAccessor(ByteBuffer.allocate(topicIdsByName.keySet().stream()
                .mapToInt(name -> FIXED_ENTRY_BYTES + Utils.utf8Length(name))
                .sum()));
        topicIdsByName.forEach((name, topicId) -> {
            fields.writeShort((short) Utils.utf8Length(name));
            fields.writeByteArray(Utils.utf8(name));
            fields.writeUuid(topicId);
        });
        value.unknownTaggedFields().add(new RawTaggedField(TAG, fields.buffer().array()));
    }

    private static Map<String, Uuid> readField(Message value) {
        Map<String, Uuid> topicIdsByName = new LinkedHashMap<>();
        for (RawTaggedField field : value.unknownTaggedFields()) {
            if (field.tag() == TAG) {
                ByteBufferAccessor fields = new ByteBufferAccessor(ByteBuffer.wrap(field.data()));
                while (fields.remaining() > 0) {
                    topicIdsByName.put(fields.readString(fields.readShort()), fields.readUuid());
                }
            }
        }
        return topicIdsByName;
    }
}
