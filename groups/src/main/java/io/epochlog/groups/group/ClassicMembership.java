package io.epochlog.groups.group;

import io.epochlog.groups.common.MemberMemory;
import io.epochlog.groups.log.ClassicMemberChange;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue.MemberMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how a classic group differs from its record, which Kafka writes only when a rebalance ends.
 *
 * <p>A load during a rebalance would restore members that have left, and the others would wait for their session timeouts.
 * Omitting them from the record would instead restore a stable group with unassigned partitions. So they stay in it with a
 * session timeout of zero: every release then removes them on load, and starts the rebalance again. Confined to the group
 * thread.
 */
public final class ClassicMembership {
    private static final int DEPARTED_SESSION_TIMEOUT_MS = 0;
    /** Members are recounted once their number or estimate has changed by this fraction, so that a join or departure takes constant amortized time. */
    private static final int RECOUNT_DIVISOR = 8;

    private final GroupHost host;
    private long countedBytes;
    private long uncountedBytes;
    private int countedMemberCount;
    private int countedGenerationId;
    private long maxIdentityBytes;
    private long reservedRecordBytes;
    private int loadedGenerationId = -1;

    ClassicMembership(GroupHost host) {
        this.host = host;
    }

    /** A migration from KIP-848 writes the record and starts a rebalance. This adds a departed member to such a record. */
    static void markPendingRebalance(@Nullable Group group, CoordinatorRecord record) {
        if (group instanceof ClassicGroup classicGroup
                && classicGroup.isInState(ClassicGroupState.PREPARING_REBALANCE)
                && record.value() != null
                && record.value().message() instanceof GroupMetadataValue value
                && !value.members().isEmpty()) {
            value.members()
                    .add(new MemberMetadata()
                            .setMemberId(formatMarkerId(value))
                            .setSessionTimeout(DEPARTED_SESSION_TIMEOUT_MS)
                            .setSubscription(value.members().getFirst().subscription()));
        }
    }

    /**
     * Returns the generation to validate in place of a request's {@code generationId}. After a migration from KIP-848, each
     * member has its last member epoch until it rejoins. ILLEGAL_GENERATION would end its heartbeats, so that it could expire
     * while it still processes its partitions, and would refuse its last commit.
     */
    int translateGeneration(@Nullable Group group, int generationId) {
        if (group instanceof ClassicGroup classicGroup
                && classicGroup.isInState(ClassicGroupState.PREPARING_REBALANCE)
                && generationId >= 0
                && generationId < classicGroup.generationId()) {
            GroupMetadataValue value = host.getLiveRecords().findClassicGroup(classicGroup.groupId());
            if (value != null
                    && value.generation() == classicGroup.generationId()
                    && !value.members().isEmpty()
                    && value.members().getLast().memberId().equals(formatMarkerId(value))) {
                return classicGroup.generationId();
            }
        }
        return generationId;
    }

    /** Must follow every operation, with the members that it has removed. */
    void recordDepartures(ClassicGroup group, List<String> departedIds) {
        for (String memberId : departedIds) {
            MemberMetadata member = host.getLiveRecords().findClassicMember(group.groupId(), memberId);
            if (member != null && member.sessionTimeout() != DEPARTED_SESSION_TIMEOUT_MS) {
                member.setSessionTimeout(DEPARTED_SESSION_TIMEOUT_MS);
                host.getWriter().addMemberChange(new ClassicMemberChange(group.groupId(), memberId, member));
            }
        }
        if (group.generationId() != countedGenerationId
                || Math.abs(countMembers(group) - countedMemberCount) > countedMemberCount / RECOUNT_DIVISOR) {
            recountHeapBytes(group);
        }
    }

    /** {@code member} has replaced a static one in a stable group. */
    void recordReplacement(ClassicGroup group, String previousMemberId, ClassicGroupMember member) {
        MemberMetadata previous =
                Objects.requireNonNull(host.getLiveRecords().findClassicMember(group.groupId(), previousMemberId));
        host.getWriter()
                .addMemberChange(new ClassicMemberChange(
                        group.groupId(),
                        previousMemberId,
                        previous.duplicate()
                                .setMemberId(member.memberId())
                                .setRebalanceTimeout(member.rebalanceTimeoutMs())
                                .setSessionTimeout(member.sessionTimeoutMs())
                                .setSubscription(
                                        member.metadata(group.protocolName().orElseThrow()))));
    }

    void recordLoad(ClassicGroup group) {
        loadedGenerationId = group.generationId();
        recountHeapBytes(group);
    }

    /** The record holds only the selected protocol, so a loaded member's other protocols are unknown until it rejoins. */
    public boolean hasUnknownProtocols(ClassicGroup group) {
        return group.generationId() == loadedGenerationId;
    }

    public void recordJoin(ClassicGroup group, long identityBytes, long addedBytes) {
        maxIdentityBytes = Math.max(maxIdentityBytes, identityBytes);
        uncountedBytes += Math.max(0, addedBytes);
        if (uncountedBytes >= countedBytes / RECOUNT_DIVISOR) {
            recountHeapBytes(group);
        }
    }

    /** Kafka does not list the IDs of pending members, so each counts as the largest so far. */
    private void recountHeapBytes(ClassicGroup group) {
        countedBytes = MemberMemory.estimateClassicBytes(group) + maxIdentityBytes * group.numPendingJoinMembers();
        uncountedBytes = 0;
        countedMemberCount = countMembers(group);
        countedGenerationId = group.generationId();
        reservedRecordBytes = group.allMembers().stream()
                .mapToLong(member -> MemberMemory.estimateLoggedSubscriptionBytes(member.supportedProtocols()))
                .sum();
    }

    /** Returns the part of {@link #getHeapBytes} that anticipates the group's record. */
    long getReservedRecordBytes() {
        return reservedRecordBytes;
    }

    long getHeapBytes() {
        return countedBytes + uncountedBytes;
    }

    private static int countMembers(ClassicGroup group) {
        return group.numMembers() + group.numPendingJoinMembers();
    }

    private static String formatMarkerId(GroupMetadataValue value) {
        return "departed-" + value.currentStateTimestamp();
    }
}
