package io.epochlog.storage.segment;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.DamagedDataException;
import io.epochlog.storage.file.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Verifies a segment's index, chunks and extents without copying batches. Confined to the thread of {@code reader}; blocks. */
public record SegmentInspector(SegmentReader reader, PartitionId partitionId, Segment segment) {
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
                            segment,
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
                    : SegmentChunks.verifyChunk(
                            content.position(Math.min(
                                            content.limit(),
                                            chunk.position() - chunks.getFirst().position()))
                                    .slice(),
                            segment.getChecksumSalt(partitionId),
                            segment.getPath(partitionId),
                            chunk.position());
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
