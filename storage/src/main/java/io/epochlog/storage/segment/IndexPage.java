package io.epochlog.storage.segment;

/** Consecutive entries of a segment's index, which are read, verified and rebuilt together. */
public record IndexPage(Boundary start, Boundary end) {
    /**
     * A boundary between two chunks.
     *
     * @param cursor its position in the index
     * @param chunkPosition its position in the segment
     * @param maxTimestampMs the largest record timestamp of all chunks of the segment before it
     */
    public record Boundary(IndexCursor cursor, int chunkPosition, long offset, long maxTimestampMs) {
        public static final Boundary START = new Boundary(IndexCursor.START, 0, 0, Long.MIN_VALUE);
    }
}
