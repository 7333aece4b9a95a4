package io.epochlog.bench.verify;

import io.epochlog.bench.workload.RecordCodec;
import io.epochlog.bench.workload.RecordIdentity;
import io.epochlog.bench.workload.Workload;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the acknowledgements, deliveries and commits of one process, in four bytes per record plus one bit per
 * record and group. Thread-safe. In a sharded run, {@link ShardMerger} completes the checks.
 */
public final class Verifier {
    private static final long NO_OFFSET = -1;

    private final Workload.Topology topology;
    private final RecordCodec codec;
    private final boolean isSharded;
    private final ViolationLog violations;
    private final PartitionLedger[] ledgers;
    private final LongAdder sentCount = new LongAdder();
    private final LongAdder acknowledgedCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();
    private final LongAdder deliveredCount = new LongAdder();
    private final LongAdder redeliveredCount = new LongAdder();

    public Verifier(Workload workload, RecordCodec codec, boolean isSharded) {
        this.topology = workload.topology();
        this.codec = codec;
        this.isSharded = isSharded;
        violations = new ViolationLog(topology);
        ledgers = new PartitionLedger[topology.partitionCount()];
        Arrays.setAll(ledgers, index -> new PartitionLedger(workload, index, isSharded, violations));
    }

    public ProducerCheck createProducerCheck(int producerIndex) {
        return new ProducerCheck(topology.getPartitionCount(topology.getTopicIndex(producerIndex)));
    }

    /** Call when the partition is assigned, before the consumer requests the committed offset. */
    public AssignmentCheck createAssignmentCheck(int groupIndex, int partitionIndex) {
        return new AssignmentCheck(groupIndex, partitionIndex);
    }

    public void recordCommit(int groupIndex, int partitionIndex, long offset) {
        ledgers[partitionIndex].recordCommit(groupIndex, offset);
    }

    /** Sets the offset of each partition's first record of this run. Call before any client starts, and alike on all shards. */
    public void declareStartOffsets(long[] startOffsets) {
        for (int index = 0; index < ledgers.length; index++) {
            if (startOffsets[index] > 0) {
                ledgers[index].declareOffsetGap(0, startOffsets[index]);
            }
        }
    }

    /**
     * Accepts that a forced election removed the records from {@code startOffset} on, and that the next record has
     * {@code endOffset}. Call while the partition is unavailable: before any client can observe that record.
     */
    public void declareOffsetGap(int partitionIndex, long startOffset, long endOffset) {
        if (isSharded) {
            throw new IllegalStateException("a sharded run cannot declare an offset gap");
        }
        ledgers[partitionIndex].declareOffsetGap(startOffset, endOffset);
    }

    /**
     * Checks that the log still holds everything observed before {@code endOffsetLookup} runs, and requires every group
     * to read to the log end, so that trailing duplicates are seen.
     */
    public void checkLogEndOffsets(Supplier<long[]> endOffsetLookup) {
        int[] observedEndOffsets = Arrays.stream(ledgers)
                .mapToInt(PartitionLedger::getRequiredEndOffset)
                .toArray();
        long[] endOffsets = endOffsetLookup.get();
        for (int index = 0; index < ledgers.length; index++) {
            long endIndex = ledgers[index].getGaps().computeIndex(endOffsets[index]);
            if (endIndex < observedEndOffsets[index]) {
                violations.report(
                        ViolationKind.LOST,
                        index,
                        "the log end offset is " + endOffsets[index] + " but clients saw offset "
                                + (observedEndOffsets[index] - 1));
            } else if (checkOffsetRange(index, endIndex)) {
                ledgers[index].requireEndOffset((int) endIndex);
            }
        }
    }

    /** Whether every group has reached the last known offset of every partition, in this process. */
    public boolean isDrained() {
        return Arrays.stream(ledgers).allMatch(PartitionLedger::isDrained);
    }

    /** Returns the counts so far. */
    public Verification getProgress() {
        return violations.summarize(
                sentCount.sum(),
                acknowledgedCount.sum(),
                failedCount.sum(),
                deliveredCount.sum(),
                redeliveredCount.sum());
    }

    /** Runs the final checks. Call once, after the clients have stopped. */
    public Verification finish() {
        if (!isSharded) {
            Arrays.stream(ledgers).forEach(PartitionLedger::checkComplete);
        }
        return getProgress();
    }

    /** Returns the input of {@link ShardMerger}; empty unless the run is sharded. */
    public List<PartitionDigest> createDigests() {
        return isSharded
                ? Arrays.stream(ledgers).map(PartitionLedger::createDigest).toList()
                : List.of();
    }

    private boolean checkOffsetRange(int partitionIndex, long offset) {
        boolean isValid = offset >= 0 && offset < Integer.MAX_VALUE;
        if (!isValid) {
            violations.report(ViolationKind.INVALID_OFFSET, partitionIndex, "the cluster reported offset " + offset);
        }
        return isValid;
    }

    /**
     * Checks one producer, whose acknowledgements come from one thread. After a leader change they can arrive out of send
     * order, because the old leader's connection is independent of the new one's.
     */
    public final class ProducerCheck {
        /** By partition: the highest acknowledged sequence, or -1, and its offset. */
        private final int[] lastSequences;

        private final long[] lastOffsets;

        private ProducerCheck(int partitionCount) {
            lastSequences = new int[partitionCount];
            lastOffsets = new long[partitionCount];
            Arrays.fill(lastSequences, -1);
        }

        public void recordSend() {
            sentCount.increment();
        }

        public void recordFailure() {
            failedCount.increment();
        }

        /** {@code offset} is -1 after DUPLICATE_SEQUENCE_NUMBER; the record must then be in the log at any offset. */
        public void checkAcknowledgement(RecordIdentity identity, long offset, long timeUs) {
            PartitionLedger ledger = ledgers[identity.partitionIndex()];
            OffsetGaps gaps = ledger.getGaps();
            long index = gaps.computeIndex(offset);
            if (offset == NO_OFFSET) {
                ledger.recordAcknowledgementWithoutOffset();
            } else if (!gaps.containsOffset(offset) && checkOffsetRange(identity.partitionIndex(), index)) {
                checkOrder(identity, offset);
                ledger.recordAcknowledgement(
                        (int) index, identity, codec.computeFingerprint(identity), timeUs / 1_000_000);
            }
            acknowledgedCount.increment();
        }

        private void checkOrder(RecordIdentity identity, long offset) {
            int partition = topology.getIndexInTopic(identity.partitionIndex());
            int lastSequence = lastSequences[partition];
            boolean isLater = identity.sequence() > lastSequence;
            if (lastSequence >= 0 && isLater != (offset > lastOffsets[partition])) {
                violations.report(
                        ViolationKind.ORDER,
                        identity.partitionIndex(),
                        "producer %d has sequence %d acknowledged at offset %d and sequence %d at offset %d"
                                .formatted(
                                        identity.producerIndex(),
                                        lastSequence,
                                        lastOffsets[partition],
                                        identity.sequence(),
                                        offset));
            }
            if (isLater) {
                lastSequences[partition] = identity.sequence();
                lastOffsets[partition] = offset;
            }
        }
    }

    /** Checks one consumer's reading of one partition, from assignment to revocation. Owned by the consumer's thread. */
    public final class AssignmentCheck {
        private final int groupIndex;
        private final int partitionIndex;
        private final long committedOffset;
        private final OffsetGaps gapsAtAssignment;
        private long nextOffset = -1;

        private AssignmentCheck(int groupIndex, int partitionIndex) {
            this.groupIndex = groupIndex;
            this.partitionIndex = partitionIndex;
            committedOffset = ledgers[partitionIndex].getCommittedOffset(groupIndex);
            gapsAtAssignment = ledgers[partitionIndex].getGaps();
        }

        /** Whether the group has reached the partition's last known offset. Thread-safe. */
        public boolean isDrained() {
            return ledgers[partitionIndex].isGroupDrained(groupIndex);
        }

        /** Returns the record's identity if it is valid and the group receives it for the first time. */
        public @Nullable RecordIdentity checkDelivery(
                long offset, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
            OffsetGaps gaps = ledgers[partitionIndex].getGaps();
            long index = gaps.computeIndex(offset);
            if (!checkOffsetRange(partitionIndex, index)) {
                if (nextOffset >= 0 && gaps.computeIndex(nextOffset) < ledgers[partitionIndex].getRequiredEndOffset()) {
                    reportViolation(
                            ViolationKind.LOST,
                            "received offset " + offset + " instead of offset " + nextOffset + ", which clients saw");
                }
                return null;
            }
            checkPosition(offset, gaps);
            RecordIdentity identity = codec.decode(partitionIndex, key, value);
            if (identity == null) {
                reportViolation(ViolationKind.CORRUPT, "received a changed or foreign record at offset " + offset);
                return null;
            }
            if (gaps.containsOffset(offset)) {
                // Only a consumer that fetched the record before its removal may still deliver it.
                if (gapsAtAssignment.containsOffset(offset)) {
                    reportViolation(ViolationKind.INVALID_OFFSET, "received the removed offset " + offset);
                }
                return null;
            }
            boolean isFirst = ledgers[partitionIndex].recordDelivery(
                    groupIndex, (int) index, identity, codec.computeFingerprint(identity));
            (isFirst ? deliveredCount : redeliveredCount).increment();
            return isFirst ? identity : null;
        }

        private void checkPosition(long offset, OffsetGaps gaps) {
            if (nextOffset < 0 && offset < committedOffset) {
                reportViolation(
                        ViolationKind.COMMIT_LOST,
                        "resumed at offset " + offset + " after committing " + committedOffset);
            } else if (nextOffset >= 0
                    && (offset < nextOffset || gaps.computeIndex(offset) != gaps.computeIndex(nextOffset))) {
                reportViolation(
                        offset > nextOffset ? ViolationKind.GAP : ViolationKind.DUPLICATE,
                        "received offset " + offset + " after offset " + (nextOffset - 1));
            }
            nextOffset = offset + 1;
        }

        private void reportViolation(ViolationKind kind, String detail) {
            violations.report(kind, partitionIndex, "group " + groupIndex + " " + detail);
        }
    }
}
