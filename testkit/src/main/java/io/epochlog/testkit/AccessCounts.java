package io.epochlog.testkit;

/** Counts the calls to a {@link SimulatedDisk} since the last {@link #resetCounts}. */
public final class AccessCounts {
    long openCount;
    long listingCount;
    long readCount;
    long writtenBytes;

    public void resetCounts() {
        openCount = 0;
        listingCount = 0;
        readCount = 0;
        writtenBytes = 0;
    }

    public long getOpenCount() {
        return openCount;
    }

    public long getListingCount() {
        return listingCount;
    }

    public long getReadCount() {
        return readCount;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }
}
