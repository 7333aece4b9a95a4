package io.epochlog.groups.log;

import io.epochlog.groups.common.MemberMemory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupPartitionMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMemberKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.jspecify.annotations.Nullable;

/**
 * The latest appended record of each key of one offsets partition, except for offsets. Confined to the group thread.
 *
 * <p>What a record removes depends on that record alone. Any suffix of the log that holds each live record therefore
 * yields the same result, in whatever order compaction copied them. Kafka's state machine does depend on order, so it is
 * loaded from {@link #listEntries}, never from the log directly.
 */
public final class LiveRecords {
    private final Map<String, GroupRecords> groups = new LinkedHashMap<>();
    private long sizeBytes;

    /**
     * The record types in replay order. The assignment epoch follows the members, since Kafka otherwise scans all members
     * for each one.
     */
    private enum Kind {
        CLASSIC_GROUP,
        GROUP_EPOCH,
        SUBSCRIPTION_METADATA,
        MEMBER,
        REGULAR_EXPRESSION,
        CURRENT_ASSIGNMENT,
        TARGET_ASSIGNMENT,
        ASSIGNMENT_EPOCH
    }

    private record Location(String groupId, Kind kind) {}

    private static final class GroupRecords {
        private final Map<Kind, Map<ApiMessage, Entry>> entriesByKind = new EnumMap<>(Kind.class);
        private long heapBytes;
    }

    /** A record that was live when it was listed. */
    public static final class Entry {
        private final CoordinatorRecord record;
        private final int sizeBytes;
        private boolean superseded;

        private Entry(CoordinatorRecord record, int sizeBytes) {
            this.record = record;
            this.sizeBytes = sizeBytes;
        }

        public CoordinatorRecord getRecord() {
            return record;
        }

        public boolean isSuperseded() {
            return superseded;
        }
    }

    public void applyRecord(CoordinatorRecord record, int recordSizeBytes) {
        Location location = locateKey(record.key());
        Kind kind = location.kind();
        GroupRecords group = groups.computeIfAbsent(location.groupId(), _ -> new GroupRecords());
        // A group is either classic or KIP-848, and Kafka does not always write tombstones when it changes the type.
        if (kind == Kind.CLASSIC_GROUP) {
            for (Kind otherKind : Kind.values()) {
                removeEntries(group, otherKind);
            }
        } else if (record.value() != null) {
            removeEntries(group, Kind.CLASSIC_GROUP);
        }
        Map<ApiMessage, Entry> entries = group.entriesByKind.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
        if (record.value() == null) {
            supersedeEntry(group, entries.remove(record.key()));
        } else {
            sizeBytes += recordSizeBytes;
            group.heapBytes += MemberMemory.estimateRecordBytes(record, recordSizeBytes);
            supersedeEntry(group, entries.put(record.key(), new Entry(record, recordSizeBytes)));
        }
        if (entries.isEmpty()) {
            group.entriesByKind.remove(kind);
        }
        if (group.entriesByKind.isEmpty()) {
            groups.remove(location.groupId());
        }
    }

    /** Returns all live records in replay order. */
    List<Entry> listEntries() {
        return groups.keySet().stream()
                .flatMap(groupId -> listEntries(groupId).stream())
                .toList();
    }

    public List<Entry> listEntries(String groupId) {
        List<Entry> result = new ArrayList<>();
        GroupRecords group = groups.get(groupId);
        if (group != null) {
            group.entriesByKind.values().forEach(entries -> result.addAll(entries.values()));
        }
        return result;
    }

    public Set<String> getGroupIds() {
        return Collections.unmodifiableSet(groups.keySet());
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Estimates the heap that the group's records take here and in Kafka's state machine. */
    public long getHeapBytes(String groupId) {
        GroupRecords group = groups.get(groupId);
        return group == null ? 0 : group.heapBytes;
    }

    public @Nullable Entry findClassicEntry(String groupId) {
        return getEntries(groupId, Kind.CLASSIC_GROUP).stream().findFirst().orElse(null);
    }

    public @Nullable GroupMetadataValue findClassicGroup(String groupId) {
        Entry entry = findClassicEntry(groupId);
        return entry == null ? null : (GroupMetadataValue) entry.record.value().message();
    }

    public boolean isConsumerGroup(String groupId) {
        return groups.containsKey(groupId) && findClassicEntry(groupId) == null;
    }

    public boolean hasMembers(String groupId) {
        GroupMetadataValue classicGroup = findClassicGroup(groupId);
        return classicGroup == null
                ? !getEntries(groupId, Kind.MEMBER).isEmpty()
                : !classicGroup.members().isEmpty();
    }

    private Collection<Entry> getEntries(String groupId, Kind kind) {
        GroupRecords group = groups.get(groupId);
        return group == null
                ? List.of()
                : group.entriesByKind.getOrDefault(kind, Map.of()).values();
    }

    private void removeEntries(GroupRecords group, Kind kind) {
        Map<ApiMessage, Entry> entries = group.entriesByKind.remove(kind);
        if (entries != null) {
            entries.values().forEach(entry -> supersedeEntry(group, entry));
        }
    }

    private void supersedeEntry(GroupRecords group, @Nullable Entry entry) {
        if (entry != null) {
            entry.superseded = true;
            sizeBytes -= entry.sizeBytes;
            group.heapBytes -= MemberMemory.estimateRecordBytes(entry.record, entry.sizeBytes);
        }
    }

    private static Location locateKey(ApiMessage message) {
        return switch (message) {
            case GroupMetadataKey key -> new Location(key.group(), Kind.CLASSIC_GROUP);
            case ConsumerGroupMetadataKey key -> new Location(key.groupId(), Kind.GROUP_EPOCH);
            case ConsumerGroupPartitionMetadataKey key -> new Location(key.groupId(), Kind.SUBSCRIPTION_METADATA);
            case ConsumerGroupMemberMetadataKey key -> new Location(key.groupId(), Kind.MEMBER);
            case ConsumerGroupRegularExpressionKey key -> new Location(key.groupId(), Kind.REGULAR_EXPRESSION);
            case ConsumerGroupCurrentMemberAssignmentKey key -> new Location(key.groupId(), Kind.CURRENT_ASSIGNMENT);
            case ConsumerGroupTargetAssignmentMemberKey key -> new Location(key.groupId(), Kind.TARGET_ASSIGNMENT);
            case ConsumerGroupTargetAssignmentMetadataKey key -> new Location(key.groupId(), Kind.ASSIGNMENT_EPOCH);
            default -> throw new IllegalStateException("Unsupported coordinator record key " + message);
        };
    }
}
