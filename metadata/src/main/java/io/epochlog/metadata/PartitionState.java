package io.epochlog.metadata;

import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.codec.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's assignment and leadership.
 *
 * @param replicas every broker that is to hold a replica, the preferred leader first
 * @param targetReplicas the assignment that a reassignment in progress leads to; otherwise empty
 * @param leader null during a recovery election (R8) and while the partition is offline (R9)
 * @param epoch the leader epoch (R1)
 * @param version increases with every change, and with every rejected proposal that named the current version
 * @param isr the recorded ISR: at least two members, on different brokers, possibly dead (R4)
 * @param lastStart the latest committed StartEpoch, or null; the leader has started if its epoch equals {@code epoch}
 * @param lastForcedEpoch the latest epoch that a forced election assigned, or -1 (R9)
 * @param lastRecoveryEpoch the latest epoch that a recovery election assigned, or -1 (R9)
 * @param minLogStartOffset the records below this offset are deleted for good; every leader removes them before it serves
 * @param offsetGaps one for each election that was forced at feature version 2 or later, and for each possible restore; oldest first
 * @param originalReplicaCount how many leading {@code replicas} predate the reassignment in progress; 0 if none or unknown
 * @param shardIndexes the shard of each of {@code replicas} on its broker; empty if all are 0
 * @param targetShardIndexes likewise for {@code targetReplicas}
 * @param hiddenRanges R17: the deleted records above {@code minLogStartOffset}, in ascending order
 */
public record PartitionState(
        List<Integer> replicas,
        List<Integer> targetReplicas,
        @Nullable BrokerIncarnation leader,
        int epoch,
        int version,
        List<BrokerIncarnation> isr,
        @Nullable LineageEntry lastStart,
        int lastForcedEpoch,
        int lastRecoveryEpoch,
        long minLogStartOffset,
        @Since(2) List<OffsetGap> offsetGaps,
        @Since(3) int originalReplicaCount,
        @Since(4) List<Integer> shardIndexes,
        @Since(4) List<Integer> targetShardIndexes,
        @Since(4) List<HiddenRange> hiddenRanges) {
    /** The least number of replicas of a partition. */
    public static final int MIN_REPLICA_COUNT = TopicConfig.MIN_REPLICA_COUNT;

    public PartitionState {
        shardIndexes = omitIfAllZero(shardIndexes);
        targetShardIndexes = omitIfAllZero(targetShardIndexes);
    }

    /** Creates a state without {@code originalReplicaCount}, whose replicas are all on shard 0. */
    public PartitionState(
            List<Integer> replicas,
            List<Integer> targetReplicas,
            @Nullable BrokerIncarnation leader,
            int epoch,
            int version,
            List<BrokerIncarnation> isr,
            @Nullable LineageEntry lastStart,
            int lastForcedEpoch,
            int lastRecoveryEpoch,
            long minLogStartOffset,
            List<OffsetGap> offsetGaps) {
        this(
                replicas,
                targetReplicas,
                leader,
                epoch,
                version,
                isr,
                lastStart,
                lastForcedEpoch,
                lastRecoveryEpoch,
                minLogStartOffset,
                offsetGaps,
                0,
                List.of(),
                List.of(),
                List.of());
    }

    public PartitionState withShardIndexes(List<Integer> newShardIndexes) {
        return new PartitionState(
                replicas,
                targetReplicas,
                leader,
                epoch,
                version,
                isr,
                lastStart,
                lastForcedEpoch,
                lastRecoveryEpoch,
                minLogStartOffset,
                offsetGaps,
                originalReplicaCount,
                newShardIndexes,
                targetShardIndexes,
                hiddenRanges);
    }

    /** Returns the shard that holds the broker's replica, or -1 if {@code brokerId} is not among {@code replicas}. */
    public int getShardIndex(int brokerId) {
        return findShardIndex(replicas, shardIndexes, brokerId);
    }

    /** Returns the shard on which a reassignment leaves the broker's replica, or -1 if {@code brokerId} is no target. */
    public int getTargetShardIndex(int brokerId) {
        return findShardIndex(targetReplicas, targetShardIndexes, brokerId);
    }

    /** Like {@link #getShardIndex}, for {@link #getCombinedReplicas}. */
    public int getCombinedShardIndex(int brokerId) {
        int shardIndex = getShardIndex(brokerId);
        return shardIndex >= 0 ? shardIndex : getTargetShardIndex(brokerId);
    }

    /** Like {@link #getShardIndex}, for {@link #getFinalReplicas}. */
    public int getFinalShardIndex(int brokerId) {
        return targetReplicas.isEmpty() ? getShardIndex(brokerId) : getTargetShardIndex(brokerId);
    }

    /** Returns the offset below which the records are deleted for clients, whether or not they can be restored. */
    public long getVisibleStartOffset() {
        return hiddenRanges.isEmpty()
                ? minLogStartOffset
                : hiddenRanges.getLast().endOffset();
    }

    /** Returns the assignment that the partition has, or is moving to. */
    public List<Integer> getFinalReplicas() {
        return targetReplicas.isEmpty() ? replicas : targetReplicas;
    }

    /** Returns the assignment, followed by the target replicas that a reassignment is about to add to it. */
    public List<Integer> getCombinedReplicas() {
        return Stream.concat(replicas.stream(), targetReplicas.stream())
                .distinct()
                .toList();
    }

    /** R12: returns the replicas outside the ISR that predate the reassignment in progress, and are to stay. */
    public List<Integer> listLaggingOriginalTargets() {
        return replicas.subList(0, originalReplicaCount).stream()
                .filter(brokerId -> targetReplicas.contains(brokerId) && findIsrMember(brokerId) == null)
                .toList();
    }

    public OffsetGaps getGaps() {
        return offsetGaps.isEmpty() ? OffsetGaps.NONE : new OffsetGaps(offsetGaps);
    }

    /** Returns whether a forced or recovery election can have removed committed records of {@code recordEpoch} (R9). */
    public boolean requiresQuarantine(int recordEpoch) {
        return recordEpoch < Math.max(lastForcedEpoch, lastRecoveryEpoch);
    }

    /** R16: returns whether the ISR dates from a recovered image, and so may not be the one that last committed. */
    public boolean hasRecoveredMember() {
        for (BrokerIncarnation member : isr) {
            if (Generations.isRecoveredIncarnation(member.incarnation())) {
                return true;
            }
        }
        return false;
    }

    /** R16: like {@link #hasRecoveredMember}, but also after a possible rollback of the metadata. */
    public boolean hasOutdatedMember() {
        return isr.stream().anyMatch(BrokerIncarnation::mayBeOutdated);
    }

    /** Returns whether the broker is in the recorded ISR, in whatever incarnation, and that entry is not outdated. */
    public boolean hasValidMember(int brokerId) {
        BrokerIncarnation member = findIsrMember(brokerId);
        return member != null && !member.mayBeOutdated();
    }

    /** R16: returns whether epochs can have started that this state lacks. That ends with the next StartEpoch. */
    public boolean isIsrUnknown() {
        return isr.stream().allMatch(BrokerIncarnation::mayBeOutdated);
    }

    /** Returns whether no epoch has started since the election of {@code electionEpoch}, which is -1 for none. */
    public boolean isElectionPending(int electionEpoch) {
        return electionEpoch > (lastStart == null ? -1 : lastStart.epoch());
    }

    public boolean isForcedElectionPending() {
        return isElectionPending(lastForcedEpoch);
    }

    /** R16: returns whether the logs can be from a backup, and no epoch has started since. */
    public boolean isRestorePending() {
        return isElectionPending(getGaps().findLastRestoreEpoch());
    }

    /** S19: returns whether the pending forced election prefers the leader's log to the bucket. */
    public boolean areUploadsIgnored() {
        List<OffsetGap> forcedGaps = offsetGaps.stream()
                .filter(gap -> gap.uploadsIgnored() || !gap.restore())
                .toList();
        return isForcedElectionPending()
                && !forcedGaps.isEmpty()
                && forcedGaps.getLast().uploadsIgnored();
    }

    public boolean isEpochStarted() {
        return lastStart != null && lastStart.epoch() == epoch;
    }

    /** Returns the broker's pair in the recorded ISR, whatever its incarnation, or null. */
    public @Nullable BrokerIncarnation findIsrMember(int brokerId) {
        for (BrokerIncarnation member : isr) {
            if (member.brokerId() == brokerId) {
                return member;
            }
        }
        return null;
    }

    private static int findShardIndex(List<Integer> brokerIds, List<Integer> shardIndexes, int brokerId) {
        for (int index = 0; index < brokerIds.size(); index++) {
            if (brokerIds.get(index) == brokerId) {
                return shardIndexes.isEmpty() ? 0 : shardIndexes.get(index);
            }
        }
        return -1;
    }

    private static List<Integer> omitIfAllZero(List<Integer> shardIndexes) {
        for (int index = 0; index < shardIndexes.size(); index++) {
            if (shardIndexes.get(index) != 0) {
                return shardIndexes;
            }
        }
        return List.of();
    }
}
