package io.epochlog.storage.record;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.common.utils.internals.ByteBufferInputStream;

/** The JDK's decoder calls {@code read} recursively for each empty member, so a run of them would overflow the stack. */
final class BoundedGzipInput extends GZIPInputStream {
    private static final int BUFFER_BYTES = 8 * 1024;
    private static final int MAX_EMPTY_MEMBER_COUNT = 16;

    private int recursionDepth;

    BoundedGzipInput(ByteBuffer data) throws IOException {
        super(new ByteBufferInputStream(data), BUFFER_BYTES);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (recursionDepth > MAX_EMPTY_MEMBER_COUNT) {
            throw new IOException(
                    "more than maxCount=" + MAX_EMPTY_MEMBER_COUNT + " consecutive gzip members are empty");
        }
        recursionDepth++;
        try {
            return super.read(target, offset, length);
        } finally {
            recursionDepth--;
        }
    }
}
