package io.epochlog.storage.transaction;

/** One transaction in one log, from its first batch to its marker. {@code markerOffset} is {@link #OPEN} while there is none. */
public record TransactionRange(
        long producerId, int producerEpoch, long firstOffset, long markerOffset, boolean aborted) {
    public static final long OPEN = Long.MAX_VALUE;

    public static TransactionRange createOpen(long producerId, int producerEpoch, long firstOffset) {
        return new TransactionRange(producerId, producerEpoch, firstOffset, OPEN, false);
    }

    public TransactionRange withMarker(long offset, boolean abortMarker) {
        return new TransactionRange(producerId, producerEpoch, firstOffset, offset, abortMarker);
    }

    public boolean containsOffset(long offset) {
        return firstOffset <= offset && offset < markerOffset;
    }
}
