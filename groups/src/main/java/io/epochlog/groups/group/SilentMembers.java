package io.epochlog.groups.group;

import io.epochlog.groups.kafka.GroupScheduler;
import io.epochlog.groups.log.LiveRecords;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentKey;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;

/**
 * The KIP-848 members that have sent nothing since their group was loaded. The duration of that silence is logged in a tagged
 * field of the member's assignment, so that a further failover continues its session timeout. Confined to the group thread.
 */
final class SilentMembers {
    /** Each of Kafka's keys has a hyphen. */
    private static final String TIMER_KEY = "silence";

    private final GroupMachine machine;
    private final GroupHost host;
    private final GroupScheduler scheduler;
    private final Map<String, LiveRecords.Entry> entriesByMemberId = new LinkedHashMap<>();

    SilentMembers(GroupMachine machine, GroupHost host, GroupScheduler scheduler) {
        this.machine = machine;
        this.host = host;
        this.scheduler = scheduler;
    }

    /** Call after Kafka has started the session timeouts of the loaded members. */
    void resumeTimeouts(int sessionTimeoutMs) {
        for (LiveRecords.Entry entry : host.getLiveRecords().listEntries(machine.getGroupId())) {
            if (entry.getRecord().key() instanceof ConsumerGroupCurrentMemberAssignmentKey key
                    && isKip848Member(key.memberId())) {
                entriesByMemberId.put(key.memberId(), entry);
                scheduler.restartTimer(
                        GroupMetadataManager.groupSessionTimeoutKey(key.groupId(), key.memberId()),
                        SilenceField.KIP848.computeRemainingTimeoutMs(getValue(entry), sessionTimeoutMs));
            }
        }
        scheduleLogging();
    }

    void recordHeartbeat(String memberId) {
        LiveRecords.Entry entry = entriesByMemberId.remove(memberId);
        if (entry != null && SilenceField.KIP848.removeFrom(getValue(entry))) {
            host.getWriter().rewriteEntry(entry);
        }
    }

    private boolean isKip848Member(String memberId) {
        ConsumerGroupMember member = machine.findConsumerMember(memberId);
        return member != null && !member.useClassicProtocol();
    }

    private void scheduleLogging() {
        if (!entriesByMemberId.isEmpty()) {
            scheduler.schedule(TIMER_KEY, SilenceField.LOG_INTERVAL_MS, TimeUnit.MILLISECONDS, false, () -> {
                entriesByMemberId.values().removeIf(LiveRecords.Entry::isSuperseded);
                entriesByMemberId.values().forEach(this::logSilence);
                scheduleLogging();
                return new CoordinatorResult<>(List.of());
            });
        }
    }

    private void logSilence(LiveRecords.Entry entry) {
        SilenceField.KIP848.addInterval(getValue(entry));
        host.getWriter().rewriteEntry(entry);
    }

    private static Message getValue(LiveRecords.Entry entry) {
        return entry.getRecord().value().message();
    }
}
