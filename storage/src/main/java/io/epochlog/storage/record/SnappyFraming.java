package io.epochlog.storage.record;

import java.nio.ByteBuffer;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Checks the sizes that Snappy data declares. The decompressor allocates them before it reads the data, so that a few
 * unchecked bytes could exhaust the heap.
 */
final class SnappyFraming {
    /** The start of the chunked format of Java clients. Other clients send one raw block. */
    private static final long CHUNKED_MAGIC = 0x82534E4150505900L;

    private static final int CHUNKED_HEADER_BYTES = 16;
    /** The densest element of the format copies 64 bytes and takes 3. */
    private static final int MAX_EXPANSION = 22;

    private SnappyFraming() {}

    /** Consumes {@code data}. Truncated data raises an unchecked exception of the buffer. */
    static void checkDeclaredSizes(ByteBuffer data, long maxBytes) throws RecordFormatException {
        if (data.remaining() < CHUNKED_HEADER_BYTES || data.getLong(data.position()) != CHUNKED_MAGIC) {
            checkBlock(data, maxBytes);
            return;
        }
        data.position(data.position() + CHUNKED_HEADER_BYTES);
        while (data.hasRemaining()) {
            int blockSize = data.getInt();
            checkBlock(data.slice(data.position(), blockSize), maxBytes);
            data.position(data.position() + blockSize);
        }
    }

    private static void checkBlock(ByteBuffer block, long maxBytes) throws RecordFormatException {
        long blockSize = block.remaining();
        long declaredSize = Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(block));
        if (declaredSize > blockSize * MAX_EXPANSION) {
            throw new RecordFormatException(
                    "a snappy block of size=" + blockSize + " cannot hold declaredSize=" + declaredSize);
        }
        if (declaredSize > maxBytes) {
            throw RecordFormatException.createSizeError(maxBytes);
        }
    }
}
