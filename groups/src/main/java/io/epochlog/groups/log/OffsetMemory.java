package io.epochlog.groups.log;

import io.epochlog.groups.common.PrincipalReserve;
import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.OffsetStore;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.utils.Utils;

/**
 * Limits the groups and offsets of one offsets partition to its share of {@code group.offsets.max.bytes}. The shares of all
 * replicas on a broker add up to at most that setting, so they fit whichever of them it comes to lead. New groups are
 * refused first, then further partitions of existing groups, and last larger values. A commit that needs no further memory
 * is always accepted. Confined to the group thread.
 */
public final class OffsetMemory {
    /** Every record repeats the group ID, so a long one would multiply the size of a request. */
    static final int MAX_GROUP_ID_BYTES = 512;

    private static final int NEW_GROUP_PERCENT = 75;
    private static final int NEW_PARTITION_PERCENT = 90;

    /** An authenticated principal's ordinary commits and all first members end here, which leaves the rest to the {@link PrincipalReserve}. */
    private static final int AUTHENTICATED_PERCENT = 95;

    private static final int RESERVE_PERCENT_PER_PRINCIPAL = 2;

    /** Transactional IDs stay until they need to be removed, so they must not be able to displace groups. */
    private static final int REGISTRATION_PERCENT = 30;

    /** Deletion markers that take less than this never cause the refusal of a member. */
    private static final int DELETION_MARKER_PERCENT = 10;

    /** This many markers take about {@link #GROUP_RECORD_BYTES}. */
    private static final int SMALL_GROUP_MARKER_COUNT = 8;

    /** The records of a group without members, with the longest ID and protocol type. */
    private static final int GROUP_RECORD_BYTES = 2_500;

    private final OffsetsLogContext context;
    private final int partitionIndex;
    private final LiveRecords liveRecords;
    private final OffsetStore offsets;
    private final CoordinatorPartitionTables tables;
    private final Predicate<String> hasDeletionMarker;
    private final PrincipalReserve reserve = new PrincipalReserve();
    private long shareBytes;
    private long shareImageIndex = -1;

    public OffsetMemory(
            OffsetsLogContext context,
            int partitionIndex,
            LiveRecords liveRecords,
            OffsetStore offsets,
            CoordinatorPartitionTables tables,
            Predicate<String> hasDeletionMarker) {
        this.hasDeletionMarker = hasDeletionMarker;
        this.tables = tables;
        this.context = context;
        this.partitionIndex = partitionIndex;
        this.liveRecords = liveRecords;
        this.offsets = offsets;
    }

    /** Throws {@code error} if the group does not exist and may not be created. One whose topics are all deleted still exists. */
    public void checkGroupCreation(KafkaPrincipal principal, String groupId, Errors error) {
        if (liveRecords.getGroupIds().contains(groupId)
                || offsets.getGroupIds().contains(groupId)
                || hasDeletionMarker.test(groupId)) {
            return;
        }
        if (Utils.utf8Length(groupId) > MAX_GROUP_ID_BYTES) {
            throw context.recordRefusal(
                    Errors.INVALID_GROUP_ID, "the group.id of a new group exceeds " + MAX_GROUP_ID_BYTES + " bytes");
        }
        if (!refusesNewGroups()) {
            reserve.clearGrowths();
        }
        checkGroupUsage(principal, groupId, GROUP_RECORD_BYTES, NEW_GROUP_PERCENT, error, "new groups");
    }

    /** Throws GROUP_MAX_SIZE_REACHED if the group has only offsets, and the records of its first member do not fit. */
    public void checkFirstMember(KafkaPrincipal principal, String groupId) {
        if (!liveRecords.getGroupIds().contains(groupId)) {
            checkGroupUsage(
                    principal,
                    groupId,
                    GROUP_RECORD_BYTES,
                    AUTHENTICATED_PERCENT,
                    Errors.GROUP_MAX_SIZE_REACHED,
                    "members of groups that never had any");
        }
    }

    public void checkCommits(KafkaPrincipal principal, String groupId, List<OffsetChange> commits) {
        long growthBytes =
                commits.stream().mapToLong(offsets::computeGrowthBytes).sum();
        if (growthBytes > 0 && exceedsShare(growthBytes, NEW_PARTITION_PERCENT)) {
            if (commits.stream().allMatch(offsets::containsPartitions)) {
                checkGroupUsage(
                        principal,
                        groupId,
                        growthBytes,
                        PrincipalReserve.isEligible(principal) ? AUTHENTICATED_PERCENT : 100,
                        Errors.INVALID_COMMIT_OFFSET_SIZE,
                        "larger offsets or metadata");
            } else {
                checkGroupUsage(
                        principal,
                        groupId,
                        growthBytes,
                        NEW_PARTITION_PERCENT,
                        Errors.INVALID_COMMIT_OFFSET_SIZE,
                        "offsets of further partitions");
            }
        }
    }

    public void checkPendingOffsets(long addedBytes) {
        checkUsage(addedBytes, 100, Errors.INVALID_COMMIT_OFFSET_SIZE, "offsets in transactions");
    }

    public long getMaxRegistrationBytes() {
        return Math.min(
                getShareBytes() * REGISTRATION_PERCENT / 100,
                getShareBytes() - getUsedBytes() + tables.registrations().getHeapBytes());
    }

    /**
     * R15: a deletion marker can be neither refused nor dropped, and a subscription adds one at each deletion. Returns whether a
     * group with {@code markerCount} markers must therefore have no members.
     */
    public boolean exceedsMarkerLimit(int markerCount) {
        return markerCount > SMALL_GROUP_MARKER_COUNT
                && 100 * tables.deletionMarkers().getHeapBytes() > DELETION_MARKER_PERCENT * getShareBytes()
                && exceedsShare(0, NEW_PARTITION_PERCENT);
    }

    /** Throws GROUP_MAX_SIZE_REACHED if {@link #exceedsMarkerLimit}. */
    public void checkMarkerLimit(int markerCount) {
        if (exceedsMarkerLimit(markerCount)) {
            checkUsage(
                    0,
                    NEW_PARTITION_PERCENT,
                    Errors.GROUP_MAX_SIZE_REACHED,
                    "members of a group with references to " + markerCount + " deleted topics");
        }
    }

    public boolean refusesNewGroups() {
        return exceedsShare(GROUP_RECORD_BYTES, NEW_GROUP_PERCENT);
    }

    /** Returns the bytes that deleted offsets may take. They do not count as used. */
    public long getUnusedBytes() {
        return getShareBytes() - getUsedBytes();
    }

    public long getUsedPercent() {
        return 100 * getUsedBytes() / getShareBytes();
    }

    private boolean exceedsShare(long addedBytes, int percent) {
        return 100 * (getUsedBytes() + addedBytes) > percent * getShareBytes();
    }

    private void checkGroupUsage(
            KafkaPrincipal principal, String groupId, long addedBytes, int percent, Errors error, String refusedKind) {
        if (exceedsShare(addedBytes, percent)
                && !reserve.tryAdmit(
                        principal,
                        groupId,
                        () -> computeGroupBytes(groupId),
                        addedBytes,
                        getShareBytes() * RESERVE_PERCENT_PER_PRINCIPAL / 100,
                        getUnusedBytes())) {
            checkUsage(addedBytes, percent, error, refusedKind);
        }
    }

    private long computeGroupBytes(String groupId) {
        return offsets.computeHeapBytes(groupId)
                + (liveRecords.getGroupIds().contains(groupId) ? GROUP_RECORD_BYTES : 0);
    }

    private void checkUsage(long addedBytes, int percent, Errors error, String refusedKind) {
        if (exceedsShare(addedBytes, percent)) {
            throw context.recordRefusal(
                    error,
                    "offsets partition " + partitionIndex + " refuses " + refusedKind + " above " + percent
                            + "% of shareBytes=" + getShareBytes() + ", and has usedBytes=" + getUsedBytes()
                            + "; delete unused groups, or raise group.offsets.max.bytes and the heap");
        }
    }

    private long getUsedBytes() {
        return offsets.getHeapBytes()
                + tables.getHeapBytes()
                - tables.deletedOffsets().getHeapBytes()
                + (long) GROUP_RECORD_BYTES * liveRecords.getGroupIds().size();
    }

    private long getShareBytes() {
        TopicCatalog topics = context.getTopics();
        if (shareImageIndex != topics.version()) {
            shareImageIndex = topics.version();
            shareBytes =
                    context.getSettings().maxOffsetBytes() / topics.countColocatedOffsetsPartitions(partitionIndex);
        }
        return shareBytes;
    }
}
