package io.epochlog.storage.segment;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.Search;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds chunks through a segment's index: one read of the summary selects a page, and one more reads the page. Whatever
 * does not match the checksums in the {@link Segment} is rebuilt. Confined to one thread; every method blocks.
 */
public final class IndexReader {
    private static final Logger LOG = LoggerFactory.getLogger(IndexReader.class);
    private static final int MAX_CACHED_PAGE_COUNT = 50_000;
    private static final int MAX_CACHED_ENTRY_COUNT = 100_000;

    private final Disk disk;
    private final ChunkReader chunkReader;
    private final Metrics.@Nullable Counter rebuilds;
    private final IndexCache<IndexPage> cachedPages = new IndexCache<>(MAX_CACHED_PAGE_COUNT);
    private final IndexCache<SegmentIndex.Entry> cachedEntries = new IndexCache<>(MAX_CACHED_ENTRY_COUNT);

    /** Creates a reader that saves and counts what it rebuilds, or with null one that never writes. */
    public IndexReader(Disk disk, ChunkReader chunkReader, Metrics.@Nullable Counter rebuilds) {
        this.disk = disk;
        this.chunkReader = chunkReader;
        this.rebuilds = rebuilds;
    }

    /** Returns the pages that describe the segment's batches from {@code startOffset} to {@code endOffset}. */
    public List<IndexPage> listPages(PartitionId partitionId, Segment segment, long startOffset, long endOffset)
            throws DamagedDataException {
        long firstOffset = Math.max(startOffset, segment.baseOffset());
        long limitOffset = Math.min(endOffset, segment.endOffset());
        if (firstOffset >= limitOffset) {
            return List.of();
        }
        if (segment.isMissing()) {
            throw new DamagedDataException("the range from baseOffset=" + segment.baseOffset() + " to endOffset="
                            + segment.endOffset() + " is marked as missing")
                    .locateIn(segment.getOffsetRange(), 0, Long.MAX_VALUE);
        }
        List<IndexPage> pages = listAllPages(partitionId, segment);
        return pages.subList(
                Search.countPrefix(pages.size(), index -> pages.get(index).end().offset() <= firstOffset),
                Search.countPrefix(
                        pages.size(), index -> pages.get(index).start().offset() < limitOffset));
    }

    /**
     * Returns the page's entries that overlap both the segment's range and the given one, without producer fields. Call
     * {@link #checkReadable} before relying on one.
     */
    public List<SegmentIndex.Entry> listChunks(
            PartitionId partitionId, Segment segment, IndexPage page, long startOffset, long endOffset)
            throws DamagedDataException {
        String path = segment.getIndexPath(partitionId);
        int position = page.start().cursor().position();
        List<SegmentIndex.Entry> entries =
                cachedEntries.findElements(path, position, page.end().cursor());
        if (entries == null) {
            entries = readPage(partitionId, segment, page).stream()
                    .map(SegmentIndex.Entry::dropProducerFields)
                    .toList();
            cachedEntries.putElements(path, position, page.end().cursor(), entries);
        }
        long firstOffset = Math.max(startOffset, segment.baseOffset());
        long limitOffset = Math.min(endOffset, segment.endOffset());
        return entries.stream()
                .filter(entry -> entry.overlapsRange(firstOffset, limitOffset))
                .toList();
    }

    /** Passes the producer fields of the segment's batches that start from {@code startOffset} to before {@code endOffset}. */
    public void visitProducerBatches(
            PartitionId partitionId,
            Segment segment,
            long startOffset,
            long endOffset,
            SegmentIndex.ProducerBatchVisitor visitor)
            throws DamagedDataException {
        long firstOffset = Math.max(startOffset, segment.baseOffset());
        long limitOffset = Math.min(endOffset, segment.endOffset());
        visitChunks(
                partitionId,
                segment,
                firstOffset,
                limitOffset,
                chunk -> chunk.visitProducerBatches((producerId, epoch, firstSequence, recordCount, baseOffset) -> {
                    if (baseOffset >= firstOffset && baseOffset < limitOffset) {
                        visitor.visitBatch(producerId, epoch, firstSequence, recordCount, baseOffset);
                    }
                }));
    }

    /** Passes the entries, with their producer fields, that overlap a range within the segment. */
    public void visitChunks(
            PartitionId partitionId,
            Segment segment,
            long startOffset,
            long endOffset,
            Consumer<SegmentIndex.Entry> visitor)
            throws DamagedDataException {
        for (IndexPage page : listPages(partitionId, segment, startOffset, endOffset)) {
            for (SegmentIndex.Entry chunk : readPage(partitionId, segment, page)) {
                if (chunk.overlapsRange(startOffset, endOffset)) {
                    checkReadable(partitionId, segment, chunk);
                    visitor.accept(chunk);
                }
            }
        }
    }

    /** Throws for an unreadable entry, and evicts it, because a read error can be temporary. */
    public void checkReadable(PartitionId partitionId, Segment segment, SegmentIndex.Entry chunk)
            throws DamagedDataException {
        if (chunk.isUnreadable()) {
            cachedEntries.evictFile(segment.getIndexPath(partitionId));
            throw new DamagedDataException("the chunk at position=" + chunk.position() + " of path="
                            + segment.getPath(partitionId) + " and its index entry fail their checksums")
                    .locateIn(segment.getOffsetRange(), chunk.baseOffset(), chunk.endOffset());
        }
    }

    private List<IndexPage> listAllPages(PartitionId partitionId, Segment segment) throws DamagedDataException {
        // The file of a truncated segment continues past its end offset.
        IndexPage.Boundary end = new IndexPage.Boundary(
                segment.indexEnd(), segment.sizeBytes(), Long.MAX_VALUE, segment.maxTimestampMs());
        IndexPage wholeIndex = new IndexPage(IndexPage.Boundary.START, end);
        SegmentDetails details = segment.details();
        if (details == null || details.summaryEnd().position() == 0) {
            return List.of(wholeIndex);
        }
        String path = segment.getSummaryPath(partitionId);
        List<IndexPage> pages = cachedPages.findElements(path, 0, segment.indexEnd());
        if (pages != null) {
            return pages;
        }
        List<IndexPage.Boundary> boundaries = IndexSummary.parseBoundaries(
                readAvailableBytes(path, 0, details.summaryEnd().position()), details.summaryEnd());
        pages = new ArrayList<>();
        IndexPage.Boundary start = IndexPage.Boundary.START;
        for (IndexPage.Boundary boundary :
                boundaries != null ? boundaries : rebuildSummary(partitionId, segment, wholeIndex)) {
            pages.add(new IndexPage(start, boundary));
            start = boundary;
        }
        pages.add(new IndexPage(start, end));
        cachedPages.putElements(path, 0, segment.indexEnd(), pages);
        return pages;
    }

    /** Returns no boundaries if damaged chunks prevent the rebuild, so that the index is then a single page. */
    private List<IndexPage.Boundary> rebuildSummary(PartitionId partitionId, Segment segment, IndexPage wholeIndex)
            throws DamagedDataException {
        SegmentIndex.Builder builder = encodePage(segment, wholeIndex, readPage(partitionId, segment, wholeIndex));
        if (builder == null) {
            return List.of();
        }
        saveRebuiltPart(segment.getSummaryPath(partitionId), builder.getSummary()::writeTo);
        return builder.getSummary().getBoundaries();
    }

    private List<SegmentIndex.Entry> readPage(PartitionId partitionId, Segment segment, IndexPage page)
            throws DamagedDataException {
        String path = segment.getIndexPath(partitionId);
        IndexCursor start = page.start().cursor();
        SegmentIndex.Prefix prefix = SegmentIndex.parsePrefix(
                readAvailableBytes(path, start.position(), page.end().cursor().position()),
                start,
                segment.getFormatVersion());
        if (prefix.end().equals(page.end().cursor())) {
            return prefix.entries();
        }
        // A power loss usually costs only the last entries. Those before them are stale if the final checksum differs.
        List<SegmentIndex.Entry> entries = completePage(partitionId, segment, page, prefix.entries());
        SegmentIndex.Builder builder = encodePage(segment, page, entries);
        if (builder == null && !prefix.entries().isEmpty()) {
            entries = completePage(partitionId, segment, page, List.of());
            builder = encodePage(segment, page, entries);
        }
        if (builder != null) {
            saveRebuiltPart(path, builder::writeTo);
        } else if (entries.stream().noneMatch(SegmentIndex.Entry::isUnreadable)
                || !coversOffsets(segment, page, entries)) {
            throw new DamagedDataException("path=" + segment.getPath(partitionId) + " has other chunks from position="
                            + page.start().chunkPosition() + " than were synced")
                    .locateIn(
                            segment.getOffsetRange(),
                            page.start().offset(),
                            page.end().offset());
        }
        return entries;
    }

    /** With an unreadable entry the page's checksum verifies nothing, so the offsets must at least be those of the page. */
    private static boolean coversOffsets(Segment segment, IndexPage page, List<SegmentIndex.Entry> entries) {
        long offset = entries.getFirst().baseOffset();
        if (offset > Math.max(page.start().offset(), segment.baseOffset())) {
            return false;
        }
        for (SegmentIndex.Entry entry : entries) {
            if (entry.baseOffset() != offset || entry.endOffset() <= offset) {
                return false;
            }
            offset = entry.endOffset();
        }
        return offset >= Math.min(page.end().offset(), segment.endOffset());
    }

    private List<SegmentIndex.Entry> completePage(
            PartitionId partitionId, Segment segment, IndexPage page, List<SegmentIndex.Entry> prefix)
            throws DamagedDataException {
        int position = prefix.isEmpty()
                ? page.start().chunkPosition()
                : prefix.getLast().getEndPosition();
        long offset =
                prefix.isEmpty() ? page.start().offset() : prefix.getLast().endOffset();
        List<SegmentIndex.Entry> entries = new ArrayList<>(prefix);
        try {
            entries.addAll(chunkReader.scanEntries(partitionId, segment, position, offset, page.end()));
        } catch (DamagedDataException e) {
            throw e.locateIn(
                    segment.getOffsetRange(), page.start().offset(), page.end().offset());
        }
        return entries;
    }

    /** Returns null unless {@code entries} are those from which the page's checksum was computed. */
    private static SegmentIndex.@Nullable Builder encodePage(
            Segment segment, IndexPage page, List<SegmentIndex.Entry> entries) {
        SegmentIndex.Builder builder =
                SegmentIndex.Builder.createForRebuild(segment, page.start().cursor());
        entries.forEach(builder::addEntry);
        return builder.getEnd().equals(page.end().cursor()) ? builder : null;
    }

    /** A rebuilt part of an index or a summary. */
    private interface RebuiltPart {
        void writeTo(DiskFile file) throws IOException;
    }

    private void saveRebuiltPart(String path, RebuiltPart part) {
        if (rebuilds == null) {
            return;
        }
        rebuilds.increment();
        try (DiskFile file = disk.open(path)) {
            part.writeTo(file);
        } catch (IOException e) {
            LOG.warn("Cannot save the rebuilt path={}: {}", path, e.getMessage());
        }
    }

    private ByteBuffer readAvailableBytes(String path, int position, int endPosition) {
        try {
            return FileIo.readRange(disk, path, false, ByteBuffer.allocate(endPosition - position), position);
        } catch (DamagedDataException e) {
            return ByteBuffer.allocate(0);
        }
    }
}
