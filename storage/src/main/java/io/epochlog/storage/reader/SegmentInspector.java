package io.epochlog.storage.reader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.FileTimes;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.segment.BatchReference;
import io.epochlog.storage.segment.ChunkContent;
import io.epochlog.storage.segment.ChunkReader;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.ExtentSet;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Verifies a segment's index, chunks and extents without copying batches. Confined to the thread of {@code reader}; blocks. */
public record SegmentInspector(
        SegmentReader reader, PartitionId partitionId, Segment segment, List<EpochEntry> batchEpochs) {
    public static final int READ_BYTES = 4 << 20;

    /** Chunks that end at {@code endOffset}, and the size of their batches. */
    public record IntactChunks(long endOffset, long sizeBytes) {}

    /**
     * Verifies up to {@link #READ_BYTES} from the chunk that holds {@code offset}, and stops before damage.
     *
     * @throws DamagedDataException if that chunk is damaged; its range also covers the damaged chunks that follow
     */
    public IntactChunks verifyChunks(long offset) throws DamagedDataException {
        List<SegmentIndex.Entry> chunks =
                reader.selectChunks(partitionId, segment, offset, segment.endOffset(), READ_BYTES);
        reader.getIndexReader().checkReadable(partitionId, segment, chunks.getFirst());
        ByteBuffer content = tryReadTogether(chunks);
        DamagedDataException firstDamage = findDamage(chunks, 0, content);
        int count = 1;
        while (count < chunks.size() && (findDamage(chunks, count, content) == null) == (firstDamage == null)) {
            count++;
        }
        long endOffset = Math.min(chunks.get(count - 1).endOffset(), segment.endOffset());
        if (firstDamage != null) {
            throw new DamagedDataException(String.valueOf(firstDamage.getMessage()))
                    .locateIn(
                            segment.getOffsetRange(),
                            chunks.getFirst().baseOffset(),
                            isFileShorterThan(chunks.getFirst().getEndPosition()) ? segment.endOffset() : endOffset);
        }
        return new IntactChunks(
                endOffset,
                chunks.stream()
                        .limit(count)
                        .mapToLong(SegmentIndex.Entry::batchBytes)
                        .sum());
    }

    /**
     * Returns false if the file is missing or ends early, or the first or last extent is missing. A truncated segment may need
     * neither all of its file nor those extents. A failed lookup is no evidence; reads and the scrub classify such errors.
     */
    public boolean hasAllFiles() {
        try {
            long sizeBytes = FileIo.getFileSize(reader.getDisk(), segment.getPath(partitionId));
            if (sizeBytes < (segment.truncated() ? 1 : segment.sizeBytes())) {
                return false;
            }
            // A copy that was taken before the segment was sealed can have preallocated zeros in place of the last
            // chunks.
            if (sizeBytes > segment.sizeBytes()) {
                verifyChunks(segment.endOffset() - 1);
            }
            return hasOuterExtents();
        } catch (DamagedDataException e) {
            return false;
        } catch (IOException e) {
            return true;
        }
    }

    /** The part of {@link #hasAllFiles} that concerns the first and the last extent. */
    public boolean hasOuterExtents() {
        ExtentSet extents = new ExtentSet();
        segment.addExtentsTo(extents);
        try {
            return segment.truncated()
                    || extents.isEmpty()
                    || (reader.getDisk().exists(Extent.getPath(segment.getFirstExtentId()))
                            && reader.getDisk().exists(Extent.getPath(extents.getLastId())));
        } catch (IOException e) {
            return true;
        }
    }

    /**
     * Returns whether another program may have written the file after {@code manifestTimeMs}. An interrupted checkpoint also
     * writes to the {@code last} segment: it leaves a chunk after the segment's end, and equal file times.
     */
    public boolean hasExternalChange(long manifestTimeMs, boolean last) throws DamagedDataException {
        String path = segment.getPath(partitionId);
        FileTimes times;
        try {
            times = reader.getDisk().getFileTimes(path);
        } catch (IOException e) {
            return true;
        }
        return times.changeTimeMs() > manifestTimeMs
                && !(last
                        && manifestTimeMs != FileIo.UNKNOWN_TIME_MS
                        && times.changeTimeMs() == times.modificationTimeMs()
                        && hasChunkAfterEnd(path));
    }

    /** Returns a range with all batches of the segment that are in {@code extentIds}, or null if there is none. */
    public @Nullable OffsetRange findRangeInExtents(NavigableSet<Long> extentIds) throws DamagedDataException {
        if (!segment.hasExtents()) {
            return null;
        }
        ExtentSet extents = new ExtentSet();
        segment.addExtentsTo(extents);
        NavigableSet<Long> ids = extentIds.subSet(segment.getFirstExtentId(), true, extents.getLastId(), true);
        if (ids.isEmpty()) {
            return null;
        }
        long startOffset =
                findExcludedOffset(segment.baseOffset() - 1, segment.endOffset(), id -> id < ids.first()) + 1;
        long endOffset = findExcludedOffset(segment.endOffset(), startOffset - 1, id -> id > ids.last());
        return startOffset < endOffset ? new OffsetRange(startOffset, endOffset) : null;
    }

    /**
     * Bisects from {@code outerOffset} towards {@code limitOffset}, in either direction, and returns an offset up to which all
     * extents are {@code excluded}. Extent IDs ascend within a segment. An offset without a nearby reference excludes nothing.
     */
    private long findExcludedOffset(long outerOffset, long limitOffset, LongPredicate excluded)
            throws DamagedDataException {
        long excludedOffset = outerOffset;
        long includedOffset = limitOffset;
        while (Math.abs(includedOffset - excludedOffset) > 1) {
            long offset = excludedOffset + (includedOffset - excludedOffset) / 2;
            List<BatchReference> references = readNextReferences(offset);
            if (!references.isEmpty()
                    && references.stream().mapToLong(BatchReference::extentId).allMatch(excluded)) {
                excludedOffset = offset;
            } else {
                includedOffset = offset;
            }
        }
        return excludedOffset;
    }

    /** Returns the references of the first chunk that has any, within {@link #READ_BYTES} from {@code offset}. */
    private List<BatchReference> readNextReferences(long offset) throws DamagedDataException {
        for (SegmentIndex.Entry chunk :
                reader.selectChunks(partitionId, segment, offset, segment.endOffset(), READ_BYTES)) {
            if (chunk.referenced()) {
                return reader.readChunk(partitionId, segment, chunk).listReferences();
            }
        }
        return List.of();
    }

    private boolean hasChunkAfterEnd(String path) throws DamagedDataException {
        ByteBuffer block = reader.getChunkReader().readRange(path, segment.sizeBytes(), Disk.BLOCK_SIZE);
        return block.limit() >= Integer.BYTES && block.getInt(0) != 0;
    }

    private boolean isFileShorterThan(long sizeBytes) {
        try {
            return FileIo.getFileSize(reader.getDisk(), segment.getPath(partitionId)) < sizeBytes;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns null after a read error, which says nothing about the chunk that causes it. */
    private @Nullable ByteBuffer tryReadTogether(List<SegmentIndex.Entry> chunks) {
        int position = chunks.getFirst().position();
        try {
            return reader.getChunkReader()
                    .readRange(
                            segment.getPath(partitionId),
                            position,
                            chunks.getLast().getEndPosition() - position);
        } catch (DamagedDataException e) {
            return null;
        }
    }

    private @Nullable DamagedDataException findDamage(
            List<SegmentIndex.Entry> chunks, int index, @Nullable ByteBuffer content) {
        SegmentIndex.Entry chunk = chunks.get(index);
        try {
            ChunkContent verified = content == null
                    ? reader.readChunk(partitionId, segment, chunk)
                    : ChunkReader.verifyChunk(
                            partitionId,
                            segment,
                            chunk,
                            content.position(Math.min(
                                            content.limit(),
                                            chunk.position() - chunks.getFirst().position()))
                                    .slice());
            verified.verifyEpochs(partitionId, segment, batchEpochs);
            reader.getExtentReader()
                    .readVerified(
                            verified.listReferences().stream()
                                    .filter(this::isInSegment)
                                    .toList(),
                            _ -> {});
            return null;
        } catch (DamagedDataException e) {
            return e;
        }
    }

    private boolean isInSegment(BatchReference reference) {
        long baseOffset = BatchHeader.getBaseOffset(reference.header(), 0);
        return baseOffset >= segment.baseOffset() && baseOffset < segment.endOffset();
    }
}
