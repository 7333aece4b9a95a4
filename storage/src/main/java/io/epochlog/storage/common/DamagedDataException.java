package io.epochlog.storage.common;

import org.jspecify.annotations.Nullable;

/** Synced data is missing, unreadable or fails its checksum. */
public final class DamagedDataException extends Exception {
    private transient @Nullable OffsetRange range;

    public DamagedDataException(String message) {
        super(message);
    }

    public DamagedDataException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }

    /** Returns the offsets whose batches or index entries are affected, or null if the damage is not in a segment. */
    public @Nullable OffsetRange getRange() {
        return range;
    }

    /** Records the affected offsets, cut to {@code segmentRange}, unless they are already known. Returns this exception. */
    public DamagedDataException locateIn(OffsetRange segmentRange, long startOffset, long endOffset) {
        if (range == null) {
            range = new OffsetRange(
                    Math.max(startOffset, segmentRange.startOffset()), Math.min(endOffset, segmentRange.endOffset()));
        }
        return this;
    }
}
