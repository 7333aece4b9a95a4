package io.epochlog.storage;

import io.epochlog.runtime.disk.Disk;
import java.nio.ByteBuffer;

/**
 * The format of a segment's chunks: a header, whole batches, and zeros up to a block boundary. The checksum covers the
 * batches' offsets and epochs, which their own CRC does not, and binds the chunk to its file and position.
 */
final class SegmentChunks {
    static final int HEADER_BYTES = 16;

    private static final int MAGIC = 0x454C5347;
    private static final int CHECKSUM_POSITION = 8;
    private static final int LENGTH_POSITION = 12;
    private static final byte[] PADDING = new byte[Disk.BLOCK_SIZE];

    private SegmentChunks() {}

    static int getChunkSize(int batchBytes) {
        return (int) FileIo.alignUp((long) HEADER_BYTES + batchBytes);
    }

    /** Adds header and padding to a chunk whose batches are in place. */
    static void completeChunk(ByteBuffer chunk, int batchBytes, long salt, int position) {
        chunk.putInt(0, MAGIC).putInt(4, FileIo.FORMAT_VERSION).putInt(LENGTH_POSITION, batchBytes);
        chunk.putInt(CHECKSUM_POSITION, computeChecksum(chunk, batchBytes, salt, position));
        chunk.put(HEADER_BYTES + batchBytes, PADDING, 0, getChunkSize(batchBytes) - HEADER_BYTES - batchBytes);
    }

    /** Returns the length of the batches according to the header, unverified, or -1 if there is no header. */
    static int readBatchBytes(ByteBuffer chunk) {
        boolean valid =
                chunk.limit() >= HEADER_BYTES && chunk.getInt(0) == MAGIC && chunk.getInt(4) == FileIo.FORMAT_VERSION;
        return valid ? chunk.getInt(LENGTH_POSITION) : -1;
    }

    /** Returns a view of the batches of the chunk at the start of {@code chunk}. */
    static ByteBuffer verifyChunk(ByteBuffer chunk, long salt, String path, int position) throws DamagedDataException {
        int batchBytes = readBatchBytes(chunk);
        if (batchBytes < BatchHeader.SIZE_BYTES
                || batchBytes > chunk.limit() - HEADER_BYTES
                || chunk.getInt(CHECKSUM_POSITION) != computeChecksum(chunk, batchBytes, salt, position)) {
            throw new DamagedDataException("the chunk at position=" + position + " of path=" + path + " "
                    + FileIo.describeDamage(chunk, MAGIC));
        }
        return chunk.slice(HEADER_BYTES, batchBytes);
    }

    private static int computeChecksum(ByteBuffer chunk, int batchBytes, long salt, int position) {
        return FileIo.computeChecksum(salt * 31 + position, chunk.slice(LENGTH_POSITION, Integer.BYTES + batchBytes));
    }
}
