package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and verifies segments with direct I/O, so that a replay evicts neither the tail cache nor the page cache. Holds
 * no file open between calls. Confined to one thread; every method blocks.
 */
final class SegmentReader {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);
    private static final int MAX_CACHED_ENTRY_COUNT = 200_000;
    private static final int MAX_READ_BYTES = 4 << 20;

    private final Disk disk;
    private final Metrics.@Nullable Counter indexRebuilds;
    private final AlignedBuffer buffer;
    private final LinkedHashMap<String, List<SegmentIndex.Entry>> cachedIndexes = new LinkedHashMap<>(16, 0.75f, true);
    private int cachedEntryCount;

    /** Creates a reader that saves and counts the indexes that it rebuilds, or with null one that never writes. */
    SegmentReader(Disk disk, Metrics.@Nullable Counter indexRebuilds) {
        this.disk = disk;
        this.indexRebuilds = indexRebuilds;
        buffer = new AlignedBuffer(disk);
    }

    Disk getDisk() {
        return disk;
    }

    /** Implements {@link PartitionLog#read} for an {@code offset} in {@code log}. The result comes from one segment. */
    ByteBuffer readBatches(PartitionId partitionId, StoredLog log, long offset, long endOffset, int maxBytes)
            throws DamagedDataException {
        Segment segment = log.listSegmentsFrom(offset).getFirst();
        long limitOffset = Math.min(endOffset, segment.endOffset());
        List<SegmentIndex.Entry> chunks =
                selectChunks(findChunks(partitionId, segment, offset), offset, limitOffset, maxBytes);
        int startPosition = chunks.getFirst().position();
        String path = segment.getPath(partitionId);
        ByteBuffer content = readRange(path, startPosition, chunks.getLast().getEndPosition() - startPosition);
        List<ByteBuffer> parts = new ArrayList<>();
        int totalBytes = 0;
        for (SegmentIndex.Entry chunk : chunks) {
            content.position(Math.min(content.limit(), chunk.position() - startPosition));
            ByteBuffer batches;
            try {
                batches = SegmentChunks.verifyChunk(
                        content.slice(), segment.getChecksumSalt(partitionId), path, chunk.position());
            } catch (DamagedDataException e) {
                if (parts.isEmpty()) {
                    throw e;
                }
                // The intact prefix is still useful, and the next read reports the damage.
                break;
            }
            int first = 0;
            while (BatchHeader.getEndOffset(batches, first) <= offset) {
                first += BatchHeader.getBatchSize(batches, first);
            }
            int end = first;
            while (end < batches.limit()
                    && BatchHeader.getBaseOffset(batches, end) < limitOffset
                    && (totalBytes == 0 || BatchHeader.getBatchSize(batches, end) <= maxBytes - totalBytes)) {
                totalBytes += BatchHeader.getBatchSize(batches, end);
                end += BatchHeader.getBatchSize(batches, end);
            }
            parts.add(batches.slice(first, end - first));
            if (end < batches.limit()) {
                break;
            }
        }
        ByteBuffer result = ByteBuffer.allocate(totalBytes);
        parts.forEach(result::put);
        return result.flip();
    }

    /** Returns index entries without producer fields, from the first chunk to at least the one with {@code offset}. */
    List<SegmentIndex.Entry> findChunks(PartitionId partitionId, Segment segment, long offset)
            throws DamagedDataException {
        String path = segment.getIndexPath(partitionId);
        List<SegmentIndex.Entry> entries = cachedIndexes.get(path);
        if (entries == null || entries.getLast().endOffset() <= offset) {
            entries = readIndex(partitionId, segment, IndexCursor.START).stream()
                    .map(SegmentIndex.Entry::dropProducerFields)
                    .toList();
            List<SegmentIndex.Entry> replaced = cachedIndexes.put(path, entries);
            cachedEntryCount += entries.size() - (replaced == null ? 0 : replaced.size());
            while (cachedEntryCount > MAX_CACHED_ENTRY_COUNT) {
                cachedEntryCount -= cachedIndexes.pollFirstEntry().getValue().size();
            }
        }
        return entries;
    }

    /** Returns at least the index entries from {@code start} to the segment's end offset. */
    List<SegmentIndex.Entry> readIndex(PartitionId partitionId, Segment segment, IndexCursor start)
            throws DamagedDataException {
        String path = segment.getIndexPath(partitionId);
        try {
            ByteBuffer content = ByteBuffer.allocate(segment.indexEnd().position() - start.position());
            FileIo.readRange(disk, path, false, content, start.position());
            return SegmentIndex.parseEntries(content, start, segment.indexEnd());
        } catch (DamagedDataException e) {
            LOG.debug("Rebuilding path={}: {}", path, e.getMessage());
            List<SegmentIndex.Entry> entries = new ArrayList<>();
            scanChunks(partitionId, segment, entries::add);
            saveIndex(path, entries);
            return entries;
        }
    }

    /** Verifies the segment's chunks in order without the index, and passes each intact one to {@code visitor}. */
    void scanChunks(PartitionId partitionId, Segment segment, Consumer<SegmentIndex.Entry> visitor)
            throws DamagedDataException {
        String path = segment.getPath(partitionId);
        int position = 0;
        for (long offset = segment.baseOffset(); offset < segment.endOffset(); ) {
            ByteBuffer chunk = readRange(path, position, Disk.BLOCK_SIZE);
            int batchBytes = SegmentChunks.readBatchBytes(chunk);
            if (batchBytes > Disk.BLOCK_SIZE - SegmentChunks.HEADER_BYTES
                    && batchBytes < segment.sizeBytes() - position) {
                chunk = readRange(path, position, SegmentChunks.getChunkSize(batchBytes));
            }
            SegmentIndex.Entry entry = SegmentIndex.describeChunk(
                    position, SegmentChunks.verifyChunk(chunk, segment.getChecksumSalt(partitionId), path, position));
            if (entry.baseOffset() != offset) {
                throw new DamagedDataException(
                        "path=" + path + " has baseOffset=" + entry.baseOffset() + " at expectedOffset=" + offset);
            }
            visitor.accept(entry);
            position = entry.getEndPosition();
            offset = entry.endOffset();
        }
    }

    private void saveIndex(String path, List<SegmentIndex.Entry> entries) {
        if (indexRebuilds == null) {
            return;
        }
        indexRebuilds.increment();
        SegmentIndex.Builder builder = new SegmentIndex.Builder(IndexCursor.START);
        entries.forEach(builder::addEntry);
        try {
            builder.writeFile(disk, path);
        } catch (IOException e) {
            LOG.warn("Cannot save the rebuilt index path={}: {}", path, e.getMessage());
        }
    }

    private static List<SegmentIndex.Entry> selectChunks(
            List<SegmentIndex.Entry> chunks, long offset, long endOffset, int maxBytes) {
        int first = Search.countPrefix(chunks.size(), index -> chunks.get(index).endOffset() <= offset);
        SegmentIndex.Entry firstChunk = chunks.get(first);
        long selectedBytes = firstChunk.batchBytes()
                * (firstChunk.endOffset() - offset)
                / (firstChunk.endOffset() - firstChunk.baseOffset());
        int end = first + 1;
        while (end < chunks.size()
                && chunks.get(end).baseOffset() < endOffset
                && selectedBytes < maxBytes
                && chunks.get(end).getEndPosition() - firstChunk.position() <= MAX_READ_BYTES) {
            selectedBytes += chunks.get(end++).batchBytes();
        }
        return chunks.subList(first, end);
    }

    private ByteBuffer readRange(String path, int position, int length) throws DamagedDataException {
        return FileIo.readRange(disk, path, true, buffer.reserveBytes(length), position);
    }
}
