package io.epochlog.cli.quarantine;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RetryEvidence;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * A quarantined batch that its partition's log lacks, without its content.
 *
 * @param offsetCount exceeds {@code recordCount} if compaction has removed records
 * @param file the first file that holds it
 * @param divergenceOffset where the log that held it diverged; a producer's retry of the batch is not below this offset
 */
record RemovedBatch(
        LogPosition position,
        int recordCount,
        int offsetCount,
        QuarantineFile file,
        long divergenceOffset,
        long producerId,
        long restoreProducerId,
        List<RecordIdentity> identities,
        Outcome outcome) {
    /** How the batch's transaction ended. A batch outside a transaction is committed. */
    enum Outcome {
        COMMITTED,
        /** See {@link LaterMarkers}. */
        PROBABLY_COMMITTED,
        ABORTED,
        UNKNOWN
    }

    long getEndOffset() {
        return position.offset() + offsetCount;
    }

    /** Returns whether a restore appended this batch, and a further election removed it again. */
    boolean isRestoredCopy() {
        return producerId == restoreProducerId;
    }

    static LogPosition readPosition(ByteBuffer batch) {
        return new LogPosition(BatchHeader.getLeaderEpoch(batch, 0), BatchHeader.getBaseOffset(batch, 0));
    }

    static RecordBatch decodeBatch(ByteBuffer batch) {
        return MemoryRecords.readableRecords(RetryEvidence.toPlainBatches(batch))
                .batches()
                .iterator()
                .next();
    }

    RemovedBatch withDivergenceAndOutcome(long offset, Outcome newOutcome) {
        return new RemovedBatch(
                position,
                recordCount,
                offsetCount,
                file,
                offset,
                producerId,
                restoreProducerId,
                identities,
                newOutcome);
    }
}
