package io.epochlog.storage.segment;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.TransientReadException;
import io.epochlog.storage.file.AlignedBuffer;
import io.epochlog.storage.record.BatchHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Reads batches from extents with direct I/O, neighbors in one operation. Confined to one thread; every method blocks. */
public final class ExtentReader {
    /** Transferring this many unneeded bytes costs less than another operation. */
    private static final int MAX_GAP_BYTES = 16 * 1024;

    private static final int MAX_READ_BYTES = 2 << 20;

    private final Disk disk;
    private final AlignedBuffer buffer;
    private final LongFunction<String> pathResolver;

    /** Receives a batch's bytes, which are valid during the call; fewer than its size if the file ends early. */
    public interface BatchVisitor {
        void visitBatch(BatchReference reference, ByteBuffer batch) throws DamagedDataException;
    }

    /** {@code unmovedExtents} are still in the WAL directory, after a crash that recovery has not yet handled. */
    public ExtentReader(Disk disk, List<Extent> unmovedExtents) {
        this.disk = disk;
        buffer = new AlignedBuffer(disk);
        Map<Long, String> unmovedPaths = new HashMap<>();
        unmovedExtents.forEach(
                extent -> unmovedPaths.put(extent.fileId(), extent.walFile().getPath()));
        pathResolver = extentId -> unmovedPaths.getOrDefault(extentId, Extent.getPath(extentId));
    }

    /** Creates a reader of extents at other paths, which shares the buffer and the thread of {@code reader}. */
    public ExtentReader(ExtentReader reader, LongFunction<String> pathResolver) {
        disk = reader.disk;
        buffer = reader.buffer;
        this.pathResolver = pathResolver;
    }

    /** Passes the batches to {@code visitor} in order, up to the first that is damaged. */
    public void readVerified(List<BatchReference> references, Consumer<ByteBuffer> visitor)
            throws DamagedDataException {
        readUnverified(references, (reference, batch) -> {
            if (!reference.matchesBatch(batch)) {
                throw new DamagedDataException("the batch at position=" + reference.position() + " of path="
                        + getPath(reference) + " fails its checksum");
            }
            visitor.accept(batch);
        });
    }

    public void readUnverified(List<BatchReference> references, BatchVisitor visitor) throws DamagedDataException {
        for (int index = 0; index < references.size(); ) {
            int firstIndex = index;
            long extentId = references.get(index).extentId();
            while (index < references.size() && references.get(index).extentId() == extentId) {
                index++;
            }
            readExtent(references.subList(firstIndex, index), visitor);
        }
    }

    /** Returns whether the extent has the batch's header at the position that {@code reference} names. */
    public boolean hasBatchHeader(BatchReference reference) {
        int blockOffset = reference.position() % Disk.BLOCK_SIZE;
        ByteBuffer blocks = buffer.reserveBytes((int) FileIo.alignUp((long) blockOffset + BatchHeader.SIZE_BYTES));
        try {
            FileIo.readRange(disk, getPath(reference), true, blocks, (long) reference.position() - blockOffset);
        } catch (DamagedDataException _) {
            return false;
        }
        return blocks.limit() >= blockOffset + BatchHeader.SIZE_BYTES
                && blocks.slice(blockOffset, BatchHeader.SIZE_BYTES).equals(reference.header());
    }

    private void readExtent(List<BatchReference> references, BatchVisitor visitor) throws DamagedDataException {
        String path = getPath(references.getFirst());
        try (DiskFile file = FileIo.openExisting(disk, path, true)) {
            for (int index = 0; index < references.size(); ) {
                int endIndex = findNeighborsEnd(references, index);
                int startPosition = references.get(index).position() & -Disk.BLOCK_SIZE;
                int length = (int) FileIo.alignUp(references.get(endIndex - 1).getEndPosition()) - startPosition;
                ByteBuffer content = FileIo.readOpenFile(file, path, buffer.reserveBytes(length), startPosition);
                for (; index < endIndex; index++) {
                    BatchReference reference = references.get(index);
                    int start = Math.min(reference.position() - startPosition, content.limit());
                    visitor.visitBatch(
                            reference,
                            content.slice(start, Math.min(reference.getBatchSize(), content.limit() - start)));
                }
            }
        } catch (IOException e) {
            throw new TransientReadException(path, e);
        }
    }

    /** A log's batches have ascending positions in an extent. */
    private static int findNeighborsEnd(List<BatchReference> references, int firstIndex) {
        int endIndex = firstIndex + 1;
        while (endIndex < references.size()
                && references.get(endIndex).position()
                                - references.get(endIndex - 1).getEndPosition()
                        <= MAX_GAP_BYTES
                && references.get(endIndex).getEndPosition()
                                - references.get(firstIndex).position()
                        <= MAX_READ_BYTES) {
            endIndex++;
        }
        return endIndex;
    }

    private String getPath(BatchReference reference) {
        return pathResolver.apply(reference.extentId());
    }
}
