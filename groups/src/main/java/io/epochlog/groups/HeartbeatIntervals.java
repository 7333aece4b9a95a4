package io.epochlog.groups;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;

/**
 * Chooses the heartbeat interval of each KIP-848 group. A partition moves in two heartbeats, one of each owner, so the
 * interval is short while a group changes. It grows with the member count, which bounds the request rate. Confined to the
 * group thread.
 */
final class HeartbeatIntervals {
    private static final int MIN_CHANGING_INTERVAL_MS = 100;
    private static final int MAX_CHANGING_HEARTBEATS_PER_SECOND = 4_000;
    private static final int MIN_STABLE_INTERVAL_MS = 1_000;
    private static final int MAX_STABLE_HEARTBEATS_PER_SECOND = 50;

    private final int maxIntervalMs;
    private final Map<String, Long> lastChangeMsByGroup = new HashMap<>();

    HeartbeatIntervals(int maxIntervalMs) {
        this.maxIntervalMs = maxIntervalMs;
    }

    void observeRecord(CoordinatorRecord record, long nowMs) {
        switch (record.key()) {
            case ConsumerGroupMetadataKey key when record.value() == null -> lastChangeMsByGroup.remove(key.groupId());
            case ConsumerGroupMetadataKey key -> lastChangeMsByGroup.put(key.groupId(), nowMs);
            case ConsumerGroupCurrentMemberAssignmentKey key -> lastChangeMsByGroup.put(key.groupId(), nowMs);
            default -> {}
        }
    }

    int getIntervalMs(String groupId, int memberCount, long nowMs) {
        Long lastChangeMs = lastChangeMsByGroup.get(groupId);
        boolean changing = lastChangeMs != null && nowMs - lastChangeMs <= maxIntervalMs;
        long intervalMs = changing
                ? Math.max(MIN_CHANGING_INTERVAL_MS, memberCount * 1_000L / MAX_CHANGING_HEARTBEATS_PER_SECOND)
                : Math.max(MIN_STABLE_INTERVAL_MS, memberCount * 1_000L / MAX_STABLE_HEARTBEATS_PER_SECOND);
        return (int) Math.min(maxIntervalMs, intervalMs);
    }
}
