package io.epochlog.storage.api;

import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.Search;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.FillerBatches;
import io.epochlog.storage.record.GapBatches;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One batch that passes its own CRC, with the leader's stamp or an upper bound of it. */
public record BatchCopy(ByteBuffer bytes, long appendTimeMs, Evidence evidence) {
    /** What shows that a batch belongs to this log and offset. Its own CRC covers neither. */
    public enum Evidence {
        /** The checksum of its chunk, which is bound to the log, the file and the position. */
        VERIFIED,
        /** Its offsets fit its neighbors in a damaged chunk, and the damage was located elsewhere in that chunk. */
        SALVAGED,
        /** Its offsets fit, but nothing explains the chunk's wrong checksum. It could be from another log's file. */
        UNEXPLAINED,
        /** It passes the checksums only after the flip of one of its bits. */
        CORRECTED
    }

    /** Returns views of {@code batches}, which {@code appendTimes} cover. */
    public static List<BatchCopy> splitVerifiedBatches(ByteBuffer batches, List<AppendTime> appendTimes) {
        List<BatchCopy> copies = new ArrayList<>();
        for (int position = 0;
                position < batches.limit();
                position += copies.getLast().bytes().limit()) {
            copies.add(createCopy(
                    batches.slice(position, BatchHeader.getBatchSize(batches, position)),
                    appendTimes,
                    Evidence.VERIFIED));
        }
        return copies;
    }

    public static BatchCopy createCopy(ByteBuffer batch, List<AppendTime> appendTimes, Evidence evidence) {
        long baseOffset = BatchHeader.getBaseOffset(batch, 0);
        int runIndex = Search.countPrefix(
                appendTimes.size() - 1, index -> appendTimes.get(index).endOffset() <= baseOffset);
        return new BatchCopy(batch, appendTimes.get(runIndex).timeMs(), evidence);
    }

    public long getBaseOffset() {
        return BatchHeader.getBaseOffset(bytes, 0);
    }

    public long getEndOffset() {
        return BatchHeader.getEndOffset(bytes, 0);
    }

    /** Returns whether, by the headers, compaction can have turned {@code other}, which overlaps this batch, into it. */
    public boolean mayBeCompactionOf(BatchCopy other) {
        boolean rewritten = RetryEvidence.isRetriable(bytes, 0) != RetryEvidence.isRetriable(other.bytes, 0)
                || (BatchHeader.lacksRecords(bytes, 0) && !GapBatches.isGapBatch(bytes, 0))
                || (TransactionBatches.isTransactional(other.bytes, 0)
                        && !TransactionBatches.isTransactional(bytes, 0));
        return FillerBatches.isFiller(bytes, 0)
                || (rewritten
                        && BatchHeader.getProducerId(bytes, 0) == BatchHeader.getProducerId(other.bytes, 0)
                        && ProducerBatch.readFrom(bytes).equals(ProducerBatch.readFrom(other.bytes)));
    }

    /** Returns whether this is one well-formed batch of the requested epoch that ends within the requested range. */
    public boolean matchesRequest(RangeRequest request) {
        return BatchHeader.isIntactBatch(bytes, 0)
                && BatchHeader.getBatchSize(bytes, 0) == bytes.limit()
                && BatchHeader.getLeaderEpoch(bytes, 0) == request.epoch()
                && getEndOffset() > request.range().startOffset()
                && getEndOffset() <= request.range().endOffset();
    }
}
