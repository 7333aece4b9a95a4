package io.epochlog.storage.segment;

import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The upper level of a segment's index: the end of each full {@link IndexPage}. It is a file of its own, so that both
 * levels only grow at their end. Like the index it is never synced, and the manifest holds its chained checksum.
 */
public final class IndexSummary {
    private static final int MAGIC = 0x454C4953;
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 8;
    private static final int BOUNDARY_BYTES = 28;

    private final int pageBytes;
    private final int startPosition;
    private final List<ByteBuffer> parts = new ArrayList<>();
    private final List<IndexPage.Boundary> addedBoundaries = new ArrayList<>();
    private IndexCursor end;

    /** Creates the part of a summary that follows {@code start}. */
    public IndexSummary(IndexCursor start, int pageBytes) {
        this.pageBytes = pageBytes;
        startPosition = start.position();
        end = start;
    }

    /** Returns the boundaries in {@code content}, or null unless it is exactly the summary that ends at {@code expectedEnd}. */
    public static @Nullable List<IndexPage.Boundary> parseBoundaries(ByteBuffer content, IndexCursor expectedEnd) {
        if (content.limit() != expectedEnd.position()
                || content.getInt() != MAGIC
                || content.getInt() != FORMAT_VERSION) {
            return null;
        }
        List<IndexPage.Boundary> boundaries = new ArrayList<>();
        int checksum = 0;
        while (content.remaining() >= BOUNDARY_BYTES) {
            checksum = FileIo.computeChecksum(checksum, content.slice(content.position(), BOUNDARY_BYTES));
            IndexCursor cursor = new IndexCursor(content.getInt(), content.getInt());
            boundaries.add(new IndexPage.Boundary(cursor, content.getInt(), content.getLong(), content.getLong()));
        }
        return checksum == expectedEnd.checksum() ? boundaries : null;
    }

    /** Ends a page at {@code entryEnd} if the index entry from {@code entryPosition} crosses a multiple of the page size. */
    public void addEntry(int entryPosition, IndexPage.Boundary entryEnd) {
        if (entryPosition / pageBytes == entryEnd.cursor().position() / pageBytes) {
            return;
        }
        if (end.position() == 0) {
            addPart(
                    ByteBuffer.allocate(HEADER_BYTES)
                            .putInt(MAGIC)
                            .putInt(FORMAT_VERSION)
                            .flip(),
                    0);
        }
        ByteBuffer boundary = ByteBuffer.allocate(BOUNDARY_BYTES)
                .putInt(entryEnd.cursor().position())
                .putInt(entryEnd.cursor().checksum())
                .putInt(entryEnd.chunkPosition())
                .putLong(entryEnd.offset())
                .putLong(entryEnd.maxTimestampMs())
                .flip();
        addedBoundaries.add(entryEnd);
        addPart(boundary, FileIo.computeChecksum(end.checksum(), boundary));
    }

    public IndexCursor getEnd() {
        return end;
    }

    /** Returns the boundaries that {@link #addEntry} added. */
    public List<IndexPage.Boundary> getBoundaries() {
        return addedBoundaries;
    }

    public void writeTo(DiskFile file) throws IOException {
        file.write(FileIo.concatenateBuffers(parts), startPosition);
    }

    private void addPart(ByteBuffer part, int checksum) {
        parts.add(part);
        end = new IndexCursor(end.position() + part.remaining(), checksum);
    }
}
