package io.epochlog.storage.segment;

/** A boundary between the entries of an index file, and the chained checksum of all entries before it. */
public record IndexCursor(int position, int checksum) {
    public static final IndexCursor START = new IndexCursor(0, 0);
}
