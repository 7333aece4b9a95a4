package io.epochlog.storage.checkpoint;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.runtime.disk.FileWrite;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.AlignedBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the chunks of several segments in one buffer, and writes them with one call of {@link Disk#writeFiles}. Nothing
 * may read, truncate or sync a chunk's file until {@link #submitWrites} has returned. Confined to one writer thread; blocks.
 */
public final class ChunkWriteBatch {
    /** Bounds the files that one writer has open at once. */
    private static final int MAX_WRITE_COUNT = 32;

    private final StoreContext context;
    private final AlignedBuffer memory;
    private final boolean spansSegments;
    private final List<PendingWrite> pendingWrites = new ArrayList<>();
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    /** A failure that may have discarded the chunks of segments whose flush has returned. Every later call throws it. */
    private @Nullable IOException sharedFailure;

    /** Consecutive chunks of one file. */
    private static final class PendingWrite {
        final String path;
        final long filePosition;
        final int bufferPosition;
        int sizeBytes;
        long preallocatedEnd;

        PendingWrite(String path, long filePosition, int bufferPosition) {
            this.path = path;
            this.filePosition = filePosition;
            this.bufferPosition = bufferPosition;
        }

        long getEndPosition() {
            return filePosition + sizeBytes;
        }
    }

    public ChunkWriteBatch(StoreContext context, AlignedBuffer memory) {
        this(context, memory, true);
    }

    /** Unless {@code spansSegments}, a write fails in the {@link #endSegment} call of its own segment. */
    public ChunkWriteBatch(StoreContext context, AlignedBuffer memory, boolean spansSegments) {
        this.spansSegments = spansSegments;
        this.context = context;
        this.memory = memory;
    }

    /** Returns the memory of the chunk at {@code filePosition} of {@code path}. The caller fills it before its next call. */
    ByteBuffer reserveChunk(String path, long filePosition, int sizeBytes) throws IOException {
        if (sharedFailure != null || sizeBytes > buffer.remaining() || pendingWrites.size() == MAX_WRITE_COUNT) {
            submitWrites();
            buffer = memory.reserveBytes(Math.max(sizeBytes, context.settings().cacheBlockBytes()));
        }
        if (pendingWrites.isEmpty()
                || pendingWrites.getLast().getEndPosition() != filePosition
                || !pendingWrites.getLast().path.equals(path)) {
            pendingWrites.add(new PendingWrite(path, filePosition, buffer.position()));
        }
        pendingWrites.getLast().sizeBytes += sizeBytes;
        ByteBuffer chunk = buffer.slice(buffer.position(), sizeBytes);
        buffer.position(buffer.position() + sizeBytes);
        return chunk;
    }

    /** If the last reserved chunk extends its file, has that allocated up to {@code endPosition} first. */
    void requestPreallocation(long endPosition) {
        pendingWrites.getLast().preallocatedEnd = endPosition;
    }

    /** Follows the last chunk that a flush appends to one segment. */
    public void endSegment() throws IOException {
        if (!spansSegments) {
            submitWrites();
        }
    }

    /** Writes the reserved chunks. After a failure any of them may be unwritten, and all are discarded. */
    public void submitWrites() throws IOException {
        if (sharedFailure != null) {
            throw sharedFailure;
        }
        List<FileWrite> writes = new ArrayList<>(pendingWrites.size());
        boolean succeeded = false;
        try {
            for (PendingWrite write : pendingWrites) {
                DiskFile file = context.activeFiles().acquireFile(write.path, true);
                writes.add(
                        new FileWrite(file, buffer.slice(write.bufferPosition, write.sizeBytes), write.filePosition));
                preallocateFile(file, write);
            }
            context.disk().writeFiles(writes);
            succeeded = true;
        } catch (IOException e) {
            sharedFailure = spansSegments ? e : null;
            throw e;
        } finally {
            for (int index = 0; index < writes.size(); index++) {
                context.activeFiles()
                        .releaseFile(
                                pendingWrites.get(index).path, writes.get(index).file(), succeeded);
            }
            pendingWrites.clear();
            buffer.clear();
        }
    }

    private void preallocateFile(DiskFile file, PendingWrite write) throws IOException {
        if (write.preallocatedEnd > write.getEndPosition()
                && file.getSize() < write.getEndPosition()
                && context.disk().getUsableBytes() > 2 * context.settings().diskReserveBytes()) {
            file.allocateRange(write.filePosition, write.preallocatedEnd - write.filePosition);
        }
    }
}
