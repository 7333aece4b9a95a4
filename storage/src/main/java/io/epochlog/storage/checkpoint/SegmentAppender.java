package io.epochlog.storage.checkpoint;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.MediaErrors;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.ActiveFiles;
import io.epochlog.storage.file.FlushBuffers;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.segment.BatchReference;
import io.epochlog.storage.segment.ChunkContent;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.RetentionMarks;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentChunks;
import io.epochlog.storage.segment.SegmentIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends chunks to one segment and its index, through a {@link ChunkWriteBatch}, which the caller submits. Large batches that stay in an {@link Extent}
 * go to reference chunks. Confined to that writer's thread; blocks.
 */
public final class SegmentAppender {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentAppender.class);

    /** A reference chunk takes a whole block, so it describes more bytes than another chunk holds. */
    private static final int REFERENCED_CHUNK_FACTOR = 8;

    /** A rebuilt replica can pack days of a slow partition into one chunk, so retention needs marks inside it. */
    private static final long MIN_MARK_INTERVAL_MS = 10_000;

    /** One allocation for several flushes costs less CPU than one for each, and keeps the file contiguous. */
    private static final int PREALLOCATED_FLUSH_COUNT = 8;

    /** By default a log thus has at most 2 MiB preallocated. */
    private static final int MAX_PREALLOCATED_CHUNK_COUNT = 16;

    private final StoreContext context;
    private final FlushBuffers buffers;
    private final ChunkWriteBatch writeBatch;
    private final PartitionId partitionId;
    private final String path;
    private final Source source;
    private final SegmentIndex.Builder indexBuilder;
    private Segment segment;

    private boolean invalidatesChecksums;
    private int nextIndex;

    /** One log's batches that are in no segment, and where their bytes are. */
    public record Source(CachedBatches batches, CacheView view, AdoptionPlan plan) {
        /** Returns a source of whole heap {@code batches} that begin at {@code start}. {@code appendTimes} cover them. */
        public static Source createFrom(RetentionMark start, ByteBuffer batches, List<AppendTime> appendTimes) {
            ByteBuffer bytes = batches.slice();
            CachedBatches index = new CachedBatches(start);
            int runIndex = 0;
            for (int position = 0; position < bytes.limit(); position += BatchHeader.getBatchSize(bytes, position)) {
                while (appendTimes.get(runIndex).endOffset() <= index.getEndOffset()) {
                    runIndex++;
                }
                index.addBatch(
                        bytes, position, position, appendTimes.get(runIndex).timeMs());
            }
            return new Source(index, new CacheView(0, 1 << 30).addBlock(bytes), AdoptionPlan.EMPTY);
        }

        public boolean isReferenced(int index) {
            return plan.findExtent(batches, index) != null;
        }
    }

    public SegmentAppender(
            StoreContext context,
            FlushBuffers buffers,
            ChunkWriteBatch writeBatch,
            PartitionId partitionId,
            Segment segment,
            Source source) {
        this.context = context;
        this.buffers = buffers;
        this.partitionId = partitionId;
        this.segment = segment;
        this.source = source;
        indexBuilder = SegmentIndex.Builder.createForAppend(
                segment, buffers.indexEntries().reset());
        this.writeBatch = writeBatch;
        path = segment.getPath(partitionId);
    }

    /** Makes all later chunks fail their checksums, for batches that no read may return before a repair confirms them. */
    public void invalidateChecksums() {
        invalidatesChecksums = true;
    }

    public Segment getSegment() {
        return segment;
    }

    public String getPath() {
        return path;
    }

    /**
     * Writes batches from {@code firstIndex} on until the segment has {@code fullSizeBytes}, and returns the index of the first that remains.
     * Adds each change of their leader epoch to {@code epochs}.
     */
    public int appendBatches(int firstIndex, int fullSizeBytes, List<EpochEntry> epochs) throws IOException {
        nextIndex = firstIndex;
        appendChunks(fullSizeBytes, epochs);
        writeIndexFile(segment.getIndexPath(partitionId), indexBuilder::writeTo);
        if (!indexBuilder.getSummary().getBoundaries().isEmpty()) {
            writeIndexFile(segment.getSummaryPath(partitionId), indexBuilder.getSummary()::writeTo);
            context.activeFiles().closeFile(segment.getSummaryPath(partitionId));
        }
        if (segment.isFull(fullSizeBytes)) {
            segment = segment.withMarks(RetentionMarks.selectForFullSegment(segment.marks()));
        }
        return nextIndex;
    }

    /** A reader rebuilds what an index or a summary lacks, so a bad block in one must not fail the checkpoint. */
    private void writeIndexFile(String path, ActiveFiles.FileTask task) throws IOException {
        try {
            context.activeFiles().useFile(path, false, task);
        } catch (IOException e) {
            if (!MediaErrors.isMediaError(e)) {
                throw e;
            }
            LOG.warn("Deleting path={}, which cannot be written and will be rebuilt: {}", path, e.toString());
            try {
                context.disk().delete(path);
            } catch (IOException deletionFailure) {
                LOG.warn("Cannot delete path={}: {}", path, deletionFailure.toString());
            }
        }
    }

    private void appendChunks(int fullSizeBytes, List<EpochEntry> epochs) throws IOException {
        int startPosition = segment.sizeBytes();
        while (nextIndex < source.batches().getCount() && !segment.isFull(fullSizeBytes)) {
            int endIndex = findChunkEnd(nextIndex);
            addEpochs(appendChunk(nextIndex, endIndex), epochs);
            nextIndex = endIndex;
        }
        // A first flush does not show that more will follow.
        if (segment.getFormatVersion() > 1 && startPosition > 0 && !segment.isFull(fullSizeBytes)) {
            preallocateFlushes(startPosition);
        }
    }

    /** A slow log would hold the space for long, and a large flush amortizes its own allocation. */
    private void preallocateFlushes(int startPosition) {
        long chunkBytes = context.settings().chunkBytes();
        long flushBytes = (long) segment.sizeBytes() - startPosition;
        long length = FileIo.alignUp(
                Math.min(flushBytes * PREALLOCATED_FLUSH_COUNT, chunkBytes * MAX_PREALLOCATED_CHUNK_COUNT));
        if (flushBytes >= chunkBytes / 2 && length >= 2 * flushBytes) {
            writeBatch.requestPreallocation(startPosition + length);
        }
    }

    private int findChunkEnd(int firstIndex) {
        boolean referenced = source.isReferenced(firstIndex);
        int chunkBytes = context.settings().chunkBytes();
        int maxBytes = referenced ? chunkBytes * REFERENCED_CHUNK_FACTOR : chunkBytes - SegmentChunks.HEADER_BYTES;
        int limitIndex = source.batches().findEndIndex(firstIndex, Long.MAX_VALUE, maxBytes);
        if (referenced) {
            limitIndex = Math.min(limitIndex, firstIndex + SegmentChunks.MAX_REFERENCE_COUNT);
        }
        int endIndex = firstIndex + 1;
        while (endIndex < limitIndex && source.isReferenced(endIndex) == referenced) {
            endIndex++;
        }
        return endIndex;
    }

    private ChunkContent appendChunk(int firstIndex, int endIndex) throws IOException {
        CachedBatches batches = source.batches();
        boolean referenced = source.isReferenced(firstIndex);
        int batchBytes = (int) (batches.getCumulativeBytes(endIndex) - batches.getCumulativeBytes(firstIndex));
        int contentBytes = referenced ? (endIndex - firstIndex) * BatchReference.SIZE_BYTES : batchBytes;
        ByteBuffer trailer = segment.getFormatVersion() == 1
                ? ByteBuffer.allocate(0)
                : SegmentChunks.encodeTrailer(
                        batches, firstIndex, endIndex, buffers.trailer().reset());
        ByteBuffer chunk = writeBatch.reserveChunk(
                path, segment.sizeBytes(), SegmentChunks.getChunkSize(contentBytes + trailer.limit()));
        ChunkContent content =
                new ChunkContent(chunk.slice(SegmentChunks.HEADER_BYTES, contentBytes), referenced, List.of());
        Set<Long> extentIds = referenced ? new LinkedHashSet<>() : Set.of();
        if (referenced) {
            ByteBuffer target = content.bytes().duplicate();
            for (int index = firstIndex; index < endIndex; index++) {
                Extent extent = Objects.requireNonNull(source.plan().findExtent(batches, index));
                BatchReference.writeTo(target, extent, source.view(), batches.getAddress(index));
                extentIds.add(extent.fileId());
            }
            context.metrics().adoptedBytes.add(batchBytes);
        } else {
            batches.copyBatches(source.view(), firstIndex, endIndex, content.bytes());
        }
        SegmentChunks.completeChunk(chunk, content, trailer, segment.getChecksumSalt(partitionId), segment.sizeBytes());
        if (invalidatesChecksums) {
            SegmentChunks.invalidateChecksum(chunk);
        }
        SegmentIndex.Entry entry = SegmentIndex.describeChunk(
                segment.sizeBytes(),
                chunk.capacity(),
                content,
                trailer.hasRemaining() ? batches.getAppendTimeMs(endIndex - 1) : 0,
                buffers.producerFields().reset());
        indexBuilder.addEntry(entry);
        segment = segment.addChunk(entry, List.copyOf(extentIds), indexBuilder, extendMarks(firstIndex, endIndex));
        return content;
    }

    /** Returns the segment's marks after the chunk of the batches from {@code firstIndex} to before {@code endIndex}. */
    private List<RetentionMark> extendMarks(int firstIndex, int endIndex) {
        CachedBatches batches = source.batches();
        List<RetentionMark> marks = segment.marks();
        long firstUnmarkedMs = batches.getAppendTimeMs(firstIndex);
        for (int index = firstIndex + 1; index < endIndex && segment.getFormatVersion() > 1; index++) {
            if (batches.getAppendTimeMs(index) - firstUnmarkedMs >= MIN_MARK_INTERVAL_MS) {
                marks = RetentionMarks.addMark(marks, batches.getEndMark(index - 1));
                firstUnmarkedMs = batches.getAppendTimeMs(index);
            }
        }
        return RetentionMarks.addMark(marks, batches.getEndMark(endIndex - 1));
    }

    private static void addEpochs(ChunkContent content, List<EpochEntry> epochs) {
        for (int position = content.getFirstPosition();
                content.hasBatchAt(position);
                position = content.getNextPosition(position)) {
            int epoch = BatchHeader.getLeaderEpoch(content.bytes(), position);
            if (epochs.isEmpty() || epochs.getLast().epoch() != epoch) {
                epochs.add(new EpochEntry(epoch, BatchHeader.getBaseOffset(content.bytes(), position)));
            }
        }
    }
}
