package io.epochlog.groups;

import io.epochlog.runtime.GaugeFamily;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.jspecify.annotations.Nullable;

/**
 * The latest appended record of each key of one offsets partition. Confined to the group thread.
 *
 * <p>What a record removes depends on that record alone. Any suffix of the log that holds each live record therefore
 * yields the same result, in whatever order compaction copied them. Kafka's state machine does depend on order, so it is
 * loaded from {@link #listEntries}, never from the log directly.
 */
final class LiveRecords {
    private final Map<String, Map<Kind, Map<ApiMessage, Entry>>> groups = new LinkedHashMap<>();
    private long sizeBytes;

    /**
     * The record types in replay order. The assignment epoch follows the members, since Kafka otherwise scans all members
     * for each one. Offsets come last, since they create a group that does not exist.
     */
    private enum Kind {
        CLASSIC_GROUP,
        GROUP_EPOCH,
        SUBSCRIPTION_METADATA,
        MEMBER,
        REGULAR_EXPRESSION,
        CURRENT_ASSIGNMENT,
        TARGET_ASSIGNMENT,
        ASSIGNMENT_EPOCH,
        OFFSET
    }

    private record Location(String groupId, Kind kind) {}

    /** A record that was live when it was listed. */
    static final class Entry {
        private final CoordinatorRecord record;
        private final int sizeBytes;
        private boolean superseded;

        private Entry(CoordinatorRecord record, int sizeBytes) {
            this.record = record;
            this.sizeBytes = sizeBytes;
        }

        CoordinatorRecord getRecord() {
            return record;
        }

        boolean isSuperseded() {
            return superseded;
        }
    }

    void applyRecord(CoordinatorRecord record, int recordSizeBytes) {
        Location location = locateKey(record.key());
        Kind kind = location.kind();
        Map<Kind, Map<ApiMessage, Entry>> group =
                groups.computeIfAbsent(location.groupId(), _ -> new EnumMap<>(Kind.class));
        // A group is either classic or KIP-848, and Kafka does not always write tombstones when it changes the type.
        if (kind == Kind.CLASSIC_GROUP) {
            for (Kind otherKind : Kind.values()) {
                if (otherKind != Kind.OFFSET) {
                    removeEntries(group, otherKind);
                }
            }
        } else if (kind != Kind.OFFSET && record.value() != null) {
            removeEntries(group, Kind.CLASSIC_GROUP);
        }
        Map<ApiMessage, Entry> entries = group.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
        if (record.value() == null) {
            supersedeEntry(entries.remove(record.key()));
        } else {
            sizeBytes += recordSizeBytes;
            supersedeEntry(entries.put(record.key(), new Entry(record, recordSizeBytes)));
        }
        if (entries.isEmpty()) {
            group.remove(kind);
        }
        if (group.isEmpty()) {
            groups.remove(location.groupId());
        }
    }

    /** Returns all live records in replay order. */
    List<Entry> listEntries() {
        List<Entry> result = new ArrayList<>();
        groups.values().forEach(group -> group.values().forEach(entries -> result.addAll(entries.values())));
        return result;
    }

    /** Adds each committed offset with the labels group, topic and partition. */
    void collectOffsets(GaugeFamily.Sink sink) {
        for (Map<Kind, Map<ApiMessage, Entry>> group : groups.values()) {
            for (Entry entry : group.getOrDefault(Kind.OFFSET, Map.of()).values()) {
                if (entry.record.key() instanceof OffsetCommitKey key
                        && entry.record.value().message() instanceof OffsetCommitValue value) {
                    sink.addSample(value.offset(), key.group(), key.topic(), Integer.toString(key.partition()));
                }
            }
        }
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the member count of a KIP-848 group, and 0 for any other group. */
    int getConsumerMemberCount(String groupId) {
        return countEntries(groupId, Kind.MEMBER);
    }

    boolean isEmptyConsumerGroup(String groupId) {
        return countEntries(groupId, Kind.GROUP_EPOCH) > 0 && getConsumerMemberCount(groupId) == 0;
    }

    private int countEntries(String groupId, Kind kind) {
        Map<Kind, Map<ApiMessage, Entry>> group = groups.get(groupId);
        Map<ApiMessage, Entry> entries = group == null ? null : group.get(kind);
        return entries == null ? 0 : entries.size();
    }

    private void removeEntries(Map<Kind, Map<ApiMessage, Entry>> group, Kind kind) {
        Map<ApiMessage, Entry> entries = group.remove(kind);
        if (entries != null) {
            entries.values().forEach(this::supersedeEntry);
        }
    }

    private void supersedeEntry(@Nullable Entry entry) {
        if (entry != null) {
            entry.superseded = true;
            sizeBytes -= entry.sizeBytes;
        }
    }

    private static Location locateKey(ApiMessage message) {
        return switch (message) {
            case OffsetCommitKey key -> new Location(key.group(), Kind.OFFSET);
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
