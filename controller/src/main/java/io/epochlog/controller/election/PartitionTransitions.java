package io.epochlog.controller.election;

import io.epochlog.controller.common.ElectionKind;
import io.epochlog.controller.state.EpochLineage;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.HiddenRange;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.UnsettledTail;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every way in which a partition's state changes. Each increments the version. */
public final class PartitionTransitions {
    private PartitionTransitions() {}

    /** R1: every election increments the epoch, also one that re-elects the leader or leaves none. */
    static PartitionState changeLeader(
            PartitionState state,
            @Nullable BrokerIncarnation leader,
            List<BrokerIncarnation> orderedIsr,
            ElectionKind kind,
            int featureVersion) {
        int increment = kind == ElectionKind.FORCED && featureVersion >= FeatureVersion.V5
                ? Generations.FORCED_EPOCH_INCREMENT
                : 1;
        return beginEpoch(state, Math.addExact(state.epoch(), increment), leader, orderedIsr, kind, featureVersion);
    }

    public static PartitionState beginEpoch(
            PartitionState state,
            int epoch,
            @Nullable BrokerIncarnation leader,
            List<BrokerIncarnation> orderedIsr,
            ElectionKind kind,
            int featureVersion) {
        return new PartitionState(
                state.replicas(),
                state.targetReplicas(),
                leader,
                epoch,
                state.version() + 1,
                orderedIsr,
                state.lastStart(),
                kind == ElectionKind.FORCED ? epoch : state.lastForcedEpoch(),
                kind == ElectionKind.RECOVERY ? epoch : state.lastRecoveryEpoch(),
                state.minLogStartOffset(),
                kind == ElectionKind.FORCED && featureVersion >= FeatureVersion.V2
                        ? addGap(state, epoch)
                        : state.offsetGaps(),
                state.originalReplicaCount(),
                state.shardIndexes(),
                state.targetShardIndexes(),
                state.hiddenRanges());
    }

    /** Every record so far is less than the increment above the last epoch's start or above an earlier gap. */
    public static long computeOffsetBound(PartitionState state) {
        long lastStartOffset = state.lastStart() == null ? 0 : state.lastStart().startOffset();
        return Math.addExact(
                Math.max(lastStartOffset, state.getGaps().getMinRecordOffset()), OffsetGap.OFFSET_INCREMENT);
    }

    private static List<OffsetGap> addGap(PartitionState state, int epoch) {
        long endOffset = computeOffsetBound(state);
        return Stream.concat(
                        state.offsetGaps().stream(),
                        Stream.of(new OffsetGap(epoch, endOffset, endOffset, state.getVisibleStartOffset())))
                .toList();
    }

    /** R1: every assignment change increments the epoch. */
    public static PartitionState changeAssignment(
            PartitionState state, List<Integer> replicas, List<Integer> targetReplicas) {
        return continueInEpoch(state, Math.incrementExact(state.epoch()), replicas, targetReplicas);
    }

    /** The set of replicas stays the same, so a recovery may undo this, and it needs no barrier (R16). */
    public static PartitionState changeFirstReplica(PartitionState state, int brokerId) {
        List<Integer> replicas = new ArrayList<>(state.replicas());
        Collections.swap(replicas, 0, replicas.indexOf(brokerId));
        return changeAssignment(state, List.copyOf(replicas), List.of());
    }

    /** S19: the leader continues in {@code epoch}. The gaps of pending elections move there, since its log may get any lower epoch. */
    public static PartitionState raiseEpoch(PartitionState state, int epoch) {
        return changeGaps(
                continueInEpoch(state, epoch, state.replicas(), state.targetReplicas()),
                state.offsetGaps().stream()
                        .map(gap ->
                                !gap.isInitial() && state.isElectionPending(gap.epoch()) ? gap.withEpoch(epoch) : gap)
                        .toList());
    }

    /**
     * R16: precedes an election among logs that can be from a backup. Two restores of one backup have equal disks, so only {@code extraOffsetCount}
     * separates their offsets.
     */
    static PartitionState addRestoreGap(PartitionState state, long extraOffsetCount, long sharedEndOffset) {
        long endOffset = Math.addExact(computeOffsetBound(state), extraOffsetCount);
        OffsetGap gap = new OffsetGap(
                Math.incrementExact(state.epoch()),
                endOffset,
                endOffset,
                state.getVisibleStartOffset(),
                false,
                true,
                new UnsettledTail(sharedEndOffset, sharedEndOffset, -1));
        return changeGaps(
                state,
                Stream.concat(state.offsetGaps().stream(), Stream.of(gap)).toList());
    }

    /**
     * S19: records the operator's choice in the gap of the forced election that {@code state} has just had.
     *
     * @param keepsRestoredLog whether that election only confirms the leader that a recovery has elected, and so removes no record
     */
    static PartitionState ignoreUploads(PartitionState state, boolean keepsRestoredLog) {
        List<OffsetGap> gaps = new ArrayList<>(state.offsetGaps());
        gaps.add(gaps.removeLast().markUploadsIgnored(keepsRestoredLog));
        return changeGaps(state, List.copyOf(gaps));
    }

    private static PartitionState changeGaps(PartitionState state, List<OffsetGap> gaps) {
        return changeIsr(state, state.isr(), state.lastStart(), state.minLogStartOffset(), state.hiddenRanges(), gaps);
    }

    private static PartitionState continueInEpoch(
            PartitionState state, int epoch, List<Integer> replicas, List<Integer> targetReplicas) {
        // An election that has not started yet takes effect in the new epoch, which must carry its mark (R9).
        int pendingEpoch = state.isEpochStarted() ? Integer.MIN_VALUE : state.epoch();
        return new PartitionState(
                replicas,
                targetReplicas,
                state.leader(),
                epoch,
                state.version() + 1,
                state.isr(),
                state.lastStart(),
                state.lastForcedEpoch() == pendingEpoch ? epoch : state.lastForcedEpoch(),
                state.lastRecoveryEpoch() == pendingEpoch ? epoch : state.lastRecoveryEpoch(),
                state.minLogStartOffset(),
                state.offsetGaps(),
                targetReplicas.isEmpty() ? 0 : state.originalReplicaCount(),
                replicas.stream().map(state::getCombinedShardIndex).toList(),
                targetReplicas.stream().map(state::getTargetShardIndex).toList(),
                state.hiddenRanges());
    }

    /** R17: fences a leader that lacks the change, through any member that has it. Without a leader, the epoch has ended already. */
    public static PartitionState endEpoch(PartitionState state) {
        return state.leader() == null ? state : changeAssignment(state, state.replicas(), state.targetReplicas());
    }

    /** The assignment stays as it is, and so does the epoch. */
    public static PartitionState changeTarget(PartitionState state, Assignment target, int featureVersion) {
        return changeReassignment(
                state,
                target,
                state.targetReplicas().isEmpty() && featureVersion >= FeatureVersion.V3
                        ? state.replicas().size()
                        : state.originalReplicaCount());
    }

    public static PartitionState changeReassignment(PartitionState state, Assignment target, int originalReplicaCount) {
        return new PartitionState(
                state.replicas(),
                target.replicas(),
                state.leader(),
                state.epoch(),
                state.version() + 1,
                state.isr(),
                state.lastStart(),
                state.lastForcedEpoch(),
                state.lastRecoveryEpoch(),
                state.minLogStartOffset(),
                state.offsetGaps(),
                originalReplicaCount,
                state.shardIndexes(),
                target.shardIndexes(),
                state.hiddenRanges());
    }

    /**
     * R12: gives the broker's replica its target shard, where it begins without records, and so removes it from the ISR. The new
     * epoch ends the progress that its previous store has reported. The current epoch must have started.
     */
    public static PartitionState moveReplica(PartitionState state, int brokerId) {
        return new PartitionState(
                state.replicas(),
                state.targetReplicas(),
                state.leader(),
                Math.incrementExact(state.epoch()),
                state.version() + 1,
                state.isr().stream()
                        .filter(member -> member.brokerId() != brokerId)
                        .toList(),
                state.lastStart(),
                state.lastForcedEpoch(),
                state.lastRecoveryEpoch(),
                state.minLogStartOffset(),
                state.offsetGaps(),
                state.originalReplicaCount(),
                state.replicas().stream()
                        .map(id -> id == brokerId ? state.getTargetShardIndex(id) : state.getShardIndex(id))
                        .toList(),
                state.targetShardIndexes(),
                state.hiddenRanges());
    }

    /** R3. {@code lineage} does not contain {@code start} yet. */
    public static PartitionState startEpoch(
            PartitionState state,
            List<BrokerIncarnation> isr,
            LineageEntry start,
            @Nullable UnsettledTail tail,
            EpochLineage lineage) {
        // Without a gap, a forced election can restart the log below the deleted offset, and its new records are not
        // deleted.
        long nextRecordOffset = Math.max(start.startOffset(), state.getGaps().getMinRecordOffset());
        long minLogStartOffset = Math.min(state.minLogStartOffset(), nextRecordOffset);
        return changeIsr(
                state,
                isr,
                start,
                minLogStartOffset,
                clampRanges(state.hiddenRanges(), minLogStartOffset, nextRecordOffset),
                locateGaps(completePendingGaps(state, start, tail), start, lineage));
    }

    /** After a restore, the leader can continue after uploads that contain gaps of their own. The new gaps move above those, and record {@code tail}. */
    private static List<OffsetGap> completePendingGaps(
            PartitionState state, LineageEntry start, @Nullable UnsettledTail tail) {
        if (!state.isRestorePending()) {
            return state.offsetGaps();
        }
        Predicate<OffsetGap> isPending = gap -> !gap.isInitial() && gap.epoch() > start.parentEpoch();
        long missingCount = state.offsetGaps().stream()
                .filter(isPending)
                .mapToLong(gap -> start.startOffset() + OffsetGap.OFFSET_INCREMENT - gap.endOffset())
                .reduce(0, Math::max);
        long addedCount = Math.ceilDiv(missingCount, OffsetGap.OFFSET_INCREMENT) * OffsetGap.OFFSET_INCREMENT;
        return state.offsetGaps().stream()
                .map(gap -> isPending.test(gap)
                        ? gap.withEndOffset(gap.endOffset() + addedCount).withTail(selectTail(gap.tail(), tail))
                        : gap)
                .toList();
    }

    private static @Nullable UnsettledTail selectTail(
            @Nullable UnsettledTail pending, @Nullable UnsettledTail reported) {
        return pending == null || reported == null ? null : reported.excludeSharedRecords(pending.stableOffset());
    }

    /** Until an epoch after a forced election has committed, successive leaders can begin its gap at different offsets. */
    private static List<OffsetGap> locateGaps(List<OffsetGap> gaps, LineageEntry start, EpochLineage lineage) {
        if (gaps.isEmpty() || gaps.getLast().isInitial()) {
            return gaps;
        }
        List<LineageEntry> ancestry = lineage.listAncestry(start.parentEpoch(), Integer.MAX_VALUE);
        return gaps.stream()
                .map(gap -> Stream.concat(Stream.of(start), ancestry.stream())
                        .filter(entry -> entry.parentEpoch() < gap.epoch() && gap.epoch() <= entry.epoch())
                        .map(entry -> gap.withStartOffset(entry.startOffset()))
                        .findFirst()
                        .orElse(gap))
                .toList();
    }

    public static PartitionState changeIsr(PartitionState state, List<BrokerIncarnation> isr) {
        return changeIsr(
                state, isr, state.lastStart(), state.minLogStartOffset(), state.hiddenRanges(), state.offsetGaps());
    }

    private static PartitionState changeIsr(
            PartitionState state,
            List<BrokerIncarnation> isr,
            @Nullable LineageEntry lastStart,
            long minLogStartOffset,
            List<HiddenRange> hiddenRanges,
            List<OffsetGap> offsetGaps) {
        return new PartitionState(
                state.replicas(),
                state.targetReplicas(),
                state.leader(),
                state.epoch(),
                state.version() + 1,
                isr,
                lastStart,
                state.lastForcedEpoch(),
                state.lastRecoveryEpoch(),
                minLogStartOffset,
                offsetGaps,
                state.originalReplicaCount(),
                state.shardIndexes(),
                state.targetShardIndexes(),
                hiddenRanges);
    }

    public static PartitionState deleteRecords(PartitionState state, long minLogStartOffset) {
        return changeLogStart(
                state, minLogStartOffset, clampRanges(state.hiddenRanges(), minLogStartOffset, Long.MAX_VALUE));
    }

    public static PartitionState changeHiddenRanges(PartitionState state, List<HiddenRange> hiddenRanges) {
        return changeLogStart(state, state.minLogStartOffset(), hiddenRanges);
    }

    /** R17: the hidden records that a forced election has removed can be restored from quarantine again. */
    public static PartitionState undeleteRecords(PartitionState state) {
        List<OffsetGap> gaps = state.offsetGaps().stream()
                .map(gap -> gap.isInitial()
                        ? gap
                        : gap.withDeletedOffset(Math.min(gap.deletedOffset(), state.minLogStartOffset())))
                .toList();
        return changeIsr(state, state.isr(), state.lastStart(), state.minLogStartOffset(), List.of(), gaps);
    }

    private static PartitionState changeLogStart(
            PartitionState state, long minLogStartOffset, List<HiddenRange> hiddenRanges) {
        return changeIsr(state, state.isr(), state.lastStart(), minLogStartOffset, hiddenRanges, state.offsetGaps());
    }

    /** Returns the parts of {@code ranges} from {@code startOffset} up to {@code endOffset}. */
    private static List<HiddenRange> clampRanges(List<HiddenRange> ranges, long startOffset, long endOffset) {
        List<HiddenRange> clamped = new ArrayList<>();
        for (HiddenRange range : ranges) {
            long rangeEnd = Math.min(range.endOffset(), endOffset);
            if (rangeEnd > (clamped.isEmpty() ? startOffset : clamped.getLast().endOffset())) {
                clamped.add(new HiddenRange(rangeEnd, range.deletionTimeMs()));
            }
        }
        return List.copyOf(clamped);
    }

    /** R5: the new version tells the leader that its proposal can never succeed. */
    public static PartitionState rejectProposal(PartitionState state) {
        return changeIsr(state, state.isr());
    }
}
