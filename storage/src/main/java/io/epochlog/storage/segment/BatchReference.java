package io.epochlog.storage.segment;

import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;

/**
 * A batch in an {@link Extent}, as a reference chunk describes it. The copy of the header holds the batch's own CRC, so
 * together they cover every byte.
 */
public record BatchReference(long extentId, int position, ByteBuffer header) {
    public static final int HEADER_POSITION = Long.BYTES + Integer.BYTES;
    public static final int SIZE_BYTES = HEADER_POSITION + BatchHeader.SIZE_BYTES;

    /** Returns the reference whose copy of the header is at {@code headerPosition} of a chunk's content. */
    public static BatchReference readFrom(ByteBuffer content, int headerPosition) {
        int start = headerPosition - HEADER_POSITION;
        ByteBuffer header =
                ByteBuffer.allocate(BatchHeader.SIZE_BYTES).put(0, content, headerPosition, BatchHeader.SIZE_BYTES);
        return new BatchReference(content.getLong(start), content.getInt(start + Long.BYTES), header);
    }

    /** Appends the reference to the batch at {@code address}, which lies in {@code extent}, to {@code target}. */
    public static void writeTo(ByteBuffer target, Extent extent, CacheView view, long address) {
        target.putLong(extent.fileId()).putInt((int) extent.walFile().getFilePosition(address));
        view.readBytes(address, target, target.position(), BatchHeader.SIZE_BYTES);
        target.position(target.position() + BatchHeader.SIZE_BYTES);
    }

    public int getBatchSize() {
        return BatchHeader.getBatchSize(header, 0);
    }

    public int getEndPosition() {
        return position + getBatchSize();
    }

    boolean matchesBatch(ByteBuffer batch) {
        return batch.limit() == getBatchSize()
                && batch.slice(0, BatchHeader.SIZE_BYTES).equals(header)
                && BatchHeader.hasValidChecksum(batch);
    }
}
