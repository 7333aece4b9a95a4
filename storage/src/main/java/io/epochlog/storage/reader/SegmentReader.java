package io.epochlog.storage.reader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.FillerBatches;
import io.epochlog.storage.segment.BatchCollector;
import io.epochlog.storage.segment.BatchReference;
import io.epochlog.storage.segment.ChunkContent;
import io.epochlog.storage.segment.ChunkReader;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.ExtentReader;
import io.epochlog.storage.segment.IndexPage;
import io.epochlog.storage.segment.IndexReader;
import io.epochlog.storage.segment.ReadBufferPool;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentChunks;
import io.epochlog.storage.segment.SegmentIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and verifies the batches of segments. Holds no file open between calls. Confined to one thread; every method blocks. */
public final class SegmentReader {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);

    private static final int MAX_READ_BYTES = 4 << 20;

    private final Disk disk;
    private final ChunkReader chunkReader;
    private final IndexReader indexReader;
    private final ExtentReader extentReader;
    private final ReadBufferPool bufferPool = new ReadBufferPool();

    /** Receives an intact chunk, whose content is valid during the call. */
    public interface ChunkVisitor {
        void visitChunk(SegmentIndex.Entry entry, ChunkContent content) throws DamagedDataException;
    }

    /** Creates a reader that saves and counts the indexes that it rebuilds, or with null one that never writes. */
    public SegmentReader(Disk disk, Metrics.@Nullable Counter indexRebuilds, List<Extent> unmovedExtents) {
        this.disk = disk;
        chunkReader = new ChunkReader(disk);
        indexReader = new IndexReader(disk, chunkReader, indexRebuilds);
        extentReader = new ExtentReader(disk, unmovedExtents);
    }

    public Disk getDisk() {
        return disk;
    }

    public ChunkReader getChunkReader() {
        return chunkReader;
    }

    public IndexReader getIndexReader() {
        return indexReader;
    }

    public ExtentReader getExtentReader() {
        return extentReader;
    }

    /** Like {@link #readStampedBatches}, without the append times. */
    public ByteBuffer readBatches(PartitionId partitionId, StoredLog log, long offset, long endOffset, int maxBytes)
            throws DamagedDataException {
        return readStampedBatches(partitionId, log, offset, endOffset, maxBytes).batches();
    }

    /** Implements {@link PartitionLog#read} for an {@code offset} in {@code log}. The result comes from one segment. */
    public ReadResult.Batches readStampedBatches(
            PartitionId partitionId, StoredLog log, long offset, long endOffset, int maxBytes)
            throws DamagedDataException {
        Segment segment = log.listSegmentsFrom(offset).getFirst();
        try {
            return readSegment(partitionId, log, segment, offset, endOffset, maxBytes);
        } catch (DamagedDataException e) {
            throw e.locateIn(segment.getOffsetRange(), offset, offset + 1);
        }
    }

    private ReadResult.Batches readSegment(
            PartitionId partitionId, StoredLog log, Segment segment, long offset, long endOffset, int maxBytes)
            throws DamagedDataException {
        long limitOffset = Math.min(endOffset, segment.endOffset());
        List<SegmentIndex.Entry> chunks = selectChunks(partitionId, segment, offset, limitOffset, maxBytes);
        indexReader.checkReadable(partitionId, segment, chunks.getFirst());
        int startPosition = chunks.getFirst().position();
        String path = segment.getPath(partitionId);
        ByteBuffer content =
                chunkReader.readRange(path, startPosition, chunks.getLast().getEndPosition() - startPosition);
        BatchCollector collector = new BatchCollector(offset, limitOffset, maxBytes);
        try {
            for (SegmentIndex.Entry chunk : chunks) {
                content.position(Math.min(content.limit(), chunk.position() - startPosition));
                ChunkContent verified = ChunkReader.verifyChunk(partitionId, segment, chunk, content.slice());
                verified.verifyEpochs(partitionId, segment, log.batchEpochs());
                if (!collector.addChunk(verified)) {
                    break;
                }
            }
        } catch (DamagedDataException e) {
            // An intact prefix is still useful, and the next read reports the damage.
            if (collector.isEmpty()) {
                throw e;
            }
        }
        ByteBuffer batches = collector.readResult(extentReader, bufferPool);
        if (segment.truncated()) {
            FillerBatches.clipFillers(batches, segment.baseOffset(), segment.endOffset());
        }
        long resultEndOffset = BatchHeader.findEndOffset(batches);
        return new ReadResult.Batches(
                batches,
                segment.getFormatVersion() == 1
                        ? log.listAppendTimes(offset, resultEndOffset)
                        : collector.listAppendTimes(resultEndOffset),
                bufferPool.createReleaseTask(batches));
    }

    /** Returns the references in the segment's intact reference chunks, also those past the end of a truncated one. */
    public List<BatchReference> listReferences(PartitionId partitionId, Segment segment) {
        String path = segment.getPath(partitionId);
        List<BatchReference> references = new ArrayList<>();
        for (long position = 0; position < segment.sizeBytes(); ) {
            long chunkSize = Disk.BLOCK_SIZE;
            try {
                ByteBuffer block = chunkReader.readRange(path, (int) position, Disk.BLOCK_SIZE);
                if (SegmentChunks.hasReferences(block)) {
                    references.addAll(
                            SegmentChunks.verifyChunk(block, segment.getChecksumSalt(partitionId), path, (int) position)
                                    .listReferences());
                } else {
                    chunkSize = SegmentChunks.getChunkSize(
                            Math.clamp(SegmentChunks.readPayloadBytes(block), 0, segment.sizeBytes()));
                }
            } catch (DamagedDataException e) {
                LOG.debug("Skipping a block of path={}: {}", path, e.getMessage());
            }
            position += chunkSize;
        }
        return references;
    }

    /** Passes the chunks that overlap the segment's range to {@code visitor}, up to the first that is damaged. */
    public void scanChunks(PartitionId partitionId, Segment segment, ChunkVisitor visitor) throws DamagedDataException {
        for (IndexPage page : indexReader.listPages(partitionId, segment, 0, Long.MAX_VALUE)) {
            for (SegmentIndex.Entry chunk : indexReader.listChunks(partitionId, segment, page, 0, Long.MAX_VALUE)) {
                visitor.visitChunk(chunk, readChunk(partitionId, segment, chunk));
            }
        }
    }

    /** Returns the verified content of a chunk, which is valid until the next read. It can exceed the segment's range. */
    public ChunkContent readChunk(PartitionId partitionId, Segment segment, SegmentIndex.Entry chunk)
            throws DamagedDataException {
        indexReader.checkReadable(partitionId, segment, chunk);
        try {
            return chunkReader.readChunk(partitionId, segment, chunk);
        } catch (DamagedDataException e) {
            throw e.locateIn(segment.getOffsetRange(), chunk.baseOffset(), chunk.endOffset());
        }
    }

    /** Returns a verified heap copy of one batch that {@code segment} has in an extent. */
    public ByteBuffer readReferencedBatch(Segment segment, BatchReference reference) throws DamagedDataException {
        ByteBuffer batch = ByteBuffer.allocate(reference.getBatchSize());
        try {
            extentReader.readVerified(List.of(reference), batch::put);
        } catch (DamagedDataException e) {
            throw e.locateIn(
                    segment.getOffsetRange(),
                    BatchHeader.getBaseOffset(reference.header(), 0),
                    BatchHeader.getEndOffset(reference.header(), 0));
        }
        return batch.flip();
    }

    /** Returns consecutive chunks, from the one with {@code offset}, that hold about {@code maxBytes} after it. Only the first can be unreadable. */
    public List<SegmentIndex.Entry> selectChunks(
            PartitionId partitionId, Segment segment, long offset, long endOffset, int maxBytes)
            throws DamagedDataException {
        List<SegmentIndex.Entry> selected = new ArrayList<>();
        long selectedBytes = 0;
        for (IndexPage page : indexReader.listPages(partitionId, segment, offset, endOffset)) {
            for (SegmentIndex.Entry chunk : indexReader.listChunks(partitionId, segment, page, offset, endOffset)) {
                if (selected.isEmpty()) {
                    // Only decides how much to read ahead, so an offset gap in the chunk does no harm.
                    selectedBytes = (long) ((double) chunk.batchBytes()
                            * (chunk.endOffset() - offset)
                            / (chunk.endOffset() - chunk.baseOffset()));
                } else if (chunk.isUnreadable()
                        || chunk.getEndPosition() - selected.getFirst().position() > MAX_READ_BYTES) {
                    return selected;
                } else {
                    selectedBytes += chunk.batchBytes();
                }
                selected.add(chunk);
                if (selectedBytes >= maxBytes) {
                    return selected;
                }
            }
        }
        return selected;
    }
}
