package io.epochlog.storage.snapshot;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.producer.ProducerIdRanges;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One immutable, sorted part of a {@link ProducerSnapshot}, in the format of {@link ProducerBlocks}. It holds the effect of
 * the batches from the previous run's offset to {@code offset}.
 *
 * @param idRanges null for a run of feature version 1 or from the WAL, whose {@code entryCount} is an estimate
 * @param content the blocks if they are in memory and not in a file
 */
public record ProducerRun(
        long offset,
        long fileId,
        int blockCount,
        long entryCount,
        @Nullable ProducerIdRanges idRanges,
        @Nullable ByteBuffer content) {
    public boolean mayContainId(long producerId) {
        return idRanges == null || idRanges.containsId(producerId);
    }

    public String getPath(PartitionId partitionId) {
        return getPath(partitionId, fileId);
    }

    static String getPath(PartitionId partitionId, long fileId) {
        return DataDirectory.getLogFilePath(partitionId, fileId, "producers");
    }

    public ProducerRun withFileId(long newFileId) {
        return new ProducerRun(offset, newFileId, blockCount, entryCount, idRanges, null);
    }

    public ProducerRun withSingleIdRange() {
        return idRanges == null
                ? this
                : new ProducerRun(offset, fileId, blockCount, entryCount, idRanges.closeAllGaps(), content);
    }

    /** Reads at most {@code maxCount} blocks, without verifying them. Blocks. */
    public ByteBuffer readBlocks(Disk disk, PartitionId partitionId, int firstIndex, int maxCount)
            throws DamagedDataException {
        long position = (long) firstIndex * ProducerBlocks.BLOCK_BYTES;
        int length = Math.min(maxCount, blockCount - firstIndex) * ProducerBlocks.BLOCK_BYTES;
        return content != null
                ? content.slice((int) position, length)
                : FileIo.readRange(disk, getPath(partitionId), false, ByteBuffer.allocate(length), position);
    }

    public ByteBuffer readVerifiedBlocks(Disk disk, PartitionId partitionId, int firstIndex, int maxCount)
            throws DamagedDataException {
        ByteBuffer blocks = readBlocks(disk, partitionId, firstIndex, maxCount);
        ProducerBlocks.verifyBlocks(blocks, offset, firstIndex, Math.min(maxCount, blockCount - firstIndex));
        return blocks;
    }
}
