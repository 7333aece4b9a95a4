package io.epochlog.storage.recovery;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.DamagedDataException;
import io.epochlog.storage.StorageSettings;
import io.epochlog.storage.file.FileIo;
import io.epochlog.storage.segment.BatchReference;
import io.epochlog.storage.segment.ChunkContent;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.ExtentReader;
import io.epochlog.storage.segment.RetentionMark;
import io.epochlog.storage.segment.RetentionMarks;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentChunks;
import io.epochlog.storage.segment.SegmentIndex;
import io.epochlog.storage.segment.SegmentPolicy;
import io.epochlog.storage.segment.SegmentReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Verifies every byte of a quarantined segment and of its batches in extents, and derives its description and index, which
 * the lost manifest can no longer vouch for. One thread at a time may use it.
 */
final class SegmentScan {
    /** By default a read has 1 MiB. */
    private static final int CHUNKS_PER_READ = 8;

    private final PartitionId partitionId;
    private final long startOffset;
    private final int readBytes;
    private final String path;
    private final SegmentIndex.Builder index;
    private final HeaderDigest digest = new HeaderDigest();
    private final Set<Long> extentIds = new TreeSet<>();
    private Segment segment;
    private int position;
    private long scannedBytes;
    private long keptBytes;
    private int batchCount;
    private boolean hasTransactions;
    private boolean complete;

    /** The digest, the marks and the batch count cover the batches from {@code startOffset} on. */
    SegmentScan(
            StorageSettings settings, PartitionId partitionId, LostManifestFiles.SegmentFile file, long startOffset) {
        this.partitionId = partitionId;
        this.startOffset = startOffset;
        readBytes = (int) FileIo.alignUp((long) settings.chunkBytes() * CHUNKS_PER_READ);
        segment = new SegmentPolicy(settings, FeatureVersion.V2).createSegment(file.fileId(), file.baseOffset(), 0);
        path = LostManifestFiles.getQuarantinePath(segment.getPath(partitionId));
        index = SegmentIndex.Builder.createForAppend(segment, new WireWriter(0));
    }

    boolean isComplete() {
        return complete;
    }

    long getEndOffset() {
        return segment.endOffset();
    }

    int getBatchCount() {
        return batchCount;
    }

    boolean hasTransactions() {
        return hasTransactions;
    }

    ByteBuffer takeDigest() {
        return digest.takeDigest();
    }

    /** Returns the range from the start offset on. The sizes in its marks count from there. */
    Segment buildSegment() {
        return segment.withMarks(RetentionMarks.selectForFullSegment(segment.marks()))
                .slice(startOffset, segment.marks().getLast());
    }

    /** Returns the paths that the segment and its extents had before they were quarantined. */
    List<String> listDataPaths() {
        return Stream.concat(
                        Stream.of(segment.getPath(partitionId)),
                        extentIds.stream().map(Extent::getPath))
                .toList();
    }

    /** Blocks. */
    void writeIndex(Disk disk) throws IOException {
        try (DiskFile indexFile = disk.open(segment.getIndexPath(partitionId));
                DiskFile summaryFile = disk.open(segment.getSummaryPath(partitionId))) {
            index.writeTo(indexFile);
            index.getSummary().writeTo(summaryFile);
        }
    }

    /**
     * Verifies a bounded part of the file, and returns the size of all batches so far. Blocks.
     *
     * @throws DamagedDataException unless the file consists of consecutive, intact chunks in format 2, followed by zeros
     */
    long scanChunks(SegmentReader reader) throws DamagedDataException {
        int length = readBytes;
        ByteBuffer content = reader.getChunkReader().readRange(path, position, length);
        if (getChunkSize(content) > length) {
            length = getChunkSize(content);
            content = reader.getChunkReader().readRange(path, position, length);
        }
        boolean reachesEnd = content.limit() < length;
        long limitBytes = scannedBytes + readBytes;
        while (content.hasRemaining() && scannedBytes < limitBytes) {
            int sizeBytes = getChunkSize(content);
            if (sizeBytes == 0 && content.equals(ByteBuffer.allocate(content.limit()))) {
                sizeBytes = content.limit();
            } else if (sizeBytes > content.limit() && !reachesEnd) {
                break;
            } else {
                addChunk(reader, content);
            }
            position += sizeBytes;
            content = content.slice(sizeBytes, content.limit() - sizeBytes);
        }
        complete = reachesEnd && !content.hasRemaining();
        return scannedBytes;
    }

    /** Returns 0 unless a plausible header starts {@code content}. */
    private static int getChunkSize(ByteBuffer content) {
        int payloadBytes = SegmentChunks.readPayloadBytes(content);
        return payloadBytes < 0 || payloadBytes >= SegmentChunks.getMaxPayloadBytes(content)
                ? 0
                : SegmentChunks.getChunkSize(payloadBytes);
    }

    private void addChunk(SegmentReader reader, ByteBuffer chunk) throws DamagedDataException {
        ChunkContent content = SegmentChunks.verifyChunk(chunk, segment.getChecksumSalt(partitionId), path, position);
        if (content.appendTimes().isEmpty()) {
            throw new DamagedDataException("path=" + path + " has formatVersion=1, without append times");
        }
        SegmentIndex.Entry entry = SegmentIndex.describeChunk(
                position, chunk, content, content.appendTimes().getLast().timeMs(), new WireWriter(0));
        if (position != segment.sizeBytes()
                || entry.baseOffset() != segment.endOffset()
                || entry.sizeBytes() > chunk.limit()) {
            throw new DamagedDataException("the chunk at position=" + position + " of path=" + path
                    + " is short or does not continue the segment");
        }
        List<BatchReference> references = content.listReferences();
        new ExtentReader(
                        reader.getExtentReader(),
                        extentId -> LostManifestFiles.getQuarantinePath(Extent.getPath(extentId)))
                .readVerified(references, _ -> {});
        List<Long> chunkExtentIds =
                references.stream().map(BatchReference::extentId).toList();
        extentIds.addAll(chunkExtentIds);
        batchCount += digest.addHeaders(content, startOffset);
        scannedBytes += entry.batchBytes();
        List<RetentionMark> marks = segment.marks();
        if (entry.endOffset() > startOffset) {
            keptBytes += entry.batchBytes();
            marks = RetentionMarks.addMark(
                    marks, new RetentionMark(entry.endOffset(), keptBytes, entry.appendTimeMs()));
        }
        entry.visitTransactionEvents(_ -> hasTransactions = true);
        index.addEntry(entry);
        segment = segment.addChunk(entry, chunkExtentIds, index, marks);
    }
}
