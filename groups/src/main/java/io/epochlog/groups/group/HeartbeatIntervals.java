package io.epochlog.groups.group;

import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;

/**
 * Chooses the heartbeat interval of a KIP-848 group. A partition moves in two heartbeats, one of each owner, so the
 * interval is short while a group changes. It grows with the member count, which bounds the request rate. Confined to the
 * group thread.
 */
final class HeartbeatIntervals {
    private static final int MIN_CHANGING_INTERVAL_MS = 100;
    private static final int MAX_CHANGING_HEARTBEATS_PER_SECOND = 4_000;
    private static final int MIN_STABLE_INTERVAL_MS = 1_000;
    private static final int MAX_STABLE_HEARTBEATS_PER_SECOND = 50;

    private final int maxIntervalMs;
    private long changingUntilMs = Long.MIN_VALUE;

    HeartbeatIntervals(int maxIntervalMs) {
        this.maxIntervalMs = maxIntervalMs;
    }

    void observeRecord(CoordinatorRecord record, long nowMs) {
        if (record.key() instanceof ConsumerGroupMetadataKey
                || record.key() instanceof ConsumerGroupCurrentMemberAssignmentKey) {
            changingUntilMs = nowMs + maxIntervalMs;
        }
    }

    int getIntervalMs(int memberCount, long nowMs) {
        long intervalMs = nowMs <= changingUntilMs
                ? Math.max(MIN_CHANGING_INTERVAL_MS, memberCount * 1_000L / MAX_CHANGING_HEARTBEATS_PER_SECOND)
                : Math.max(MIN_STABLE_INTERVAL_MS, memberCount * 1_000L / MAX_STABLE_HEARTBEATS_PER_SECOND);
        return (int) Math.min(maxIntervalMs, intervalMs);
    }
}
