package io.epochlog.groups.group;

import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the members that join and leave one group. Confined to the group thread. */
final class MembershipLog {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipLog.class);

    private final String groupId;
    private final Set<String> memberIds = new LinkedHashSet<>();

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

    /** Follows each operation. A classic group's members are compared only if their number has changed. */
    void observeGroup(@Nullable Group group, boolean afterTimeout) {
        if (group instanceof ClassicGroup classicGroup && classicGroup.numMembers() != memberIds.size()) {
            memberIds.stream()
                    .filter(memberId -> !classicGroup.hasMember(memberId))
                    .toList()
                    .forEach(memberId -> removeMember(memberId, afterTimeout));
            classicGroup
                    .allMembers()
                    .forEach(member -> addMember(member.memberId(), member.clientId(), member.clientHost()));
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
