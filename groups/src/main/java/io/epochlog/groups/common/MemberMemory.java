package io.epochlog.groups.common;

import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMemberValue;

/**
 * Estimates and limits the heap that group members take on one broker. Members are admitted up to two thirds of {@code maxBytes},
 * and removed only above twice that, since assignments grow after the admission and a failed broker's groups do not spread
 * evenly. Confined to the group thread.
 */
public final class MemberMemory {
    /** A member's objects, map entries and timers, without its subscription and assignment. */
    static final int MEMBER_BYTES = 1_000;

    private static final int RECORD_BYTES = 400;
    private static final int NAME_BYTES = 120;
    private static final int ASSIGNED_TOPIC_BYTES = 250;
    private static final int ASSIGNED_PARTITION_BYTES = 90;

    private final long maxBytes;
    private final PrincipalReserve reserve = new PrincipalReserve();
    private long usedBytes;

    /** The lowest use at an admission since groups were last taken over. */
    private long takeoverBytes;

    public MemberMemory(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public static long estimateRecordBytes(CoordinatorRecord record, int encodedBytes) {
        return RECORD_BYTES
                + 2L * encodedBytes
                + switch (record.value().message()) {
                    case ConsumerGroupMemberMetadataValue member ->
                        MEMBER_BYTES
                                + (long) NAME_BYTES
                                        * member.subscribedTopicNames().size();
                    case ConsumerGroupRegularExpressionValue regex ->
                        (long) NAME_BYTES * regex.topics().size();
                    case ConsumerGroupTargetAssignmentMemberValue target ->
                        target.topicPartitions().stream()
                                .mapToLong(topic -> estimateAssignmentBytes(topic.partitions()))
                                .sum();
                    case ConsumerGroupCurrentMemberAssignmentValue current ->
                        Stream.concat(
                                        current.assignedPartitions().stream(),
                                        current.partitionsPendingRevocation().stream())
                                .mapToLong(topic -> estimateAssignmentBytes(topic.partitions()))
                                .sum();
                    default -> 0L;
                };
    }

    public static long estimateNameBytes(Collection<String> names) {
        return names.stream().mapToLong(name -> NAME_BYTES + 2L * name.length()).sum();
    }

    public static long estimateProtocolBytes(Collection<JoinGroupRequestProtocol> protocols) {
        long sizeBytes = 0;
        for (JoinGroupRequestProtocol protocol : protocols) {
            sizeBytes += NAME_BYTES + 2L * protocol.name().length() + protocol.metadata().length;
        }
        return sizeBytes;
    }

    /** Includes the subscription's share of the group's record, which is written only after the member's admission. */
    public static long estimateSubscriptionBytes(Collection<JoinGroupRequestProtocol> protocols) {
        return estimateProtocolBytes(protocols) + estimateLoggedSubscriptionBytes(protocols);
    }

    public static long estimateLoggedSubscriptionBytes(Collection<JoinGroupRequestProtocol> protocols) {
        return 2L
                * protocols.stream()
                        .mapToInt(protocol -> protocol.metadata().length)
                        .max()
                        .orElse(0);
    }

    /** Estimates what the members of a classic group hold, without their assignments. */
    public static long estimateClassicBytes(ClassicGroup group) {
        long sizeBytes = 0;
        for (ClassicGroupMember member : group.allMembers()) {
            sizeBytes += estimateIdentityBytes(member.memberId(), member.clientId())
                    + estimateSubscriptionBytes(member.supportedProtocols());
        }
        return sizeBytes;
    }

    /** The member ID is also part of timer keys. */
    public static long estimateIdentityBytes(String memberId, String clientId) {
        return MEMBER_BYTES + 6L * memberId.length() + 2L * clientId.length();
    }

    public void addUsedBytes(long deltaBytes) {
        usedBytes += deltaBytes;
    }

    /** A group gets its first member only below half of the limit, which leaves the rest to running groups. */
    private boolean canAdmit(long addedBytes, boolean firstMember) {
        return addedBytes <= 0 || usedBytes + addedBytes <= (firstMember ? maxBytes / 2 : maxBytes / 3 * 2);
    }

    /** Call for each group that arrives with members, as after a failover. */
    public void recordTakeover() {
        takeoverBytes = Long.MAX_VALUE;
    }

    /** Beyond {@link #canAdmit}, each principal gets 1/32 of the limit, up to 3/4 of it, or 1/16 above the use after a failover. */
    public boolean tryAdmit(
            KafkaPrincipal principal, String groupId, LongSupplier groupBytes, long addedBytes, boolean firstMember) {
        if (canAdmit(MEMBER_BYTES, true)) {
            reserve.clearGrowths();
        }
        takeoverBytes = Math.min(takeoverBytes, usedBytes);
        long reserveLimitBytes = Math.clamp(takeoverBytes + maxBytes / 16, maxBytes / 4 * 3, maxBytes / 8 * 9);
        return canAdmit(addedBytes, firstMember)
                || reserve.tryAdmit(
                        principal, groupId, groupBytes, addedBytes, maxBytes / 32, reserveLimitBytes - usedBytes);
    }

    /** Call when a group's state machine stops. */
    public void removeGroup(String groupId) {
        reserve.removeGroup(groupId);
    }

    public boolean exceedsLimit(long addedBytes) {
        return addedBytes > 0 && usedBytes + addedBytes > maxBytes / 3 * 4;
    }

    public long getUsedPercent() {
        return 100 * usedBytes / maxBytes;
    }

    public String describeUsage() {
        return "the members of this broker's groups take usedBytes=" + usedBytes + " of group.members.max.bytes="
                + maxBytes;
    }

    private static long estimateAssignmentBytes(List<Integer> partitionIndexes) {
        return ASSIGNED_TOPIC_BYTES + (long) ASSIGNED_PARTITION_BYTES * partitionIndexes.size();
    }
}
