package io.epochlog.storage.common;

/** The offsets from {@code startOffset} to before {@code endOffset}. */
public record OffsetRange(long startOffset, long endOffset) {
    @Override
    public String toString() {
        return "[" + startOffset + "," + endOffset + ")";
    }
}
