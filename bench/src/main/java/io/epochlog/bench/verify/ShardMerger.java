package io.epochlog.bench.verify;

import io.epochlog.bench.workload.Workload;
import java.util.Arrays;
import java.util.List;

/**
 * Completes the verification of a sharded run, one shard at a time. Not thread-safe.
 *
 * <p>If each block's acknowledgements, summed over shards, equal every reading of that block, the log holds exactly the
 * acknowledged records at their acknowledged offsets. Order then follows from each producer's own check that its
 * offsets increase.
 */
public final class ShardMerger {
    private final Workload workload;
    private final ViolationLog violations;
    private final MergedPartition[] partitions;
    private long sentCount;
    private long acknowledgedCount;
    private long failedCount;
    private long deliveredCount;
    private long redeliveredCount;

    public ShardMerger(Workload workload) {
        this.workload = workload;
        violations = new ViolationLog(workload.topology());
        partitions = new MergedPartition[workload.topology().partitionCount()];
        Arrays.setAll(partitions, MergedPartition::new);
    }

    public void addShard(Verification verification, List<PartitionDigest> digests) {
        violations.addAll(verification);
        sentCount += verification.sentCount();
        acknowledgedCount += verification.acknowledgedCount();
        failedCount += verification.failedCount();
        deliveredCount += verification.deliveredCount();
        redeliveredCount += verification.redeliveredCount();
        digests.forEach(digest -> partitions[digest.partitionIndex()].addDigest(digest));
    }

    /** Runs the cross-shard checks. Call once, after adding every shard. */
    public Verification finish() {
        Arrays.stream(partitions).forEach(MergedPartition::checkComplete);
        return violations.summarize(sentCount, acknowledgedCount, failedCount, deliveredCount, redeliveredCount);
    }

    private final class MergedPartition {
        private final int partitionIndex;
        private final BlockChecksums acknowledged = new BlockChecksums();
        private final BlockChecksums deliveredInFull = new BlockChecksums();
        private final FingerprintTable exactFingerprints = new FingerprintTable();
        private final GroupCoverage[] coverages = new GroupCoverage[workload.getTotalGroupCount()];
        private int endOffset;
        private int acknowledgedRecordCount;

        MergedPartition(int partitionIndex) {
            this.partitionIndex = partitionIndex;
            Arrays.setAll(coverages, _ -> new GroupCoverage());
        }

        void addDigest(PartitionDigest digest) {
            endOffset = Math.max(endOffset, digest.requiredEndOffset());
            acknowledgedRecordCount += digest.acknowledgedCount();
            BlockChecksums shardAcknowledged = BlockChecksums.decode(digest.acknowledgedChecksums());
            for (int blockIndex = 0; blockIndex < shardAcknowledged.getBlockCount(); blockIndex++) {
                FingerprintTable.BlockChecksum checksum = shardAcknowledged.getChecksum(blockIndex);
                acknowledged.add(blockIndex, checksum.count(), checksum.sum());
            }
            BlockChecksums shardDelivered = BlockChecksums.decode(digest.deliveredChecksums());
            for (int blockIndex = 0; blockIndex < shardDelivered.getBlockCount(); blockIndex++) {
                addFullBlock(blockIndex, shardDelivered.getChecksum(blockIndex));
            }
            digest.exactBlocks().forEach(this::addExactBlock);
            for (int groupIndex = 0; groupIndex < coverages.length; groupIndex++) {
                int overlapCount =
                        coverages[groupIndex].addRanges(digest.deliveredRanges().get(groupIndex));
                deliveredCount -= overlapCount;
                redeliveredCount += overlapCount;
            }
        }

        void checkComplete() {
            PartitionLedger.checkAcknowledgedCount(partitionIndex, acknowledgedRecordCount, endOffset, violations);
            // Unacknowledged sends would explain a surplus; they fail the run by themselves.
            if (endOffset > acknowledgedRecordCount && acknowledgedCount == sentCount) {
                violations.report(
                        ViolationKind.DUPLICATE,
                        partitionIndex,
                        "the log end offset is " + endOffset + " but only " + acknowledgedRecordCount
                                + " records were sent");
            }
            for (int groupIndex = 0; groupIndex < coverages.length; groupIndex++) {
                coverages[groupIndex].checkComplete(workload, groupIndex, partitionIndex, endOffset, violations);
            }
            for (int blockIndex = 0; blockIndex < Math.ceilDiv(endOffset, FingerprintTable.BLOCK_SIZE); blockIndex++) {
                checkAgainstAcknowledgements(blockIndex, deliveredInFull.getChecksum(blockIndex));
                checkAgainstAcknowledgements(blockIndex, exactFingerprints.computeChecksum(blockIndex));
            }
        }

        private void addFullBlock(int blockIndex, FingerprintTable.BlockChecksum checksum) {
            FingerprintTable.BlockChecksum previous = deliveredInFull.getChecksum(blockIndex);
            if (previous.count() == 0) {
                deliveredInFull.add(blockIndex, checksum.count(), checksum.sum());
            } else if (checksum.count() > 0 && !checksum.equals(previous)) {
                reportViolation(ViolationKind.REPLACED, blockIndex, "were delivered differently to two shards");
            }
        }

        private void addExactBlock(int blockIndex, byte[] encoded) {
            int[] block = PartitionDigest.decodeIntegers(encoded);
            for (int position = 0; position < block.length; position++) {
                int offset = blockIndex * FingerprintTable.BLOCK_SIZE + position;
                if (block[position] != 0 && !exactFingerprints.storeOrCompare(offset, block[position])) {
                    violations.report(
                            ViolationKind.REPLACED,
                            partitionIndex,
                            "offset " + offset + " was delivered differently to two shards");
                }
            }
        }

        private void checkAgainstAcknowledgements(int blockIndex, FingerprintTable.BlockChecksum delivered) {
            int recordCount =
                    Math.min(FingerprintTable.BLOCK_SIZE, endOffset - blockIndex * FingerprintTable.BLOCK_SIZE);
            FingerprintTable.BlockChecksum expected = acknowledged.getChecksum(blockIndex);
            // A block with fewer entries is covered by the checks of coverage and record count.
            if (delivered.count() >= recordCount && expected.count() >= recordCount && !delivered.equals(expected)) {
                reportViolation(ViolationKind.REPLACED, blockIndex, "hold other records than were acknowledged");
            }
        }

        private void reportViolation(ViolationKind kind, int blockIndex, String detail) {
            int firstOffset = blockIndex * FingerprintTable.BLOCK_SIZE;
            int lastOffset = Math.min(endOffset, firstOffset + FingerprintTable.BLOCK_SIZE) - 1;
            violations.report(kind, partitionIndex, "offsets " + firstOffset + " to " + lastOffset + " " + detail);
        }
    }
}
