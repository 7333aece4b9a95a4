package io.epochlog.groups.group;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects and logs the members that join and leave one group. Confined to the group thread. */
final class MembershipLog {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipLog.class);

    private final String groupId;
    private final Set<String> memberIds = new LinkedHashSet<>();
    private final List<String> candidateIds = new ArrayList<>();

    MembershipLog(String groupId) {
        this.groupId = groupId;
    }

    /** Notes the members that a load has found. */
    void addLoadedMembers(@Nullable Group group) {
        if (group instanceof ConsumerGroup consumerGroup) {
            memberIds.addAll(consumerGroup.members().keySet());
        } else if (group instanceof ClassicGroup classicGroup) {
            memberIds.addAll(classicGroup.allMemberIds());
        }
    }

    /** A KIP-848 group names each change in a record, which spares a large group the comparison of all members. */
    void observeRecord(CoordinatorRecord record, boolean afterTimeout) {
        if (!(record.key() instanceof ConsumerGroupMemberMetadataKey key)) {
            return;
        }
        if (record.value() == null) {
            removeMember(key.memberId(), afterTimeout);
        } else if (record.value().message() instanceof ConsumerGroupMemberMetadataValue value) {
            addMember(key.memberId(), value.clientId(), value.clientHost());
        }
    }

    /** A classic group writes no record for a join or departure, but changes that member's session timer. */
    void handleSessionChange(String memberId) {
        candidateIds.add(memberId);
    }

    /**
     * Follows each operation, and returns the members that have left a classic group. All members are compared only if the
     * timers do not explain their number, as after a migration.
     */
    List<String> observeGroup(@Nullable Group group, boolean afterTimeout) {
        List<String> departedIds = new ArrayList<>();
        if (group instanceof ClassicGroup classicGroup) {
            compareMembers(classicGroup, candidateIds, afterTimeout, departedIds);
            if (classicGroup.numMembers() != memberIds.size()) {
                compareMembers(classicGroup, List.copyOf(memberIds), afterTimeout, departedIds);
                compareMembers(classicGroup, classicGroup.allMemberIds(), afterTimeout, departedIds);
            }
        }
        candidateIds.clear();
        return departedIds;
    }

    private void compareMembers(
            ClassicGroup group, Collection<String> comparedIds, boolean afterTimeout, List<String> departedIds) {
        for (String memberId : comparedIds) {
            ClassicGroupMember member = group.member(memberId);
            if (member != null) {
                addMember(memberId, member.clientId(), member.clientHost());
            } else if (memberIds.contains(memberId)) {
                removeMember(memberId, afterTimeout);
                departedIds.add(memberId);
            }
        }
    }

    private void addMember(String memberId, String clientId, String clientHost) {
        if (memberIds.add(memberId)) {
            LOG.info(
                    "member={} joined group={} with client.id={} from address={}",
                    memberId,
                    groupId,
                    clientId,
                    clientHost);
        }
    }

    private void removeMember(String memberId, boolean afterTimeout) {
        if (memberIds.remove(memberId)) {
            LOG.info("member={} {} group={}", memberId, afterTimeout ? "expired from" : "left", groupId);
        }
    }
}
