package io.epochlog.groups.group;

import io.epochlog.groups.kafka.GroupScheduler;
import io.epochlog.groups.kafka.KafkaInternals;
import io.epochlog.groups.log.ClassicMemberChange;
import io.epochlog.runtime.FeatureVersion;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue.MemberMetadata;
import org.jspecify.annotations.Nullable;

/** Like {@link SilentMembers}, for a classic group from feature version 4. Confined to the group thread. */
final class SilentClassicMembers {
    /** Each of Kafka's keys has a hyphen. */
    private static final String TIMER_KEY = "classicSilence";

    private final GroupMachine machine;
    private final GroupHost host;
    private final GroupScheduler scheduler;
    private final Set<String> memberIds = new LinkedHashSet<>();

    SilentClassicMembers(GroupMachine machine, GroupHost host, GroupScheduler scheduler) {
        this.machine = machine;
        this.host = host;
        this.scheduler = scheduler;
    }

    /** Call after Kafka has started the session timeouts of the loaded members. */
    void resumeTimeouts(ClassicGroup group) {
        for (String memberId : group.allMemberIds()) {
            MemberMetadata member = findMember(memberId);
            if (member != null) {
                scheduler.restartTimer(
                        KafkaInternals.formatClassicSessionKey(group.groupId(), memberId),
                        SilenceField.CLASSIC.computeRemainingTimeoutMs(member, member.sessionTimeout()));
                memberIds.add(memberId);
            }
        }
        scheduleLogging();
    }

    /** Kafka changes a member's session timer at each heartbeat, commit and assignment, and at its removal. */
    void handleSessionChange(String memberId) {
        MemberMetadata member = memberIds.remove(memberId) ? findMember(memberId) : null;
        if (member != null && SilenceField.CLASSIC.removeFrom(member)) {
            logMember(member);
        }
    }

    private void scheduleLogging() {
        if (!memberIds.isEmpty()) {
            scheduler.schedule(TIMER_KEY, SilenceField.LOG_INTERVAL_MS, TimeUnit.MILLISECONDS, false, () -> {
                if (machine.findGroup() instanceof ClassicGroup group) {
                    List.copyOf(memberIds).forEach(memberId -> logSilence(group, memberId));
                } else {
                    memberIds.clear();
                }
                scheduleLogging();
                return new CoordinatorResult<>(List.of());
            });
        }
    }

    /** A member that waits for its JoinGroup response sends no heartbeats. */
    private void logSilence(ClassicGroup group, String memberId) {
        MemberMetadata member = findMember(memberId);
        if (member == null
                || !group.hasMember(memberId)
                || group.member(memberId).isAwaitingJoin()) {
            handleSessionChange(memberId);
        } else if (machine.getTopics().getFeatureVersion() >= FeatureVersion.V4) {
            SilenceField.CLASSIC.addInterval(member);
            logMember(member);
        }
    }

    private @Nullable MemberMetadata findMember(String memberId) {
        return host.getLiveRecords().findClassicMember(machine.getGroupId(), memberId);
    }

    private void logMember(MemberMetadata member) {
        host.getWriter().addMemberChange(new ClassicMemberChange(machine.getGroupId(), member.memberId(), member));
    }
}
