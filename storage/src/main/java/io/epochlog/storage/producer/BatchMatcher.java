package io.epochlog.storage.producer;

import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.BatchMatch;
import io.epochlog.storage.FillerBatches;
import io.epochlog.storage.ProducerBatch;
import io.epochlog.storage.RecordCursor;
import io.epochlog.storage.RecordFormatException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link BatchMatch} of a received batch from its producer's batches, which it is given newest first. It
 * decodes records, so it runs on a reader thread; one thread uses it at a time.
 */
final class BatchMatcher {
    /** A batch that takes more work than this to compare is a conflict. A retry takes one read. */
    static final int MAX_READ_COUNT = 1_024;

    private static final long MAX_DECODED_BYTES = 1L << 30;

    /** A client renumbers only unacknowledged batches, which are among its last ones. */
    private static final int MAX_LOWER_EPOCH_BATCH_COUNT = 64;

    /** How many of those are compared regardless of their timestamps, which an application can set in any order. */
    private static final int MIN_LOWER_EPOCH_BATCH_COUNT = 16;

    /** Each new epoch drops a failed batch. Unlike a leader's count of failures, this bound survives elections. */
    private static final int MAX_RENUMBERING_EPOCH_COUNT = 16;

    private final ByteBuffer batch;
    private final ProducerBatch received;
    private final ProducerBatch latest;
    private final BitSet equalRecords = new BitSet();
    private @Nullable ProducerBatch previous;
    private @Nullable ProducerBatch oldestInEpoch;
    private @Nullable RecordFingerprint firstRecord;
    private long baseOffset = -1;
    private long endOffset = -1;
    private long renumberedOffset = -1;
    private long otherTimestampOffset = -1;
    private long otherEpochOffset = -1;
    private int readCount;
    private long decodedBytes;
    private int lowerEpochBatchCount;

    /** Whether a stored batch of the same epoch has some of the sequences. */
    private boolean overlapping;

    /** Whether such a batch has other content under one of them. */
    private boolean sequenceReused;

    private boolean possiblyRenumbered;
    private boolean ambiguous;
    private boolean restarted;
    private boolean storedSequencesReused;
    private boolean olderBatchesDeleted;

    /** Whether the search has passed the position that an original would normally have. */
    private boolean originalPassed;

    /** {@code latest} is the producer's last batch in the log. */
    BatchMatcher(ByteBuffer batch, ProducerBatch latest) {
        this.batch = batch;
        this.latest = latest;
        received = ProducerBatch.readFrom(batch);
    }

    /** Returns whether no older batch can change the result. */
    boolean isDecided() {
        return isStored() || isOverLimit() || lowerEpochBatchCount >= MAX_LOWER_EPOCH_BATCH_COUNT;
    }

    /** Returns whether older batches are worth reading the segment index for. */
    boolean needsOlderBatches() {
        return !isDecided() && !originalPassed;
    }

    /** Adds the next older batch. If the result is true, {@link #addRecords} or {@link #addDeletedRecords} follows. */
    boolean addHeader(ProducerBatch stored) {
        storedSequencesReused |= previous != null
                && previous.epoch() == stored.epoch()
                && stored.getIndex(previous.firstSequence()) < stored.recordCount();
        checkSkippedSequences(stored);
        previous = stored;
        boolean sharesSequences = stored.countSharedSequences(received) > 0;
        if (stored.epoch() < received.epoch()) {
            lowerEpochBatchCount++;
            return sharesSequences
                    || !originalPassed
                    || (stored.recordCount() == received.recordCount()
                            && lowerEpochBatchCount <= MIN_LOWER_EPOCH_BATCH_COUNT);
        }
        if (stored.epoch() > received.epoch()) {
            return false;
        }
        originalPassed |= stored.compareStart(received) <= 0;
        oldestInEpoch = stored;
        overlapping |= sharesSequences;
        return sharesSequences;
    }

    /** If compaction has removed records of {@code stored}, they count as deleted. */
    void addRecords(ProducerBatch stored, ByteBuffer storedBatch) throws RecordFormatException {
        readCount++;
        if (BatchHeader.lacksRecords(storedBatch, 0)) {
            addDeletedRecords(
                    stored,
                    FillerBatches.isFiller(storedBatch, 0)
                            ? Long.MAX_VALUE
                            : BatchHeader.getOriginalMaxTimestampMs(storedBatch, 0));
        } else if (stored.epoch() == received.epoch()) {
            compareInSameEpoch(stored, storedBatch);
        } else {
            compareWithLowerEpoch(stored, storedBatch);
        }
    }

    /** Adds a batch below the log start, whose timestamps were at most {@code maxTimestampMs}. */
    void addDeletedRecords(ProducerBatch stored, long maxTimestampMs) {
        if (stored.epoch() < received.epoch()) {
            originalPassed |= !BatchHeader.hasLogAppendTime(batch, 0)
                    && maxTimestampMs < BatchHeader.getBaseTimestampMs(batch, 0);
            possiblyRenumbered |= !originalPassed && stored.recordCount() == received.recordCount();
        } else if (stored.firstSequence() == received.firstSequence()
                && stored.recordCount() == received.recordCount()
                && !sequenceReused
                && !ambiguous) {
            equalRecords.set(0, received.recordCount());
            baseOffset = stored.baseOffset();
            endOffset = stored.getEndOffset();
        } else {
            ambiguous = true;
        }
    }

    /** Notes that retention has deleted batches of {@code epoch}, which held every sequence below the listed ones. */
    void markEpochStartDeleted(short epoch) {
        olderBatchesDeleted = epoch == received.epoch();
    }

    /** Returns the batch to pass to {@link #addSuccessor}, if the received one may restart the sequences of its epoch. */
    @Nullable
    ProducerBatch findSuccessor() {
        return isSkipped() && received.firstSequence() == 0 && received.epoch() > 0 ? oldestInEpoch : null;
    }

    /** After a failure, sarama begins an epoch with its old sequences, and then restarts at 0 with newer records. */
    void addSuccessor(ByteBuffer storedBatch) {
        restarted = !FillerBatches.isFiller(storedBatch, 0)
                && BatchHeader.getMaxTimestampMs(batch, 0) > BatchHeader.getBaseTimestampMs(storedBatch, 0);
    }

    BatchMatch computeMatch() throws RecordFormatException {
        if (isStored()) {
            return new BatchMatch.Stored(baseOffset, endOffset);
        }
        if (received.epoch() < latest.epoch()) {
            return new BatchMatch.LowerEpoch();
        }
        if (isOverLimit()) {
            return new BatchMatch.Conflict(sequenceReused);
        }
        int prefixCount = equalRecords.nextClearBit(0);
        if (prefixCount > 0
                && prefixCount == equalRecords.length()
                && prefixCount == received.getIndex(latest.getLastSequence()) + 1) {
            return new BatchMatch.StoredPrefix(baseOffset, endOffset, BatchSuffix.copyRecordsFrom(batch, prefixCount));
        }
        if (olderBatchesDeleted && !originalPassed && !overlapping) {
            return new BatchMatch.Deleted();
        }
        // A batch from a skipped range would follow its successors.
        if (!equalRecords.isEmpty() || ambiguous || (isSkipped() && !restarted)) {
            return new BatchMatch.Conflict(sequenceReused);
        }
        if (renumberedOffset >= 0) {
            return new BatchMatch.Renumbered(renumberedOffset);
        }
        checkSkippedSequences(null);
        if (possiblyRenumbered && received.epoch() - latest.epoch() <= MAX_RENUMBERING_EPOCH_COUNT) {
            return new BatchMatch.PossiblyRenumbered(latest.baseOffset());
        }
        // Only sarama rebuilds a batch under a new epoch, and it also reuses sequences.
        long rebuiltOffset = Math.max(otherTimestampOffset, storedSequencesReused ? otherEpochOffset : -1);
        return rebuiltOffset >= 0
                ? new BatchMatch.OtherTimestamp(rebuiltOffset)
                : new BatchMatch.Absent(sequenceReused);
    }

    /**
     * Normally the stored batches are a prefix of the renumbered ones, so it suffices to compare the first. After skipped
     * sequences the first can be absent, and a stored one would follow it unread.
     */
    private void checkSkippedSequences(@Nullable ProducerBatch predecessor) {
        if (previous == null || previous.epoch() >= received.epoch() || originalPassed || isDecided()) {
            return;
        }
        possiblyRenumbered |= (predecessor != null && predecessor.epoch() == previous.epoch())
                ? predecessor.getIndex(previous.firstSequence()) > predecessor.recordCount()
                : previous.firstSequence() != 0;
    }

    private void compareInSameEpoch(ProducerBatch stored, ByteBuffer storedBatch) throws RecordFormatException {
        int indexShift = stored.getIndex(received.firstSequence());
        RecordComparison comparison = compareRecords(storedBatch, indexShift);
        BitSet matches = received.epoch() == 0 ? comparison.sameContent() : comparison.identical();
        sequenceReused |= comparison.sameContent().cardinality() < stored.countSharedSequences(received);
        if (!matches.equals(comparison.sameContent())) {
            otherTimestampOffset = Math.max(otherTimestampOffset, stored.baseOffset());
        }
        matches.andNot(equalRecords);
        if (!matches.isEmpty()) {
            long impliedBaseOffset = stored.baseOffset() + indexShift;
            baseOffset = equalRecords.isEmpty() || baseOffset == impliedBaseOffset ? impliedBaseOffset : -1;
            endOffset = Math.max(endOffset, impliedBaseOffset + matches.length());
            equalRecords.or(matches);
        }
    }

    private void compareWithLowerEpoch(ProducerBatch stored, ByteBuffer storedBatch) throws RecordFormatException {
        long storedTimestampMs = findMaxCreateTimeMs(storedBatch);
        // A renumbered batch keeps its timestamps, so its original follows the batches with lower ones.
        originalPassed |= storedTimestampMs < BatchHeader.getBaseTimestampMs(batch, 0);
        if (storedTimestampMs >= BatchHeader.getBaseTimestampMs(batch, 0)) {
            findRenumberedRecords(stored, storedBatch);
        }
        if (stored.countSharedSequences(received) > 0
                && !compareRecords(storedBatch, stored.getIndex(received.firstSequence()))
                        .sameContent()
                        .isEmpty()) {
            ambiguous |= received.firstSequence() != 0;
            otherEpochOffset = Math.max(otherEpochOffset, stored.baseOffset());
        }
    }

    /** librdkafka expires single records, so a renumbered batch can begin inside its original and extend past it. */
    private void findRenumberedRecords(ProducerBatch stored, ByteBuffer storedBatch) throws RecordFormatException {
        if (firstRecord == null) {
            firstRecord = RecordFingerprint.readFirstRecord(batch);
        }
        int storedIndex;
        try (RecordCursor cursor = new RecordCursor(storedBatch)) {
            storedIndex = firstRecord.findRecord(cursor) ? cursor.getOffsetDelta() : -1;
            decodedBytes += cursor.getPosition();
        }
        int sharedCount = Math.min(received.recordCount(), stored.recordCount() - storedIndex);
        if (storedIndex >= 0
                && compareRecords(storedBatch, storedIndex).identical().cardinality() == sharedCount) {
            renumberedOffset = stored.baseOffset() + storedIndex;
        }
    }

    private RecordComparison compareRecords(ByteBuffer storedBatch, int indexShift) throws RecordFormatException {
        RecordComparison comparison = RecordComparison.compareRecords(batch, storedBatch, indexShift);
        decodedBytes += comparison.decodedBytes();
        return comparison;
    }

    private long findMaxCreateTimeMs(ByteBuffer storedBatch) throws RecordFormatException {
        if (!BatchHeader.hasLogAppendTime(storedBatch, 0)) {
            return BatchHeader.getMaxTimestampMs(storedBatch, 0);
        }
        long maxTimeMs = Long.MIN_VALUE;
        try (RecordCursor cursor = new RecordCursor(storedBatch)) {
            while (cursor.hasRemaining()) {
                cursor.beginRecord();
                maxTimeMs = Math.max(maxTimeMs, cursor.getTimestampMs());
                cursor.skipContent();
            }
            decodedBytes += cursor.getPosition();
        }
        return maxTimeMs;
    }

    private boolean isSkipped() {
        return !overlapping && received.compareStart(latest) < 0;
    }

    private boolean isStored() {
        return equalRecords.nextClearBit(0) == received.recordCount();
    }

    private boolean isOverLimit() {
        return readCount >= MAX_READ_COUNT || decodedBytes >= MAX_DECODED_BYTES;
    }
}
