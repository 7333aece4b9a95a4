package io.epochlog.server.loop;

import java.util.concurrent.atomic.AtomicLong;

/** Describes one loop's reads from clients to the {@link UtilizationSampler}. That loop writes; any thread may read. */
public final class ReadStatistics {
    /** A read of this size costs more for its bytes than for its system call. */
    private static final int LARGE_READ_BYTES = 8 * 1024;

    /** Longer than the round trip of a producer that waits for each commit. */
    private static final long SPARSE_READ_INTERVAL_MS = 10;

    private final AtomicLong surplusBytes = new AtomicLong();
    private final AtomicLong sparseReadCount = new AtomicLong();

    /** Counts a read from a connection whose previous request arrived {@code intervalMs} earlier. */
    public void recordRead(int sizeBytes, long intervalMs) {
        surplusBytes.lazySet(surplusBytes.getPlain() + sizeBytes - LARGE_READ_BYTES);
        if (intervalMs >= SPARSE_READ_INTERVAL_MS) {
            sparseReadCount.lazySet(sparseReadCount.getPlain() + 1);
        }
    }

    /** Returns a sum that grows while reads are large on average. */
    long getSurplusBytes() {
        return surplusBytes.get();
    }

    long getSparseReadCount() {
        return sparseReadCount.get();
    }
}
