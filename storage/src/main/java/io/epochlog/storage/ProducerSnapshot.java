package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A log's producer state as of {@code offset}, in the format of {@link ProducerBlocks}.
 *
 * @param indexCursor where the batches from {@code offset} begin in the index of the segment that contains it
 * @param content the blocks of an installed snapshot until a checkpoint writes them to a file, else null
 */
public record ProducerSnapshot(
        long offset,
        long fileId,
        int blockCount,
        IndexCursor indexCursor,
        @Nullable ByteBuffer content) {
    static ProducerSnapshot createInMemory(long offset, ByteBuffer content) {
        int blockCount = content.remaining() / ProducerBlocks.BLOCK_BYTES;
        return new ProducerSnapshot(offset, 0, blockCount, IndexCursor.START, blockCount == 0 ? null : content.slice());
    }

    boolean hasFile() {
        return blockCount > 0 && content == null;
    }

    String getPath(PartitionId partitionId) {
        return DataDirectory.getLogFilePath(partitionId, fileId, "producers");
    }
}
