package io.epochlog.bench.verify;

import io.epochlog.bench.workload.RecordIdentity;
import io.epochlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that this process observed of one partition. Called by client threads under its monitor.
 *
 * <p>The first observer of an offset stores its fingerprint, and every later acknowledgement or delivery must match.
 * A shard sees only a sparse subset of the acknowledgements, so it sums them per block for {@link ShardMerger}.
 * Offsets of type {@code int} exclude the declared {@link OffsetGaps}.
 */
final class PartitionLedger {
    /** Blocks exported in full after a group resumes, for comparison with what the previous owner received. */
    private static final int RESUMED_BLOCK_COUNT = 4;

    private final Workload workload;
    private final int partitionIndex;
    private final ViolationLog violations;
    private final FingerprintTable fingerprints = new FingerprintTable();
    private final @Nullable BlockChecksums acknowledgedChecksums;
    private final GroupCoverage[] coverages;
    private final long[] committedOffsets;
    private final List<GroupProgress> progressByGroup = new ArrayList<>();
    private volatile OffsetGaps gaps = OffsetGaps.NONE;
    private long lastAcknowledgementSecond = Long.MIN_VALUE;
    /** By producer index within the topic: one more than the last sequence below {@code deliveredEndOffset}. */
    private int @Nullable [] nextSequences;

    private int deliveredEndOffset;
    private int requiredEndOffset;
    private int acknowledgedCount;

    PartitionLedger(Workload workload, int partitionIndex, boolean isSharded, ViolationLog violations) {
        this.workload = workload;
        this.partitionIndex = partitionIndex;
        this.violations = violations;
        acknowledgedChecksums = isSharded ? new BlockChecksums() : null;
        coverages = new GroupCoverage[workload.getTotalGroupCount()];
        Arrays.setAll(coverages, _ -> new GroupCoverage());
        committedOffsets = new long[coverages.length];
        // A shard sees only its own members, and the replay group may read its backlog in any order of partitions.
        Double maxStallMs = workload.limits().maxStallMs();
        if (!isSharded && maxStallMs != null) {
            for (int groupIndex = 0; groupIndex < workload.topology().groupCount(); groupIndex++) {
                progressByGroup.add(new GroupProgress(maxStallMs, workload.clients()));
            }
        }
    }

    OffsetGaps getGaps() {
        return gaps;
    }

    /** Discards what was observed from {@code startOffset} on. */
    synchronized void declareOffsetGap(long startOffset, long endOffset) {
        gaps = gaps.addGap(startOffset, endOffset);
        int keptCount = Math.toIntExact(gaps.computeIndex(startOffset));
        fingerprints.truncateTo(keptCount);
        Arrays.stream(coverages).forEach(coverage -> coverage.truncateTo(keptCount));
        requiredEndOffset = keptCount;
        acknowledgedCount = Math.min(acknowledgedCount, keptCount);
        if (deliveredEndOffset > keptCount) {
            deliveredEndOffset = keptCount;
            // A producer may retry a removed record that was delivered but not acknowledged.
            nextSequences = null;
        }
    }

    /** A log without duplicates or foreign records holds such a record only if it is as long as the acknowledged count. */
    synchronized void recordAcknowledgementWithoutOffset() {
        acknowledgedCount++;
    }

    static void checkAcknowledgedCount(
            int partitionIndex, int acknowledgedCount, int endOffset, ViolationLog violations) {
        if (acknowledgedCount > endOffset) {
            violations.report(
                    ViolationKind.LOST,
                    partitionIndex,
                    acknowledgedCount + " records were acknowledged but the log end offset is " + endOffset);
        }
    }

    synchronized void recordAcknowledgement(int offset, RecordIdentity identity, int fingerprint, long second) {
        if (second > lastAcknowledgementSecond) {
            lastAcknowledgementSecond = second;
            checkGroupProgress(second);
        }
        acknowledgedCount++;
        requiredEndOffset = Math.max(requiredEndOffset, offset + 1);
        if (acknowledgedChecksums != null) {
            acknowledgedChecksums.add(
                    offset / FingerprintTable.BLOCK_SIZE, 1, FingerprintTable.hashEntry(offset, fingerprint));
        } else if (!fingerprints.storeOrCompare(offset, fingerprint)) {
            reportReplaced(offset, "acknowledged for", identity);
        }
    }

    /** Returns whether this is the group's first delivery of {@code offset}. */
    synchronized boolean recordDelivery(int groupIndex, int offset, RecordIdentity identity, int fingerprint) {
        requiredEndOffset = Math.max(requiredEndOffset, offset + 1);
        if (!fingerprints.storeOrCompare(offset, fingerprint)) {
            reportReplaced(offset, "delivered to group " + groupIndex + " with", identity);
        }
        if (offset >= deliveredEndOffset) {
            deliveredEndOffset = offset + 1;
            checkSequence(offset, identity);
        }
        return coverages[groupIndex].addOffset(offset);
    }

    synchronized void recordCommit(int groupIndex, long offset) {
        committedOffsets[groupIndex] = Math.max(committedOffsets[groupIndex], offset);
    }

    synchronized long getCommittedOffset(int groupIndex) {
        return committedOffsets[groupIndex];
    }

    synchronized int getRequiredEndOffset() {
        return requiredEndOffset;
    }

    synchronized void requireEndOffset(int endOffset) {
        requiredEndOffset = Math.max(requiredEndOffset, endOffset);
    }

    synchronized boolean isDrained() {
        return Arrays.stream(coverages).allMatch(coverage -> coverage.getEndOffset() >= requiredEndOffset);
    }

    synchronized boolean isGroupDrained(int groupIndex) {
        return coverages[groupIndex].getEndOffset() >= requiredEndOffset;
    }

    synchronized void checkComplete() {
        checkAcknowledgedCount(partitionIndex, acknowledgedCount, requiredEndOffset, violations);
        for (int groupIndex = 0; groupIndex < coverages.length; groupIndex++) {
            coverages[groupIndex].checkComplete(workload, groupIndex, partitionIndex, requiredEndOffset, violations);
        }
    }

    synchronized PartitionDigest createDigest() {
        List<List<Integer>> ranges =
                Arrays.stream(coverages).map(GroupCoverage::getRanges).toList();
        BitSet resumedBlocks = new BitSet();
        for (List<Integer> groupRanges : ranges) {
            for (int index = 0; index < groupRanges.size(); index += 2) {
                int firstBlock = groupRanges.get(index) / FingerprintTable.BLOCK_SIZE;
                resumedBlocks.set(firstBlock, firstBlock + (groupRanges.get(index) > 0 ? RESUMED_BLOCK_COUNT : 0));
            }
        }
        BlockChecksums deliveredChecksums = new BlockChecksums();
        Map<Integer, byte[]> exactBlocks = new TreeMap<>();
        for (int blockIndex = 0; blockIndex < fingerprints.getBlockCount(); blockIndex++) {
            int[] block = fingerprints.getBlock(blockIndex);
            FingerprintTable.BlockChecksum checksum = fingerprints.computeChecksum(blockIndex);
            if (checksum.count() == FingerprintTable.BLOCK_SIZE && !resumedBlocks.get(blockIndex)) {
                deliveredChecksums.add(blockIndex, checksum.count(), checksum.sum());
            } else if (block != null) {
                exactBlocks.put(blockIndex, PartitionDigest.encodeIntegers(block));
            }
        }
        return new PartitionDigest(
                partitionIndex,
                requiredEndOffset,
                acknowledgedCount,
                Objects.requireNonNull(acknowledgedChecksums).encode(),
                deliveredChecksums.encode(),
                exactBlocks,
                ranges);
    }

    private void checkGroupProgress(long second) {
        for (int groupIndex = 0; groupIndex < progressByGroup.size(); groupIndex++) {
            GroupProgress progress = progressByGroup.get(groupIndex);
            int groupEndOffset = coverages[groupIndex].getEndOffset();
            if (progress.detectDeliveryStall(groupEndOffset, requiredEndOffset)) {
                violations.report(
                        ViolationKind.DELIVERY_STALL,
                        partitionIndex,
                        "at second %d group %d has still received only %d of %d records"
                                .formatted(second, groupIndex, groupEndOffset, requiredEndOffset));
            }
            if (progress.detectCommitStall(gaps.computeIndex(committedOffsets[groupIndex]), groupEndOffset)) {
                violations.report(
                        ViolationKind.COMMIT_STALL,
                        partitionIndex,
                        "at second %d group %d has received %d records, but its committed offset is still %d"
                                .formatted(second, groupIndex, groupEndOffset, committedOffsets[groupIndex]));
            }
        }
    }

    private void checkSequence(int offset, RecordIdentity identity) {
        Workload.Topology topology = workload.topology();
        if (nextSequences == null) {
            nextSequences = new int[Math.ceilDiv(topology.producerCount(), topology.topicCount())];
        }
        int slot = topology.getIndexInTopic(identity.producerIndex());
        int lastSequence = nextSequences[slot] - 1;
        if (identity.sequence() > lastSequence) {
            nextSequences[slot] = identity.sequence() + 1;
        } else {
            violations.report(
                    identity.sequence() == lastSequence ? ViolationKind.DUPLICATE : ViolationKind.ORDER,
                    partitionIndex,
                    "offset " + offset + " holds " + describeRecord(identity) + " after its sequence " + lastSequence);
        }
    }

    private void reportReplaced(int offset, String observation, RecordIdentity identity) {
        violations.report(
                ViolationKind.REPLACED,
                partitionIndex,
                "offset " + offset + " was " + observation + " " + describeRecord(identity)
                        + " but held another record before");
    }

    private static String describeRecord(RecordIdentity identity) {
        return "producer " + identity.producerIndex() + " sequence " + identity.sequence();
    }
}
