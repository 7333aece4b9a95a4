package io.epochlog.storage.producer;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.FillerBatches;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link BatchMatch} of a received batch from its producer's batches, which it is given newest first. It
 * decodes records, so it runs on a reader thread; one thread uses it at a time.
 *
 * <p>The result is {@code Stored} or {@code Absent} only on proof. docs/internals/producers.md argues which batches can be the original of
 * a renumbered one.
 */
public final class BatchMatcher {
    /** A batch that takes more work than this to compare is a conflict. A retry takes one read. */
    static final int MAX_READ_COUNT = 1_024;

    private static final long MAX_DECODED_BYTES = 1L << 30;

    /** How many of the producer's last batches in lower epochs are compared, whatever their leader epochs. */
    private static final int RECENT_BATCH_COUNT = 64;

    /**
     * A client renumbers only unacknowledged batches, and has at most five at one leader. It can wait for a former leader's
     * answer while it writes to the next, so the last batches of every leader epoch are compared.
     */
    private static final int BATCHES_PER_LEADER_EPOCH = 16;

    /** See {@link #checkSkippedSequences}. Each new epoch drops a failed batch, and at most four precede one in flight. */
    private static final int MAX_REORDERING_EPOCH_COUNT = 8;

    private final ByteBuffer batch;
    private final ProducerBatch received;
    private final ProducerBatch latest;
    private final long minTimestampMs;
    private final TimestampEvidence timestampEvidence;
    private final boolean orderedRetries;
    private final GapEvidence gapEvidence;
    private final long compactionPoint;
    private final RetryWindow retryWindow = new RetryWindow();
    private final BitSet equalRecords = new BitSet();
    private @Nullable ProducerBatch previous;
    private @Nullable ProducerBatch oldestInEpoch;
    private long baseOffset = -1;
    private long endOffset = -1;
    private long otherTimestampOffset = -1;
    private long otherEpochOffset = -1;
    private int readCount;
    private long decodedBytes;
    private int lowerEpochBatchCount;
    private int leaderEpoch;
    private int leaderEpochBatchCount;

    /** Whether {@code previous} is of a lower epoch, and not older than the received batch. */
    private boolean previousMayBeSuccessor;

    /** Whether a batch later than {@code previous} had already ended the search for the original. */
    private boolean previousSuperseded;

    /** Whether a stored batch of the same epoch has some of the sequences. */
    private boolean overlapping;

    /** Whether such a batch has other content under one of them. */
    private boolean sequenceReused;

    /** Whether an equal record may also have its original's timestamp. */
    private boolean mayKeepTimestamps;

    /** The client renumbers no batch below this offset. */
    private long answeredOffset = -1;

    private boolean ambiguous;
    private boolean restarted;
    private boolean storedSequencesReused;

    /** Whether the search has passed the oldest position that an original can have. */
    private boolean originalPassed;

    /** {@code latest} is the producer's last batch in the log, and {@code minTimestampMs} the lowest in {@code batch}. */
    public BatchMatcher(
            ByteBuffer batch,
            long minTimestampMs,
            RetryBehavior retryBehavior,
            GapEvidence gapEvidence,
            ProducerBatch latest,
            long compactionPoint) {
        this.compactionPoint = compactionPoint;
        timestampEvidence = retryBehavior.timestampEvidence();
        orderedRetries = retryBehavior.ordered();
        this.gapEvidence = gapEvidence;
        this.minTimestampMs = minTimestampMs;
        this.batch = batch;
        this.latest = latest;
        received = ProducerBatch.readFrom(batch);
    }

    /** Returns whether no older batch can change the result. */
    public boolean isDecided() {
        return isStored()
                || isOverLimit()
                || (lowerEpochBatchCount > 0 && (ambiguous || isStale() || isTransactional()));
    }

    /** Returns whether older batches are worth reading the segment index for. */
    public boolean needsOlderBatches() {
        return !isDecided() && !originalPassed;
    }

    /** Returns whether older batches are irrelevant if all their timestamps are below those of the received one. */
    public boolean needsOnlyEqualTimestamps() {
        return lowerEpochBatchCount > 0 && !previousMayBeSuccessor;
    }

    /** Adds the next older batch. If the result is true, {@link #addRecords} or {@link #addDeletedRecords} follows. */
    public boolean addHeader(ProducerBatch stored, int storedLeaderEpoch) {
        storedSequencesReused |= previous != null
                && previous.epoch() == stored.epoch()
                && stored.getIndex(previous.firstSequence()) < stored.recordCount();
        checkSkippedSequences(stored);
        retryWindow.addBatch(storedLeaderEpoch);
        previous = stored;
        previousMayBeSuccessor = false;
        previousSuperseded = originalPassed;
        boolean sharesSequences = stored.countSharedSequences(received) > 0;
        // After a wrap of the epoch, older batches can have any epoch number.
        if (lowerEpochBatchCount > 0 || (stored.epoch() != received.epoch() && !hasLaterEpoch(stored))) {
            lowerEpochBatchCount++;
            if (isTransactional()) {
                // A transactional producer never renumbers: its new epoch is a new transaction.
                originalPassed = true;
                return false;
            }
            // The leader epoch is -1 where the history is pruned.
            leaderEpochBatchCount =
                    storedLeaderEpoch == leaderEpoch && leaderEpoch >= 0 ? leaderEpochBatchCount + 1 : 1;
            leaderEpoch = storedLeaderEpoch;
            // Sequence 0 was the client's oldest unacknowledged record, and it was new. So were all later ones.
            originalPassed |= stored.firstSequence() == 0;
            return lowerEpochBatchCount <= RECENT_BATCH_COUNT
                    || (!previousSuperseded && leaderEpochBatchCount <= BATCHES_PER_LEADER_EPOCH);
        }
        if (stored.epoch() > received.epoch()) {
            return false;
        }
        originalPassed |= stored.compareStart(received) <= 0;
        oldestInEpoch = stored;
        overlapping |= sharesSequences;
        return sharesSequences;
    }

    /** If compaction has removed records of {@code storedBatch}, their digests stand for them. */
    public void addRecords(ProducerBatch stored, ByteBuffer storedBatch) throws RecordFormatException {
        readCount++;
        if (lowerEpochBatchCount > 0) {
            compareWithLowerEpoch(stored, storedBatch);
        } else if (isEachRecordComparable(storedBatch)) {
            compareInSameEpoch(stored, storedBatch);
        } else {
            RecordDigests digests = RecordDigests.findIn(storedBatch);
            addDeletedRecords(
                    stored,
                    digests == null ? null : digests.getBatchDigest(),
                    FillerBatches.isFiller(storedBatch, 0)
                            ? Long.MAX_VALUE
                            : BatchHeader.getOriginalMaxTimestampMs(storedBatch, 0));
        }
    }

    private static boolean isEachRecordComparable(ByteBuffer storedBatch) {
        return !BatchHeader.lacksRecords(storedBatch, 0)
                || (RetryEvidence.getDigests(storedBatch).hasRemaining()
                        && BatchHeader.getOffsetCount(storedBatch, 0) <= RecordDigests.MAX_RECORD_COUNT);
    }

    /** Returns whether the records of {@code stored} can matter, given that no timestamp exceeds {@code maxTimestampMs}. */
    public boolean needsRecords(ProducerBatch stored, long maxTimestampMs) {
        return maxTimestampMs >= minTimestampMs || stored.countSharedSequences(received) > 0;
    }

    /** Adds a batch whose records no longer exist, and whose timestamps were at most {@code maxTimestampMs}. */
    public void addDeletedRecords(ProducerBatch stored, @Nullable BatchDigest digest, long maxTimestampMs)
            throws RecordFormatException {
        if (lowerEpochBatchCount > 0) {
            ambiguous |=
                    !previousSuperseded && stored.baseOffset() >= answeredOffset && maxTimestampMs >= minTimestampMs;
            return;
        }
        if (timestampEvidence == TimestampEvidence.DECLARED && maxTimestampMs < minTimestampMs) {
            sequenceReused = true;
            return;
        }
        int firstIndex = received.getIndex(stored.firstSequence());
        if (digest == null || firstIndex < 0) {
            ambiguous |= !previousSuperseded;
            return;
        }
        BatchDigest receivedDigest;
        try (RecordCursor cursor = new RecordCursor(batch)) {
            cursor.skipRecords(firstIndex);
            receivedDigest = BatchDigest.computeFrom(cursor, stored);
            decodedBytes += cursor.getPosition();
        }
        boolean equal =
                firstIndex + stored.recordCount() <= received.recordCount() && receivedDigest.hasSameHashes(digest);
        if (digest.corrected() && !equal) {
            ambiguous |= !previousSuperseded;
        } else if (receivedDigest.firstContentHash() != digest.firstContentHash()) {
            sequenceReused = true;
        } else if (equal) {
            BitSet matches = new BitSet();
            matches.set(firstIndex, firstIndex + stored.recordCount());
            mayKeepTimestamps |= maxTimestampMs >= minTimestampMs;
            addEqualRecords(matches, stored.baseOffset() - firstIndex);
        } else {
            ambiguous = true;
        }
    }

    /** Notes that the client has had the answers to its deleted batches below {@code offset}. */
    public void markDeletedBatchesAnswered(long offset) {
        answeredOffset = offset;
    }

    /** Notes that the producer can have had older batches, whose timestamps were at most {@code maxTimestampMs}. */
    public void addUnlistedBatches(long maxTimestampMs) {
        ambiguous |= !originalPassed
                && (lowerEpochBatchCount == 0 || answeredOffset < 0)
                && (mayHaveNewTimestamps() || maxTimestampMs >= minTimestampMs);
        // An unlisted predecessor is no gap before a deleted, answered batch that only the cache still holds.
        previousMayBeSuccessor &= previous == null || previous.getEndOffset() > answeredOffset;
    }

    /** Notes that the original can be below {@code endOffset} without being listed. */
    public void addLostBatches(long endOffset) {
        ambiguous |= latest.baseOffset() < endOffset;
    }

    /** Returns the batch to pass to {@link #addSuccessor}, if the received one may restart the sequences of its epoch. */
    public @Nullable ProducerBatch findSuccessor() {
        return isSkipped() && received.firstSequence() == 0 && received.epoch() > 0 && !isTransactional()
                ? oldestInEpoch
                : null;
    }

    /** After a failure, sarama begins an epoch with its old sequences, and then restarts at 0 with newer records. */
    public void addSuccessor(ByteBuffer storedBatch) {
        restarted = !FillerBatches.isFiller(storedBatch, 0)
                && BatchHeader.getMaxTimestampMs(batch, 0) > BatchHeader.getBaseTimestampMs(storedBatch, 0);
    }

    public BatchMatch computeMatch() throws RecordFormatException {
        if (timestampEvidence == TimestampEvidence.PRESUMED && !equalRecords.isEmpty() && !mayKeepTimestamps) {
            return new BatchMatch.Conflict(true);
        }
        if (isStored()) {
            // A response has one base offset, to which librdkafka adds each record's index even if it is -1.
            // The clients that set new timestamps do not.
            return baseOffset < 0 && mayKeepTimestamps
                    ? new BatchMatch.Conflict(false)
                    : new BatchMatch.Stored(baseOffset, endOffset);
        }
        if (isStale()) {
            return new BatchMatch.LowerEpoch();
        }
        if (isOverLimit()) {
            return new BatchMatch.Conflict(sequenceReused);
        }
        int prefixCount = equalRecords.nextClearBit(0);
        if (prefixCount > 0
                && (baseOffset >= 0 || !mayKeepTimestamps)
                && prefixCount == equalRecords.length()
                && prefixCount == received.getIndex(latest.getLastSequence()) + 1) {
            return new BatchMatch.StoredPrefix(
                    baseOffset, endOffset, mayKeepTimestamps, BatchSuffix.copyRecordsFrom(batch, prefixCount));
        }
        checkSkippedSequences(null);
        // A batch from a skipped range would follow its successors.
        if (!equalRecords.isEmpty() || ambiguous || (isSkipped() && !restarted)) {
            return new BatchMatch.Conflict(sequenceReused);
        }
        // Only sarama rebuilds a batch under a new epoch. A reuse of sequences shows that client. Any client but Java
        // and
        // librdkafka can be it, and is refused only in the next epoch, so that constant records do not fail for good.
        boolean mayBeRebuilt = storedSequencesReused
                || (!orderedRetries
                        && otherEpochOffset == latest.baseOffset()
                        && received.epoch() == latest.epoch() + 1);
        long rebuiltOffset = Math.max(otherTimestampOffset, mayBeRebuilt ? otherEpochOffset : -1);
        return rebuiltOffset >= 0
                ? new BatchMatch.OtherTimestamp(rebuiltOffset)
                : new BatchMatch.Absent(sequenceReused);
    }

    /**
     * A client that retries out of order can renumber a batch that the log has skipped, which would then follow its successors.
     * The usual cause of a gap is a recreated topic or a forced election, so the failures end even if timestamps are constant.
     */
    private void checkSkippedSequences(@Nullable ProducerBatch predecessor) {
        if (previous == null
                || !previousMayBeSuccessor
                || originalPassed
                || ((received.epoch() - previous.epoch()) & Short.MAX_VALUE) > MAX_REORDERING_EPOCH_COUNT) {
            return;
        }
        ambiguous |= (predecessor != null && predecessor.epoch() == previous.epoch())
                ? predecessor.getIndex(previous.firstSequence()) > predecessor.recordCount()
                : previous.firstSequence() != 0;
    }

    private void compareInSameEpoch(ProducerBatch stored, ByteBuffer storedBatch) throws RecordFormatException {
        int indexShift = stored.getIndex(received.firstSequence());
        RecordComparison comparison = compareRecords(storedBatch, indexShift);
        BitSet possibleRetries =
                timestampEvidence == TimestampEvidence.DECLARED ? comparison.identical() : comparison.sameContent();
        BitSet matches = mayHaveNewTimestamps() ? possibleRetries : comparison.identical();
        sequenceReused |= possibleRetries.cardinality() < stored.countSharedSequences(received);
        if (!matches.equals(possibleRetries)) {
            otherTimestampOffset = Math.max(otherTimestampOffset, stored.baseOffset());
        }
        mayKeepTimestamps |= !comparison.identical().isEmpty();
        addEqualRecords(matches, stored.baseOffset() + indexShift);
    }

    private void addEqualRecords(BitSet matches, long impliedBaseOffset) {
        matches.andNot(equalRecords);
        if (!matches.isEmpty()) {
            baseOffset = equalRecords.isEmpty() || baseOffset == impliedBaseOffset ? impliedBaseOffset : -1;
            endOffset = Math.max(endOffset, impliedBaseOffset + matches.length());
            equalRecords.or(matches);
        }
    }

    private void compareWithLowerEpoch(ProducerBatch stored, ByteBuffer storedBatch) throws RecordFormatException {
        boolean comparable = isEachRecordComparable(storedBatch);
        // A renumbered record keeps its timestamp, but not its batch or its index: librdkafka expires single records.
        if (BatchHeader.getOriginalMaxTimestampMs(storedBatch, 0) >= minTimestampMs) {
            boolean mayFollowRemovedBatch = stored.baseOffset() < compactionPoint && !retryWindow.includesPredecessor();
            previousMayBeSuccessor = !mayFollowRemovedBatch
                    || gapEvidence == GapEvidence.NONE
                    || RetryEvidence.followsSequenceGap(storedBatch);
            // Only timestamps can exclude an original of a leader epoch of which compaction keeps nothing.
            ambiguous |= mayFollowRemovedBatch && retryWindow.isOldestLeaderEpochReached() && !originalPassed;
            ambiguous |= comparable
                    ? received.recordCount() > RecordFingerprint.MAX_RECORD_COUNT || sharesRecord(storedBatch)
                    : RetryEvidence.isRetriable(storedBatch, 0) && !previousSuperseded;
        }
        if (comparable
                && stored.countSharedSequences(received) > 0
                && !compareRecords(storedBatch, stored.getIndex(received.firstSequence()))
                        .sameContent()
                        .isEmpty()) {
            ambiguous |= received.firstSequence() != 0;
            otherEpochOffset = Math.max(otherEpochOffset, stored.baseOffset());
        }
    }

    private boolean sharesRecord(ByteBuffer storedBatch) throws RecordFormatException {
        try (RecordCursor receivedCursor = new RecordCursor(batch);
                RecordCursor storedCursor = new RecordCursor(storedBatch)) {
            RecordDigests digests = RecordDigests.findIn(storedBatch);
            boolean shared = digests == null
                    ? RecordFingerprint.sharesRecord(receivedCursor, received.recordCount(), storedCursor)
                    : RecordFingerprint.sharesRecord(receivedCursor, received.recordCount(), digests);
            decodedBytes += receivedCursor.getPosition() + storedCursor.getPosition();
            return shared;
        }
    }

    private RecordComparison compareRecords(ByteBuffer storedBatch, int indexShift) throws RecordFormatException {
        RecordComparison comparison = RecordComparison.compareRecords(batch, storedBatch, indexShift);
        decodedBytes += comparison.decodedBytes();
        return comparison;
    }

    /** KafkaJS sets new timestamps for each retry. Only a transactional ID takes it above epoch 0. */
    private boolean mayHaveNewTimestamps() {
        return received.epoch() == 0 || isTransactional();
    }

    private boolean isTransactional() {
        return TransactionBatches.isTransactional(batch, 0);
    }

    private boolean isStale() {
        return hasLaterEpoch(latest);
    }

    private boolean hasLaterEpoch(ProducerBatch stored) {
        return stored.epoch() > received.epoch()
                && stored.epoch() - received.epoch() <= ProducerEntry.MAX_EPOCH_DISTANCE;
    }

    private boolean isSkipped() {
        return !overlapping && received.epoch() == latest.epoch() && received.compareStart(latest) < 0;
    }

    private boolean isStored() {
        return equalRecords.nextClearBit(0) == received.recordCount();
    }

    private boolean isOverLimit() {
        return readCount >= MAX_READ_COUNT || decodedBytes >= MAX_DECODED_BYTES;
    }
}
