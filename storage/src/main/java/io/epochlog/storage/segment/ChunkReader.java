package io.epochlog.storage.segment;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.TransientReadException;
import io.epochlog.storage.file.AlignedBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a segment's chunks with direct I/O, so that a replay evicts neither the tail cache nor the page cache. A result is
 * valid until the next call. Confined to one thread; every method blocks.
 */
public final class ChunkReader {
    private final Disk disk;
    private final AlignedBuffer buffer;

    public ChunkReader(Disk disk) {
        this.disk = disk;
        buffer = new AlignedBuffer(disk);
    }

    /** Returns unverified bytes, fewer than {@code length} if the file ends early. */
    public ByteBuffer readRange(String path, int position, int length) throws DamagedDataException {
        return FileIo.readRange(disk, path, true, buffer.reserveBytes(length), position);
    }

    public ChunkContent readChunk(PartitionId partitionId, Segment segment, SegmentIndex.Entry chunk)
            throws DamagedDataException {
        return verifyChunk(
                partitionId,
                segment,
                chunk,
                readRange(segment.getPath(partitionId), chunk.position(), chunk.sizeBytes()));
    }

    /**
     * Returns the content at the start of {@code bytes} if it is what {@code chunk} describes. The checksum alone also accepts
     * the file of the same name from another replica or a backup.
     */
    public static ChunkContent verifyChunk(
            PartitionId partitionId, Segment segment, SegmentIndex.Entry chunk, ByteBuffer bytes)
            throws DamagedDataException {
        String path = segment.getPath(partitionId);
        ChunkContent content =
                SegmentChunks.verifyChunk(bytes, segment.getChecksumSalt(partitionId), path, chunk.position());
        SegmentIndex.Entry actual = createEntry(chunk.position(), bytes, content);
        if (!actual.dropProducerFields().equals(chunk.dropProducerFields())) {
            throw new DamagedDataException("the chunk at position=" + chunk.position() + " of path=" + path
                    + ", with baseOffset=" + actual.baseOffset() + " and endOffset=" + actual.endOffset()
                    + ", does not match its index entry");
        }
        return content;
    }

    private static SegmentIndex.Entry createEntry(int position, ByteBuffer chunk, ChunkContent content) {
        long appendTimeMs = content.appendTimes().isEmpty()
                ? 0
                : content.appendTimes().getLast().timeMs();
        int chunkSize = SegmentChunks.getChunkSize(SegmentChunks.readPayloadBytes(chunk));
        return SegmentIndex.describeChunk(position, chunkSize, content, appendTimeMs, new WireWriter(0));
    }

    /**
     * Describes the chunks from {@code startPosition}, which has {@code startOffset}, to {@code end} without the index. Each run of damaged blocks becomes one
     * unreadable entry. The scan can resume at any block, because a chunk's checksum is bound to its position.
     */
    List<SegmentIndex.Entry> scanEntries(
            PartitionId partitionId, Segment segment, int startPosition, long startOffset, IndexPage.Boundary end)
            throws DamagedDataException {
        String path = segment.getPath(partitionId);
        List<SegmentIndex.Entry> entries = new ArrayList<>();
        int intactPosition = startPosition;
        long intactOffset = startOffset;
        try (DiskFile file = FileIo.openExisting(disk, path, true)) {
            long endPosition = Math.min(end.chunkPosition(), file.getSize());
            for (int position = startPosition; position < endPosition; ) {
                SegmentIndex.Entry entry =
                        describeChunk(file, path, segment.getChecksumSalt(partitionId), position, end.chunkPosition());
                if (entry == null) {
                    position += Disk.BLOCK_SIZE;
                    continue;
                }
                if (position > intactPosition) {
                    entries.add(SegmentIndex.Entry.createUnreadable(
                            intactPosition, position, intactOffset, entry.baseOffset()));
                }
                entries.add(entry);
                position = entry.getEndPosition();
                intactPosition = position;
                intactOffset = entry.endOffset();
            }
        } catch (IOException e) {
            throw new TransientReadException(path, e);
        }
        if (intactPosition < end.chunkPosition()) {
            entries.add(SegmentIndex.Entry.createUnreadable(
                    intactPosition, end.chunkPosition(), intactOffset, end.offset()));
        }
        return entries;
    }

    /** Returns null unless an intact chunk starts at {@code position}. */
    private SegmentIndex.@Nullable Entry describeChunk(
            DiskFile file, String path, long salt, int position, int endPosition) {
        try {
            ByteBuffer chunk = FileIo.readOpenFile(file, path, buffer.reserveBytes(Disk.BLOCK_SIZE), position);
            int payloadBytes = SegmentChunks.readPayloadBytes(chunk);
            if (payloadBytes < 0
                    || payloadBytes >= Math.min(endPosition - position, SegmentChunks.getMaxPayloadBytes(chunk))) {
                return null;
            }
            int chunkSize = SegmentChunks.getChunkSize(payloadBytes);
            if (chunkSize > Disk.BLOCK_SIZE) {
                chunk = FileIo.readOpenFile(file, path, buffer.reserveBytes(chunkSize), position);
            }
            return createEntry(position, chunk, SegmentChunks.verifyChunk(chunk, salt, path, position));
        } catch (DamagedDataException e) {
            return null;
        }
    }
}
