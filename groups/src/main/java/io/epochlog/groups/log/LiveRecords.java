package io.epochlog.groups.log;

import io.epochlog.groups.common.MemberMemory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue.MemberMetadata;
import org.apache.kafka.server.common.ApiMessageAndVersion;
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
        private CoordinatorRecord record;
        private int sizeBytes;
        private boolean superseded;
        private @Nullable Map<String, Integer> indexesByMemberId;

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

        private GroupMetadataValue getClassicGroup() {
            return (GroupMetadataValue) record.value().message();
        }

        private Map<String, Integer> getMemberIndexes() {
            if (indexesByMemberId == null) {
                indexesByMemberId = new HashMap<>();
                List<MemberMetadata> members = getClassicGroup().members();
                for (int index = 0; index < members.size(); index++) {
                    indexesByMemberId.put(members.get(index).memberId(), index);
                }
            }
            return indexesByMemberId;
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
            Entry entry = new Entry(record, recordSizeBytes);
            addToTotals(group, entry, 1);
            supersedeEntry(group, entries.put(record.key(), entry));
        }
        if (entries.isEmpty()) {
            group.entriesByKind.remove(kind);
        }
        if (group.entriesByKind.isEmpty()) {
            groups.remove(location.groupId());
        }
    }

    /** Changes the group's record in place, in constant amortized time. */
    public void applyMemberChange(ClassicMemberChange change) {
        Entry entry = findClassicEntry(change.groupId());
        if (entry == null) {
            return;
        }
        Integer index = entry.getMemberIndexes().remove(change.previousMemberId());
        if (index == null) {
            return; // The member's own change preceded feature version 4, so the whole record follows in this write.
        }
        GroupMetadataValue value = entry.getClassicGroup();
        MemberMetadata previous = value.members().set(index, change.member());
        entry.getMemberIndexes().put(change.member().memberId(), index);
        if (!change.member().unknownTaggedFields().isEmpty()) {
            entry.record = CoordinatorRecord.record(
                    entry.record.key(), new ApiMessageAndVersion(value, ClassicMemberChange.MEMBER_VERSION));
        }
        if (change.previousMemberId().equals(value.leader())) {
            value.setLeader(change.member().memberId());
        }
        GroupRecords group = Objects.requireNonNull(groups.get(change.groupId()));
        addToTotals(group, entry, -1);
        entry.sizeBytes +=
                ClassicMemberChange.computeSizeBytes(change.member()) - ClassicMemberChange.computeSizeBytes(previous);
        addToTotals(group, entry, 1);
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

    @Nullable
    Entry findClassicEntry(String groupId) {
        return getEntries(groupId, Kind.CLASSIC_GROUP).stream().findFirst().orElse(null);
    }

    public @Nullable GroupMetadataValue findClassicGroup(String groupId) {
        Entry entry = findClassicEntry(groupId);
        return entry == null ? null : entry.getClassicGroup();
    }

    public @Nullable MemberMetadata findClassicMember(String groupId, String memberId) {
        Entry entry = findClassicEntry(groupId);
        if (entry == null) {
            return null;
        }
        Integer index = entry.getMemberIndexes().get(memberId);
        return index == null ? null : entry.getClassicGroup().members().get(index);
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
            addToTotals(group, entry, -1);
        }
    }

    private void addToTotals(GroupRecords group, Entry entry, long sign) {
        sizeBytes += sign * entry.sizeBytes;
        group.heapBytes += sign * MemberMemory.estimateRecordBytes(entry.record, entry.sizeBytes);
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
