package io.epochlog.storage.log;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.storage.segment.BatchReference;
import io.epochlog.storage.segment.IndexPage;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * One search by timestamp among a log's committed records. The constructor runs on the state thread and copies the
 * cached batches that can hold the answer; {@link #findRecord} runs on a reader thread.
 */
public final class TimestampSearch {
    /**
     * Bound the work for records with invalid timestamps, which no index excludes. At a bound, the answer is the last such
     * record: no valid one before it has the requested time.
     */
    private static final long MAX_SKIPPED_BYTES = 256 << 20;

    private static final long MAX_COPIED_BYTES = 4 << 20;

    private final PartitionId partitionId;
    private final StoredLog storedLog;
    private final long startOffset;
    private final long endOffset;
    private final long compactionPoint;
    private final long timestampMs;
    private final long maxValidTimestampMs;
    private final List<ByteBuffer> cachedCandidates = new ArrayList<>();
    private long maxTimestampMs = Long.MIN_VALUE;
    private boolean candidatesOmitted;
    private long skippedBytes;
    private TimestampLookup lastSkipped = new TimestampLookup.NotFound();

    public TimestampSearch(LogState log, CacheView view, long timestampMs, long maxValidTimestampMs, long minOffset) {
        this.maxValidTimestampMs =
                timestampMs >= 0 && timestampMs <= maxValidTimestampMs ? maxValidTimestampMs : Long.MAX_VALUE;
        this.timestampMs = timestampMs;
        partitionId = log.getPartitionId();
        storedLog = log.getStoredLog();
        startOffset = Math.max(log.getLogStartOffset(), minOffset);
        endOffset = log.getHighWatermark();
        compactionPoint = log.getCompaction().point();
        CachedBatches batches = log.getCachedBatches();
        int endIndex = batches.findIndex(endOffset);
        int index = batches.findIndex(Math.max(startOffset, storedLog.getEndOffset()));
        if (index < endIndex && batches.getBaseOffset(index) < startOffset) {
            addCandidate(batches, view, index++);
        }
        if (timestampMs == TimestampLookup.MAX_TIMESTAMP) {
            IntStream.range(index, endIndex)
                    .reduce((best, next) ->
                            readMaxTimestampMs(batches, view, next) > readMaxTimestampMs(batches, view, best)
                                    ? next
                                    : best)
                    .ifPresent(best -> addCandidate(batches, view, best));
        } else {
            addFirstCandidates(batches, view, index, endIndex);
        }
    }

    /** Copies the batches that reach the requested time, up to the first whose timestamps are all valid. */
    private void addFirstCandidates(CachedBatches batches, CacheView view, int firstIndex, int endIndex) {
        long copiedBytes = 0;
        for (int index = firstIndex; index < endIndex; index++) {
            if (readMaxTimestampMs(batches, view, index) < timestampMs) {
                continue;
            }
            if (copiedBytes >= MAX_COPIED_BYTES) {
                candidatesOmitted = true;
                return;
            }
            addCandidate(batches, view, index);
            copiedBytes += batches.getSizeBytes(index);
            if (readMaxTimestampMs(batches, view, index) <= maxValidTimestampMs) {
                return;
            }
        }
    }

    /** Excludes the records that compaction has removed, unlike {@link CachedBatches#getMaxTimestampMs}. */
    private long readMaxTimestampMs(CachedBatches batches, CacheView view, int index) {
        return batches.getBaseOffset(index) < compactionPoint
                ? BatchHeader.getMaxTimestampMs(view.copyBytes(batches.getAddress(index), BatchHeader.SIZE_BYTES), 0)
                : batches.getMaxTimestampMs(index);
    }

    private void addCandidate(CachedBatches batches, CacheView view, int index) {
        cachedCandidates.add(view.copyBytes(batches.getAddress(index), batches.getSizeBytes(index)));
    }

    public TimestampLookup findRecord(SegmentReader reader) throws DamagedDataException, RecordFormatException {
        long minTimestampMs = timestampMs == TimestampLookup.MAX_TIMESTAMP ? findMaxTimestamp(reader) : timestampMs;
        for (Segment segment : storedLog.listSegmentsFrom(startOffset)) {
            if (segment.maxTimestampMs() < minTimestampMs) {
                continue;
            }
            for (IndexPage page : listPages(reader, segment, minTimestampMs)) {
                for (SegmentIndex.Entry chunk : listChunks(reader, segment, page)) {
                    if (chunk.maxTimestampMs() >= minTimestampMs
                            && searchChunk(reader, segment, chunk, minTimestampMs)
                                    instanceof TimestampLookup.Found found) {
                        return found;
                    }
                }
            }
        }
        for (ByteBuffer batch : cachedCandidates) {
            if (findFirstRecord(batch, minTimestampMs) instanceof TimestampLookup.Found found) {
                return found;
            }
        }
        return candidatesOmitted ? lastSkipped : new TimestampLookup.NotFound();
    }

    /** Searches backwards, so that with ascending timestamps the first chunk rules out all others. */
    private long findMaxTimestamp(SegmentReader reader) throws DamagedDataException, RecordFormatException {
        for (ByteBuffer batch : cachedCandidates) {
            raiseMaxTimestamp(batch);
        }
        for (Segment segment : storedLog.listSegmentsFrom(startOffset).reversed()) {
            if (segment.maxTimestampMs() <= maxTimestampMs) {
                continue;
            }
            for (IndexPage page : listPages(reader, segment, maxTimestampMs).reversed()) {
                if (page.end().maxTimestampMs() <= maxTimestampMs) {
                    break;
                }
                for (SegmentIndex.Entry chunk :
                        listChunks(reader, segment, page).reversed()) {
                    if (chunk.maxTimestampMs() > maxTimestampMs) {
                        raiseMaxTimestamp(reader, segment, chunk);
                    }
                }
            }
        }
        return maxTimestampMs;
    }

    private void raiseMaxTimestamp(SegmentReader reader, Segment segment, SegmentIndex.Entry chunk)
            throws DamagedDataException, RecordFormatException {
        if (!chunk.referenced()) {
            raiseMaxTimestamp(readChunk(reader, segment, chunk));
            return;
        }
        for (BatchReference reference : listReferences(reader, segment, chunk).reversed()) {
            if (BatchHeader.getMaxTimestampMs(reference.header(), 0) > maxTimestampMs) {
                raiseMaxTimestamp(reader.readReferencedBatch(segment, reference));
            }
        }
    }

    private void raiseMaxTimestamp(ByteBuffer batches) throws RecordFormatException {
        scanRecords(batches, maxTimestampMs, (record, _) -> {
            maxTimestampMs = Math.max(maxTimestampMs, record.timestampMs());
            return false;
        });
    }

    private List<IndexPage> listPages(SegmentReader reader, Segment segment, long minTimestampMs)
            throws DamagedDataException {
        return reader.getIndexReader().listPages(partitionId, segment, startOffset, endOffset).stream()
                .filter(page -> page.end().maxTimestampMs() >= minTimestampMs)
                .toList();
    }

    private List<SegmentIndex.Entry> listChunks(SegmentReader reader, Segment segment, IndexPage page)
            throws DamagedDataException {
        return reader.getIndexReader().listChunks(partitionId, segment, page, startOffset, endOffset);
    }

    /** Each batch in an extent takes a read of its own, so the copies of the headers select them. */
    private TimestampLookup searchChunk(
            SegmentReader reader, Segment segment, SegmentIndex.Entry chunk, long minTimestampMs)
            throws DamagedDataException, RecordFormatException {
        if (!chunk.referenced()) {
            return findFirstRecord(readChunk(reader, segment, chunk), minTimestampMs);
        }
        for (BatchReference reference : listReferences(reader, segment, chunk)) {
            if (BatchHeader.getMaxTimestampMs(reference.header(), 0) >= minTimestampMs
                    && findFirstRecord(reader.readReferencedBatch(segment, reference), minTimestampMs)
                            instanceof TimestampLookup.Found found) {
                return found;
            }
        }
        return new TimestampLookup.NotFound();
    }

    /** Returns the chunk's references to committed batches in the segment's range. */
    private List<BatchReference> listReferences(SegmentReader reader, Segment segment, SegmentIndex.Entry chunk)
            throws DamagedDataException {
        return reader.readChunk(partitionId, segment, chunk).listReferences().stream()
                .filter(reference -> {
                    long offset = BatchHeader.getBaseOffset(reference.header(), 0);
                    return offset >= segment.baseOffset() && offset < Math.min(endOffset, segment.endOffset());
                })
                .toList();
    }

    /** Not for a reference chunk, whose read ends silently before a damaged batch. A slice can begin inside the chunk. */
    private ByteBuffer readChunk(SegmentReader reader, Segment segment, SegmentIndex.Entry chunk)
            throws DamagedDataException {
        long offset = Math.max(chunk.baseOffset(), segment.baseOffset());
        return reader.readBatches(
                partitionId, storedLog, offset, Math.min(endOffset, chunk.endOffset()), Integer.MAX_VALUE);
    }

    private TimestampLookup findFirstRecord(ByteBuffer batches, long minTimestampMs) throws RecordFormatException {
        TimestampLookup result = scanRecords(batches, minTimestampMs, (record, cursor) -> {
            lastSkipped = record;
            skippedBytes += cursor.getContentBytes();
            return record.timestampMs() <= maxValidTimestampMs || skippedBytes > MAX_SKIPPED_BYTES;
        });
        skippedBytes += batches.remaining();
        return result;
    }

    private TimestampLookup scanRecords(
            ByteBuffer batches, long minTimestampMs, BiPredicate<TimestampLookup.Found, RecordCursor> condition)
            throws RecordFormatException {
        for (int position = batches.position(); position < batches.limit(); ) {
            ByteBuffer batch = batches.slice(position, BatchHeader.getBatchSize(batches, position));
            position += batch.limit();
            if (BatchHeader.getMaxTimestampMs(batch, 0) < minTimestampMs) {
                continue;
            }
            try (RecordCursor cursor = new RecordCursor(batch)) {
                while (cursor.hasRemaining()) {
                    cursor.beginRecord();
                    TimestampLookup.Found record = new TimestampLookup.Found(
                            BatchHeader.getBaseOffset(batch, 0) + cursor.getOffsetDelta(),
                            cursor.getTimestampMs(),
                            BatchHeader.getLeaderEpoch(batch, 0));
                    if (record.offset() >= startOffset
                            && record.timestampMs() >= minTimestampMs
                            && condition.test(record, cursor)) {
                        return record;
                    }
                    cursor.skipContent();
                }
            }
        }
        return new TimestampLookup.NotFound();
    }
}
