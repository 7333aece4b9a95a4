package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/**
 * One search by timestamp among a log's committed records. The constructor runs on the state thread and copies the at
 * most two cached batches that can hold the answer; {@link #findRecord} runs on a reader thread.
 */
final class TimestampSearch {
    private final PartitionId partitionId;
    private final StoredLog storedLog;
    private final long startOffset;
    private final long endOffset;
    private final long timestampMs;
    private final List<ByteBuffer> cachedCandidates = new ArrayList<>();
    private long maxTimestampMs = Long.MIN_VALUE;

    TimestampSearch(LogState log, CacheView view, long timestampMs) {
        this.timestampMs = timestampMs;
        partitionId = log.getPartitionId();
        storedLog = log.getStoredLog();
        startOffset = log.getLogStartOffset();
        endOffset = log.getHighWatermark();
        CachedBatches batches = log.getCachedBatches();
        int endIndex = batches.findIndex(endOffset);
        int index = batches.findIndex(Math.max(startOffset, storedLog.getEndOffset()));
        if (index < endIndex && batches.getBaseOffset(index) < startOffset) {
            cachedCandidates.add(view.copyBytes(batches.getAddress(index), batches.getSizeBytes(index)));
            index++;
        }
        int bestIndex = -1;
        for (; index < endIndex; index++) {
            if (timestampMs == TimestampLookup.MAX_TIMESTAMP
                    ? bestIndex < 0 || batches.getMaxTimestampMs(index) > batches.getMaxTimestampMs(bestIndex)
                    : bestIndex < 0 && batches.getMaxTimestampMs(index) >= timestampMs) {
                bestIndex = index;
            }
        }
        if (bestIndex >= 0) {
            cachedCandidates.add(view.copyBytes(batches.getAddress(bestIndex), batches.getSizeBytes(bestIndex)));
        }
    }

    TimestampLookup findRecord(SegmentReader reader) throws DamagedDataException {
        long minTimestampMs = timestampMs == TimestampLookup.MAX_TIMESTAMP ? findMaxTimestamp(reader) : timestampMs;
        for (Segment segment : storedLog.listSegmentsFrom(startOffset)) {
            if (segment.maxTimestampMs() < minTimestampMs) {
                continue;
            }
            for (SegmentIndex.Entry chunk : listChunks(reader, segment)) {
                if (chunk.maxTimestampMs() >= minTimestampMs
                        && findFirstRecord(readChunk(reader, chunk), minTimestampMs, _ -> true)
                                instanceof TimestampLookup.Found found) {
                    return found;
                }
            }
        }
        for (ByteBuffer batch : cachedCandidates) {
            if (findFirstRecord(batch, minTimestampMs, _ -> true) instanceof TimestampLookup.Found found) {
                return found;
            }
        }
        return new TimestampLookup.NotFound();
    }

    /** Searches backwards, so that with ascending timestamps the first chunk rules out all others. */
    private long findMaxTimestamp(SegmentReader reader) throws DamagedDataException {
        cachedCandidates.forEach(this::raiseMaxTimestamp);
        for (Segment segment : storedLog.listSegmentsFrom(startOffset).reversed()) {
            if (segment.maxTimestampMs() <= maxTimestampMs) {
                continue;
            }
            for (SegmentIndex.Entry chunk : listChunks(reader, segment).reversed()) {
                if (chunk.maxTimestampMs() > maxTimestampMs) {
                    raiseMaxTimestamp(readChunk(reader, chunk));
                }
            }
        }
        return maxTimestampMs;
    }

    private void raiseMaxTimestamp(ByteBuffer batches) {
        findFirstRecord(batches, maxTimestampMs, record -> {
            maxTimestampMs = Math.max(maxTimestampMs, record.timestamp());
            return false;
        });
    }

    private List<SegmentIndex.Entry> listChunks(SegmentReader reader, Segment segment) throws DamagedDataException {
        long limitOffset = Math.min(endOffset, segment.endOffset());
        return reader.findChunks(partitionId, segment, segment.endOffset() - 1).stream()
                .filter(chunk -> chunk.endOffset() > startOffset && chunk.baseOffset() < limitOffset)
                .toList();
    }

    private ByteBuffer readChunk(SegmentReader reader, SegmentIndex.Entry chunk) throws DamagedDataException {
        return reader.readBatches(
                partitionId, storedLog, chunk.baseOffset(), Math.min(endOffset, chunk.endOffset()), Integer.MAX_VALUE);
    }

    private TimestampLookup findFirstRecord(ByteBuffer batches, long minTimestampMs, Predicate<Record> condition) {
        for (RecordBatch batch :
                MemoryRecords.readableRecords(batches.duplicate()).batches()) {
            if (batch.maxTimestamp() < minTimestampMs) {
                continue;
            }
            try (CloseableIterator<Record> records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
                while (records.hasNext()) {
                    Record record = records.next();
                    if (record.offset() >= startOffset
                            && record.timestamp() >= minTimestampMs
                            && condition.test(record)) {
                        return new TimestampLookup.Found(
                                record.offset(), record.timestamp(), batch.partitionLeaderEpoch());
                    }
                }
            }
        }
        return new TimestampLookup.NotFound();
    }
}
