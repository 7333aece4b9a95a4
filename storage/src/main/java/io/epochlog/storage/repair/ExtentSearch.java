package io.epochlog.storage.repair;

import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.segment.BatchReference;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.ExtentSet;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.wal.WalFrames;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds batches whose references are lost, through the WAL's append entries in the extents. It searches for the partition's
 * ID, because frames span files and freed blocks break their checksums. Confined to a reader thread; blocks.
 */
final class ExtentSearch {
    private static final int READ_BYTES = 1 << 20;

    private final SegmentReader reader;
    private final StoredLog log;
    private final Segment segment;
    private final RangeRequest request;
    private final long startOffset;
    private final long endOffset;
    private final NavigableMap<Long, BatchCopy> batches = new TreeMap<>();
    private long foundBytes;

    /** The requested range lies in one segment of {@code log}, which has extents. */
    ExtentSearch(SegmentReader reader, StoredLog log, RangeRequest request) {
        this.reader = reader;
        this.log = log;
        this.request = request;
        startOffset = request.range().startOffset();
        endOffset = request.range().endOffset();
        segment = log.listSegmentsFrom(startOffset).getFirst();
    }

    /**
     * Returns ascending, disjoint batches from the extents between the intact references around the range.
     *
     * @throws DamagedDataException if two different batches claim one offset, as one inside a record's value could
     */
    List<BatchCopy> findBatches() throws DamagedDataException {
        ExtentSet extents = new ExtentSet();
        segment.addExtentsTo(extents);
        long firstId = segment.getFirstExtentId();
        long lastId = extents.getLastId();
        for (BatchReference reference : reader.listReferences(request.partitionId(), segment)) {
            long baseOffset = BatchHeader.getBaseOffset(reference.header(), 0);
            if (baseOffset <= startOffset) {
                firstId = reference.extentId();
            }
            if (BatchHeader.getEndOffset(reference.header(), 0) >= endOffset) {
                lastId = Math.min(lastId, reference.extentId());
            }
        }
        for (long extentId = extents.findNextId(firstId, new ExtentSet());
                extentId >= 0 && extentId <= lastId && foundBytes < LogRepair.MAX_FETCHED_BYTES;
                extentId = extents.findNextId(extentId + 1, new ExtentSet())) {
            searchExtent(extentId);
        }
        return List.copyOf(batches.values());
    }

    private void searchExtent(long extentId) throws DamagedDataException {
        long topicIdBits = request.partitionId().topicId().getMostSignificantBits();
        ByteBuffer window = ByteBuffer.allocate(READ_BYTES + WalFrames.APPEND_HEADER_BYTES - 1);
        for (int windowPosition = 0;
                window.limit() == window.capacity() && foundBytes < LogRepair.MAX_FETCHED_BYTES;
                windowPosition += READ_BYTES) {
            readAvailableBytes(extentId, windowPosition, window.clear());
            for (int index = 0; index + WalFrames.APPEND_HEADER_BYTES <= window.limit(); index++) {
                if (window.getLong(index + WalFrames.ENTRY_PREFIX_BYTES) == topicIdBits
                        && request.partitionId()
                                .equals(WalFrames.findAppendPartition(
                                        window.slice(index, WalFrames.APPEND_HEADER_BYTES)))) {
                    int entryPosition = windowPosition + index;
                    addEntryBatches(
                            extentId,
                            entryPosition + WalFrames.APPEND_HEADER_BYTES,
                            entryPosition + window.getInt(index));
                }
            }
        }
    }

    private void addEntryBatches(long extentId, int startPosition, int endPosition) throws DamagedDataException {
        for (int position = startPosition; position < endPosition; ) {
            ByteBuffer header = readAvailableBytes(extentId, position, ByteBuffer.allocate(BatchHeader.SIZE_BYTES));
            int sizeBytes = header.limit() < BatchHeader.SIZE_BYTES ? 0 : BatchHeader.getBatchSize(header, 0);
            if (sizeBytes < BatchHeader.SIZE_BYTES || sizeBytes > endPosition - position) {
                return;
            }
            if (sizeBytes <= segment.referencedBytes()
                    && BatchHeader.getEndOffset(header, 0) > startOffset
                    && BatchHeader.getEndOffset(header, 0) <= endOffset) {
                addBatch(readAvailableBytes(extentId, position, ByteBuffer.allocate(sizeBytes)));
            }
            position += sizeBytes;
        }
    }

    private void addBatch(ByteBuffer bytes) throws DamagedDataException {
        if (!BatchHeader.isIntactBatch(bytes, 0)) {
            return;
        }
        BatchCopy batch =
                BatchCopy.createCopy(bytes, log.listAppendTimes(startOffset, endOffset), BatchCopy.Evidence.SALVAGED);
        if (!batch.matchesRequest(request)) {
            return;
        }
        BatchCopy other = BatchSelection.findOverlappingBatch(batch, batches);
        if (other != null && !other.bytes().equals(bytes)) {
            throw new DamagedDataException("the extents hold different batches for offset=" + batch.getBaseOffset()
                    + " of partition=" + request.partitionId());
        }
        batches.put(batch.getBaseOffset(), batch);
        foundBytes += bytes.limit();
    }

    private ByteBuffer readAvailableBytes(long extentId, int position, ByteBuffer target) {
        try {
            return FileIo.readRange(reader.getDisk(), Extent.getPath(extentId), false, target, position);
        } catch (DamagedDataException _) {
            return target.limit(0);
        }
    }
}
